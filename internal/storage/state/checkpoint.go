package state

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/proof"
)

// The checkpoint file is the only thing that says what the logs mean. It holds
// a header record, then the pages that were in memory, parents first. It is
// replaced by a rename, after everything that it refers to is durable. A second
// file has the same bytes; see spare.go.
//
// The header is the root of the chain of checksums: it has the salt of the rest
// of the file, and the length and salt of every segment.
const (
	checkpointName   = "checkpoint"
	checkpointFormat = "tessel/state\x06"
	// headerSalt is the only salt that a reader knows without being told.
	headerSalt salt = 0
)

// checkpoint is a version, with the segments that it needs.
type checkpoint struct {
	*version
	tree, undo []segmentRef
	genesis    chain.Hash // of the launch that the state belongs to; zero only if it is empty
}

func (c *checkpoint) appendHeader(b []byte, pages salt) []byte {
	b = c.undoIndex.append(append(b, checkpointFormat...))
	b = append(le.AppendUint64(b, c.base.Height), c.base.Hash[:]...)
	b = append(b, c.genesis[:]...)
	for _, n := range []uint64{uint64(pages), c.oldest, uint64(c.buckets), uint64(c.liveBytes), c.treeEnd, c.undoEnd} {
		b = le.AppendUint64(b, n)
	}
	for _, listed := range [][]segmentRef{c.tree, c.undo} {
		b = le.AppendUint64(b, uint64(len(listed)))
		for _, r := range listed {
			b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b, r.start), r.size), uint64(r.salt))
		}
	}
	if c.importing != nil {
		b = le.AppendUint64(le.AppendUint64(b, c.importing.Lowest), c.importing.Highest)
		for _, p := range c.importing.Missing {
			b = append(le.AppendUint64(b, p.Bits), p.Len)
		}
	}
	return b
}

func decodeCheckpoint(b []byte) (_ *checkpoint, pages salt, _ error) {
	b, ours := bytes.CutPrefix(b, []byte(checkpointFormat))
	if !ours {
		return nil, 0, ErrFormat
	}
	c := &checkpoint{version: new(version)}
	c.undoIndex, b = decodeUndoIndex(b), b[undoIndexBytes:]
	next := func() (n uint64) {
		n, b = le.Uint64(b), b[8:]
		return n
	}
	c.base.Height = next()
	b = b[copy(c.base.Hash[:], b):]
	b = b[copy(c.genesis[:], b):]
	pages = salt(next())
	c.oldest, c.buckets, c.liveBytes, c.treeEnd, c.undoEnd = next(), int64(next()), int64(next()), next(), next()
	for _, listed := range []*[]segmentRef{&c.tree, &c.undo} {
		for range next() {
			*listed = append(*listed, segmentRef{next(), next(), salt(next())})
		}
	}
	if len(b) > 0 {
		c.importing = &Progress{Lowest: next(), Highest: next()}
		for ; len(b) > 0; b = b[9:] {
			c.importing.Missing = append(c.importing.Missing, proof.Prefix{Bits: le.Uint64(b), Len: b[8]})
		}
	}
	return c, pages, nil
}

// save replaces the checkpoint file and its spare, and returns the size of each.
func (c *checkpoint) save(fs vfs.FS, dir string) (size int64, err error) {
	path, sparePath := fs.PathJoin(dir, checkpointName), fs.PathJoin(dir, spareName)
	pages := newSalt()
	err = durable.Replace(fs, sparePath+draftSuffix, sparePath, func(spare vfs.File) error {
		if _, err := c.write(spare, pages); err != nil {
			return err
		}
		return durable.Replace(fs, path+draftSuffix, path, func(file vfs.File) (err error) {
			size, err = c.write(file, pages)
			// This sync of the directory is for new segments, which must be there
			// whenever the new checkpoint is.
			return errors.Join(err, file.Sync(), spare.Sync(), durable.SyncDir(fs, dir))
		})
	})
	if err == nil {
		err = durable.SyncDir(fs, dir)
	}
	return size, err
}

func (c *checkpoint) write(file vfs.File, pages salt) (size int64, err error) {
	w := checkpointWriter{file: file, salt: headerSalt}
	w.out.begin()
	w.out.b = c.appendHeader(w.out.b, pages)
	w.out.end()
	w.flush()
	w.salt = pages
	w.pages(&c.root)
	w.flush()
	return int64(w.offset), w.err
}

type checkpointWriter struct {
	file   vfs.File
	salt   salt
	out    records
	offset uint64
	err    error
}

func (w *checkpointWriter) pages(r *ref) {
	if r.first == nil {
		return
	}
	r.held().encode(&w.out)
	if len(w.out.b) >= 1<<20 {
		w.flush()
		if w.err == nil {
			_, w.err = w.file.SyncTo(int64(w.offset))
		}
	}
	for i := range r.held() {
		w.pages(&r.held()[i])
	}
}

func (w *checkpointWriter) flush() {
	w.out.sum()
	w.out.place(w.salt, w.offset)
	w.offset += uint64(len(w.out.b))
	if w.err == nil {
		_, w.err = w.file.Write(w.out.b)
	}
	w.out.b = w.out.b[:0]
}

// openCheckpoint reads the header, and returns a reader of the pages, whose file the caller closes.
func openCheckpoint(fs vfs.FS, dir string) (*checkpointReader, *checkpoint, error) {
	return openCheckpointFile(fs, fs.PathJoin(dir, checkpointName))
}

func openCheckpointFile(fs vfs.FS, path string) (*checkpointReader, *checkpoint, error) {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil, corrupt("%s is missing", path)
	}
	if err != nil {
		return nil, nil, err
	}
	r := &checkpointReader{file: file, in: bufio.NewReaderSize(file, 64<<10), path: path, salt: headerSalt}
	c, err := r.header()
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return r, c, nil
}

type checkpointReader struct {
	file         vfs.File
	in           *bufio.Reader
	path         string
	salt         salt
	offset, size uint64
	space        scratch
}

func (r *checkpointReader) header() (*checkpoint, error) {
	info, err := r.file.Stat()
	if err != nil {
		return nil, err
	}
	r.size = uint64(info.Size())
	header, err := r.next()
	if err != nil {
		return nil, err
	}
	c, pages, err := decodeCheckpoint(header)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", r.path, err)
	}
	r.salt = pages
	return c, nil
}

// isSaved reports whether a ref's page is in the checkpoint file, and not in the log.
func (r *ref) isSaved() bool { return r.isPage && r.at == 0 }

// pagesFit reports whether the rest of the file would take at most so much memory.
func (r *checkpointReader) pagesFit(memoryBytes int) bool {
	const fullPageBytes = int(unsafe.Sizeof(fullPage{}))
	return int(r.size-r.offset)/(frameBytes+pageSlots*refBytes)*fullPageBytes <= memoryBytes
}

// pages reads all the saved pages of a subtree into memory.
func (r *checkpointReader) pages(at *ref) error {
	if !at.isSaved() {
		return nil
	}
	b, err := r.next()
	if err != nil {
		return err
	}
	at.holdWithQuarters(decodePage(b))
	for i := 0; err == nil && i < len(at.held()); i++ {
		err = r.pages(&at.held()[i])
	}
	return err
}

// shedder reads a checkpoint that was saved under a larger budget. It moves the pages that do not
// fit to the log as it goes, children first. Until the next checkpoint that is garbage to a restart.
type shedder struct {
	*checkpointReader
	tree         *log
	resident     residency
	out          records
	evictedBytes int64
}

func (s *shedder) pages(r *ref, at position) error {
	if !r.isSaved() {
		return nil
	}
	b, err := s.next()
	if err != nil {
		return err
	}
	p, slot := decodePage(b), 0
	for i := range p {
		if err := s.pages(&p[i], at.slot(slot)); err != nil {
			return err
		}
		r.epoch = r.epoch.older(p[i].epoch)
		slot += p[i].slots()
	}
	if s.resident.holds(at) {
		r.holdWithQuarters(p)
		return nil
	}
	s.out.b = s.out.b[:0]
	within := p.encode(&s.out)
	base, err := s.tree.append(&s.out)
	r.at = within.from(base)
	r.epoch = r.epoch.older(epochOf(r.at))
	s.evictedBytes += int64(len(s.out.b))
	return err
}

func (r *checkpointReader) next() ([]byte, error) {
	frame, err := r.in.Peek(frameBytes)
	if err == nil && uint64(recordSize(frame)) <= r.size-r.offset {
		r.space.reset()
		record := r.space.take(recordSize(frame))
		_, err = io.ReadFull(r.in, record)
		if body, intact := r.salt.contentsOf(record, r.offset); err == nil && intact {
			r.offset += uint64(len(record))
			return body, nil
		}
	}
	if err != nil && !isShortRead(err) {
		return nil, err
	}
	return nil, badRecordAt(r.path, r.offset, err)
}
