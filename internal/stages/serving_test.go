package stages_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

// An answer that is too long is garbage to its receiver, who bans the sender.
func TestHeadersThatUnderstateTheirPayloadsCannotSwellAnAnswer(t *testing.T) {
	for _, size := range []int{chain.MaxPayloadBytes / 2, 2 * chain.MaxPayloadBytes} {
		w, n, tip := following(t, 2)
		var wants []wire.Want
		for i := range 3 {
			b := w.grow(tip, 1)
			body, fields := chain.NewBody([][]byte{make([]byte, size+i)}, b.Diff), b.Header.Fields
			fields.BodyHash = body.Hash()
			h := fields.Sign(network.SequencerKey)
			if _, err := n.OfferPayload(h, body, b.Diff); err != nil {
				t.Fatal(err)
			}
			wants = append(wants, wire.Want{Block: h.Ref(), Body: true, Diff: true})
		}
		n.pass(time.Second)
		var answer *wire.Payloads
		n.ReadPayloads(wants, wire.MaxAnswerBytes, func(bodies []*chain.Body, diffs []*chain.Diff) {
			answer = &wire.Payloads{Bodies: bodies, Diffs: diffs}
		})
		n.pass(time.Second)
		if _, err := wire.Decode(wire.Append(nil, answer)); err != nil {
			t.Error(err)
		}
		if len(answer.Bodies) == 0 && size < chain.MaxPayloadBytes {
			t.Error("peers cannot learn that the block is invalid")
		}
	}
}

// In these tests a peer's read finds no payload, and a commit comes before the stages hear of that.

// askForPayload queues a peer's read, and holds it up. It returns the read's own work.
func (n *node) askForPayload(b *block) (read func()) {
	n.stuck[machine.Read] = true
	n.ReadPayloads([]wire.Want{{Block: b.ref(), Body: true, Diff: true}}, wire.MaxAnswerBytes, func([]*chain.Body, []*chain.Diff) {})
	j := n.queues[machine.Read][len(n.queues[machine.Read])-1]
	read, j.run = j.run, nil
	return read
}

func (n *node) wantReportsOfDamage(count uint64) {
	n.t.Helper()
	n.stuck[machine.Read] = false
	n.pass(time.Second)
	if s := n.Status(); s.Counters.Damaged != count || len(s.Gaps) > 0 || len(n.needs()) > 0 {
		n.t.Errorf("it has made %d reports, has the gaps %v, and wants %v:\n%s", s.Counters.Damaged, s.Gaps, n.needs(), &n.log)
	}
}

func TestABlockThatArrivesDuringAPeersReadIsNotTakenForLost(t *testing.T) {
	for name, final := range map[string]bool{"it is the head": false, "it has become final": true} {
		t.Run(name, func(t *testing.T) {
			w, n, tip := following(t, 5)
			next := w.grow(tip, 1)
			read := n.askForPayload(next)
			n.OfferHeaders(next.Header)
			n.pass(time.Second)
			read()
			n.push(next)
			if final {
				n.certify(next)
			}
			n.wantReportsOfDamage(0)
		})
	}
}

func TestABlockThatIsRepairedDuringAPeersReadIsNotTakenForLostAgain(t *testing.T) {
	_, n, tip := following(t, 10)
	n.certify(tip.at(8))
	lost := tip.at(3)
	n.spoil("blocks", lost.Diff.Bytes())
	n.askForPayload(lost)()
	n.stuck[machine.Read] = false
	n.pass(time.Second)
	n.askForPayload(lost)()
	n.serve()
	n.wantReportsOfDamage(1)
}

func TestARivalThatFinalityDeletesDuringAPeersReadIsNotTakenForLost(t *testing.T) {
	w, n, tip := following(t, 10)
	rival := w.grow(tip.at(2), 1)
	n.push(rival)
	n.stop()
	var amidRead func()
	n.fs = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if f := amidRead; f != nil && op.Kind == errorfs.OpFileReadAt {
			amidRead = nil
			f()
		}
		return nil
	}))
	n.mustBoot()
	read := n.askForPayload(rival)
	amidRead = func() { n.certify(tip.at(8)) }
	read()
	n.wantReportsOfDamage(0)
}

// wantStateFrom checks that the node proves every key at each block from a height up, and refuses below.
func (n *node) wantStateFrom(oldest uint64, tip *block) {
	n.t.Helper()
	for height := range tip.Header.Height + 1 {
		b := tip.at(height)
		for _, at := range []stages.Selector{{Height: &height}, {Hash: new(b.Header.Hash())}} {
			answer, err := n.View().State(at, allKeys, true)
			if height < oldest && errors.Is(err, stages.ErrPruned) {
				continue
			}
			if height < oldest || err != nil || answer.Header.Ref() != b.ref() {
				n.t.Fatalf("with state from %d, block %d gives %v", oldest, height, err)
			}
			for i, key := range allKeys {
				want := b.state[string(key)]
				if err := proof.Verify(b.Header.StateRoot, key, want, answer.Proofs[i]); err != nil || !bytes.Equal(answer.Values[i], want) {
					n.t.Fatalf("%s at %d is %q, not %q: %v", key, height, answer.Values[i], want, err)
				}
			}
		}
	}
}

func TestStateHistoryAnswersBelowFinalityAfterAReplayAReorgAndAPowerCut(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 120), start(t, w, stages.Config{StateHistory: 30, History: 6, AllowStaleStart: true})
	catchUp(n, tip)
	n.wantStateFrom(85, tip)

	lost := w.grow(tip, 2)
	tip = w.grow(tip, 10)
	n.push(lost.after(120)...)
	n.push(tip.after(120)...)
	n.certify(tip.at(128))
	tip = n.pushNew(tip)
	n.wantStateFrom(98, tip)
	if n.state.Oldest() != 98 {
		t.Errorf("the disk has history from %d", n.state.Oldest())
	}
	if _, err := n.View().State(stages.Selector{Hash: new(lost.Header.Hash())}, allKeys, false); err == nil {
		t.Error("it answers on the branch that lost")
	}
	n.cutPower()
	n.wantStateFrom(98, tip)
}

func TestStateHistoryGrowsFromWhereItIsTurnedOnAndShrinksAtOnce(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 60), start(t, w, stages.Config{AllowStaleStart: true})
	catchUp(n, tip)
	n.wantStateFrom(55, tip)
	n.stop()

	n.config.StateHistory = 1 << 63
	n.mustBoot()
	tip = w.grow(tip, 20)
	catchUp(n, tip)
	n.wantStateFrom(55, tip)
	n.stop()

	n.config.StateHistory = 3
	n.mustBoot()
	n.wantStateFrom(72, tip)
}

// Peers may have pruned the blocks that would lead back up.
func TestStateHistoryIsNotUnwoundAfterTheBlocksAreLost(t *testing.T) {
	w := newWorld()
	tip, n := w.grow(w.genesis, 30), start(t, w, stages.Config{StateHistory: 25, AllowStaleStart: true})
	n.push(tip.after(0)...)
	n.certify(tip)
	n.push(w.grow(tip, 1))
	n.stop()
	n.lose("blocks")
	n.damaged, n.firstBlock = true, 28
	n.mustBoot()
	next := w.grow(tip, 2)
	n.certify(tip)
	n.announce(next)
	n.wantHead(next)
}

// A start finds the state on a losing branch, beside final headers whose blocks have not come.
func TestPruningKeepsWhatAStateNeedsThatRecoveryUnwoundOnlyInMemory(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{History: 1, MemoryBytes: 8 << 10})
	lost := w.grow(w.genesis, 40)
	n.announce(lost)
	flush(n)
	tip := w.grow(lost.at(5), 45)
	n.firstBlock = 100
	n.announce(tip)
	n.certify(tip)
	n.firstBlock = 0
	n.cutPower()
	n.announce(tip)
	for range 30 {
		tip = w.grow(tip, 1)
		n.push(tip)
		n.certify(tip)
	}
	if n.state.Durable() != lost.ref() {
		t.Fatal("the test needs the state on disk to be on the losing branch")
	}
	n.cutPower()
	n.wantHead(tip)
}
