package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
)

// wantUnsavedLaterWithin has a node download from four peers through 1 Mbit/s. After 20 s, and its first saved block, its disk
// changes from one speed to another. From then on, at most two seconds of the link and so many bytes from each peer may be unsaved.
func wantUnsavedLaterWithin(t *testing.T, blockBytes, slowDiskBefore, slowDisk, eachPeer int) {
	for seed := range testmark.Seeds(4) {
		w := newSeededWorld(t, 5, 1+seed)
		head := tip(w.grow(nil, 8e6/blockBytes, blockBytes))
		n := w.holder(nil)
		n.slowDisk = slowDiskBefore
		n.host.SetLink(scenario.Link{Down: 1e6, Up: 1e6})
		for range 4 {
			n.dial(w.holder(head))
		}
		w.run(20 * time.Second)
		for n.stages.Status().Counters.PayloadBytesSaved == 0 {
			if w.run(time.Second); w.net.Now() > 5*time.Minute {
				t.Fatal("no block was saved")
			}
		}
		n.slowDisk = slowDisk
		most := 0
		for range 800 {
			w.run(50 * time.Millisecond)
			bytes, _ := n.stages.Unsaved()
			most = max(most, bytes)
		}
		t.Logf("seed %d, blocks of %d bytes, commits of %d ms: %.2f s were unsaved", 1+seed, blockBytes, 4*slowDisk, float64(most)/125e3)
		if most > 2*125e3+4*eachPeer {
			t.Fail()
		}
	}
}

// The headers that were asked for before the first slow commit are saved before any block.
func TestAtMostOneMoreSmallBlockFromEachPeerIsUnsavedOnceADiskIsKnownToBeSlow(t *testing.T) {
	testmark.Slow(t)
	for _, slowDisk := range []int{150, 350, 2000} {
		for _, blockBytes := range []int{2 * kb, 10 * kb, 30 * kb} {
			wantUnsavedLaterWithin(t, blockBytes, slowDisk, slowDisk, blockBytes)
		}
	}
}

func TestAtMostOneMoreSmallBlockFromEachPeerIsUnsavedAsADiskTurnsSlow(t *testing.T) {
	testmark.Slow(t)
	for _, slowDisk := range []int{150, 2000} {
		wantUnsavedLaterWithin(t, 10*kb, 0, slowDisk, 10*kb)
	}
}

// A link with 1.5 times the chain's rate must still be enough.
func TestCommitsOf600MsLeaveAThinLinkEnoughToCatchUpOnSmallBlocks(t *testing.T) {
	testmark.Slow(t)
	for _, blockBytes := range []int{2 * kb, 10 * kb, 30 * kb} {
		for seed := range testmark.Seeds(4) {
			if used, _ := catchUp(t, 1+seed, 125e3, blockBytes, 150, 0); used < 0.67 {
				t.Fail()
			}
		}
	}
}
