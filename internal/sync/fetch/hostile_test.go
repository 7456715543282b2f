package fetch_test

import (
	"math"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

type sender = func(wire.Message)

// on makes an attack that changes one kind of message and passes on the rest.
func on[M wire.Message](change func(n *node, m M, send sender)) func(*node, wire.Message, sender) {
	return func(n *node, m wire.Message, send sender) {
		if typed, ok := m.(M); ok {
			change(n, typed, send)
		} else {
			send(m)
		}
	}
}

var attacks = []struct {
	name   string
	isLie  bool
	tamper func(*node, wire.Message, sender)
}{
	{"withhold headers", false, on(func(*node, *wire.Headers, sender) {})},
	{"withhold payloads", false, on(func(*node, *wire.Payloads, sender) {})},
	{"always busy", false, on(func(_ *node, m *wire.Payloads, send sender) {
		send(&wire.Refusal{ID: m.ID, Why: wire.Busy})
	})},
	{"claim and deny", false, on(func(_ *node, m *wire.Payloads, send sender) { send(&wire.Refusal{ID: m.ID}) })},
	{"refer for ever", false, on(func(_ *node, m *wire.Payloads, send sender) {
		send(&wire.Refusal{ID: m.ID, Why: wire.Shared, Fresh: math.MaxUint64})
	})},
	{"drip", false, on(func(n *node, m *wire.Payloads, send sender) {
		n.After(3*time.Second, func() { send(&wire.Payloads{ID: m.ID, Bodies: m.Bodies[:1], Diffs: m.Diffs[:1]}) })
	})},
	{"one header at a time", false, on(func(_ *node, m *wire.Headers, send sender) {
		send(&wire.Headers{ID: m.ID, Headers: m.Headers[:1]})
	})},
	{"claim a huge height", false, on(func(_ *node, m *wire.Status, send sender) {
		all := wire.Span{First: 1, Last: math.MaxUint64}
		send(&wire.Status{Best: m.Best, Headers: all, Blocks: []wire.Span{all}})
	})},
	{"forge a tip", true, on(func(n *node, _ *wire.Status, send sender) {
		fields := chain.Fields{Network: n.w.keys.Genesis.Network(), Height: 1 << 40, Weight: 1 << 40}
		send(&wire.Status{Best: fields.Sign(n.w.keys.FinalityKey), Following: true})
	})},
	{"forge a certificate", true, on(func(n *node, m *wire.Status, send sender) {
		send(&wire.Finality{Certificate: chain.SignCertificate(n.w.keys.Genesis.Network(), chain.Ref{Height: 7}, n.w.keys.SequencerKey)})
	})},
	{"forge the signature of a real header", true, on(func(n *node, m *wire.Headers, send sender) {
		headers := append([]*chain.Header(nil), m.Headers...)
		headers[len(headers)/2] = headers[len(headers)/2].Fields.Sign(n.w.keys.FinalityKey)
		send(&wire.Headers{ID: m.ID, Headers: headers})
	})},
	{"mutate a diff", true, on(func(_ *node, m *wire.Payloads, send sender) {
		diffs := append([]*chain.Diff{chain.DiffOf([]byte("mutated"))}, m.Diffs[1:]...)
		send(&wire.Payloads{ID: m.ID, Bodies: m.Bodies, Diffs: diffs})
	})},
}

func TestOneSlowHonestPeerIsEnough(t *testing.T) {
	testmark.Slow(t)
	for _, attack := range attacks {
		t.Run(attack.name, func(t *testing.T) {
			w := newWorld(t, 22)
			blocks := w.grow(nil, 300, 20*kb)
			n, honest := w.holder(nil), w.holder(tip(blocks))
			honest.host.SetLink(scenario.Link{Down: 4e6, Up: 4e6})
			for range 20 {
				hostile := w.holder(tip(blocks))
				hostile.tamper = func(m wire.Message, send sender) { attack.tamper(hostile, m, send) }
				n.dial(hostile)
			}
			w.run(100 * time.Millisecond)
			n.dial(honest)
			w.reach(tip(blocks), 30*time.Second, n) // its link alone needs 13
			if n.blames(honest) {
				t.Error("the honest peer was called a liar")
			}
			if target := n.stages.Status().Target; target != tip(blocks).Ref() {
				t.Errorf("it is still waiting for block %s", target)
			}
			if blamed := len(n.liars) > 0; blamed != attack.isLie {
				t.Errorf("%d peers were called liars", len(n.liars))
			}
		})
	}
}

func TestPeersOnAnOrphanedBranchDelayNothingAndAreNotBlamed(t *testing.T) {
	w := newWorld(t, 12)
	trunk := w.grow(nil, 100, kb)
	orphaned, best := w.grow(tip(trunk), 400, kb), w.grow(tip(trunk), 401, kb)
	n := w.holder(nil)
	for range 10 {
		n.dial(w.holder(tip(orphaned)))
	}
	n.dial(w.holder(tip(best)))
	w.reach(tip(best), 10*time.Second, n)
	if len(n.liars) > 0 {
		t.Error("a peer on another branch was called a liar")
	}
}

func TestAnAnswerIsUsedHoweverLateItComes(t *testing.T) {
	for _, delay := range []time.Duration{15 * time.Second, 100 * time.Second} {
		w := newWorld(t, 2)
		blocks := w.grow(nil, 3, kb)
		n, slow := w.holder(nil), w.holder(tip(blocks))
		slow.tamper = func(m wire.Message, send sender) {
			if m.Kind().Stream() != wire.Bulk {
				send(m)
				return
			}
			slow.After(delay, func() { send(m) })
		}
		n.dial(slow)
		w.reach(tip(blocks), 3*delay+5*time.Second, n)
		if n.blames(slow) || n.fetcher.Status().Counters.Timeouts == 0 {
			t.Errorf("delay %v: blamed %v, %+v", delay, n.blames(slow), n.fetcher.Status())
		}
	}
}

func TestAWithheldBlockAtTheTipIsSoonAskedOfAnother(t *testing.T) {
	w := newWorld(t, 3)
	blocks := w.grow(nil, 5, kb)
	n, hostile, honest := w.holder(tip(blocks)), w.holder(tip(blocks)), w.holder(tip(blocks))
	hostile.tamper = func(m wire.Message, send sender) { attacks[1].tamper(hostile, m, send) }
	n.dial(hostile, honest)
	w.run(time.Second)
	next := w.grow(tip(blocks), 1, 200*kb)
	honest.publish(next)
	hostile.publish(next, n)
	w.reach(tip(next), 2*time.Second, n)
}

func TestJunkInPlaceOfABlockDoesNotPassForProgress(t *testing.T) { answerWithJunk(t, 0, 2*time.Second) }

func TestJunkDoesNotPassForProgressBelowTheTipEither(t *testing.T) {
	answerWithJunk(t, 40, 1500*time.Millisecond) // before the request would time out
}

// answerWithJunk has a hostile peer announce a full block and some small ones.
func answerWithJunk(t *testing.T, small int, limit time.Duration) {
	w := newWorld(t, 3)
	blocks := w.grow(nil, 5, kb)
	n, hostile, honest := w.holder(tip(blocks)), w.holder(tip(blocks)), w.holder(tip(blocks))
	hostile.tamper = func(m wire.Message, send sender) {
		answer, ok := m.(*wire.Payloads)
		if !ok {
			send(m)
			return
		}
		send(&wire.Payloads{Bodies: answer.Bodies}) // in answer to nothing
		for i := range time.Duration(200) {
			hostile.After(i*100*time.Millisecond, func() { send(&wire.Snapshot{Chunk: make([]byte, 30*kb)}) })
		}
	}
	n.dial(hostile, honest)
	w.run(time.Second)
	next := w.grow(tip(blocks), 1, 1000*kb)
	next = append(next, w.grow(tip(next), small, kb)...)
	if small > 0 { // so that the full block is asked of the hostile peer
		hostile.publish(next, n)
		w.run(300 * time.Millisecond)
		honest.publish(next, n)
	} else {
		honest.publish(next)
		hostile.publish(next, n)
	}
	w.reach(tip(next), limit, n)
}

// FuzzMessages has one peer send any sequence of messages during a catch-up
// from another. Each input byte string is cut into messages at 0xff bytes.
func FuzzMessages(f *testing.F) {
	join := func(messages ...wire.Message) (b []byte) {
		for _, m := range messages {
			b = append(wire.Append(b, m), 0xff)
		}
		return b
	}
	all := wire.Span{First: 1, Last: 100}
	f.Add(join(&wire.Status{Following: true, Archive: true, Poll: true}, &wire.Refusal{ID: 1, Why: wire.Shared, Fresh: 9}, &wire.Headers{ID: 2}))
	f.Add(join(&wire.Status{Headers: all, Blocks: []wire.Span{all}}, &wire.Payloads{ID: 1}, &wire.Snapshot{ID: 2}, &wire.Holders{ID: 3}))
	f.Add(join(&wire.GetHeaders{ID: 1, Count: 9}, &wire.GetPayloads{ID: 1, Wants: []wire.Want{{}}}, &wire.Cancel{ID: 1},
		&wire.GetSnapshot{Len: 70}, &wire.GetSnapshot{}, &wire.GetHolders{}, &wire.GetPayloads{}))
	f.Fuzz(func(t *testing.T, input []byte) {
		w := newWorld(t, 3)
		blocks := w.grow(nil, 12, 30*kb)
		n, honest, hostile := w.holder(nil), w.holder(tip(blocks)), w.holder(nil)
		hostile.tamper = func(wire.Message, sender) {}
		n.dial(hostile)
		w.run(200 * time.Millisecond)
		n.dial(honest)
		for start, i := 0, 0; i < min(len(input), 4096); i++ {
			if input[i] != 0xff {
				continue
			}
			if m, err := wire.Decode(input[start:i]); err == nil {
				hostile.host.Call(func() { hostile.Env.Send(hostile.peers[0], m) })
				w.run(20 * time.Millisecond)
			}
			start = i + 1
		}
		w.reach(tip(blocks), 30*time.Second, n)
		if n.blames(honest) {
			t.Error("the honest peer was called a liar")
		}
	})
}

func TestAStreamOfNewStrangersDoesNotHoldUpTheOnlyHonestPeer(t *testing.T) {
	t.Run("full blocks", func(t *testing.T) { streamOfStrangers(t, 6, 50) })
	t.Run("smaller blocks", func(t *testing.T) { streamOfStrangers(t, 24, 70) })
}

// streamOfStrangers cuts 5,400 KB into blocks. The honest peer comes after some of the strangers.
func streamOfStrangers(t *testing.T, count, after int) {
	w := newWorld(t, 402)
	blocks := w.grow(nil, count, 5400*kb/count)
	n, honest := w.holder(nil), w.holder(tip(blocks))
	honest.host.SetLink(scenario.Link{Down: 2e6, Up: 2e6})
	for i := 0; n.stages.Head().Hash() != tip(blocks).Hash(); i++ {
		if i == 400 { // its link alone needs 23 s of these 40
			t.Fatalf("the head is still %s", n.stages.Head().Ref())
		}
		hostile := w.holder(tip(blocks))
		hostile.tamper = func(m wire.Message, send sender) {
			if _, withheld := m.(*wire.Payloads); !withheld {
				send(m)
			}
		}
		hostile.dial(n)
		if i == after {
			n.dial(honest)
		}
		w.run(100 * time.Millisecond)
	}
}

func TestAHeavierChainThatNobodyHasDoesNotStarveOneThatSomebodyHas(t *testing.T) {
	for name, known := range map[string]int{"without its headers": 1, "without its payloads": 60} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2)
			trunk := w.grow(nil, 50, kb)
			withheld, held := w.grow(tip(trunk), 60, kb), w.grow(tip(trunk), 40, kb)
			n := w.holder(tip(trunk))
			n.host.Call(func() {
				for _, b := range withheld[len(withheld)-known:] {
					n.stages.OfferHeaders(b.Header)
				}
			})
			n.dial(w.holder(tip(held)))
			w.reach(tip(held), 30*time.Second, n)
		})
	}
}

func TestPayloadsThatNobodyAskedForAreALie(t *testing.T) {
	w := newWorld(t, 2)
	n, hostile := w.holder(nil), w.holder(nil)
	n.dial(hostile)
	w.run(time.Second)
	hostile.host.Call(func() { hostile.Env.Send(hostile.peers[0], &wire.Payloads{ID: 1}) })
	w.run(time.Second)
	if !n.blames(hostile) {
		t.Error("it was ignored")
	}
}
