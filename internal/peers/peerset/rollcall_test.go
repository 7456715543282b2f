package peerset

import (
	"errors"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// scriptedTips is a chain that takes tips and statuses as a test says.
type scriptedTips struct {
	taken, polls int
	hasStatus    bool
	forged       error
}

func (*scriptedTips) Own() wire.Tip                                        { return wire.Tip{} }
func (*scriptedTips) Refuses(uint64, chain.Hash, []wire.SequencerKey) bool { return false }
func (s *scriptedTips) Take(*machine.Peer, *wire.Tip) error                { s.taken++; return s.forged }
func (s *scriptedTips) AskStatus(*machine.Peer)                            { s.polls++; s.hasStatus = false }
func (s *scriptedTips) HasStatus(*machine.Peer) bool                       { return s.hasStatus }

// withOnePin is a hidden node. Its pin answers every ping with a pong, as an earlier version does.
func withOnePin(t *testing.T) (*rig, *remote, *scriptedTips) {
	r, tips := newRig(t), new(scriptedTips)
	pin := r.crowd(1, 1, near)[0]
	r.boot(Config{Pins: []wire.Address{pin.Address}, Hidden: true, Tips: tips})
	r.run(time.Second)
	return r, pin, tips
}

func tipFor(x *remote) *wire.Tip {
	pings := sent[*wire.Ping](x)
	return &wire.Tip{Pong: wire.Pong{Echo: pings[len(pings)-1].Nonce}}
}

func TestAMereEchoAnswersARollCallOnlyWithTheNextStatus(t *testing.T) {
	r, _, tips := withOnePin(t)
	tips.hasStatus = true // from before the call
	number := r.BeginRollCall()
	r.each(5*time.Second, func() {
		if r.CallRoll(number, 0) {
			t.Fatal("the pin counts, though its tip is unknown")
		}
	})
	tips.hasStatus = true
	if !r.CallRoll(number, 0) || tips.polls != 1 {
		t.Errorf("the pin counts: %v, after %d polls", r.CallRoll(number, 0), tips.polls)
	}
}

func TestTheEchoOfAnOrdinaryPingAnswersNoRollCall(t *testing.T) {
	r, _, tips := withOnePin(t)
	tips.hasStatus = true
	number := r.BeginRollCall()
	r.run(time.Minute)
	if r.CallRoll(number, 0) {
		t.Error("the pin counts, though it was never asked for its tip")
	}
}

func TestOnlyATrueTipThatWasAskedForAnswersARollCall(t *testing.T) {
	r, pin, tips := withOnePin(t)
	pin.silent = true
	number := r.BeginRollCall()
	r.CallRoll(number, 0)
	r.Received(pin.peer, &wire.Tip{Pong: wire.Pong{Echo: 2}})
	if r.CallRoll(number, 0) || tips.taken != 0 {
		t.Fatal("a tip with another echo was taken")
	}
	r.Received(pin.peer, tipFor(pin))
	r.Received(pin.peer, tipFor(pin))
	if !r.CallRoll(number, 0) || tips.taken != 1 {
		t.Fatalf("the pin counts: %v, and %d tips were taken", r.CallRoll(number, 0), tips.taken)
	}

	number, tips.forged = r.BeginRollCall(), errors.New("bad signature")
	r.CallRoll(number, 0)
	r.Received(pin.peer, tipFor(pin))
	if r.CallRoll(number, 0) || r.has(pin) {
		t.Error("a pin that forged its tip counts, or is still connected")
	}
}

func TestNeighboursThatBothCallTheRollStayConnected(t *testing.T) {
	r, pin, _ := withOnePin(t)
	for second := range 300 {
		r.CallRoll(r.BeginRollCall(), 0)
		r.Received(pin.peer, &wire.Ping{Nonce: 1, WantTip: true})
		if second%4 == 0 && pin.peer != nil {
			r.Received(pin.peer, &wire.Ping{Nonce: 1})
		}
		if r.run(time.Second); len(sent[*wire.Goodbye](pin)) > 0 || !r.has(pin) {
			t.Fatalf("the pin was dropped after %d s", second)
		}
	}
}
