package statedb

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

func TestHistoryHasEveryValueThatOneTaskDisplacesHoweverLarge(t *testing.T) {
	s, err := open(tinyOptions(vfs.NewMem(), 64<<20), defaultLimits)
	must(t, err)
	var old, overwrites []chain.Write
	for i := range byte(defaultLimits.taskEdits / 2) {
		old = append(old, chain.Write{Key: []byte{i}, Value: bytes.Repeat([]byte{i}, 1+int(i)*1300)})
		overwrites = append(overwrites, chain.Write{Key: []byte{i}, Value: []byte("new")})
	}
	produce(t, s, chain.NewDiff(old))
	if waiting := s.Stats().WaitingLeaves; waiting > 0 {
		t.Fatal(waiting, "values are not in extents")
	}
	produce(t, s, chain.NewDiff(overwrites))
	v, err := s.View(1)
	must(t, err)
	for _, w := range old {
		if value, err := v.Get(w.Key); err != nil || !bytes.Equal(value, w.Value) {
			t.Errorf("key %x had %d bytes, and now %d: %v", w.Key, len(w.Value), len(value), err)
		}
	}
	v.Close()
	must(t, errors.Join(s.Unwind(1), s.Scrub(t.Context()), s.Close()))
}
