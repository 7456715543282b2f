package statefile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/textfile"
	"github.com/tessel-network/tessel/proof"
)

// BuildOptions configure Build.
type BuildOptions struct {
	// MemoryBytes bounds the pairs that are in memory at a time. Buffers take some 20 MB more.
	MemoryBytes int64
	// Progress, if set, is told how many keys have been read, and how many of those are in the file.
	Progress func(read, written uint64)

	chunkBytes int64 // zero means as much as a chunk may have
}

// workerBytes of the memory pay for one worker's buffers, its thread and its garbage.
const workerBytes = 16 << 20

func (o BuildOptions) workers() int {
	return min(runtime.GOMAXPROCS(0), max(int(o.MemoryBytes/workerBytes), 2))
}

// Summary describes a file that has been written.
type Summary struct {
	Root  chain.Hash
	Keys  uint64
	Bytes int64
}

// Build makes a state file from lines of JSON, each with one pair, in any order. The same pairs always give the same file.
//
// It deals the pairs by their paths onto piles in a scratch directory beside the file. It then sorts and
// hashes each pile in memory, and deals one that is too large again. Piles are removed as the file grows.
func Build(ctx context.Context, pairs io.Reader, path string, o BuildOptions) (Summary, error) {
	out, err := Create(path, Head{})
	if err != nil {
		return Summary{}, err
	}
	defer out.Close()
	scratch, err := os.MkdirTemp(filepath.Dir(path), filepath.Base(path)+".scratch-*")
	if err != nil {
		return Summary{}, err
	}
	defer os.RemoveAll(scratch)
	o.chunkBytes = cmp.Or(o.chunkBytes, proof.MaxChunkBytes)
	b := &builder{BuildOptions: o, ctx: ctx, out: out}
	piles := newFan(filepath.Join(scratch, "pile"), 0)
	if err := b.deal(textfile.NewReader(pairs), piles); err != nil {
		return Summary{}, err
	}
	if b.read == 0 {
		return Summary{}, errors.New("there are no pairs; each line must be one " + lineForm)
	}
	sortings := func(yield func(job[[]hashedChunk], error) bool) { b.plan(proof.Prefix{}, piles.piles, yield) }
	if err := inOrder(ctx, o.workers(), o.MemoryBytes, sortings, b.write); err != nil {
		return Summary{}, err
	}
	root, err := b.link()
	if err == nil {
		err = out.Commit()
	}
	return Summary{root, b.read, out.Size()}, err
}

type builder struct {
	BuildOptions
	ctx context.Context
	out *Writer

	read, written uint64
	subtrees      []subtree // of the chunks so far
}

// subtree is what is remembered of a chunk until its siblings are known.
type subtree struct {
	hash        chain.Hash
	depth       uint8
	siblingsEnd int64 // in the file
}

func (b *builder) report() {
	if b.Progress != nil {
		b.Progress(b.read, b.written)
	}
}

func (b *builder) deal(in io.Reader, onto *fan) error {
	jobs := func(yield func(job[uint64], error) bool) {
		for p, err := range pagesOf(in) {
			run := func() (count uint64, _ error) {
				err := p.pairs(func(line uint64, w chain.Write) error {
					count++
					return onto.add(line, w)
				})
				return count, err
			}
			if !yield(job[uint64]{pageBytes, run}, err) {
				return
			}
		}
	}
	err := inOrder(b.ctx, b.workers(), b.MemoryBytes, jobs, func(count uint64) error {
		b.read += count
		b.report()
		return nil
	})
	if err != nil {
		return err
	}
	return onto.finish()
}

// plan yields, in path order, the jobs that turn a subtree's piles into chunks. It splits only what is too
// large for one chunk. Such a subtree has two keys or more, so each chunk has as many siblings as its prefix has bits.
func (b *builder) plan(prefix proof.Prefix, piles []pile, yield func(job[[]hashedChunk], error) bool) bool {
	s := sorting{prefix: prefix, piles: piles, chunkBytes: b.chunkBytes}
	for i := range piles {
		s.count, s.entryBytes = s.count+piles[i].count, s.entryBytes+piles[i].entryBytes
	}
	switch half := len(piles) / 2; {
	case s.count <= 1 || s.entryBytes <= b.chunkBytes || (half == 0 && s.memoryBytes() <= b.MemoryBytes/4):
		return yield(job[[]hashedChunk]{s.memoryBytes(), s.run}, nil)
	case half > 0:
		return b.plan(prefix.Child(0), piles[:half], yield) && b.plan(prefix.Child(1), piles[half:], yield)
	}
	smaller, err := b.dealAgain(prefix, &piles[0])
	if err != nil {
		return yield(job[[]hashedChunk]{}, err)
	}
	return b.plan(prefix, smaller.piles, yield)
}

// dealAgain splits a pile that is too large to sort. One that cannot be split holds a key many times over.
func (b *builder) dealAgain(prefix proof.Prefix, p *pile) (*fan, error) {
	if prefix.Len == proof.MaxPrefixBits {
		lines := map[string]uint64{}
		return nil, cmp.Or(p.drain(func(line uint64, w chain.Write) error {
			if other, seen := lines[string(w.Key)]; seen {
				return repeated(w.Key, other, line)
			}
			lines[string(w.Key)] = line
			return nil
		}), errCrowded(prefix))
	}
	smaller := newFan(p.path, prefix.Len)
	return smaller, cmp.Or(p.drain(smaller.add), smaller.finish(), context.Cause(b.ctx))
}

func errCrowded(prefix proof.Prefix) error {
	return fmt.Errorf("the keys whose hashes begin with %016x do not fit in one chunk", prefix.Bits)
}

// write leaves room for each chunk's siblings.
func (b *builder) write(chunks []hashedChunk) error {
	for _, c := range chunks {
		if err := b.out.Add(&proof.Chunk{Prefix: c.prefix, Siblings: make([]chain.Hash, c.prefix.Len), Entries: c.entries}); err != nil {
			return err
		}
		b.subtrees = append(b.subtrees, subtree{c.hash, c.prefix.Len, b.out.Size() - int64(len(c.entries))})
		b.written += uint64(c.count)
	}
	b.report()
	return nil
}

// link hashes the tree above the chunks, and fills in their siblings and the root.
func (b *builder) link() (chain.Hash, error) {
	type inner struct {
		mid    int
		halves [2]chain.Hash
	}
	inners := map[proof.Prefix]inner{}
	var hash func(p proof.Prefix, first, end int) chain.Hash
	hash = func(p proof.Prefix, first, end int) chain.Hash {
		if end-first == 1 {
			return b.subtrees[first].hash
		}
		mid := first + sort.Search(end-first, func(i int) bool { return b.out.index[first+i].Bits >= p.Child(1).Bits })
		halves := [2]chain.Hash{hash(p.Child(0), first, mid), hash(p.Child(1), mid, end)}
		inners[p] = inner{mid, halves}
		return proof.InnerHash(halves[0], halves[1])
	}
	root := hash(proof.Prefix{}, 0, len(b.subtrees))
	for i, s := range b.subtrees {
		var siblings []byte
		for p := (proof.Prefix{}); p.Len < s.depth; {
			n, side := inners[p], 0
			if i >= n.mid {
				side = 1
			}
			siblings, p = append(siblings, n.halves[1-side][:]...), p.Child(side)
		}
		if _, err := b.out.draft.WriteAt(siblings, s.siblingsEnd-int64(len(siblings))); err != nil {
			return root, err
		}
	}
	_, err := b.out.draft.WriteAt(root[:], rootOffset)
	return root, err
}
