package fetch_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/sync/fetch"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// mostUnsaved has a peer slow down from 100 Mbit/s in mid-download, and the disk with it.
// It returns the most bytes of blocks that a power cut could then have cost.
func mostUnsaved(t *testing.T, bytesPerSecond float64, slowDisk int) (most float64) {
	w := newWorld(t, 2)
	peer, n := w.holder(tip(w.grow(nil, 1000, 100*kb))), w.holder(nil)
	n.dial(peer)
	w.run(4 * time.Second)
	peer.host.SetLink(scenario.Link{Down: 100e6, Up: scenario.Rate(8 * bytesPerSecond)})
	w.run(100 * time.Millisecond)
	n.slowDisk = slowDisk
	for range 300 {
		w.run(100 * time.Millisecond)
		most = max(most, float64(n.fetcher.Status().Counters.BytesKept)-float64(n.stages.Status().Counters.PayloadBytesSaved))
	}
	t.Logf("%.1f s of downloads were unsaved", most/bytesPerSecond)
	return most
}

func TestAPauseWithdrawsTheBlocksThatASlowedPeerHasYetToSend(t *testing.T) {
	const answerBytes = 100e6 / 8 / 4 // a quarter of a second at the old rate
	if most := mostUnsaved(t, 1e6, 2000); most > 2*answerBytes {
		t.Errorf("%.0f bytes were unsaved, which is more than the answer that began the pause and one other", most)
	}
}

// Answers that were sized for a peer's old rate are each a second or more at its new one.
func TestAtMostTwoSecondsOfBlocksAreUnsavedThoughAPeerHasJustSlowedDown(t *testing.T) {
	testmark.Slow(t)
	const bytesPerSecond = 2.5e6
	if mostUnsaved(t, bytesPerSecond, 350) > 2*bytesPerSecond {
		t.Fail()
	}
}

// catchUp has a node with a slow disk download from four fast peers, through its own link. It returns the share of that link
// that brought blocks, and the most that was unsaved, in seconds of the link. A commit takes 4 ms times slowDisk.
func catchUp(t *testing.T, seed uint64, bytesPerSecond float64, blockBytes, slowDisk, memory int) (used, unsaved float64) {
	const start, step = 5 * time.Second, 50 * time.Millisecond
	measured := min(100*time.Second, time.Duration(50e6/bytesPerSecond)*time.Second)
	w := newSeededWorld(t, 5, seed)
	head := tip(w.grow(nil, int(bytesPerSecond*(start+measured).Seconds())/blockBytes, blockBytes))
	n := w.holder(nil)
	n.slowDisk, n.memory = slowDisk, memory
	n.boot()
	n.host.SetLink(scenario.Link{Down: scenario.Rate(8 * bytesPerSecond), Up: scenario.Rate(8 * bytesPerSecond)})
	for range 4 {
		n.dial(w.holder(head))
	}
	w.run(start)
	before := n.fetcher.Status().Counters.BytesKept
	for range measured / step {
		w.run(step)
		bytes, _ := n.stages.Unsaved()
		unsaved = max(unsaved, float64(bytes)/bytesPerSecond)
	}
	used = float64(n.fetcher.Status().Counters.BytesKept-before) / bytesPerSecond / measured.Seconds()
	t.Logf("seed %d, commits of %d ms: it used %.2f of its link, and %.1f s were unsaved", seed, 4*slowDisk, used, unsaved)
	return used, unsaved
}

func TestAtMostTwoSecondsOfAWideLinkAreUnsavedHoweverSlowTheDisk(t *testing.T) {
	testmark.Slow(t)
	for _, slowDisk := range []int{100, 350, 2000} {
		for seed := range uint64(3) {
			if _, unsaved := catchUp(t, seed+11, 2.5e6, 100*kb, slowDisk, 0); unsaved > 2 {
				t.Fail()
			}
		}
	}
}

// wantUnsavedWithin fails unless at most two seconds of a link are unsaved, and so many bytes from each of the four peers.
func wantUnsavedWithin(t *testing.T, bytesPerSecond float64, blockBytes, slowDisk, eachPeer int) {
	for seed := range testmark.Seeds(4) {
		if _, unsaved := catchUp(t, 1+seed, bytesPerSecond, blockBytes, slowDisk, 0); unsaved > 2+4*float64(eachPeer)/bytesPerSecond {
			t.Errorf("with blocks of %d bytes, %.1f s were unsaved", blockBytes, unsaved)
		}
	}
}

// This pins the limit in docs/limits.md.
func TestAtMostOneMoreBlockFromEachPeerIsUnsavedOnAThinLink(t *testing.T) {
	testmark.Slow(t)
	for _, slowDisk := range []int{150, 350, 2000} {
		wantUnsavedWithin(t, 125e3, 90*kb, slowDisk, 90*kb)
		wantUnsavedWithin(t, 125e3, 200*kb, slowDisk, 200*kb)
		wantUnsavedWithin(t, 500e3, 300*kb, slowDisk, 300*kb)
	}
}

func TestAtMostOneMoreSmallBlockFromEachPeerIsUnsavedOnAThinLink(t *testing.T) {
	testmark.Slow(t)
	for _, slowDisk := range []int{150, 350, 2000} {
		wantUnsavedWithin(t, 125e3, 10*kb, slowDisk, 10*kb)
	}
}

func TestAtMostOneMoreSmallBlockFromEachPeerIsUnsavedInTheFirstCommit(t *testing.T) {
	testmark.Slow(t)
	wantUnsavedWithin(t, 125e3, 2*kb, 2000, 2*kb)
}

// Each commit is then three fsyncs of 200 ms. A link with 1.5 times the chain's rate must still be enough.
func TestCommitsOf600MsLeaveAThinLinkEnoughToCatchUp(t *testing.T) { usesOfAThinLink(t, 150, 0.67) }

func TestCommitsOf400MsCostAThinLinkLittleEvenWithMemoryForLessThanABlock(t *testing.T) {
	usesOfAThinLink(t, 100, 0.87)
}

func TestFsyncsOf200MsCostAThinLinkLittleEvenWithMemoryForLessThanABlock(t *testing.T) {
	testmark.KnownBug(t, "B1325")
	usesOfAThinLink(t, 150, 0.87)
}

func usesOfAThinLink(t *testing.T, slowDisk int, least float64) {
	for _, memory := range []int{0, 64 * kb} {
		for seed := range testmark.Seeds(4) {
			if used, _ := catchUp(t, seed+11, 125e3, 90*kb, slowDisk, memory); used < least {
				t.Fail()
			}
		}
	}
}

// Withdrawn requests would otherwise send their peers to rest, and slow peers would no longer add up.
func TestPeersAreNotBlamedForWhatASlowDiskWithdraws(t *testing.T) {
	testmark.Slow(t)
	w := newWorld(t, 9)
	head := tip(w.grow(nil, 400, 150*kb))
	n := w.holder(nil)
	n.slowDisk = 100
	for range 8 {
		peer := w.holder(head)
		peer.host.SetLink(scenario.Link{Down: 100e6, Up: 1e6})
		n.dial(peer)
	}
	t.Log(w.reach(head, 78*time.Second, n)) // their uplinks alone need 60 s
}

// savingHeaders is a local chain whose slow disk falls behind with the header of each new block.
type savingHeaders struct {
	*stages.Stages
	w *world
}

func (l savingHeaders) Busy() bool { return l.w.net.Now()%(2*time.Second) > 1200*time.Millisecond }

func TestPausesDoNotKeepASlowPeerFromEverFinishingAnAnswer(t *testing.T) {
	w := newWorld(t, 2)
	head := tip(w.grow(nil, 5, 500*kb))
	peer, n := w.holder(head), w.holder(nil)
	n.host.Call(func() {
		n.fetcher = fetch.New(n, savingHeaders{n.stages, w}, n, slog.New(slog.DiscardHandler), fetch.Config{Genesis: w.keys.Genesis, Relay: n})
		n.stages.Listen(stages.Listener{Changed: n.fetcher.Changed})
	})
	peer.host.SetLink(scenario.Link{Down: 1e6, Up: 1e6})
	n.dial(peer)
	w.reach(head, time.Minute, n) // its link alone needs 20 s
}

// What has come of an answer that is withdrawn is lost, and on a thin link that is most of it.
func TestPausesWasteNoAnswersOnAThinLink(t *testing.T) {
	w := newWorld(t, 5)
	head := tip(w.grow(nil, 60, 90*kb))
	n := w.holder(nil)
	n.host.Call(func() {
		n.fetcher = fetch.New(n, savingHeaders{n.stages, w}, n, slog.New(slog.DiscardHandler), fetch.Config{Genesis: w.keys.Genesis, Relay: n})
		n.stages.Listen(stages.Listener{Changed: n.fetcher.Changed})
	})
	n.host.SetLink(scenario.Link{Down: 1e6, Up: 1e6})
	for range 4 {
		n.dial(w.holder(head))
	}
	took := w.reach(head, 5*time.Minute, n)
	if cancels := n.fetcher.Status().Counters.Cancels; cancels > 6 {
		t.Errorf("it withdrew %d requests, and took %v", cancels, took)
	}
}

// slowlySavingHeaders is savingHeaders that also says how long each header has waited for the disk.
type slowlySavingHeaders struct{ savingHeaders }

func (l slowlySavingHeaders) Unsaved() (int, time.Duration) {
	return chain.HeaderBytes, max(0, l.w.net.Now()%(2*time.Second)-200*time.Millisecond)
}

// slowSaver starts a node that withdraws requests every two seconds, whether or not any blocks have come.
func (w *world) slowSaver() *node {
	n := w.holder(nil)
	n.host.Call(func() {
		n.fetcher = fetch.New(n, slowlySavingHeaders{savingHeaders{n.stages, w}}, n, slog.New(slog.DiscardHandler), fetch.Config{Genesis: w.keys.Genesis, Relay: n})
		n.stages.Listen(stages.Listener{Changed: n.fetcher.Changed})
	})
	return n
}

// Its answers were sized for its old rate, so each takes longer than from one withdrawal to the next.
func TestWithdrawalsDoNotKeepAPeerThatHasSlowedDownFromEverFinishing(t *testing.T) {
	w := newWorld(t, 2)
	head := tip(w.grow(nil, 300, 30*kb))
	peer, n := w.holder(head), w.slowSaver()
	peer.host.SetLink(scenario.Link{Down: 100e6, Up: 20e6})
	n.dial(peer)
	for n.fetcher.Status().Counters.BytesKept < 4e6 {
		w.run(50 * time.Millisecond)
	}
	peer.host.SetLink(scenario.Link{Down: 100e6, Up: 1e6})
	w.reach(head, time.Minute, n) // its link alone needs 42 s
}

// withholdUntilWithdrawn has a peer, once it has turned, send a trickle of junk for blocks, and agree to each withdrawal.
func (n *node) withholdUntilWithdrawn(turned func() bool, junk *chain.Header) {
	n.tamper = func(m wire.Message, send sender) {
		if m.Kind() != wire.KindPayloads || !turned() {
			send(m)
		}
	}
	n.heard = func(p *machine.Peer, m wire.Message) {
		if cancel, ok := m.(*wire.Cancel); ok && turned() {
			n.Env.Send(p, &wire.Refusal{ID: cancel.ID, Why: wire.Cancelled})
		}
	}
	var trickle func()
	trickle = func() {
		for _, p := range n.peers {
			if turned() {
				n.Env.Send(p, &wire.Headers{ID: 1 << 40, Headers: []*chain.Header{junk}})
			}
		}
		n.After(100*time.Millisecond, trickle)
	}
	n.host.Call(trickle)
}

// Each request is withdrawn before it is overdue, and its peer is on record as the fastest.
func TestASlowDiskDoesNotExcuseAPeerThatWithholdsForEver(t *testing.T) {
	testmark.Slow(t)
	for _, liars := range []int{1, 4} {
		for seed := range uint64(3) {
			w := newSeededWorld(t, 2+liars, seed+11)
			head := tip(w.grow(nil, 1000, 30*kb))
			honest, n := w.holder(head), w.slowSaver()
			honest.host.SetLink(scenario.Link{Down: 100e6, Up: 8e6})
			turned := func() bool { return n.fetcher.Status().Counters.BytesKept > 10e6 }
			for range liars {
				liar := w.holder(head)
				liar.withholdUntilWithdrawn(turned, head)
				n.dial(liar)
			}
			for !turned() {
				w.run(50 * time.Millisecond)
			}
			n.dial(honest)
			t.Log(w.reach(head, 45*time.Second, n)) // the honest peer's link alone needs 21 s
		}
	}
}
