package stages_test

import (
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// suspend moves only the wall clock, as a machine that sleeps does. Package time has no way to say that.
func (n *node) suspend(d time.Duration) {
	n.pass(time.Second) // since a timer that is due would bring its own reading of both clocks
	before := n.now
	n.now = before.Add(d + time.Millisecond)
	(*struct{ wall, monotonic int64 })(unsafe.Pointer(&n.now)).monotonic -= int64(d)
	if n.now.Sub(before) != time.Millisecond || n.now.Round(0).Sub(before) < d {
		n.t.Fatal("time.Time has another layout")
	}
}

func withMonotonic(wall time.Time) time.Time {
	now := time.Now()
	return now.Add(wall.Sub(now.Round(0)))
}

func TestAClockThatIsSetRightAgesNoLaterBlock(t *testing.T) {
	for name, c := range map[string]struct{ nodeBehind, signerAhead time.Duration }{
		"the node's": {20 * time.Second, 0}, "the signer's": {0, 20 * time.Second}, "the signer's, by less than a block": {0, 1500 * time.Millisecond},
		"the node's, by a day": {25 * time.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			n, head := withMaxFinalAge(t, w, stages.Config{}), w.genesis
			n.bootTime, n.signer.dropsNonces = withMonotonic(epoch), true
			n.cutPower()
			ahead := c.nodeBehind + c.signerAhead
			grow := func(blocks int) {
				for range blocks {
					n.pass(2 * time.Second)
					asked := n.NeedsProof()
					head = w.grow(head, 1, signedAt(n.now.Sub(epoch)+ahead))
					if n.push(head); asked {
						n.prove(head, nil, time.Second)
					}
					if head.Header.Height > 20 {
						n.OfferCertificate(head.at(head.Header.Height - 20).certificate())
					}
				}
			}
			grow(40)
			if ahead = 0; c.nodeBehind > 0 {
				n.suspend(c.nodeBehind)
			}
			grow(3)
			if n.wantStale(false); n.Status().HeadAge > time.Second {
				t.Error("a new head's age is", n.Status().HeadAge)
			}
		})
	}
}

func TestTimeAsleepCountsTowardsTheHeadsAge(t *testing.T) {
	for _, date := range []time.Duration{0, 1000 * time.Hour} {
		w := newWorld()
		n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{})
		n.bootTime = withMonotonic(epoch)
		n.mustBoot()
		head := n.proveNew(w.grow(w.genesis, 1, signedAt(date)))
		n.wantStale(false)
		n.suspend(time.Hour)
		if n.wantStaleness(view.OldHead); n.Status().HeadAge < time.Hour {
			t.Error("the head's age is", n.Status().HeadAge)
		}
		n.pass(time.Second)
		n.push(w.grow(head, 1, signedAt(date+time.Hour+time.Second)))
		n.wantStale(false)
	}
}

func TestNoRestartMakesFinalityNewerUnderAClockThatIsBehind(t *testing.T) {
	for name, down := range map[string]time.Duration{"it runs on": 10 * time.Minute, "it is set back at each start": -20 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			const ahead = 1000 * time.Hour
			w, n, head := finalAt(t, ahead)
			for age := time.Duration(0); age < time.Hour; age += 20*time.Minute + max(down, 0) {
				n.wantStale(false)
				n.pass(20*time.Minute + time.Second)
				head = n.proveNew(w.grow(head, 1, signedAt(ahead+age)))
				n.bootTime = n.now.Add(down)
				n.cutPower()
				head = n.proveNew(w.grow(head, 1, signedAt(ahead+age)))
			}
			n.wantStaleness(view.OldFinality)
			n.certify(head)
			n.wantStale(false)
		})
	}
}

func TestABlockThatComesLateIsOldThoughItIsDatedAheadOfTheClock(t *testing.T) {
	const ahead = time.Hour
	w := newWorld()
	n := start(t, w, stages.Config{})
	head := n.proveNew(w.grow(w.genesis, 1, signedAt(ahead)))
	late := w.grow(head, 1, signedAt(ahead+2*time.Second))
	n.pass(5 * time.Minute)
	n.push(late)
	if n.wantStaleness(view.OldHead); n.Status().HeadAge < 298*time.Second {
		t.Error("the head's age is", n.Status().HeadAge)
	}
	head = w.grow(late, 1, signedAt(ahead+5*time.Minute))
	n.push(head)
	n.wantStale(false)

	n.pass(2 * time.Second) // the signer's clock is set right
	n.push(w.grow(head, 1, signedAt(n.now.Sub(epoch))))
	n.wantStale(false)
}

func TestAFinalBlockWithAnOldDateMakesAnswersStaleWhateverTheProof(t *testing.T) {
	for name, parentDate := range map[string]time.Duration{"after one as old": -2 * time.Hour, "after a new one": 0, "after one dated ahead": 1000 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			w, n, head := finalAt(t, parentDate)
			n.pass(2 * time.Minute)
			head = n.proveNew(w.grow(head, 1, signedAt(-2*time.Hour)))
			n.certify(head)
			n.wantStaleness(view.OldFinality)

			head = n.proveNew(w.grow(head, 1, signedAt(n.now.Sub(epoch))))
			n.wantStaleness(view.OldFinality)
			n.certify(head)
			n.wantStaleness(view.NotStale)
		})
	}
}

func TestAWrongClockAtTheSignerDoesNotMakeFinalityOld(t *testing.T) {
	testmark.KnownBug(t, "B5317")
	for _, wrongFrom := range []uint64{1, 30} {
		w := newWorld()
		n, head := withMaxFinalAge(t, w, stages.Config{}), w.genesis
		n.signer.dropsNonces = true
		for head.Header.Height < 500 { // for over two hours
			date, asked := n.now.Sub(epoch), n.NeedsProof()
			if head.Header.Height+1 >= wrongFrom {
				date -= 1000 * time.Hour
			}
			head = w.grow(head, 1, signedAt(date))
			if n.push(head); asked {
				n.prove(head, nil, time.Second)
			}
			if head.Header.Height > 5 {
				n.OfferCertificate(head.at(head.Header.Height - 5).certificate())
			}
			if n.pass(15 * time.Second); head.Header.Height > 5 && n.Status().Staleness == view.OldFinality {
				t.Fatalf("at block %d it is %s", head.Header.Height, n.Status().Unready())
			}
		}
	}
}
