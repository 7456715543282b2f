package statedb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func produce(t *testing.T, s *Store, diffs ...*chain.Diff) (root chain.Hash) {
	t.Helper()
	first := s.Head().Height + 1
	must(t, s.Produce(t.Context(), diffs, func(i int, computed chain.Hash) (chain.Ref, error) {
		root = computed
		return chain.Ref{Height: first + uint64(i)}, nil
	}))
	return root
}

func openReal(t *testing.T, o Options, l limits) *Store {
	o.FS, o.Dir, o.Genesis = vfs.Default, t.TempDir(), genesis.Ref
	s, err := open(o, l)
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(s.Damage(), s.Close())) })
	return s
}

func heapBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestAStallOfFinalityCostsNoMemoryAndLeavesThePastQuickToRead(t *testing.T) {
	testmark.Long(t)
	const blocks = 100_000
	l := defaultLimits
	l.minCheckpointBytes *= 16
	s := openReal(t, Options{MemoryBytes: 1 << 20, Workers: 1, Inline: true}, l)
	first := genesis.grow(seeded(1), 3, modelKeys, 0)
	must(t, resume(t, s, first))
	valueAt := func(height uint64) []byte { return binary.BigEndian.AppendUint64(nil, height) }
	var before int64
	for height := s.Head().Height + 1; height <= blocks; height++ {
		produce(t, s, chain.NewDiff([]chain.Write{{Key: keyOf(1), Value: valueAt(height)}}))
		if height == blocks/2 {
			before = heapBytes()
		}
	}
	must(t, s.Flush())
	if grown, summaries := heapBytes()-before, len(s.summaries.known); grown > 512<<10 || summaries > maxSummaries+blocks/200 {
		t.Errorf("the second half took %d bytes, and there are %d summaries", grown, summaries)
	}
	must(t, compare(t, s, first))
	for _, height := range []uint64{5, 4097, blocks/2 + 1, blocks - 1000} {
		s.disk.cache.clear()
		reads := s.Stats().Reads
		v, err := s.View(height)
		must(t, err)
		value, err := v.Get(keyOf(1))
		if reads = s.Stats().Reads - reads; err != nil || !bytes.Equal(value, valueAt(height)) || reads > 700 {
			t.Errorf("at %d, after %d reads: %x, %v", height, reads, value, err)
		}
		v.Close()
	}
	must(t, errors.Join(s.Unwind(first.Ref.Height), compare(t, s, first)))
}

func TestMemoryAndDiskStayBoundedAndRootsTheSameAtAnyBudget(t *testing.T) {
	testmark.Long(t)
	l := defaultLimits
	l.minFileBytes, l.minSweepBytes, l.minCheckpointBytes = 128<<10, 64<<10, 1<<20
	var roots []chain.Hash
	for _, memory := range []int{64 << 10, 300 << 10, 64 << 20} {
		s, err := open(tinyOptions(vfs.NewMem(), memory), l)
		must(t, err)
		workload := refchain.New(1, refchain.Reference)
		var root chain.Hash
		for height := range uint64(400) {
			shape := refchain.Shape{Writes: 200}
			if height < 30 {
				shape.Writes = 4000
			} else if height == 150 {
				workload.CreateShare = workload.DeleteShare
			}
			_, diff := workload.Next(shape)
			root = produce(t, s, diff)
			s.Finalize(height - min(height, 5))
			if stats := s.Stats(); stats.MemoryBytes > int64(memory) || stats.HeapBytes > 6<<20 || height > 100 && stats.DiskBytes > 2*stats.LiveBytes {
				t.Fatalf("with %d bytes of memory, at height %d: %+v", memory, height, stats)
			}
		}
		must(t, s.Scrub(t.Context()))
		roots = append(roots, root)
	}
	if len(slices.Compact(roots)) != 1 {
		t.Error("the roots differ")
	}
}

func TestGroundKeysAndTheLargestValuesKeepEveryPageSmall(t *testing.T) {
	testmark.Long(t)
	random, head := seeded(1), genesis
	for keys := range slices.Chunk(groundKeys(20_000, 8), 2000) {
		var writes []chain.Write
		for i, key := range keys {
			writes = append(writes, chain.Write{Key: key, Value: randomBytes(random, 1+random.IntN(100))})
			if i%200 == 0 {
				writes[i].Value = randomBytes(random, chain.MaxValueBytes)
			}
		}
		writes = append(writes, chain.Write{Key: make([]byte, chain.MaxKeyBytes), Value: randomBytes(random, chain.MaxValueBytes)})
		head = head.child(random, writes)
	}
	s := openReal(t, Options{}, defaultLimits)
	s.Finalize(6)
	must(t, resume(t, s, head))
	var visit func(n *node)
	visit = func(n *node) {
		if n.isInner() {
			visit(n.child[0])
			visit(n.child[1])
		} else if n.extentBytes > int64(defaultLimits.extentBytes)+1000 || n.waiting > uint32(defaultLimits.waitingLeaves) {
			t.Errorf("a page has %d bytes and %d waiting leaves", n.extentBytes, n.waiting)
		}
	}
	visit(s.versions.latest().root)
	keys := append(groundKeys(401, 8), make([]byte, chain.MaxKeyBytes), []byte("absent"))
	for _, b := range []*modelBlock{head, head.at(6)} {
		v, err := s.View(b.Ref.Height)
		must(t, err)
		_, err = exportAll(t, v, proof.MaxChunkBytes)
		must(t, errors.Join(err, compareView(t, v, b, keys...)))
		v.Close()
	}
}

// No test can grind keys this far, so it makes up their paths.
func TestPathsThatShareMoreThan64BitsHashAsTheDefinitionSays(t *testing.T) {
	s := openReal(t, Options{Workers: 1, Inline: true}, defaultLimits)
	root, random := s.versions.latest().root, seeded(1)
	var leaves []proof.Leaf
	for _, bit := range []int{191, 3, 64, 130, 63, 65, 190, 100} {
		l := proof.Leaf{Hash: chain.Hash(randomBytes(random, 32))}
		l.Path[bit/8] = 0x80 >> (bit % 8)
		e := edit{leaf: leaf{path: path(l.Path[:]), hash: l.Hash}, source: logged}
		e.setPlace(0, 10)
		o, err := s.writer.newPass(&version{}, 0, nil).run(root, proof.Prefix{}, []edit{e})
		must(t, err)
		root, leaves = o.node, append(leaves, l)
		slices.SortFunc(leaves, func(a, b proof.Leaf) int { return bytes.Compare(a.Path[:], b.Path[:]) })
		if root.hash != proof.SubtreeHash(leaves, 0) {
			t.Fatalf("wrong after a path that forks at bit %d", bit)
		}
	}
}

func TestALeafFindsItsValueBeyond128TiBOfLog(t *testing.T) {
	for _, address := range []uint64{0, 1<<47 - 1, 1 << 47, 5<<47 + 9} {
		var l leaf
		l.setPlace(address, chain.WriteOverheadBytes+chain.MaxKeyBytes+chain.MaxValueBytes)
		if got := l.address(address + 1<<40); got != address {
			t.Errorf("%x came back as %x", address, got)
		}
	}
}

func TestAWriteReadsAtMostOnceStraightAfterAnImportOrARestart(t *testing.T) {
	testmark.Long(t)
	workload, source := refchain.New(1, refchain.Reference), openReal(t, Options{}, defaultLimits)
	source.Finalize(30)
	var diffs []*chain.Diff
	for range 30 {
		_, diff := workload.Next(refchain.Shape{Writes: 4000})
		diffs = append(diffs, diff)
	}
	root := produce(t, source, diffs...)
	v, err := source.View(Latest)
	must(t, err)
	defer v.Close()
	chunks, err := exportAll(t, v, proof.MaxChunkBytes)
	must(t, err)
	_, diff := workload.Next(refchain.Shape{Writes: 20})
	want := produce(t, source, diff)

	for _, o := range []Options{{}, {PageCacheBytes: 1}, {PageCacheBytes: 1, Unbatched: true}} {
		t.Run(fmt.Sprint(o.PageCacheBytes, o.Unbatched), func(t *testing.T) {
			o.FS, o.Dir, o.Inline = vfs.Default, t.TempDir(), true
			for range 2 {
				s, err := Open(o)
				must(t, err)
				if s.Head() != v.Block {
					must(t, errors.Join(s.Import(chunks...), s.FinishImport(t.Context(), genesis.after(0), v.Block, root, v.Block)))
				}
				before := s.Stats().Reads
				if got, reads := produce(t, s, diff), s.Stats().Reads-before; got != want || reads > int64(diff.Len()) {
					t.Errorf("%d reads for %d writes, and the root %s for %s", reads, diff.Len(), got, want)
				}
				must(t, errors.Join(s.Unwind(v.Block.Height), s.Scrub(t.Context()), s.Close()))
			}
		})
	}
}

func TestUnwindingTwentyBlocksReadsNoBuckets(t *testing.T) {
	l, bucketReads := defaultLimits, 0
	l.minSweepBytes = 1 << 40
	s, err := open(tinyOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && filepath.Ext(op.Path) == suffixes[extentLog] {
			bucketReads++
		}
		return nil
	})), 16<<20), l)
	must(t, err)
	workload := refchain.New(1, refchain.Reference)
	for _, writes := range append([]int{10_000}, slices.Repeat([]int{30}, 25)...) {
		_, diff := workload.Next(refchain.Shape{Writes: writes})
		produce(t, s, diff)
	}
	bucketReads = 0
	if must(t, s.Unwind(6)); bucketReads > 0 {
		t.Errorf("it read %d", bucketReads)
	}
	must(t, s.Scrub(t.Context()))
}
