package sequencer_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer"
)

// withEachSigner runs a test on a lone signer, and on a group's leader.
func withEachSigner(t *testing.T, stream bool, test func(g *fakeGroup, m *fakeMember)) {
	t.Run("alone", func(t *testing.T) {
		withGroup(t, stream, func(g *fakeGroup, a, _, _ *fakeMember) {
			a.goAlone()
			test(g, a)
		})
	})
	t.Run("in a group", func(t *testing.T) {
		withGroup(t, stream, func(g *fakeGroup, a, _, _ *fakeMember) { test(g, a) })
	})
}

func (m *fakeMember) goAlone() {
	m.cfg.Group, m.cfg.Journal = nil, "journal"
	m.reopen()
}

func (m *fakeMember) reopen() {
	m.group.Helper()
	m.group.check(m.Close())
	m.open()
}

// plainEngine cannot say what it holds provisionally.
type plainEngine struct{ sequencer.Engine }

func TestNoBlockIsBuiltOnProvisionalBlocksThatTheEngineHasLost(t *testing.T) {
	for _, plain := range []bool{false, true} {
		withEachSigner(t, false, func(g *fakeGroup, m *fakeMember) {
			if plain {
				m.cfg.Engine = plainEngine{m.engine}
				m.reopen()
			}
			m.seal(2)
			p, err := m.build().Propose(g.Context())
			g.check(err)
			m.engine.provisional = nil
			if next := m.seal(1); next.ParentRef() != p.Block() { // the engine checks its own state
				g.Error("it has built on block", next.ParentRef())
			}
		})
	}
}

func TestABlockIsNotSignedIfTheEngineLostDataAfterLead(t *testing.T) {
	withEachSigner(t, false, func(g *fakeGroup, m *fakeMember) {
		tip := m.seal(3)
		block := m.build()
		m.engine.chain, m.engine.states = m.engine.chain[:2], m.engine.states[:2]
		if sealed, err := block.Seal(g.Context()); sealed != nil || err == nil || errors.Is(err, sequencer.ErrUndecided) {
			g.Fatalf("it returned %v and %v", sealed, err)
		}
		m.leads()
		g.elect(m)
		if next := m.seal(1); next.ParentRef() != tip.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
	})
}

// unappliedNode has saved its blocks, and serves none but block 0.
type unappliedNode struct{ *treeNode }

func (n unappliedNode) Header(ctx context.Context, at api.BlockID) (*chain.Header, error) {
	if at.Height == nil || *at.Height > 0 {
		return nil, api.ErrUnknown
	}
	return n.treeNode.Header(ctx, at)
}

func TestAnEngineWithNoJournalNeedsNoBlockBackFromTheNode(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.cfg.Group, a.cfg.NoJournal, a.cfg.Node = nil, true, unappliedNode{a.node}
		a.reopen()
		fork := a.seal(70)
		a.seal(3)
		g.check(a.Unwind(fork))
		a.seal(2)
	})
}
