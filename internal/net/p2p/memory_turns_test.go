package p2p

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// allPlaces are the turns of the default budget.
const allPlaces = 20

// askedCrowd is peers that hold most of an answer each, and begin another as soon as they have lost it.
type askedCrowd []*unfinished

func newAskedCrowd(b *memoryBudget, size int) (crowd askedCrowd) {
	for range size {
		crowd = append(crowd, b.holder(asked, 0).newUnfinished(nil))
	}
	return crowd
}

func (crowd askedCrowd) press() {
	for _, u := range crowd {
		if !u.resize(answerReserveBytes) {
			u.resize(answerReserveBytes)
		}
	}
}

// The honest peer is the last to come, and takes as long over an answer as a sender may. The crowd
// keeps its answers younger, on the same connections or on new ones.
func TestEveryPeerThatWasAskedGetsATurnInWhichItsAnswerIsKept(t *testing.T) {
	testmark.Slow(t)
	const size, places, minutes = 80, 16, 18
	for _, churn := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			budget := newMemoryBudget(0)
			crowd := newAskedCrowd(budget, size)
			crowd.press()
			time.Sleep(time.Second)
			honest := budget.holder(asked, 1).newUnfinished(nil)
			limit := time.Now().Add((size/places + 1) * (80 + minutes) * time.Minute)
			for whole := false; !whole; {
				if time.Now().After(limit) || endedFor(honest.account) != nil {
					t.Fatalf("it has finished no answer, and its end is %v", endedFor(honest.account))
				}
				honest.keep(make([]byte, wire.MaxAnswerBytes))
				for range minutes {
					time.Sleep(time.Minute)
					if churn {
						crowd[0].account.close(errClosed)
						crowd = append(crowd[1:], newAskedCrowd(budget, 1)...)
					}
					crowd.press()
					if budget.used() > budget.limit {
						t.Fatalf("%d bytes are held", budget.used())
					}
				}
				whole = honest.finish() != nil
			}
		})
	}
}

// Places may always fall free while it is passing over the rest of what it has lost.
func TestAPeerThatHasLostAnAnswerGetsItsTurnThoughItHoldsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		first := newAskedCrowd(budget, allPlaces)
		time.Sleep(time.Second)
		honest := budget.holder(asked, 1).newUnfinished(nil)
		honest.keep(make([]byte, wire.MaxAnswerBytes))
		time.Sleep(time.Second)
		crowd := append(first, newAskedCrowd(budget, 64)...)
		crowd.press()
		time.Sleep(5 * time.Minute)
		crowd.press()
		if honest.finish() != nil {
			t.Fatal("it has not lost its first answer")
		}
		honest.keep(make([]byte, wire.MaxAnswerBytes))
		for range 4 {
			time.Sleep(time.Minute)
			crowd.press()
		}
		if honest.finish() == nil {
			t.Error("it has lost its second answer")
		}
	})
}

// lose has the budget give up what a connection holds of an answer, while older peers have all turns.
func lose(t *testing.T, victim *host, p *machine.Peer, older askedCrowd) {
	var a *account
	victim.await("most of the answer", func() bool {
		a = victim.conns[p].account
		return victim.memory.used() > wire.MaxAnswerBytes*3/4
	})
	for _, u := range older {
		u.resize(answerReserveBytes)
	}
	victim.await("its loss", func() bool {
		newAskedCrowd(victim.memory, 1).press()
		victim.memory.mu.Lock()
		defer victim.memory.mu.Unlock()
		return a.held < wire.MaxAnswerBytes/2 || a.ended.Err() != nil
	})
	if err := endedFor(a); err != nil {
		t.Fatalf("the peer was ended: %v", err)
	}
}

func TestAnAnswerThatIsGivenUpIsRefusedAndItsPeerStays(t *testing.T) {
	overEachRoute(t, func(t *testing.T, a, b *host, toB *machine.Peer) {
		older := newAskedCrowd(b.memory, allPlaces)
		var toA *machine.Peer
		b.Call(func() {
			toA = b.peers[a.Self().ID]
			b.memory.mu.Lock()
			defer b.memory.mu.Unlock()
			b.conns[toA].account.turn.queuedAt = time.Now()
		})
		answer, next := fullAnswer(300), fullAnswer(301)
		a.Call(func() { a.SendExcerpt(toB, excerptOf(answer, 0, 900_000)) })
		lose(t, b, toA, older)
		b.await("its memory to be freed", func() bool {
			c := b.conns[toA]
			b.memory.mu.Lock()
			defer b.memory.mu.Unlock()
			for other := range b.memory.accounts {
				if other != c.account {
					b.memory.remove(other, errClosed)
				}
			}
			return c.carrier.link.Buffered() < strangerReserveBytes && c.arriving.parts == nil && c.account.held < strangerReserveBytes
		})
		a.Call(func() {
			a.SendExcerpt(toB, excerptOf(answer, 900_000, wire.Size(answer)))
			a.Send(toB, next)
		})
		b.awaitReplies(&wire.Refusal{ID: answer.ID, Why: wire.Busy}, next)
	})
}

func TestAnAnswerThatIsGivenUpIsStillTimed(t *testing.T) {
	overEachRoute(t, func(t *testing.T, a, b *host, toB *machine.Peer) {
		withAccount := func(f func(*account) bool) func() bool {
			return func() bool {
				b.memory.mu.Lock()
				defer b.memory.mu.Unlock()
				return f(b.byID[a.Self().ID].account)
			}
		}
		answer := fullAnswer(300)
		a.Call(func() { a.SendExcerpt(toB, excerptOf(answer, 0, 900_000)) })
		b.await("some of it to be given up", withAccount((*account).giveUpAnswers))
		a.Call(func() { a.SendExcerpt(toB, excerptOf(answer, 900_000, wire.Size(answer))) })
		b.await("its time", withAccount(func(a *account) bool { return a.turn.took > 0 }))
	})
}

// Real connections, which all really send most of an answer, and later than the honest one.
func TestACrowdOfUnfinishedAnswersDoesNotEndASlowInboundPeer(t *testing.T) {
	testmark.Slow(t)
	overBoth(t, func(t *testing.T, honestCfg Config) {
		const crowd = defaultMemoryBytes/wire.MaxAnswerBytes + 16
		victim, answer := start(t, Config{}), fullAnswer(1)
		frame := frameOf(answer)
		honest := intrude(t, honestCfg, victim).mustOpen(t, streamProtocols[wire.Bulk])
		honest.Write(frame[:len(frame)-1])
		victim.await("most of the answer", func() bool { return victim.memory.used() > wire.MaxAnswerBytes })
		hostile := frame[:len(frame)-1]
		for range crowd {
			intrude(t, Config{NoUDP: true}, victim).mustOpen(t, streamProtocols[wire.Bulk]).Write(hostile)
		}
		victim.await("all to have come", func() bool {
			for p := range victim.conns {
				if victim.Arrived(p, wire.Bulk) < int64(len(hostile)) {
					return false
				}
			}
			return true
		})
		if used := victim.memory.used(); used > defaultMemoryBytes {
			t.Errorf("%d bytes are held", used)
		}
		honest.Write(frame[len(frame)-1:])
		victim.await("the answer, or the end of some peer", func() bool { return len(victim.replies)+victim.left > 0 })
		victim.Call(func() {
			if victim.left > 0 {
				t.Errorf("%d peers were ended: %s", victim.left, victim.dropped)
			}
		})
		if !t.Failed() {
			victim.awaitReplies(answer)
		}
	})
}

// The honest peer sends full blocks at 1.5 times the chain's rate. Those of the crowd that have no turn
// each begin a fifth of an answer every two seconds, which takes 70 Mbit/s in all.
func TestACrowdThatWasAskedDoesNotKeepAQuickInboundPeerWaiting(t *testing.T) {
	testmark.Slow(t)
	keepsUpBesideACrowd(t, 13, 150, 0)
}

// Each of the crowd supplies a small block with each answer that it begins.
func TestSmallBlocksDoNotBuyEveryTurn(t *testing.T) {
	testmark.Slow(t)
	keepsUpBesideACrowd(t, 13, 150, 32<<10)
}

// The chain has a full block every 15 s, and the honest peer needs 10 s for one.
func TestACrowdThatWasAskedDoesNotKeepAnInboundPeerOfASlowerChainWaiting(t *testing.T) {
	testmark.Slow(t)
	keepsUpBesideACrowd(t, 100, 20, 0)
}

// The chain has a full block every 45 s, and the honest peer needs 30 s for one.
func TestACrowdThatWasAskedDoesNotKeepAStillSlowerInboundPeerWaiting(t *testing.T) {
	testmark.Slow(t)
	keepsUpBesideACrowd(t, 300, 6, 0)
}

func TestAPeerThatNeedsTenSecondsForABlockWaitsOnlyMinutesBehindAnyCrowd(t *testing.T) {
	testmark.Slow(t)
	getsAPlaceBehindAnyCrowd(t, 10, 10*time.Minute)
}

// The middle turns alone would take 4 s for each of the crowd.
func TestAQuickPeerWaitsAboutASecondForEachOfACrowdThatFillsItsPlaces(t *testing.T) {
	testmark.Slow(t)
	getsAPlaceBehindAnyCrowd(t, 2, 3*time.Minute)
}

// Each of the crowd fills its place, and has been there for long enough to have the longest turns.
// The honest peer sends a part of its block in each second.
func getsAPlaceBehindAnyCrowd(t *testing.T, parts int, patience time.Duration) {
	const size, stay = 100, 20
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		budget.holder(unasked, 0).chargeAnswer(defaultMemoryBytes / 8 * answerEighths)
		budget.holder(unasked, defaultMemoryBytes/8*unaskedEighths)
		crowd := newAskedCrowd(budget, size)
		for range 12 * time.Hour / (5 * time.Minute) {
			crowd.press()
			time.Sleep(5 * time.Minute)
		}
		honest, deadline := budget.holder(asked, 1).newUnfinished(nil), time.Now().Add(patience)
		for kept := 0; kept < stay; {
			for range parts {
				honest.keep(make([]byte, wire.MaxAnswerBytes/parts))
				crowd.press()
				time.Sleep(time.Second)
			}
			if honest.finish() != nil {
				kept++
				honest.account.noteSupplied(wire.MaxAnswerBytes)
			} else if kept > 0 || time.Now().After(deadline) {
				t.Fatalf("it lost a block after %d were kept", kept)
			}
		}
	})
}

// keepsUpBesideACrowd runs for five minutes, in which the chain grows by some blocks. Each comes in parts of a tick.
func keepsUpBesideACrowd(t *testing.T, parts, blocks int, crowdSupplies int64) {
	const places, others, tick, blockTicks, ticks = 16, 84, 100 * time.Millisecond, 20, 3000
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		budget.holder(unasked, 0).chargeAnswer(defaultMemoryBytes / 8 * answerEighths)
		budget.holder(unasked, defaultMemoryBytes/8*unaskedEighths)
		first := newAskedCrowd(budget, places)
		time.Sleep(time.Second)
		crowd := newAskedCrowd(budget, others)
		time.Sleep(time.Second)
		honest, whole := budget.holder(asked, 1).newUnfinished(nil), 0
		for i := range ticks {
			first.press()
			for next := i % blockTicks; next < others; next += blockTicks {
				crowd[next].resize(0)
				crowd[next].account.noteSupplied(crowdSupplies)
				crowd[next].resize(wire.MaxAnswerBytes / 5)
			}
			honest.keep(make([]byte, wire.MaxAnswerBytes/parts))
			if i%parts == parts-1 && honest.finish() != nil {
				whole++
				honest.account.noteSupplied(wire.MaxAnswerBytes)
			}
			time.Sleep(tick)
		}
		if whole < blocks {
			t.Errorf("%d of its blocks were kept, while the chain grew by %d", whole, blocks)
		}
	})
}

// The same crowd, but the honest peer, which sends 6.5 Mbit/s, can send only blocks that exist.
func TestAQuickInboundPeerKeepsItsPlaceBetweenBlocks(t *testing.T) {
	testmark.Slow(t)
	const places, others, tick, crowdTicks, parts = 16, 84, 100 * time.Millisecond, 20, 13
	const ticks = 2900 // before the first long turns end
	for _, blockTicks := range []int{50, 150} {
		synctest.Test(t, func(t *testing.T) {
			budget := newMemoryBudget(0)
			budget.holder(unasked, 0).chargeAnswer(defaultMemoryBytes / 8 * answerEighths)
			budget.holder(unasked, defaultMemoryBytes/8*unaskedEighths)
			first := newAskedCrowd(budget, places)
			time.Sleep(time.Second)
			crowd := newAskedCrowd(budget, others)
			time.Sleep(time.Second)
			honest := budget.holder(asked, 1).newUnfinished(nil)
			have, sent, reached, worst := 0, 0, false, time.Duration(0)
			for i := range ticks {
				first.press()
				for next := i % crowdTicks; next < others; next += crowdTicks {
					crowd[next].resize(0)
					crowd[next].resize(wire.MaxAnswerBytes / 5)
				}
				made := i/blockTicks + 1
				if have < made {
					honest.keep(make([]byte, wire.MaxAnswerBytes/parts))
					if sent++; sent%parts == 0 && honest.finish() != nil {
						have++
						honest.account.noteSupplied(wire.MaxAnswerBytes)
					}
				}
				if reached = reached || have == made; reached {
					worst = max(worst, time.Duration(i-have*blockTicks)*tick)
				}
				time.Sleep(tick)
			}
			if !reached || worst > 6*time.Second {
				t.Errorf("a block every %d ticks: reached the tip: %v; then up to %v behind", blockTicks, reached, worst)
			}
		})
	}
}

// A crowd could otherwise save up, and take a newcomer's place again and again for an instant.
func TestEvenTheBriefestHoldUsesUpATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		u := budget.holder(asked, 1).newUnfinished(nil)
		u.account.noteSupplied(wire.MaxAnswerBytes)
		time.Sleep(time.Second)
		newcomer := budget.holder(asked, 1)
		for range 2 { // its own, and the one that it has earned
			u.resize(wire.MaxAnswerBytes)
			budget.giveTurns(defaultMemoryBytes)
			u.resize(0)
			time.Sleep(time.Minute)
		}
		if budget.giveTurns(defaultMemoryBytes); u.account.turn.queuedAt.Before(newcomer.turn.queuedAt) {
			t.Error("it is still ahead")
		}
	})
}

func TestOneSlowAnswerDoesNotLeaveAQuickPeerInALongQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newMemoryBudget(0).holder(asked, 1).newUnfinished(nil)
		levelAfter := func(answers int, each time.Duration) int {
			for range answers {
				u.resize(wire.MaxAnswerBytes)
				time.Sleep(each)
				u.resize(0)
			}
			return u.account.turn.level
		}
		if slow, quick := levelAfter(1, time.Minute), levelAfter(10, time.Second); slow != 2 || quick != 0 {
			t.Errorf("its level was %d, and then %d", slow, quick)
		}
	})
}

// waitBehindACunningCrowd is how long a peer that needs some seconds for a block takes to get ten through, beyond those seconds.
// Some of the crowd keep every level full. The rest come just before it, and are always in its level.
func waitBehindACunningCrowd(t *testing.T, size, seconds int) (waited time.Duration) {
	const blocks, perLevel = 10, allPlaces / len(turnLengths)
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(0)
		budget.holder(unasked, 0).chargeAnswer(defaultMemoryBytes / 8 * answerEighths)
		budget.holder(unasked, defaultMemoryBytes/8*unaskedEighths)
		crowd, began := newAskedCrowd(budget, size), time.Now()
		honest, part := budget.holder(asked, 1).newUnfinished(nil), make([]byte, wire.MaxAnswerBytes/seconds)
		for kept := 0; kept < blocks && time.Since(began) < time.Hour; {
			for range seconds {
				honest.keep(part)
				for i, u := range crowd {
					if u.account.turn.level = honest.account.turn.level; i < allPlaces {
						u.account.turn.level = i / perLevel
					}
				}
				crowd.press()
				time.Sleep(time.Second)
			}
			if honest.finish() != nil {
				kept++
				honest.account.noteSupplied(wire.MaxAnswerBytes)
			}
		}
		waited = time.Since(began) - time.Duration(blocks*seconds)*time.Second
	})
	return waited
}

func TestAPeerWaitsInProportionToTheTimeThatItNeeds(t *testing.T) {
	testmark.Slow(t)
	const size = 100
	for _, seconds := range []int{2, 10, 30} {
		waited := waitBehindACunningCrowd(t, size, seconds)
		t.Logf("needing %d s, it waited for %v", seconds, waited)
		if waited > time.Duration(size*seconds)*time.Second*3/4 {
			t.Fail()
		}
	}
}

// Beside a simple crowd, the same peer gets six blocks through in five minutes.
func TestACunningCrowdDoesNotKeepASlowInboundPeerWaiting(t *testing.T) {
	testmark.KnownBug(t, "B141")
	if waited := waitBehindACunningCrowd(t, 100, 30); waited > 5*time.Minute-6*30*time.Second {
		t.Errorf("it waited for %v", waited)
	}
}

func TestTheBudgetIsToldWhatTheFetcherHasVerified(t *testing.T) {
	overEachRoute(t, func(t *testing.T, a, _ *host, toB *machine.Peer) {
		a.Call(func() {
			toB.Supplied += wire.MaxAnswerBytes
			a.Send(toB, &wire.Cancel{ID: 1})
			a.memory.mu.Lock()
			defer a.memory.mu.Unlock()
			if a.conns[toB].account.turn.savings < turnPrice {
				t.Error("a full answer has earned its peer nothing")
			}
		})
	})
}
