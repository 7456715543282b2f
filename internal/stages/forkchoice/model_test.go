package forkchoice

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/chain"
)

var key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// model works everything out from nothing each time.
type model struct {
	root          *chain.Header
	held          []*chain.Header
	whole, killed map[*chain.Header]bool
}

func (m *model) parent(h *chain.Header) *chain.Header {
	for _, p := range append(m.held, m.root) {
		if p.Hash() == h.Parent {
			return p
		}
	}
	return nil
}

func (m *model) facts(h *chain.Header) (attached, ready, dead bool) {
	if h == m.root {
		return true, true, false
	}
	p := m.parent(h)
	if p == nil {
		return false, false, m.killed[h] || h.Height == m.root.Height+1
	}
	attached, ready, dead = m.facts(p)
	dead = dead || m.killed[h] || h.Weight <= p.Weight
	return attached, ready && m.whole[h] && !dead, dead
}

// living says of every header in the tree whether it is alive.
func (m *model) living() map[*chain.Header]bool {
	living := map[*chain.Header]bool{m.root: true}
	for _, h := range m.held {
		_, _, dead := m.facts(h)
		living[h] = !dead
	}
	return living
}

// forget drops blocks. What was dead because of them stays so.
func (m *model) forget(drop func(*chain.Header) bool) {
	for _, h := range m.held {
		_, _, m.killed[h] = m.facts(h)
	}
	m.held = slices.DeleteFunc(m.held, func(h *chain.Header) bool {
		if drop(h) {
			m.whole[h], m.killed[h] = false, false
		}
		return drop(h)
	})
}

func (m *model) check(t *rapid.T, tree *Tree[int]) {
	heaviest, best, bestReady, bottoms := m.root, m.root, m.root, 0
	for _, h := range m.held {
		attached, ready, dead := m.facts(h)
		if n := tree.Get(h.Ref()); n.Dead() != dead || n.Ready() != ready || (!dead && n.Attached() != attached) {
			t.Fatalf("%s is %+v, not attached %t, ready %t, dead %t", h.Ref(), n, attached, ready, dead)
		}
		for winner, runs := range map[**chain.Header]bool{&heaviest: !dead, &best: attached && !dead, &bestReady: ready} {
			if runs && h.Beats(*winner) {
				*winner = h
			}
		}
		if !dead && m.parent(h) == nil {
			bottoms++
		}
	}
	got := [...]any{tree.Heaviest().Ref(), tree.Best().Ref(), tree.BestReady().Ref(), tree.Len(), len(tree.Bottoms())}
	if want := [...]any{heaviest.Ref(), best.Ref(), bestReady.Ref(), len(m.held) + 1, bottoms}; got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
	for h := best; h != m.root; h = m.parent(h) {
		if tree.BestAt(h.Height).Header != h {
			t.Fatalf("the best chain misses %s", h.Ref())
		}
	}
}

func TestTheTreeAgreesWithANaiveModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := []*chain.Header{new(chain.Fields).Sign(key)}
		for i := range 20 {
			p := all[max(0, len(all)-rapid.IntRange(1, 4).Draw(t, "back"))]
			weight := rapid.SampledFrom([]uint64{1, 1, 1, 1, 1, 2, 5, 0}).Draw(t, "weight")
			all = append(all, (&chain.Fields{Height: p.Height + 1, Parent: p.Hash(), Weight: p.Weight + weight, TimeMs: uint64(i)}).Sign(key))
		}
		tree := New[int](all[0], 4)
		m := &model{root: all[0], whole: map[*chain.Header]bool{}, killed: map[*chain.Header]bool{}}
		for range 120 {
			h := rapid.SampledFrom(all).Draw(t, "block")
			version, living := tree.Version(), m.living()
			switch n, action := tree.Get(h.Ref()), rapid.IntRange(0, 24).Draw(t, "action"); {
			case h == m.root:
			case action == 24:
				m.forget(func(o *chain.Header) bool { return o.Height <= max(h.Height, m.root.Height) })
				m.root = h
				tree.Reroot(h)
			case h.Height <= m.root.Height:
			case n == nil:
				m.held = append(m.held, h)
				tree.Add(h)
			case action == 23:
				m.killed[h] = true
				tree.Kill(n)
			case action == 22:
				m.forget(func(o *chain.Header) bool { return o == h })
				tree.Remove(n)
			case action >= 19 && n.Ready():
				m.forget(func(o *chain.Header) bool { return o.Height <= h.Height })
				m.root = h
				tree.Advance(n)
			default:
				m.whole[h] = action < 16
				tree.SetWhole(n, m.whole[h])
			}
			m.check(t, tree)
			if tree.Version() == version && !maps.Equal(living, m.living()) {
				t.Fatal("the headers have changed, but the version has not")
			}
		}
	})
}
