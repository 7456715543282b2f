package sequencer

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/seal"
)

const (
	batchName = "%020d-%d.signed"
	draftName = "draft"
)

// journal keeps signed blocks on disk from before anyone sees them until they are final.
// Each file has the blocks that were signed together: for each its header, body and diff.
// A nil journal keeps nothing.
type journal struct {
	fs       vfs.FS
	dir      string
	genesis  *chain.Genesis
	batches  []batch        // in the order of signing
	lastRead []*chain.Block // see block
}

// batch names a file by its place in that order, and the height of its last block.
type batch struct{ number, height uint64 }

func (j *journal) path(b batch) string {
	return j.fs.PathJoin(j.dir, fmt.Sprintf(batchName, b.number, b.height))
}

// openJournal lists a directory that the caller has made and locked.
func openJournal(fs vfs.FS, dir string, genesis *chain.Genesis) (*journal, error) {
	if dir == "" {
		return nil, nil
	}
	names, err := fs.List(dir)
	j := &journal{fs: fs, dir: dir, genesis: genesis}
	for _, name := range slices.Sorted(slices.Values(names)) {
		var b batch
		if _, err := fmt.Sscanf(name, batchName, &b.number, &b.height); err == nil {
			j.batches = append(j.batches, b)
		}
	}
	// A crash may have left a name unsaved, and its blocks are about to be handed over.
	return j, errors.Join(err, durable.SyncDir(fs, dir), durable.SyncDir(fs, fs.PathDir(dir)))
}

// save returns once the blocks are durable.
func (j *journal) save(blocks []*seal.Sealed) error {
	if j == nil || len(blocks) == 0 {
		return nil
	}
	next := batch{height: blocks[len(blocks)-1].Header.Height}
	if len(j.batches) > 0 {
		next.number = j.batches[len(j.batches)-1].number + 1
	}
	draft := j.fs.PathJoin(j.dir, draftName)
	file, err := j.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for i := 0; i < len(blocks) && err == nil; i++ {
		_, err = file.Write(slices.Concat(blocks[i].Header.Encode(), blocks[i].Body.Bytes(), blocks[i].Diff.Bytes()))
	}
	if err := errors.Join(err, file.SyncData(), file.Close()); err != nil {
		return err
	}
	if err := j.fs.Rename(draft, j.path(next)); err != nil {
		return err
	}
	j.batches = append(j.batches, next)
	return durable.SyncDir(j.fs, j.dir)
}

// forget deletes the oldest files that end at or below a height. The newest stays, to
// show a later start how far the chain has come.
func (j *journal) forget(height uint64) {
	for j != nil && len(j.batches) > 1 && j.batches[0].height <= height {
		_ = j.fs.Remove(j.path(j.batches[0])) // a later start will try again
		j.batches = j.batches[1:]
	}
}

// highest is the greatest height of any block, or zero.
func (j *journal) highest() (height uint64) {
	if j == nil {
		return 0
	}
	for _, b := range j.batches {
		height = max(height, b.height)
	}
	return height
}

// read returns a file's blocks, including any whose key has since been retired.
func (j *journal) read(b batch) (blocks []*chain.Block, _ error) {
	file, err := j.fs.Open(j.path(b))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	damaged := fmt.Errorf("%s is damaged, or is signed with a key that this genesis does not list; check the genesis, or remove the journal once the node is at the tip", j.path(b))
	for len(data) > 0 {
		h, err := chain.DecodeHeader(data[:min(len(data), chain.HeaderBytes)])
		if err != nil || !j.signedWithAnyKey(h) || len(data) < chain.HeaderBytes+h.PayloadBytes() {
			return nil, damaged
		}
		payload := data[chain.HeaderBytes:][:h.PayloadBytes()]
		block := &chain.Block{Header: h, Body: chain.BodyOf(payload[:h.BodyLen]), Diff: chain.DiffOf(payload[h.BodyLen:])}
		if block.Check() != nil {
			return nil, damaged
		}
		blocks, data = append(blocks, block), data[chain.HeaderBytes+len(payload):]
	}
	if len(blocks) == 0 || blocks[len(blocks)-1].Header.Height != b.height {
		return nil, damaged
	}
	return blocks, nil
}

func (j *journal) signedWithAnyKey(h *chain.Header) bool {
	hash := h.Hash()
	return h.Network == j.genesis.Network() && slices.ContainsFunc(j.genesis.Sequencers, func(s chain.Sequencer) bool {
		return ed25519.Verify(ed25519.PublicKey(s.PublicKey), hash[:], h.Signature())
	})
}

// entry is a header in the journal, and the file that has its block.
type entry struct {
	*chain.Header
	batch batch
}

// newestFirst yields the headers in the reverse order of signing. It leaves out those that
// were signed with a key after its retirement, by a sequencer that missed the rotation:
// no node with this genesis takes them.
func (j *journal) newestFirst() iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		if j == nil {
			return
		}
		for _, b := range slices.Backward(j.batches) {
			blocks, err := j.read(b)
			if err != nil {
				yield(entry{}, err)
				return
			}
			for _, block := range slices.Backward(blocks) {
				if j.genesis.VerifyHeader(block.Header) == nil && !yield(entry{block.Header, b}, nil) {
					return
				}
			}
		}
	}
}

// last is the header that was signed last, or nil.
func (j *journal) last() (*chain.Header, error) {
	for e, err := range j.newestFirst() {
		return e.Header, err
	}
	return nil, nil
}

// block reads an entry's block. Files are read whole, so the last one is remembered.
func (j *journal) block(e entry) (_ *chain.Block, err error) {
	find := func() int {
		return slices.IndexFunc(j.lastRead, func(b *chain.Block) bool { return b.Header.Hash() == e.Hash() })
	}
	if find() < 0 {
		j.lastRead, err = j.read(e.batch)
	}
	i := find()
	if i < 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s no longer has block %s", j.path(e.batch), e.Ref()))
	}
	block := j.lastRead[i]
	j.lastRead = j.lastRead[i+1:]
	return block, nil
}

// find returns a header's block, or nil if the journal lacks it.
func (j *journal) find(h *chain.Header) (*chain.Block, error) {
	if j == nil {
		return nil, nil
	}
	isWanted := func(b *chain.Block) bool { return b.Header.Hash() == h.Hash() }
	for _, b := range j.batches {
		if slices.ContainsFunc(j.lastRead, isWanted) {
			break
		}
		if b.height < h.Height {
			continue
		}
		var err error
		if j.lastRead, err = j.read(b); err != nil {
			return nil, err
		}
	}
	if !slices.ContainsFunc(j.lastRead, isWanted) {
		return nil, nil
	}
	return j.block(entry{Header: h})
}
