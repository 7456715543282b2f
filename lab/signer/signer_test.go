package signer

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/check"
	"github.com/tessel-network/tessel/lab/scenario"
)

const everyChainEvent = `
warmup: 0s
blocks: 150
nodes: [{}]
chain: {history: [{blocks: 300, bytes: 2KB}], eras: [{bytes: 4KB}], finality_lag: 6, max_weight: 3, deletes: 0.2}
events:
  - {do: reorg, at: 3s, every: 14s, depth: 4, length: 2}
  - {do: flip-back, at: 5s, every: 14s}
  - {do: reorg, at: 9s, every: 50s, fork: at-finality}
  - {do: reorg, at: 11s, every: 50s, fork: below-finality}
  - {do: bad-block, at: 13s, defect: wrong-count}
  - {do: bad-block, at: 15s, defect: duplicate-key}
  - {do: bad-block, at: 21s, defect: no-weight}
  - {do: bad-block, at: 23s, defect: bad-signature}
  - {do: bad-block, at: 25s, defect: wrong-chunks}
  - {do: bad-block, at: 27s, every: 20s, defect: equivocation}
  - {do: bad-branch, at: 29s, every: 40s, depth: 3}`

// play has the checker, which has a state tree of its own, judge every block.
func play(t *testing.T) chain.Hash {
	sc, err := scenario.Parse([]byte(everyChainEvent))
	if err != nil {
		t.Fatal(err)
	}
	plan := sc.Plan(1)
	s := New(plan, new(Tree), time.Unix(1.8e9, 0))
	judge := check.New(check.Config{Genesis: s.Genesis})
	for b := range s.History() {
		judge.History(b)
	}
	s.Cover(chain.Challenge{1})
	valid := map[chain.Hash]*chain.Header{}
	covering, uncovered := 0, 0
	take := func(out Output, e *scenario.Event) {
		spoilt := false
		for _, b := range out.Blocks {
			spoilt = spoilt || b.Defective
			if err := judge.Signed(0, b.Block); (err != nil) != spoilt {
				t.Fatalf("%+v: block %d should be invalid: %v, but the checker says: %v", e, b.Header.Height, spoilt, err)
			}
			if b.Header.Challenge == (chain.Challenge{}) {
				uncovered++
			} else if covering++; !beatsAllThatStand(b.Header, valid, s.Certificate().Block) {
				t.Fatalf("%+v: block %d covers nonces, though a better one has been released", e, b.Header.Height)
			}
			if !spoilt {
				valid[b.Header.Hash()] = b.Header
			}
		}
	}
	steps := plan.Steps
	for at := time.Duration(0); at < sc.Duration(); at += time.Second {
		before := s.Tip()
		if at%sc.Chain.Interval == 0 {
			take(s.Next(at), nil)
		}
		for ; len(steps) > 0 && steps[0].At == at; steps = steps[1:] {
			take(s.Do(steps[0].Event, at), steps[0].Event)
		}
		if before.Beats(s.Tip()) || s.tip.ancestor(s.Certificate().Block.Height).Header.Ref() != s.Certificate().Block {
			t.Fatalf("at %v the signer moved to a worse tip, or left finality", at)
		}
	}
	if s.forks < 50 {
		t.Errorf("only %d branches were signed", s.forks)
	}
	if covering < 100 || uncovered == 0 {
		t.Errorf("%d blocks covered nonces, and %d did not", covering, uncovered)
	}
	return s.Tip().Hash()
}

// beatsAllThatStand compares a header with the released ones that descend from the final block.
func beatsAllThatStand(h *chain.Header, released map[chain.Hash]*chain.Header, final chain.Ref) bool {
	for _, other := range released {
		if h.Beats(other) {
			continue
		}
		for other.Height > final.Height+1 && released[other.Parent] != nil {
			other = released[other.Parent]
		}
		if other.Height > final.Height+1 || other.ParentRef() == final {
			return false
		}
	}
	return true
}

func TestEveryBlockIsAsValidAsItClaimsAndCopiesAgree(t *testing.T) {
	if first, second := play(t), play(t); first != second {
		t.Error("two copies signed different chains")
	}
}
