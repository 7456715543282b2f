package forkchoice

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/chain"
)

// twins are two trees that are told the same. One is never folded, and stands for the other's disk.
type twins struct{ full, folded *Tree[int] }

func (w twins) unfold() {
	for w.folded.Reconsider(); w.folded.Unfolding(); w.folded.Reconsider() {
		first, last := w.folded.ToRead(w.folded.Due())
		w.folded.Unfold(last, func() {
			for height := last; height >= max(first, w.full.Root().Height+1); height-- {
				for saved := range w.full.At(height) {
					n := w.folded.Get(saved.Ref())
					if n == nil {
						n = w.folded.Add(saved.Header)
					}
					if w.folded.SetWhole(n, saved.whole); saved.dead {
						w.folded.Kill(n)
					}
				}
			}
		})
	}
}

func (w twins) check(t *rapid.T) {
	choices := func(tree *Tree[int]) [3]chain.Ref {
		return [...]chain.Ref{tree.Heaviest().Ref(), tree.Best().Ref(), tree.BestReady().Ref()}
	}
	if got, want := choices(w.folded), choices(w.full); got != want {
		t.Fatalf("it chooses %v, not %v", got, want)
	}
	for height := range w.folded.heights {
		for n := range w.folded.At(height) {
			twin := w.full.Get(n.Ref())
			if n.dead != twin.dead || n.ready != twin.ready || w.folded.OnBest(n) != w.full.OnBest(twin) {
				t.Fatalf("%s is %+v, not %+v", n.Ref(), n, twin)
			}
			if n.dead || !twin.attached {
				continue
			}
			if n.BytesSince(w.folded.Root()) != twin.BytesSince(w.full.Root()) {
				t.Fatalf("the chain of %s has the wrong size", n.Ref())
			}
			fork := twin
			for ; !fork.onBest; fork = fork.parent {
			}
			if got := w.folded.Fork(n, w.folded.Best()); got.Ref() != fork.Ref() {
				t.Fatalf("%s forks at %s, not %s", n.Ref(), got.Ref(), fork.Ref())
			}
			for below := twin; below != nil; below = below.parent {
				if w.folded.Ancestor(n, below.Height) != w.folded.Get(below.Ref()) {
					t.Fatalf("%s has the wrong ancestor at %d", n.Ref(), below.Height)
				}
			}
		}
	}
}

func TestAFoldedTreeChoosesAsOneThatIsNot(t *testing.T) {
	compareTwins(t, 8, func(*Tree[int], Folding[int]) {})
}

func TestATreeWithJoinedPagesChoosesAsOneThatIsNotFolded(t *testing.T) {
	compareTwins(t, 3, func(tree *Tree[int], f Folding[int]) {
		tree.EndRound()
		for _, height := range tree.Idle() {
			tree.Fold(height, f)
		}
		tree.Join(2, f.Keep)
	})
}

// compareTwins folds a page after each change, and then calls foldMore.
func compareTwins(t *testing.T, pageHeights uint64, foldMore func(*Tree[int], Folding[int])) {
	rapid.Check(t, func(t *rapid.T) {
		all := []*chain.Header{new(chain.Fields).Sign(key)}
		for i := range 50 {
			p := all[max(0, len(all)-rapid.SampledFrom([]int{1, 1, 1, 1, 1, 1, 2, 9}).Draw(t, "back"))]
			weight := rapid.SampledFrom([]uint64{1, 1, 1, 1, 2, 9}).Draw(t, "weight")
			all = append(all, (&chain.Fields{Height: p.Height + 1, Parent: p.Hash(), Weight: p.Weight + weight, BodyLen: uint32(i)}).Sign(key))
		}
		w := twins{New[int](all[0], pageHeights), New[int](all[0], pageHeights)}
		for range 100 {
			from, action := rapid.IntRange(1, len(all)-1).Draw(t, "block"), rapid.IntRange(0, 19).Draw(t, "action")
			blocks := all[from : from+1]
			if action < 8 {
				blocks = all[from:min(len(all), from+12)]
			}
			for _, h := range slices.Backward(blocks) {
				w.folded.Need(h.Height)
				w.unfold()
				for _, tree := range []*Tree[int]{w.full, w.folded} {
					switch n := tree.Get(h.Ref()); {
					case h.Height <= tree.Root().Height:
					case n == nil:
						tree.Add(h)
					case action < 9:
						tree.SetWhole(n, action < 8)
					case action == 18:
						tree.Kill(n)
					case action == 19 && n.Ready():
						tree.Advance(n)
					}
				}
				w.unfold()
				f := Folding[int]{Keep: func(*Node[int]) bool { return false }, Best: w.folded.BestReady().Header, MaxFragments: len(all)}
				w.folded.Fold(h.Height, f)
				foldMore(w.folded, f)
			}
			w.check(t)
		}
	})
}

func unsigned(f chain.Fields) *chain.Header {
	h, _ := chain.DecodeHeader(append(f.Raw(), make([]byte, chain.HeaderBytes-chain.RawHeaderBytes)...))
	return h
}

// Peers tell of their tips only once, so one that is dropped is not fetched before the next block.
func TestACrowdOfFragmentsDoesNotCostATipThatCouldWin(t *testing.T) {
	for name, c := range map[string]struct {
		crowd uint64
		tips  []uint64
	}{"losers": {1, []uint64{900, 1000}}, "lesser winners": {500, []uint64{1000}}} {
		t.Run(name, func(t *testing.T) {
			tree, whole := chains(32, 8)
			fragment := func(height, weight uint64) *Node[int] {
				return tree.Add(unsigned(chain.Fields{Height: height, Weight: weight, BodyLen: chain.BodyOverheadBytes}))
			}
			fold := func(height uint64) {
				tree.Fold(height, Folding[int]{Keep: func(*Node[int]) bool { return false }, Best: whole[1].Header, MaxFragments: 4})
			}
			for i := range uint64(10) {
				fragment(12, c.crowd+i)
			}
			var tips []*Node[int]
			for _, weight := range c.tips {
				tips = append(tips, fragment(20, weight))
			}
			fold(20)
			for _, tip := range tips {
				if tip.Dead() || tree.Get(tip.Ref()) == nil {
					t.Errorf("the tip of weight %d is gone", tip.Weight)
				}
			}
			if fold(12); len(tree.Bottoms()) > 4 {
				t.Errorf("%d fragments are left", len(tree.Bottoms()))
			}
		})
	}
}

// chains is a tree of two whole chains from its root, of which the second wins by its last block.
func chains(length, pageHeights uint64) (tree *Tree[int], tips [2]*Node[int]) {
	tree = New[int](unsigned(chain.Fields{}), pageHeights)
	for i := range uint64(2) {
		tips[i] = tree.Root()
		for height := uint64(1); height <= length+i; height++ {
			tips[i] = tree.Add(unsigned(chain.Fields{Height: height, Parent: tips[i].Hash(), Weight: height, TimeMs: i}))
			tree.SetWhole(tips[i], true)
		}
	}
	return tree, tips
}

func TestAFoldedChainLeavesOneHeaderForEachPage(t *testing.T) {
	tree, tips := chains(640, 64)
	tree.EndRound()
	for _, height := range tree.Idle() {
		tree.Fold(height, Folding[int]{Keep: func(*Node[int]) bool { return false }, Best: tips[1].Header})
	}
	if tree.Len() != 1+10+11 || tree.BestReady() != tips[1] {
		t.Fatalf("%d headers are left, and the best is %s", tree.Len(), tree.BestReady().Ref())
	}
}

// The stages ask these after every event, so walking the chain would make fetching it quadratic. The test
// counts steps, by cutting the chain at most heights once the first questions have left their shortcuts.
func TestAncestryIsNotFoundByWalkingTheChainAgain(t *testing.T) {
	tree, tips := chains(5000, 1024)
	low := tree.Ancestor(tips[0], 3)
	tree.Fork(tips[0], tips[1])
	for _, tip := range tips {
		for _, n := range Path(tree.Root(), tip)[2100:4000] {
			if n.Height%64 != 0 {
				n.parent = nil
			}
		}
	}
	if tree.Ancestor(tips[0], 3) != low || tree.Fork(tips[0], tips[1]) != tree.Root() {
		t.Fatal("it has walked the chain")
	}
}
