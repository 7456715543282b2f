package journal

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

const (
	fileName     = "%020d-%d.%s" // the count of entries before it, its tip's height, and one of these:
	blocksSuffix = "signed"
	moveSuffix   = "moved"
	draftName    = "draft"
)

// file is what stays in memory of an entry. It never changes.
type file struct {
	number, height uint64
	suffix         string
	headers        []*chain.Header // as Entry.headers
	offsets        []int64         // of each header, and then of the file's end
}

// fileNamed has only what a name tells. It is nil unless that is of an entry with a tip.
func fileNamed(name string) *file {
	f := &file{offsets: []int64{0}}
	_, err := fmt.Sscanf(name, fileName, &f.number, &f.height, &f.suffix)
	if err != nil || slices.Contains(decisionsNames, name) || (f.suffix != blocksSuffix && f.suffix != moveSuffix) {
		return nil
	}
	return f
}

func fileOf(e Entry) *file {
	f := &file{number: e.After.Count, height: e.Tip().Height, suffix: blocksSuffix, offsets: []int64{0}}
	if e.MoveTo != nil {
		f.suffix = moveSuffix
	}
	for _, h := range e.headers() {
		f.add(h)
	}
	return f
}

func (f *file) add(h *chain.Header) {
	end := f.size() + int64(chain.HeaderBytes)
	if f.hasBlocks() {
		end += int64(h.PayloadBytes())
	}
	f.headers, f.offsets = append(f.headers, h), append(f.offsets, end)
}

func (f *file) hasBlocks() bool    { return f.suffix == blocksSuffix }
func (f *file) size() int64        { return f.offsets[len(f.headers)] }
func (f *file) tip() *chain.Header { return f.headers[len(f.headers)-1] }

func (j *Journal) path(f *file) string {
	return j.fs.PathJoin(j.dir, fmt.Sprintf(fileName, f.number, f.height, f.suffix))
}

func (j *Journal) damaged(f *file) error {
	return fmt.Errorf("%s is damaged, or is signed with a key that this genesis does not list; check the genesis, or remove the journal once the node is at the tip", j.path(f))
}

// write makes an entry's file durable, but for its name. That comes after the last one's, so a power cut leaves no gap.
func (j *Journal) write(f *file, e Entry) error {
	draft := j.fs.PathJoin(j.dir, draftName)
	if err := errors.Join(j.fill(draft, e), j.awaitName()); err != nil {
		return err
	}
	return j.fs.Rename(draft, j.path(f))
}

// fill writes an entry to a new file, and syncs that.
func (j *Journal) fill(path string, e Entry) error {
	out, err := j.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for block := range slices.Chunk(e.contents(), 3) {
		if err == nil {
			_, err = out.Write(slices.Concat(block...)) // a copy, as a vfs.File may change what it is given
		}
	}
	return errors.Join(err, out.SyncData(), out.Close())
}

// readHeaders fills in a file of which only the name is known. It skips the payloads, which may be gigabytes in all.
func (j *Journal) readHeaders(f *file) error {
	in, err := j.fs.Open(j.path(f))
	if err != nil {
		return err
	}
	defer in.Close()
	info, err := in.Stat()
	if err != nil {
		return err
	}
	raw := make([]byte, chain.HeaderBytes)
	for f.size()+int64(len(raw)) <= info.Size() {
		if n, err := in.ReadAt(raw, f.size()); n < len(raw) {
			return err
		}
		h, err := chain.DecodeHeader(raw)
		if err != nil {
			return j.damaged(f)
		}
		f.add(h)
	}
	if len(f.headers) == 0 || f.size() != info.Size() || f.tip().Height != f.height {
		return j.damaged(f)
	}
	return nil
}

// readBlock returns a file's ith block.
func (j *Journal) readBlock(f *file, i int) (*chain.Block, error) {
	in, err := j.fs.Open(j.path(f))
	if err != nil {
		return nil, err
	}
	defer in.Close()
	payload := make([]byte, f.headers[i].PayloadBytes())
	n, err := in.ReadAt(payload, f.offsets[i]+int64(chain.HeaderBytes))
	if err != nil && err != io.EOF {
		return nil, err
	}
	block, err := blockOf(f.headers[i], payload[:n])
	if err != nil {
		return nil, j.damaged(f)
	}
	return block, nil
}

// readEntry leaves After.Tip zero.
func (j *Journal) readEntry(f *file) (Entry, error) {
	e := Entry{After: Position{Count: f.number}}
	for i, h := range f.headers {
		if !f.hasBlocks() {
			e.Invalid, e.MoveTo = e.MoveTo, h
			continue
		}
		block, err := j.readBlock(f, i)
		if err != nil {
			return Entry{}, err
		}
		e.Blocks = append(e.Blocks, block)
	}
	return e, nil
}
