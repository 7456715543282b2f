package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// watched is a supplier that believes its uplink to carry four of its blocks a second.
type watched struct {
	*world
	supplier *node
	blocks   []*chain.Block
}

func newWatched(t *testing.T, watchers int) *watched {
	w := &watched{world: newWorld(t, 1+watchers)}
	w.blocks = w.grow(nil, 4, 32*kb)
	w.supplier = w.holder(tip(w.blocks))
	w.supplier.estimate = &machine.Link{Up: 128 * kb, Down: 128 * kb}
	return w
}

// watcher is a peer that the test speaks for.
type watcher struct {
	*node
	invitations, news int
}

// watch connects a watcher, which does something at each invitation. It returns that, and how the supplier sees it.
func (w *watched) watch(invited func(*watcher)) (*watcher, *machine.Peer) {
	p := &watcher{node: w.holder(tip(w.blocks))}
	p.heard = func(_ *machine.Peer, m wire.Message) {
		if have, ok := m.(*wire.Have); ok && have.Bytes == 0 {
			p.news++
		} else if ok {
			p.invitations++
			invited(p)
		}
	}
	p.dial(w.supplier)
	w.run(500 * time.Millisecond)
	w.supplier.hears(w.blocks)
	return p, w.supplier.peers[len(w.supplier.peers)-1]
}

func (p *watcher) say(m wire.Message) { p.Env.Send(p.peers[0], m) }

func (p *watcher) begin() { p.host.Call(func() { p.say(&wire.Watch{}) }) }

func (w *watched) request(count int) *wire.GetPayloads {
	m := &wire.GetPayloads{ID: 1 << 40}
	for _, b := range w.blocks[:count] {
		m.Wants = append(m.Wants, wire.Want{Block: b.Header.Ref(), Body: true, Diff: true})
	}
	return m
}

func (w *watched) take(p *watcher) { p.say(w.request(1)) }

func TestOnlyOneSmallRequestForEachInvitationEscapesRationing(t *testing.T) {
	w := newWatched(t, 1)
	p, seen := w.watch(func(*watcher) {})
	invited := func(count int) (yes bool) {
		w.supplier.host.Call(func() { yes = w.supplier.fetcher.Invited(seen, w.request(count)) })
		w.run(time.Millisecond)
		return yes
	}
	if invited(1) {
		t.Error("a peer that does not watch was invited")
	}
	p.begin()
	w.run(200 * time.Millisecond)
	if first, second := invited(1), invited(1); !first || second {
		t.Errorf("the first request counts as invited: %v, and the second: %v", first, second)
	}
	w.run(time.Second)
	if invited(4) {
		t.Error("a request for more than was allowed counts as invited")
	}
	w.run(5 * time.Second)
	if invited(1) {
		t.Error("an invitation was kept for seconds")
	}
}

func TestWatchersThatNeverAskDoNotBookTheUplink(t *testing.T) {
	w := newWatched(t, 21)
	for range 20 {
		idle, seen := w.watch(func(p *watcher) { p.After(150*time.Millisecond, func() { p.say(&wire.Watch{}) }) })
		seen.RTT = 400 * time.Millisecond
		idle.begin()
	}
	w.run(2 * time.Minute)
	p, _ := w.watch(w.take)
	p.begin()
	w.run(20 * time.Second)
	if p.invitations < 60 {
		t.Errorf("it was invited %d times while the uplink had room for 80", p.invitations)
	}
}

func TestTheWatchersOfOneGroupShareOneTurn(t *testing.T) {
	w := newWatched(t, 11)
	for range 10 {
		greedy, seen := w.watch(w.take)
		seen.Group = 1 << 20
		greedy.begin()
	}
	p, _ := w.watch(w.take)
	p.begin()
	w.run(20 * time.Second)
	if p.invitations < 25 {
		t.Errorf("it was invited %d times while the uplink had room for 80", p.invitations)
	}
}

func TestAWatcherHearsOfNewBlocksWhileTheUplinkIsFull(t *testing.T) {
	w := newWatched(t, 1)
	w.supplier.estimate.BulkBacklog = time.Second
	p, _ := w.watch(w.take)
	p.begin()
	w.run(10 * time.Second)
	if p.invitations > 0 || p.news != 1 {
		t.Errorf("it had %d invitations, and news %d times", p.invitations, p.news)
	}
}

// Each name asks for nothing of a large block, which books the uplink for seconds, and then makes way for the next.
func TestAGroupWinsNoTurnsByWatchingUnderOneNameAtATime(t *testing.T) {
	for name, hangsUp := range map[string]bool{"ending each watch": false, "hanging up": true} {
		t.Run(name, func(t *testing.T) {
			const names = 12
			w := &watched{world: newWorld(t, 2+names)}
			large := w.grow(nil, 1, 400*kb)
			w.blocks = w.grow(tip(large), 4, 32*kb)
			w.supplier = w.holder(tip(w.blocks))
			w.supplier.estimate = &machine.Link{Up: 128 * kb, Down: 128 * kb}
			var crowd []*watcher
			next := func() {
				if len(crowd) > 0 {
					crowd[0].begin()
					crowd = crowd[1:]
				}
			}
			for range names {
				var greedy *watcher
				var seen *machine.Peer
				leave := func() {
					if hangsUp {
						w.supplier.host.Call(func() { w.supplier.Disconnected(seen) })
					} else {
						greedy.say(&wire.Watch{Off: true})
					}
					greedy.After(100*time.Millisecond, next)
				}
				greedy, seen = w.watch(func(p *watcher) {
					p.say(&wire.GetPayloads{ID: 1, Wants: []wire.Want{{Block: tip(large).Ref()}}})
					p.After(100*time.Millisecond, leave)
				})
				seen.Group = 1 << 20
				crowd = append(crowd, greedy)
			}
			p, _ := w.watch(w.take)
			p.begin()
			w.run(5 * time.Second)
			p.invitations = 0
			next()
			w.run(30 * time.Second)
			if p.invitations < 45 {
				t.Errorf("it was invited %d times while the uplink had room for 120", p.invitations)
			}
		})
	}
}

func TestAWatcherIsInvitedOnlyToWhatItWants(t *testing.T) {
	w := newWatched(t, 1)
	p, _ := w.watch(func(*watcher) {})
	want := func(wanted wire.Wanted) int {
		p.invitations = 0
		p.host.Call(func() { p.say(&wire.Watch{Wanted: wanted}) })
		w.run(time.Second)
		return p.invitations
	}
	if got := want(wire.Wanted{First: 5}) + want(wire.Wanted{First: 2, Except: 0b111}); got > 0 {
		t.Errorf("it had %d invitations to blocks that it does not want", got)
	}
	if got := want(wire.Wanted{First: 2, Except: 0b101}); got != 1 {
		t.Errorf("it had %d invitations to a block that it wants", got)
	}
}

func TestOnlyAWatcherThatSeesTheQueueItselfWaitsForASharedLink(t *testing.T) {
	w := newWatched(t, 2)
	link := w.supplier.estimate
	link.FullBeyond, link.SharedQueue, link.ExportWait = time.Nanosecond, time.Second, 16*time.Second
	delayed, seen := w.watch(w.take)
	clear, _ := w.watch(w.take)
	seen.Delayed = true
	delayed.begin()
	clear.begin()
	if w.run(time.Second); delayed.invitations > 0 || clear.invitations == 0 {
		t.Errorf("the delayed one had %d invitations, and the other %d", delayed.invitations, clear.invitations)
	}
}

// Its requests would wait for a minute at most.
func TestBugAWatcherOnABadPathWaitsForASharedLinkOnlyAtFirst(t *testing.T) {
	w := newWatched(t, 2)
	link := w.supplier.estimate
	link.FullBeyond, link.SharedQueue, link.ExportWait = time.Nanosecond, time.Second, 16*time.Second
	delayed, seen := w.watch(w.take)
	seen.Delayed = true
	for range 180 {
		delayed.begin()
		w.run(time.Second)
	}
	if delayed.invitations == 0 {
		t.Error("it had no invitation in three minutes")
	}
}
