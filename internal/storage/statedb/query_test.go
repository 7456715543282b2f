package statedb

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// With so little page cache the first read of a bucket goes past it, and with so little memory the pages are stored.
func TestAQueryThatTellsOfItsWaitsForTheDiskAnswersRightly(t *testing.T) {
	for _, memory := range tinyMemories {
		o := tinyOptions(vfs.Default, memory)
		o.Dir, o.PageCacheBytes = t.TempDir(), 1
		s, err := Open(o)
		must(t, err)
		tip := genesis.grow(seeded(1), 20, 300, 0.1)
		must(t, s.Apply(t.Context(), tip.after(0)))
		v, err := s.View(Latest)
		must(t, err)
		waits := 0
		v.Waiter = func(read func()) {
			waits++
			read()
		}
		for range 2 {
			for _, key := range allKeys() {
				value, err := v.Get(key)
				must(t, err)
				proved, _, err := v.Prove(key)
				must(t, err)
				if want := tip.values[string(key)]; !bytes.Equal(value, want) || !bytes.Equal(proved, want) {
					t.Fatalf("it has a wrong value for %q", key)
				}
			}
		}
		if waits == 0 && memory == tinyMemories[0] {
			t.Error("no read was said to wait")
		}
		v.Close()
		must(t, s.Close())
	}
}

func TestOnlyABucketThatIsAskedForAgainIsLeftToThePageCache(t *testing.T) {
	asked, again := new(askedBuckets), [2]int{}
	for round := range again {
		for i := range uint64(1000) {
			if asked.again(i * 9973) {
				again[round]++
			}
		}
	}
	if again[0] > 0 || again[1] < 900 {
		t.Errorf("of 1,000 buckets, %d were known at first, and %d later", again[0], again[1])
	}
}
