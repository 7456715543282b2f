package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// lagBehindAClump returns how long a node takes to get 30 small blocks that were signed at once.
// Its honest peer is an archive. The liars claim the blocks, and refuse just before they would be late.
func lagBehindAClump(t *testing.T, liars int) time.Duration {
	w := newWorld(t, 2+liars)
	fork := tip(w.grow(nil, 2, 1))
	rival := tip(w.grow(fork, 1, 1))
	n := w.holder(rival)
	blocks := w.grow(fork, 30, 1)
	honest := w.holder(rival)
	honest.tamper = func(m wire.Message, send sender) {
		if status, ok := m.(*wire.Status); ok {
			status.Archive = true
		}
		send(m)
	}
	n.dial(honest)
	var hostile []*node
	for range liars {
		liar := w.holder(rival)
		liar.tamper = func(m wire.Message, send sender) {
			if answer, ok := m.(*wire.Payloads); ok {
				liar.After(800*time.Millisecond, func() { send(&wire.Refusal{ID: answer.ID, Why: wire.Busy}) })
				return
			}
			send(m)
		}
		liar.dial(n)
		hostile = append(hostile, liar)
	}
	w.run(15 * time.Second)
	for _, liar := range hostile {
		liar.publish(blocks)
	}
	honest.publish(blocks, n)
	for _, liar := range hostile {
		liar.publish(blocks, n)
	}
	return w.reach(tip(blocks), 20*time.Minute, n)
}

func TestAClumpOfBlocksIsFetchedAtOnceFromAnArchive(t *testing.T) {
	if lag := lagBehindAClump(t, 0); lag > 2*time.Second {
		t.Errorf("it was behind its peer for %v", lag)
	}
}

func TestBugSlowRefusalsKeepANodeFromAClumpOfBlocks(t *testing.T) {
	testmark.KnownBug(t, "B970")
	if lag := lagBehindAClump(t, 12); lag > 20*time.Second {
		t.Errorf("it was behind its peer for %v", lag)
	}
}
