package peerset

import (
	"testing"
	"time"
	"unsafe"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// It may have missed a rotation, or this node may be following a retired key.
func TestAPeerWithOtherKeysIsMutedButNeverBannedForASignature(t *testing.T) {
	r, _ := settled(t)
	x := r.crowd(1, 1, near)[0]
	r.callWithKeys(x, chain.Hash{9})
	if s := r.Status(); s.Differing != 1 || s.DifferingDialled != 0 {
		t.Errorf("before any signature: %+v", s)
	}
	for range 4 {
		r.BadSignature(x.peer, "sent a bad signature")
		r.run(65 * time.Second)
		if s := r.Status(); !r.has(x) || len(s.Bans) > 0 || s.Suspects > 0 || s.Differing != 1 {
			t.Fatalf("with new blocks: %+v", s)
		}
	}
	c, h := new(chain.Certificate), new(chain.Header)
	for _, m := range []wire.Message{&wire.Announce{}, &wire.Status{Best: h}, &wire.Status{Best: h, Certificate: c}, &wire.Finality{Certificate: c}} {
		r.Received(x.peer, m)
	}
	if heard := r.admitted[x.peer]; len(heard) != 2 || heard[0].Kind() != wire.KindFinality || heard[1].Kind() != wire.KindFinality {
		t.Errorf("the policies heard %v", heard)
	}

	r.halted = true
	r.BadSignature(x.peer, "sent a bad signature")
	r.run(10 * time.Minute)
	if len(r.Status().Bans) > 0 || r.Status().Suspects != 1 || r.Status().SuspectsDialled > 0 {
		t.Errorf("with the head standing still: %+v", r.Status())
	}
	if r.Received(x.peer, &wire.Payloads{}); r.has(x) {
		t.Error("it may send large answers for nothing")
	}
}

func TestAMutedPeerGivesUpItsOutboundSlot(t *testing.T) {
	r, _ := settled(t)
	muted := r.inSlot(wire.ForRandom)
	for _, x := range muted {
		x.peer.OtherKeys = true
		r.BadSignature(x.peer, "sent a bad signature")
	}
	r.run(mutedStay / 2)
	if s := r.Status(); s.SuspectsDialled != RandomSlots {
		t.Errorf("%d suspects count as chosen", s.SuspectsDialled)
	}
	if kept := among(r.inSlot(wire.ForRandom), muted); kept != RandomSlots {
		t.Errorf("only %d had time to send a certificate", kept)
	}
	r.run(30 * time.Second)
	if now := r.inSlot(wire.ForRandom); len(now) != RandomSlots || among(now, muted) > 0 {
		t.Errorf("%d of %d slots are still theirs", among(now, muted), len(now))
	}
}

// stepWallClock returns what time.Now gives once the wall clock has been set forward. Package time has no way to make that.
func stepWallClock(now time.Time, by time.Duration) time.Time {
	type layout struct {
		wall      uint64
		monotonic int64
	}
	stepped := now.Add(by)
	(*layout)(unsafe.Pointer(&stepped)).monotonic -= int64(by)
	return stepped
}

func TestAStepOfTheWallClockShowsInTheReadingsOfPeersClocks(t *testing.T) {
	met := time.Now()
	right, wrong := clockReading{met, met.Round(0)}, clockReading{met, met.Round(0).Add(-2 * time.Minute)}
	later := met.Add(time.Hour)
	if got := right.ahead(stepWallClock(later, 2*time.Minute)); got != 2*time.Minute {
		t.Errorf("after a step it is ahead by %v", got)
	}
	if before, after := wrong.ahead(later), wrong.ahead(stepWallClock(later, -2*time.Minute)); before != 2*time.Minute || after != 0 {
		t.Errorf("it is ahead by %v, and by %v once it is mended", before, after)
	}
}

func TestMutingIsToldOnceAndReturned(t *testing.T) {
	r, _ := settled(t)
	crowd := r.crowd(3, 3, near)
	muted, muting, sameKeys := crowd[0], crowd[1], crowd[2]
	r.callWithKeys(muted, chain.Hash{9})
	r.callWithKeys(muting, chain.Hash{9})
	r.callWithKeys(sameKeys, chain.Hash{})
	for range 2 {
		r.BadSignature(muted.peer, "sent a bad signature")
	}
	for _, x := range crowd[1:] {
		r.Received(x.peer, &wire.Goodbye{Reason: wire.ByeOtherKeys})
	}
	r.run(time.Second)
	if told := sent[*wire.Goodbye](muted); len(told) != 1 || !r.has(muted) {
		t.Errorf("the muted peer was told %v", told)
	}
	if !r.has(muting) || !muting.peer.Muted || len(sent[*wire.Goodbye](muting)) > 0 || r.has(sameKeys) {
		t.Errorf("the one that muted stays: %t; the one with the same keys: %t", r.has(muting), r.has(sameKeys))
	}
}
