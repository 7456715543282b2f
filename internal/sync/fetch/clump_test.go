package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// lagBehindAClump returns how long a node takes to get 30 small blocks that were signed at once.
// Its honest peer is an archive. The liars claim the blocks, and refuse just before they would be late.
// They may then dial again, which clears their failures.
func lagBehindAClump(t *testing.T, liars int, redial bool) time.Duration {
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
				if redial {
					liar.After(900*time.Millisecond, func() { liar.Close(liar.peers[len(liar.peers)-1]) })
					liar.After(time.Second, func() { liar.Seek(n.host.Address()) })
				}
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
	lag := w.reach(tip(blocks), 20*time.Minute, n)
	t.Log(lag)
	return lag
}

func TestAClumpOfBlocksIsFetchedAtOnceFromAnArchive(t *testing.T) {
	if lag := lagBehindAClump(t, 0, false); lag > 2*time.Second {
		t.Errorf("it was behind its peer for %v", lag)
	}
}

func TestSlowRefusalsDoNotKeepANodeFromAClumpOfBlocks(t *testing.T) {
	if lag := lagBehindAClump(t, 12, false); lag > 20*time.Second {
		t.Errorf("it was behind its peer for %v", lag)
	}
}

func TestSlowRefusalsFromPeersThatDialAgainDoNotKeepANodeFromAClumpOfBlocks(t *testing.T) {
	if lag := lagBehindAClump(t, 12, true); lag > 20*time.Second {
		t.Errorf("it was behind its peer for %v", lag)
	}
}
