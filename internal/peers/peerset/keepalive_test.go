package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// Over TCP a pong waits behind the answer that is on its way.
func TestAPeerWhoseAnswerIsArrivingOverTCPIsNotTakenForSilent(t *testing.T) {
	r, _ := settled(t)
	slow := r.inSlot(wire.ForRandom)[0]
	slow.peer.TCP, slow.silent = true, true
	r.each(20*time.Second, func() { slow.arrived += 3000 })
	if !r.has(slow) {
		t.Fatal("it was dropped while its answer was arriving")
	}
	r.run(12 * time.Second)
	if r.has(slow) {
		t.Error("it is still connected, though nothing more has come")
	}
}

func TestATCPPeerHasTimeToRepeatALostSegment(t *testing.T) {
	r, _ := settled(t)
	slow := r.inSlot(wire.ForRandom)[0]
	slow.peer.TCP, slow.peer.UnorderedAt, slow.silent = true, r.now, true
	if r.run(repairTime - time.Second); !r.has(slow) {
		t.Fatal("it was dropped while its kernel waited to repeat the segment")
	}
	if r.run(2 * time.Second); r.has(slow) {
		t.Error("it is still connected, though nothing more has come")
	}
}

// Over TCP a ping waits behind the answer that the peer is taking.
func TestATCPPeerHasTimeToTakeAnAnswerThatIsAheadOfItsPing(t *testing.T) {
	for name, c := range map[string]struct {
		tcp, taken bool
		bytes      int64
		kept, gone time.Duration
	}{
		"a small answer":  {tcp: true, bytes: 64 << 10, kept: time.Minute, gone: 75 * time.Second},
		"a large answer":  {tcp: true, bytes: 64 << 20, kept: 4 * time.Minute, gone: 255 * time.Second},
		"an earlier one":  {tcp: true, bytes: 64 << 20, taken: true, gone: 15 * time.Second},
		"one by datagram": {bytes: 64 << 20, gone: 15 * time.Second},
	} {
		r, _ := settled(t)
		slow := r.crowd(1, 1, near)[0]
		slow.tcp = c.tcp
		r.call(slow, wire.ForRandom)
		slow.peer.BulkSent = c.bytes
		if c.taken {
			r.run(10 * time.Second)
		}
		slow.silent = true
		if r.run(c.kept); !r.has(slow) {
			t.Errorf("%s: it was dropped within %v", name, c.kept)
		}
		if r.run(c.gone - c.kept); r.has(slow) {
			t.Errorf("%s: it is still connected after %v", name, c.gone)
		}
	}
}
