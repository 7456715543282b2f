package stages_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// fooled is a stopped node with 30 blocks under the first key, which are final up to a height. Its next start
// takes the keys of rotateAt, and its peer then has the same blocks under those.
func fooled(t *testing.T, final uint64, rotations ...uint64) (*node, *block) {
	n, tip, _ := stopped(t, 30, 30)
	n.certify(tip.at(final))
	flush(n)
	n.stop()
	n.rotateAt(rotations...)
	n.sound = func(b *block) bool { return b.Header.Height <= final }
	n.signAgain(tip)
	return n, tip
}

// signAgain gives the node's peer the signatures that the node's genesis asks for.
func (n *node) signAgain(tip *block) {
	for _, b := range tip.after(0) {
		if n.config.Genesis.VerifyHeader(b.Header) != nil {
			b.Block = &chain.Block{Header: b.Header.Fields.Sign(refchain.NewNetwork(2).SequencerKey), Body: b.Body, Diff: b.Diff}
		}
	}
}

// servedHeaders counts the heights whose headers a client can read, and fails the test if a client or a peer is given a void signature.
func (n *node) servedHeaders(tip *block) (count uint64) {
	n.t.Helper()
	status := n.Status()
	given := []*chain.Header{n.Best(), status.Head, status.Finalized}
	for _, b := range tip.after(0) {
		for _, at := range []stages.Selector{{Height: &b.Header.Height}, {Hash: new(b.Header.Hash())}} {
			if h, err := n.View().Header(at); err == nil {
				given = append(given, h)
				if at.Height != nil {
					count++
				}
			}
			if whole, err := n.View().Block(at); err == nil {
				given = append(given, whole.Header)
			}
		}
		n.ReadHeaders(tip.ref(), b.Header.Height, 3, func(headers []*chain.Header) { given = append(given, headers...) })
	}
	n.pass(time.Second)
	for _, h := range given {
		if err := n.config.Genesis.VerifyHeader(h); err != nil && h.Height > 0 {
			n.t.Fatal("it has handed out a void signature:", err)
		}
	}
	return count
}

func (n *node) wantEverySignature(tip *block) {
	n.t.Helper()
	n.announce(tip)
	n.pass(time.Minute)
	n.serve()
	n.wantHead(tip)
	n.wantMode(stages.Live)
	if count, gaps := n.servedHeaders(tip), n.Status().Gaps; count != tip.Header.Height || len(gaps) > 0 {
		n.t.Fatalf("it serves %d headers of %d, and has the gaps %v", count, tip.Header.Height, gaps)
	}
}

var voidCases = map[string]struct {
	final     uint64
	rotations []uint64
}{
	"the head":                  {30, []uint64{30}},
	"all but the first":         {30, []uint64{2}},
	"on both sides of finality": {20, []uint64{10}},
	"far below finality":        {20, []uint64{5, 9}},
}

func TestAFinalBlockStaysWhileItsVoidSignatureIsFetchedAgain(t *testing.T) {
	for name, c := range voidCases {
		t.Run(name, func(t *testing.T) {
			n, tip := fooled(t, c.final, c.rotations...)
			for range 2 {
				n.mustBoot()
				n.pass(time.Hour)
				n.servedHeaders(tip)
				if at := n.state.Head(); at.Height < c.final || at != tip.at(at.Height).ref() {
					t.Fatalf("with no peer, its state has gone back to %s", at)
				}
				n.fs = n.snapshotOfDisk()
			}
			n.mustBoot()
			n.wantEverySignature(tip)
			if n.Status().Counters.Damaged > 0 {
				t.Error("it blames its disk:", n.log.String())
			}
			n.cutPower()
			if count := n.servedHeaders(tip); count != 30 {
				t.Errorf("after a power cut it serves %d headers", count)
			}
		})
	}
}

func TestAPowerCutAmidTheFetchingOfSignaturesServesNoVoidOne(t *testing.T) {
	testmark.Slow(t)
	for name, c := range voidCases {
		for answers := range 6 {
			t.Run(fmt.Sprint(name, "/", answers), func(t *testing.T) {
				n, tip := fooled(t, c.final, c.rotations...)
				n.mustBoot()
				for range answers {
					n.pass(time.Second)
					n.serveSome()
				}
				n.cutPower()
				n.servedHeaders(tip)
				n.wantEverySignature(tip)
			})
		}
	}
}

// With the index and the later logs gone, the store finds the replaced headers again.
func TestDamageThatBringsBackAVoidSignatureDoesNotServeIt(t *testing.T) {
	for _, final := range []uint64{5, 20} { // the first has them dropped as unfinal, and final only later
		n, tip := fooled(t, final, 10)
		before, _ := n.fs.List("blocks")
		n.mustBoot()
		n.wantEverySignature(tip)
		n.certify(tip)
		n.stop()
		names, _ := n.fs.List("blocks")
		for _, name := range names {
			if strings.HasSuffix(name, ".page") || (strings.HasSuffix(name, ".log") && !slices.Contains(before, name)) {
				if err := n.fs.Remove("blocks/" + name); err != nil {
					t.Fatal(err)
				}
			}
		}
		n.sound, n.config.ScrubBytesPerSecond = nil, 1<<20
		n.mustBoot()
		n.servedHeaders(tip)
		n.wantEverySignature(tip)
	}
}

func TestANodeThatGetsNoSignatureForItsFinalBlockNamesTheGenesis(t *testing.T) {
	n, _ := fooled(t, 20, 10)
	n.mustBoot()
	n.wantWaiting("check --genesis")
	if s := n.Status(); !s.Rekeyed.Has(10) || !s.Gaps.Has(10) || s.Rekeyed.Has(9) {
		t.Errorf("the diagnosis is told of the gaps %v, and of new keys at %v", s.Gaps, s.Rekeyed)
	}
}

func TestVoidSignaturesAreFetchedAgainHoweverTheNodeStands(t *testing.T) {
	for name, prepare := range map[string]func(*node, *block){
		"it has pruned those blocks": func(n *node, tip *block) {
			n.config.History = 3
			n.restartWith(chain.Ref{})
			n.announce(tip)
			n.certify(tip.at(28))
		},
		"it has yet to apply them": func(n *node, tip *block) {
			n.withheld[tip.at(12).ref()] = true
			n.certify(tip.at(28))
			clear(n.withheld)
		},
		"its checkpoint is one of them": func(n *node, tip *block) {
			n.announce(tip)
			n.restartWith(tip.at(20).ref())
			n.serve()
		},
	} {
		for _, lost := range [][]string{nil, {"state"}} {
			t.Run(fmt.Sprint(name, lost), func(t *testing.T) {
				w := newWorld()
				n, tip := start(t, w, stages.Config{AllowStaleStart: true}), w.grow(w.genesis, 30)
				prepare(n, tip)
				flush(n)
				n.rotateAt(10)
				n.signAgain(tip)
				n.cutPowerAndLose(lost...)
				n.mustBoot()
				n.servedHeaders(tip)
				n.wantEverySignature(tip)
			})
		}
	}
}
