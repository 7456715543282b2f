package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

type makeCommand struct {
	Dir      string `arg:"" help:"A new directory."`
	Keys     uint32 `default:"7812500" help:"A key and its value have 128 bytes on average. Making them takes 8 bytes of memory each."`
	MemoryMB int    `name:"memory-mb" default:"3000" help:"For the state."`
	Age      uint64 `help:"Full blocks that first write random keys again, unchanged. They leave the tree and its checkpoints as after so long at the tip."`
}

// Run imports the state chunk by chunk, as a node does that joins, so no other copy of it is ever on disk.
func (c *makeCommand) Run() error {
	if err := os.Mkdir(c.Dir, 0o755); err != nil {
		return err
	}
	state := newMadeState(c.Keys)
	p := &plan{Keys: uint64(c.Keys), StateBytes: state.bytes.Load(), dir: c.Dir, genesis: network.Genesis}
	p.genesis.Block0.Height, p.genesis.Block0.StateRoot = firstHeight, state.root()
	p.genesis.Sequencers[0].FromHeight = firstHeight + 1
	base := p.genesis.Block().Header.Ref()
	err := p.withState(p.seed(), c.MemoryMB, func(s *statedb.Store) error {
		if err := state.importInto(s, firstHeight-c.Age); err != nil {
			return err
		}
		if err := c.age(s); err != nil {
			return err
		}
		if err := s.FinishImport(context.Background(), statedb.Each(), base, state.root(), base); err != nil {
			return err
		}
		fmt.Printf("keys=%d state_mb=%d disk_mb=%d tree_mb=%d\n", c.Keys, p.StateBytes/1e6, s.Stats().DiskBytes/1e6, s.Stats().MemoryBytes/1e6)
		return nil
	})
	return errors.Join(err, p.write(), p.withBlocks(p.seed(), func(s *blockstore.Store) error {
		return s.Commit(&blockstore.Batch{
			Puts: []blockstore.Put{{Header: p.genesis.Block().Header, Parts: blockstore.Header | blockstore.Final}},
			Progress: &blockstore.Progress{Final: []blockstore.Run{{First: firstHeight, Last: firstHeight, Hash: base.Hash}},
				Base: base, FetchedUnder: base, Applied: firstHeight, Start: firstHeight, History: new(uint64)},
		})
	}))
}

// age rolls an import forward to the genesis. It saves the tree about as often as a node at the tip does.
func (c *makeCommand) age(s *statedb.Store) error {
	const blocksPerCheckpoint = 70
	for height := firstHeight - c.Age; height < firstHeight; {
		blocks := make([]statedb.Block, min(blocksPerCheckpoint, firstHeight-height))
		inParallel(len(blocks), func(i int) {
			blocks[i].Ref.Height = height + 1 + uint64(i)
			blocks[i].Diff = c.rewrites(blocks[i].Ref.Height)
		})
		height += uint64(len(blocks))
		if err := s.RollImport(context.Background(), statedb.Each(blocks...), height); err != nil {
			return err
		}
	}
	return nil
}

// rewrites takes one key from each of as many ranges as a full block has writes.
func (c *makeCommand) rewrites(seed uint64) *chain.Diff {
	random, numbers := rand.New(rand.NewPCG(seed, 0)), make([]uint32, refchain.Full.Writes)
	for i := range numbers {
		each := c.Keys / uint32(len(numbers))
		numbers[i] = uint32(i)*each + random.Uint32N(each)
	}
	entries, _ := entriesOf(numbers)
	return chain.NewDiff(slices.Collect(chain.WritesOf(entries)))
}

// madeState has the reference workload's first keys, in chunks of one depth. It keeps only their numbers.
type madeState struct {
	depth   int
	numbers [][]uint32   // of each chunk's keys, in path order
	hashes  []chain.Hash // of the tree above the chunks: the root is at 1, and the children of i at 2i and 2i+1
	bytes   atomic.Int64
}

var keys = refchain.New(1, refchain.Reference)

func pathOf(number uint32) chain.Hash { return chain.Hash(proof.PathOf(keys.Key(uint64(number)))) }

func newMadeState(count uint32) *madeState {
	const keysPerChunk = 7000 // at most, on average, which leaves a tenth of a chunk to spare
	s := &madeState{depth: bits.Len32(count / keysPerChunk)}
	chunks := 1 << s.depth
	s.numbers, s.hashes = make([][]uint32, chunks), make([]chain.Hash, 2*chunks)
	chunkOf := make([]uint32, count)
	inParallel(int(count), func(i int) {
		path := pathOf(uint32(i))
		chunkOf[i] = uint32(binary.BigEndian.Uint64(path[:]) >> (64 - s.depth))
	})
	for i, chunk := range chunkOf {
		s.numbers[chunk] = append(s.numbers[chunk], uint32(i))
	}
	inParallel(chunks, func(i int) {
		sortByPath(s.numbers[i])
		entries, size := entriesOf(s.numbers[i])
		s.hashes[chunks+i] = proof.EntriesHash(entries, len(s.numbers[i]), s.depth)
		s.bytes.Add(int64(size))
	})
	for i := chunks - 1; i > 0; i-- {
		s.hashes[i] = proof.InnerHash(s.hashes[2*i], s.hashes[2*i+1])
	}
	return s
}

func (s *madeState) root() chain.Hash { return s.hashes[1] }

func sortByPath(numbers []uint32) {
	type key struct {
		path   chain.Hash
		number uint32
	}
	sorted := make([]key, len(numbers))
	for i, number := range numbers {
		sorted[i] = key{pathOf(number), number}
	}
	slices.SortFunc(sorted, func(a, b key) int { return bytes.Compare(a.path[:], b.path[:]) })
	for i, k := range sorted {
		numbers[i] = k.number
	}
}

// entriesOf also returns the size of the keys and values alone.
func entriesOf(numbers []uint32) (entries []byte, size int) {
	entries = make([]byte, 0, proof.MaxChunkBytes)
	var value []byte
	for _, number := range numbers {
		random := rand.NewPCG(uint64(number), 7)
		length := keys.MinValueBytes + int(random.Uint64()%uint64(keys.MaxValueBytes-keys.MinValueBytes+1))
		for value = value[:0]; len(value) < length; {
			value = binary.LittleEndian.AppendUint64(value, random.Uint64())
		}
		entries, size = proof.AppendEntry(entries, keys.Key(uint64(number)), value[:length]), size+refchain.KeyBytes+length
	}
	return entries, size
}

func (s *madeState) importInto(store *statedb.Store, height uint64) (failed error) {
	var importing sync.Mutex
	inParallel(len(s.numbers), func(i int) {
		c := &proof.Chunk{Height: height, Prefix: proof.Prefix{Bits: uint64(i) << (64 - s.depth), Len: uint8(s.depth)}}
		for below := s.depth - 1; below >= 0; below-- {
			c.Siblings = append(c.Siblings, s.hashes[(len(s.numbers)+i)>>below^1])
		}
		c.Entries, _ = entriesOf(s.numbers[i])
		verified, err := statedb.Verify(c, s.root())
		importing.Lock()
		defer importing.Unlock()
		if failed = cmp.Or(failed, err); failed == nil {
			failed = store.ImportVerified(verified)
		}
	})
	return failed
}

// inParallel calls f for each number below n, on all cores.
func inParallel(n int, f func(i int)) {
	var wg sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for w := range workers {
		wg.Go(func() {
			for i := n * w / workers; i < n*(w+1)/workers; i++ {
				f(i)
			}
		})
	}
	wg.Wait()
}
