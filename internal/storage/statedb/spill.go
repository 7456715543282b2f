package statedb

import (
	"context"
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/batchhash"
	"github.com/tessel-network/tessel/proof"
)

const spillName = "window.spill"

// spill is a window of final blocks that is far larger than memory, and about as large as the state. Its
// writes are dealt to partitions on disk by their paths. Each partition is then a pass over its own
// subtree, so the state is read and written once, in order.
type spill struct {
	file        vfs.File
	depth       uint8 // of the partitions
	partitions  []partition
	recordBytes int
	fileBytes   int64
	blocks      int32
	writes      int64
	keyHashes   []chain.Hash
	batch       batchhash.Batch
}

// A record of a partition is some entries in the order of their blocks, then the block of each in 4 bytes.
type partition struct {
	records         []spilledRecord
	entries, blocks []byte // of the next record
}

type spilledRecord struct {
	pointer
	entryBytes  uint32
	first, last int32 // blocks
}

// memoryBytes is what a record takes with its edits, which for tiny writes are many times its size.
func (r spilledRecord) memoryBytes() int64 {
	return int64(r.Size) + max(int64(r.Size)*3/2, int64(r.Size-r.entryBytes)/4*windowBytesPerWrite)
}

// newSpill makes room for some bytes of diffs, of which loadBytes are in memory at a time.
func (d directory) newSpill(diffBytes, loadBytes int64) (*spill, error) {
	file, err := d.fs.Create(d.path(spillName), vfs.WriteCategoryUnspecified)
	depth := uint8(bits.Len64(uint64(diffBytes * 5 / 4 / loadBytes)))
	return &spill{file: file, depth: depth, partitions: make([]partition, 1<<depth), recordBytes: int(min(loadBytes>>depth, 128<<10))}, err
}

func (d directory) removeSpill(s *spill) error {
	return errors.Join(s.file.Close(), d.fs.RemoveAll(d.path(spillName)))
}

// add takes the next block's diff.
func (s *spill) add(diff *chain.Diff) error {
	s.keyHashes = append(s.keyHashes[:0], make([]chain.Hash, diff.Len())...)
	hashes := s.keyHashes
	for w := range diff.Writes() {
		s.batch.Add((*[32]byte)(&hashes[0]), w.Key)
		hashes = hashes[1:]
	}
	s.batch.Flush()
	rest := diff.Bytes()
	for i := range s.keyHashes {
		p := &s.partitions[binary.BigEndian.Uint64(s.keyHashes[i][:])>>(64-s.depth)]
		_, _, size := splitEntry(rest)
		p.entries, p.blocks, rest = append(p.entries, rest[:size]...), binary.BigEndian.AppendUint32(p.blocks, uint32(s.blocks)), rest[size:]
		if len(p.entries) >= s.recordBytes {
			if err := s.write(p); err != nil {
				return err
			}
		}
	}
	s.blocks, s.writes = s.blocks+1, s.writes+int64(len(s.keyHashes))
	return nil
}

func (s *spill) write(p *partition) error {
	record := append(p.entries, p.blocks...)
	p.records = append(p.records, spilledRecord{
		pointer{uint64(s.fileBytes), uint32(len(record)), checksum(record)}, uint32(len(p.entries)),
		int32(binary.BigEndian.Uint32(p.blocks)), int32(binary.BigEndian.Uint32(record[len(record)-4:])),
	})
	_, err := s.file.WriteAt(record, s.fileBytes)
	p.entries, p.blocks, s.fileBytes = record[:0], p.blocks[:0], s.fileBytes+int64(len(record))
	return err
}

// finish writes what is left, and frees its memory.
func (s *spill) finish() error {
	for i := range s.partitions {
		p := &s.partitions[i]
		if len(p.entries) > 0 {
			if err := s.write(p); err != nil {
				return err
			}
		}
		p.entries, p.blocks = nil, nil
	}
	return nil
}

// spilledPass applies the first blocks of a spill.
type spilledPass struct {
	*pass
	writer    *writer
	ctx       context.Context
	spill     *spill
	from      *version
	blocks    int32
	nextDiff  []byte  // the writes of the block after those
	held      []*node // parts of the new tree, and loaded parts of the old
	space     arena
	loadBytes int64
}

func (w *writer) passSpilled(ctx context.Context, v *version, s *spill, blocks int) (*version, []digest, *chain.Diff, error) {
	if err := s.finish(); err != nil {
		return nil, nil, nil, err
	}
	p := &spilledPass{pass: w.newPass(v, v.Block.Height+uint64(blocks), nil), writer: w, ctx: ctx, spill: s, from: v, blocks: int32(blocks)}
	p.window, p.loadBytes = true, w.budget.spillLoadBytes(v.totals)
	w.prefetched.Store(nil)
	swept, newBytes := int64(0), w.limits.indexBytes(v.totals)+s.writes*int64(leafBytes)
	if s.writes*w.limits.maxSweepPerLeaf >= v.extentBytes {
		p.extentFloor, swept, newBytes = w.logs[extentLog].end.Load()+1, v.SweepDebt, 2*w.limits.fixedBytes(v.totals)
	}
	p.storeCopies = p.storeCopies || newBytes > w.budget.spareBytes(v.totals)/4
	o, err := p.subtree(v.root, proof.Prefix{})
	if err != nil {
		return nil, nil, nil, err
	}
	next, err := w.conclude(v, p.pass, o.node, swept)
	return next, o.digests, chain.DiffOf(p.nextDiff), err
}

// prefetchDepth is that of the subtrees whose waiting values are read together; see prefetchShare.
const prefetchDepth = 6

func (p *spilledPass) subtree(old *node, at proof.Prefix) (o outcome, err error) {
	n, err := p.load(old, at.Len)
	if err != nil {
		return o, err
	}
	defer func(held int) { p.held = p.held[:held] }(len(p.held))
	if p.extentFloor != 0 && at.Len == min(prefetchDepth, p.spill.depth) {
		p.prefetched = nil // so that two are not in memory
		p.prefetched = p.planPrefetch(n, at, p.extentFloor, 0, p.writer.budget.prefetchBytes())()
	}
	if !n.isInner() || at.Len == p.spill.depth {
		return p.partitionsUnder(old, at)
	}
	p.held = append(p.held, n)
	var parts [2]outcome
	for side := range parts {
		if parts[side], err = p.subtree(n.child[side], at.Child(side)); err != nil {
			return o, err
		}
		p.held = append(p.held, parts[side].node)
	}
	return p.joined(&p.spill.batch, parts, at.Len, old.stored), nil
}

// partitionsUnder applies the writes under a prefix. If keys have been ground to put too many there, it takes a few blocks at a time.
func (p *spilledPass) partitionsUnder(n *node, at proof.Prefix) (o outcome, err error) {
	var records []spilledRecord
	shift := 64 - p.spill.depth
	for _, part := range p.spill.partitions[at.Bits>>shift : lastOf(at.Bits, at.Len)>>shift+1] {
		records = append(records, part.records...)
	}
	return p.blocksBetween(n, at, records, 0, p.blocks+1)
}

// blocksBetween applies the writes of some records, from one block up to another.
func (p *spilledPass) blocksBetween(n *node, at proof.Prefix, all []spilledRecord, from, to int32) (o outcome, err error) {
	var records []spilledRecord
	size := int64(0)
	for _, r := range all {
		if r.first < to && r.last >= from {
			records = append(records, r)
			if r.first >= from && r.last < to {
				size += r.memoryBytes()
			}
		}
	}
	if middle := (from + to) / 2; size > p.loadBytes*5/2 && middle > from {
		if o, err = p.blocksBetween(n, at, records, from, middle); err != nil {
			return o, err
		}
		later, err := p.blocksBetween(o.node, at, records, middle, to)
		return o.then(later), err
	}
	blocks, err := p.read(records, from, to)
	if err != nil {
		return o, err
	}
	p.writer.collect(false, append(p.held, p.from.root, n)...)
	return p.run(n, at, p.workers.prepare(p.sources, func(_, write int) int32 { return blocks[write] }))
}

// read sets the pass's sources, and returns the block of each write in them.
func (p *spilledPass) read(records []spilledRecord, from, to int32) (blocks []int32, err error) {
	p.space.reset()
	p.sources = nil
	for _, r := range records {
		data := p.space.take(int(r.Size), 1)
		if n, err := p.spill.file.ReadAt(data, int64(r.At)); n < len(data) || checksum(data) != r.Sum {
			return nil, errors.Join(ErrSpillDamaged, err)
		}
		start, end := 0, 0
		for at, tags := 0, data[r.entryBytes:]; len(tags) > 0; tags = tags[4:] {
			_, _, size := splitEntry(data[at:])
			switch block := int32(binary.BigEndian.Uint32(tags)); {
			case block < from:
				start, end = at+size, at+size
			case block < min(to, p.blocks):
				blocks, end = append(blocks, block), at+size
			case block < to:
				p.nextDiff = append(p.nextDiff, data[at:][:size]...)
			}
			at += size
		}
		p.sources = append(p.sources, data[start:end])
		p.writer.workedBytes.Add(int64(end - start))
	}
	return blocks, p.ctx.Err()
}
