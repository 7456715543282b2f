package follow

import (
	"iter"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
)

const blockBytes, lagBlocks = 400_000, 9

// lateNode is all that a Policy sees of a node that stays lagBlocks behind a chain of one block a second.
// Its slow paths look like a busy downlink, which is what keeps it out of the relay.
type lateNode struct {
	machine.Env
	Chain
	Relay
	height         uint64
	answered       int64
	intake, down   float64 // in multiples of the chain's rate
	supplier       *machine.Peer
	latePeers      bool
	waitsForItself bool
}

func blockAt(height uint64) *chain.Header {
	h := new(chain.Header)
	h.Height, h.Weight, h.TimeMs, h.BodyLen = height, height, 1000*height, blockBytes
	return h
}

func (n *lateNode) Now() time.Time { return time.Unix(int64(n.height), 0) }
func (n *lateNode) Link() machine.Link {
	return machine.Link{Down: n.down * blockBytes, DownBusy: true}
}
func (n *lateNode) Status() stages.Status {
	return stages.Status{Head: blockAt(n.height - lagBlocks - 1), Finalized: blockAt(0)}
}
func (n *lateNode) Best() *chain.Header                          { return blockAt(n.height) }
func (n *lateNode) Busy() bool                                   { return n.waitsForItself }
func (n *lateNode) Needs(*chain.Header) (body, diff bool)        { return true, true }
func (n *lateNode) MissingState() (uint64, []proof.Prefix)       { return 0, nil }
func (n *lateNode) Follow(bool)                                  {}
func (n *lateNode) Deliver(*chain.Header) bool                   { return false }
func (n *lateNode) Rate() float64                                { return 0 }
func (n *lateNode) UplinkOf(*machine.Peer) float64               { return 100 * blockBytes }
func (n *lateNode) Cost(*chain.Header) (pushed, fetched float64) { return 1.5 * blockBytes, blockBytes }

func (n *lateNode) MissingPayloads() iter.Seq[stages.Need] {
	return func(yield func(stages.Need) bool) {
		for height := n.height - lagBlocks; height <= n.height && yield(stages.Need{Header: blockAt(height)}); height++ {
		}
	}
}

// untilChange runs a Policy until it subscribes or unsubscribes, and returns how long that took, or zero after five minutes.
func (n *lateNode) untilChange(p *Policy) time.Duration {
	for began, before := n.Now(), p.Following(); n.Now().Sub(began) < 5*time.Minute; {
		n.height++
		n.answered += int64(n.intake * blockBytes)
		p.Announced(n.Best())
		p.Review(Download{
			Intake: n.intake * blockBytes, Answered: n.answered, SuppliedAt: n.Now(),
			SoleSupplier: func() *machine.Peer { return n.supplier },
			Peers:        func(yield func(*machine.Peer, bool) bool) { yield(nil, !n.latePeers) },
		})
		if p.Following() != before {
			return n.Now().Sub(began)
		}
	}
	return 0
}

func (n *lateNode) leaveTheRelay(t *testing.T) *Policy {
	t.Helper()
	n.height = 100
	p := New(n, n, n)
	if n.untilChange(p) == 0 {
		t.Fatal("it never left the relay")
	}
	return p
}

// Only the relay can spread a block over several thin paths (B1268).
func TestALateNodeThatFetchesAtJustTheChainsRateTriesTheRelayForAMinute(t *testing.T) {
	n := &lateNode{intake: 1, down: 3}
	p := n.leaveTheRelay(t)
	if away := n.untilChange(p); away < trialTime || away > trialTime+backlogTime+time.Second {
		t.Fatalf("it came back after %v, where zero is never", away)
	}
	if stayed := n.untilChange(p); stayed < thinBacklogTime-backlogTime-time.Second || stayed > thinBacklogTime {
		t.Errorf("it gave the relay %v, where zero is for ever", stayed)
	}
}

func TestALateNodeKeepsFetchingIfTheRelayCouldDoNoBetter(t *testing.T) {
	for name, n := range map[string]*lateNode{
		"it gains":                   {intake: 1.5, down: 3},
		"its paths do not suffice":   {intake: 0.6, down: 3},
		"the stream would not fit":   {intake: 1, down: 1.8},
		"it has only one supplier":   {intake: 1, down: 3, supplier: new(machine.Peer)},
		"its peers are late too":     {intake: 1, down: 3, latePeers: true},
		"its own work holds it back": {intake: 1, down: 3, waitsForItself: true},
	} {
		if away := n.untilChange(n.leaveTheRelay(t)); away != 0 {
			t.Errorf("%s, but it came back after %v", name, away)
		}
	}
}
