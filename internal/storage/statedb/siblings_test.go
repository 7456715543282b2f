package statedb

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

func TestABusyKeyIsWrittenWithoutReadsAndRightWhateverHappensAroundIt(t *testing.T) {
	random, l := seeded(1), defaultLimits
	l.minSweepBytes = 1 << 40
	s, err := open(tinyOptions(vfs.NewMem(), 1<<20), l)
	must(t, err)
	var all []chain.Write
	for _, key := range allKeys() {
		all = append(all, chain.Write{Key: key, Value: randomBytes(random, 20)})
	}
	head := genesis.child(random, all)
	s.Finalize(1)
	must(t, resume(t, s, head))
	write := func(key int, value []byte) (reads int64) {
		before := s.Stats().Reads
		head = head.child(random, []chain.Write{{Key: keyOf(key), Value: value}})
		must(t, s.Apply(t.Context(), head.after(head.Ref.Height-1)))
		return s.Stats().Reads - before
	}
	for _, key := range []int{1, 2, 3} {
		write(key, []byte("first"))
		write(key, []byte("second"))
		if reads := write(key, []byte("third")) + write(key, nil); reads > 0 {
			t.Errorf("key %d took %d reads", key, reads)
		}
		write(key, []byte("again"))
		for i := range *s.disk.siblings.slots.Load() {
			(*s.disk.siblings.slots.Load())[i].hashes[0][0] ^= 1
		}
		write(key, []byte("after a bit has flipped"))
	}
	for range 60 {
		write(random.IntN(12), nil)
		write(random.IntN(12), randomBytes(random, 5))
	}
	must(t, compare(t, s, head.at(10)))
}
