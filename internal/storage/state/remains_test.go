package state

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The node that copies them may have a far smaller budget than the one that saved them.
func TestTheRemainsOfAStateAreReadWithoutLoadingItsPages(t *testing.T) {
	testmark.Long(t)
	const keys, keysPerBlock = 600_000, 5000
	l := defaultLimits
	l.bucketEntries = tiny.bucketEntries
	dir := t.TempDir()
	s, err := open(Options{FS: vfs.Default, Dir: dir, MemoryBytes: 1 << 30, Inline: true}, l)
	must(t, err)
	s.Finalize(keys / keysPerBlock)
	for first := 0; first < keys; first += keysPerBlock {
		produce(t, s, puts(first, keysPerBlock, func(int) []byte { return []byte{1} }))
	}
	must(t, s.Close())
	root, pageBytes := s.versions.head.root.hash, s.Stats().MemoryBytes

	before := heapBytes()
	remains, err := OpenRemains(vfs.Default, dir)
	must(t, err)
	defer remains.Close()
	for missing := []proof.Prefix{{}}; len(missing) > 0; {
		c, err := remains.Export(Latest, missing[0])
		must(t, err)
		must(t, c.Verify(root))
		missing = append(missing[0].Without(c.Prefix), missing[1:]...)
	}
	held := heapBytes() - before
	t.Logf("the remains hold %d bytes, where the pages took %d", held, pageBytes)
	if held > pageBytes/8 {
		t.Fail()
	}
	runtime.KeepAlive(s)
}
