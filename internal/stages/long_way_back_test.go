package stages_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

type countingStore struct {
	storage.Store
	read int
}

func (s *countingStore) Entries(first, last uint64) ([]blockstore.Entry, error) {
	entries, err := s.Store.Entries(first, last)
	s.read += len(entries)
	return entries, err
}

func TestAStateOnABranchThatFinalityHasRuledOutLeavesItInOneStep(t *testing.T) {
	const length = 300
	w := newWorld()
	w.transactionBytes = 32
	fork := w.grow(w.genesis, 10)
	lost, live := w.grow(fork, length), w.grow(fork, length, heavier(1))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(lost)
	n.wantHead(lost)
	if err := n.state.Flush(); err != nil {
		t.Fatal(err)
	}
	n.stuck[machine.Apply] = true
	n.certify(live)
	n.announce(live)

	n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	store := new(countingStore)
	n.wrapStore = func(s storage.Store) storage.Store {
		store.Store = s
		return store
	}
	n.mustBoot()
	n.wantHead(live)
	if store.read > 20*length {
		t.Fatalf("%d headers were read to leave %d blocks", store.read, length)
	}
}
