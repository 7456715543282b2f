package sequencer_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// leadsWithin is leads with a limit of its own.
func (m *fakeMember) leadsWithin(d time.Duration) bool {
	ctx, cancel := context.WithTimeout(m.group.Context(), d)
	defer cancel()
	return m.Lead(ctx) == nil
}

func TestALeaderWhoseProgramHangsSaysSoAndLosesTheLead(t *testing.T) {
	for name, c := range map[string]struct {
		last  func(*fakeMember)
		keeps time.Duration
	}{
		"after Lead":              {func(*fakeMember) {}, 20 * time.Second},
		"in a block with no time": {func(m *fakeMember) { m.build() }, 20 * time.Second},
		"in a block that is due":  {func(m *fakeMember) { m.Begin(m.group.Context(), time.Now()) }, 8 * time.Second},
		"in a block for a minute": {func(m *fakeMember) { m.Begin(m.group.Context(), time.Now().Add(time.Minute)) }, 68 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
				a.seal(1)
				a.leads()
				c.last(a)
				if b.leadsWithin(c.keeps-time.Millisecond) || a.obstacle() != nil {
					g.Fatal("it was given up too soon:", a.obstacle())
				}
				time.Sleep(time.Millisecond)
				if a.obstacle() == nil || !b.leadsWithin(3*time.Second) {
					g.Fatal("it keeps the lead, with the obstacle", a.obstacle())
				}
			})
		})
	}
}

func TestProgramsThatTakeMinutesForEachBlockStillMakeAChain(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		const interval = 100 * time.Second
		ctx, cancel := context.WithTimeout(g.Context(), 6*interval)
		defer cancel()
		var running sync.WaitGroup
		for _, m := range g.members {
			running.Go(func() {
				for m.Lead(ctx) == nil {
					block := m.engine.build(ctx, m.Sequencer)
					time.Sleep(interval)
					block.Seal(ctx)
				}
			})
		}
		running.Wait()
		if tip := a.journal.State().Tip; tip.Height < 4 {
			g.Error("the chain is at block", tip.Ref())
		}
	})
}

func TestABlockIsSealedThoughASegmentsSignatureHangs(t *testing.T) {
	withEachSigner(t, true, func(g *fakeGroup, m *fakeMember) {
		key := &faultyKey{Signer: network.SequencerKey}
		m.cfg.Key = key
		m.reopen()
		m.seal(1)
		hang, cancel := context.WithTimeout(g.Context(), time.Minute)
		defer cancel()
		key.hang.Store(&hang)
		block := m.build()
		g.check(block.Append(make([]byte, pace.MinBytes)))
		time.Sleep(2 * pace.Period)
		began := time.Now()
		if _, err := block.Seal(g.Context()); err != nil || time.Since(began) > 2*time.Second {
			g.Fatalf("after %s it returned %v", time.Since(began), err)
		}
		m.seal(1)
	})
}

// slowNode takes longer to save a block than several take to commit.
type slowNode struct{ *treeNode }

func (n slowNode) SubmitHeader(ctx context.Context, h *chain.Header) error {
	time.Sleep(50 * time.Millisecond)
	return n.treeNode.SubmitHeader(ctx, h)
}

func TestStreamedBlocksThatCommitTogetherAreHandedOverAtOnce(t *testing.T) {
	withGroup(t, true, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.cfg.Node = slowNode{a.node}
		a.reopen()
		var p *sequencer.Proposal
		for range 5 {
			var err error
			p, err = a.build().Propose(g.Context())
			g.check(err)
		}
		began := time.Now()
		if _, err := p.Wait(g.Context()); err != nil || time.Since(began) > time.Second || a.node.counts.whole > 0 {
			g.Errorf("after %s it returned %v, and %d blocks went whole", time.Since(began), err, a.node.counts.whole)
		}
	})
}

// peeredNode has a peer, and shows a challenge of its own.
type peeredNode struct {
	*treeNode
	challenge chain.Challenge
}

func (n peeredNode) Status(ctx context.Context) (api.Status, error) {
	status, err := n.treeNode.Status(ctx)
	status.Peers.Outbound, status.Challenge = 1, n.challenge
	return status, err
}

func TestALeaderWhoseNodeIsCutOffLosesTheLeadThoughItAbandonsBlocks(t *testing.T) {
	for name, cut := range map[string]func(a, b *fakeMember){
		"it has lost its peers": func(a, _ *fakeMember) { a.node.settling.Store(true) },
		"it never had any": func(_, b *fakeMember) {
			b.cfg.Node = peeredNode{treeNode: b.node}
			b.reopen()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
				a.seal(1)
				cut(a, b)
				defer b.run(func(*seal.Sealed) {})()
				for began, turn := time.Now(), 0; a.leads(); turn++ {
					if time.Since(began) > 12*time.Second {
						g.Fatal("it keeps the lead")
					}
					if block := a.engine.build(g.Context(), a.Sequencer); turn%2 == 0 {
						block.Seal(g.Context())
					}
				}
				if err := a.obstacle(); !strings.Contains(fmt.Sprint(err), "peers") {
					g.Error("as a standby its obstacle is", err)
				}
			})
		})
	}
}

func TestNoncesThatReachOnlyAStandbysNodeAreCovered(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		a.seal(1)
		stranded := chain.Challenge{9, 9}
		a.cfg.Node, b.cfg.Node = peeredNode{a.node, challenge}, peeredNode{b.node, stranded}
		a.reopen()
		b.reopen()
		defer b.run(func(*seal.Sealed) { g.Error("the lead has moved") })()
		covered := map[chain.Challenge]int{}
		for range 20 {
			covered[a.seal(1).Challenge]++
		}
		if covered[stranded] != 1 || covered[challenge] != 19 {
			g.Error("the blocks carry", covered)
		}
	})
}

// coveredAmidFinality counts the blocks that carry a standby's challenge, while every so many blocks become final at the leader's node.
// The standby's node takes certificates only if it is reachable.
func coveredAmidFinality(t *testing.T, every int, reachable bool) (covered int) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		a.cfg.Node, b.cfg.Node = certifyingNode{a.node}, strandedNode{certifyingNode{b.node}}
		if !reachable {
			b.cfg.Node = unreachableNode{b.cfg.Node}
		}
		a.reopen()
		b.reopen()
		defer b.run(func(*seal.Sealed) { g.Error("the lead has moved") })()
		var final chain.Ref
		for i := range 60 {
			h := a.seal(1)
			if h.Challenge != challenge {
				if covered++; uint64(h.Challenge[1]) < final.Height {
					g.Errorf("block %d names final block %d, though %d is final", h.Height, h.Challenge[1], final.Height)
				}
			}
			if i%every == 0 {
				final = h.Ref()
				a.node.set(func() { a.node.final = final })
			}
		}
	})
	return covered
}

// unreachableNode takes no certificate.
type unreachableNode struct{ sequencer.Node }

func (unreachableNode) ForceCertificate(context.Context, *chain.Certificate) error { return errDown }

// strandedNode shows a challenge of its own, whose second byte is its final height.
type strandedNode struct{ certifyingNode }

func (n strandedNode) Status(ctx context.Context) (api.Status, error) {
	status, err := n.treeNode.Status(ctx)
	status.Challenge = chain.Challenge{9, byte(status.Certified.Height)}
	return status, err
}

func TestAStandbysChallengeIsTakenOnlyWithTheLeadersFinality(t *testing.T) {
	coveredAmidFinality(t, 1, true)
	for _, reachable := range []bool{false, true} {
		if covered := coveredAmidFinality(t, 30, reachable); (covered > 0) != reachable {
			t.Errorf("%d blocks carry it; its node takes certificates: %t", covered, reachable)
		}
	}
}

// patientNode also shows an aged challenge, whose third byte is the second by which its nonces were drawn.
type patientNode struct {
	strandedNode
	began time.Time
}

func (n patientNode) Status(ctx context.Context) (api.Status, error) {
	status, err := n.strandedNode.Status(ctx)
	if drawn := time.Since(n.began) - api.ChallengeAge; drawn >= 0 {
		status.AgedChallenge = chain.Challenge{8, byte(status.Certified.Height), byte(drawn / time.Second)}
	}
	return status, err
}

func TestNoncesAtAStandbysNodeAreCoveredThoughEveryBlockIsCertified(t *testing.T) {
	for _, reachable := range []bool{true, false} {
		withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
			began := time.Now()
			a.cfg.Node, b.cfg.Node = certifyingNode{a.node}, patientNode{strandedNode{certifyingNode{b.node}}, began}
			if !reachable {
				b.cfg.Node = unreachableNode{b.cfg.Node}
			}
			a.reopen()
			b.reopen()
			defer b.run(func(*seal.Sealed) { g.Error("the lead has moved") })()
			finalAt, covered := map[byte]time.Duration{}, 0
			for range 60 {
				h := a.seal(1)
				if c := h.Challenge; c != challenge {
					if covered++; c[0] != 8 || finalAt[c[1]+1] <= time.Duration(c[2])*time.Second {
						g.Errorf("block %d carries %v, though the next block was final after %s", h.Height, c[:3], finalAt[c[1]+1])
					}
				}
				finalAt[byte(h.Height)] = time.Since(began)
				a.node.set(func() { a.node.final = h.Ref() })
			}
			if reachable && covered < 5 {
				g.Errorf("%d blocks cover them", covered)
			}
		})
	}
}

func TestAnIdleLeaderKeepsWatchingItsNodesPeers(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.seal(1)
		for _, cut := range []bool{true, false} {
			a.node.settling.Store(cut)
			for range 15 {
				a.leads()
				time.Sleep(time.Second)
			}
			if err := a.obstacle(); (err != nil) != cut {
				g.Errorf("its obstacle is %v; its node is cut off: %t", err, cut)
			}
		}
	})
}
