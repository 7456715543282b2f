package sequencer_test

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// restartWith opens a member's journal and sequencer again, with another genesis and key.
func (m *fakeMember) restartWith(genesis *chain.Genesis, key crypto.Signer) {
	m.group.Helper()
	m.group.check(m.Close())
	reopened, err := journal.OpenSpoiled(m.journalFS, "/", genesis)
	m.group.check(err)
	m.journal, m.cfg.Genesis, m.cfg.Key = reopened, genesis, key
	m.open()
}

// dropAbove has a node undo the blocks that a new genesis file disowns.
func (n *treeNode) dropAbove(h *chain.Header) {
	n.set(func() {
		for ref := range n.blocks {
			if ref.Height == h.Height+1 {
				n.invalid = ref
			}
		}
	})
}

func TestANewKeyCarriesOnBelowTheBlocksOfTheRetiredOne(t *testing.T) {
	withEachSigner(t, false, func(g *fakeGroup, a *fakeMember) {
		valid := a.seal(2)
		a.seal(3)
		a.leads()
		synctest.Wait()
		for _, m := range g.members {
			m.node.dropAbove(valid)
			m.restartWith(rotatedAt(3), nextKey)
		}
		g.members[1].leads()
		g.elect(a)
		if next := a.seal(1); next.ParentRef() != valid.Ref() || next.Challenge != challenge {
			g.Errorf("it has built on block %s, with challenge %x", next.ParentRef(), next.Challenge)
		}
	})
}

func TestASignerWithBothKeysBuildsAcrossARotation(t *testing.T) {
	for _, stream := range []bool{false, true} {
		withEachSigner(t, stream, func(g *fakeGroup, a *fakeMember) {
			for _, m := range g.members {
				m.cfg.NextKey = nextKey
				m.restartWith(rotatedAt(3), m.key)
			}
			for range 4 {
				g.check(errors.Join(a.cfg.Genesis.VerifyHeader(a.seal(1)), a.node.segments[0].Verify(a.cfg.Genesis)))
			}
		})
	}
}

func TestAStandbyThatLacksTheNextBlocksKeySaysSo(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		a.seal(1)
		b.restartWith(rotatedAt(100), nextKey)
		if b.leads(); b.obstacle() == nil {
			g.Error("it says that it could build")
		}
	})
}

func TestOneMembersGenesisReplacesNoConfirmedBlock(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
		valid, tip := a.seal(2), a.seal(3)
		g.wantNodesAt(tip)
		b.node.dropAbove(valid)
		b.restartWith(rotatedAt(3), nextKey)
		c.leads()
		g.elect(b)
		if b.leads() || c.journal.State().Tip.Ref() != tip.Ref() {
			g.Error("the group has moved to block", c.journal.State().Tip.Ref())
		}
	})
}

func TestALeaderThatMissedARotationYieldsOnlyToAMajorityWhoseNodesHavePeers(t *testing.T) {
	testmark.Slow(t)
	for name, c := range map[string]struct {
		rotated              int
		alone, named, yields bool
	}{
		"both standbys have the file": {2, false, true, true},
		"their nodes lose all peers":  {2, true, true, false},
		"one standby has the file":    {1, false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
				valid := a.seal(2)
				g.wantNodesAt(a.seal(1))
				var made atomic.Int64
				for _, m := range g.members[1 : 1+c.rotated] {
					m.node.dropAbove(valid)
					m.node.settling.Store(c.alone)
					m.restartWith(rotatedAt(3), nextKey)
					defer m.run(func(*seal.Sealed) { made.Add(1) })()
				}
				defer a.run(func(*seal.Sealed) {})()
				if time.Sleep(15 * time.Second); (a.obstacle() != nil) != c.named {
					g.Error("the leader's obstacle is", a.obstacle())
				}
				if time.Sleep(15 * time.Second); (made.Load() > 0) != c.yields {
					g.Errorf("the new key has signed %d blocks", made.Load())
				}
			})
		})
	}
}

func TestAWrongSignatureEntersNoJournal(t *testing.T) {
	for _, stream := range []bool{false, true} {
		withEachSigner(t, stream, func(g *fakeGroup, m *fakeMember) {
			key := &faultyKey{Signer: network.SequencerKey}
			m.cfg.Key = key
			m.reopen()
			tip := m.seal(1)
			key.wrong.Store(true)
			if sealed, err := m.build().Seal(g.Context()); sealed != nil || err == nil {
				g.Fatalf("it returned %v and %v", sealed, err)
			}
			if m.leads() != (m.cfg.Group == nil) {
				g.Error("only a member should give up the lead")
			}
			m.restartWith(network.Genesis, network.SequencerKey)
			g.elect(m)
			if next := m.seal(1); next.ParentRef() != tip.Ref() {
				g.Error("it has built on block", next.ParentRef())
			}
		})
	}
}

// faultyKey signs with another key than it names while wrong is set. Its next call waits for hang, if that is set.
type faultyKey struct {
	crypto.Signer
	wrong atomic.Bool
	hang  atomic.Pointer[context.Context]
}

func (k *faultyKey) Sign(r io.Reader, digest []byte, o crypto.SignerOpts) ([]byte, error) {
	if ctx := k.hang.Swap(nil); ctx != nil {
		<-(*ctx).Done()
	}
	if k.wrong.Load() {
		return nextKey.Sign(r, digest, o)
	}
	return k.Signer.Sign(r, digest, o)
}

func (g *fakeGroup) childOf(parent *chain.Header, key crypto.Signer) *chain.Block {
	draft := emptyDraft()
	draft.Parent, draft.StateRoot = parent, parent.StateRoot
	sealed, err := seal.Sequencer{Key: key}.Seal(draft)
	g.check(err)
	return sealed.Block
}

// foreignNode is of another launch, and has finalized its block 5.
func (g *fakeGroup) foreignNode() *treeNode {
	other, n := refchain.NewNetwork(3), &treeNode{blocks: map[chain.Ref]*chain.Block{}}
	for b := other.Genesis.Block(); b.Header.Height <= 5; b = g.childOf(b.Header, other.SequencerKey) {
		n.blocks[b.Header.Ref()], n.final = b, b.Header.Ref()
	}
	return n
}

func TestAMemberWithAnotherChainsNodeCommitsNothingAndKeepsItsState(t *testing.T) {
	for blocks := range 2 {
		withGroup(t, false, func(g *fakeGroup, a, b, c *fakeMember) {
			a.seal(blocks)
			b.leads()
			before := b.journal.State().End
			b.cfg.Node = g.foreignNode()
			b.cfg.Replayed = func(block *chain.Block) { g.Error("it has replayed block", block.Header.Ref()) }
			b.reopen()
			g.elect(b)
			if b.leads() || c.journal.State().End != before || !strings.Contains(fmt.Sprint(b.obstacle()), "another chain") {
				g.Fatalf("the journal ends at %v, and the obstacle is %v", c.journal.State().End, b.obstacle())
			}
			b.cfg.Node = b.node
			b.reopen()
			g.elect(b)
			b.seal(1)
		})
	}
}

// spoil commits an entry unchecked, as release 3a3940b7 did, and restarts every member.
func (g *fakeGroup) spoil(e journal.Entry) {
	for _, m := range g.members {
		m.node.set(func() { m.node.invalid = e.Tip().Ref() })
		e.After = m.journal.State().End
		g.check(m.journal.Commit(e))
		m.restartWith(network.Genesis, m.key)
	}
}

func TestAGroupThatHasMovedToAnotherChainComesBackByItself(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		tip := a.seal(2)
		foreign := g.foreignNode()
		g.spoil(journal.Entry{MoveTo: foreign.blocks[foreign.final].Header})
		for _, m := range g.members {
			m.node.set(func() { delete(m.node.blocks, tip.Ref()) }) // so only the journals have it
		}
		b.leads()
		if next := a.seal(1); next.ParentRef() != tip.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
		g.wantNodesAt(a.Head())
	})
}

func TestAGroupGivesUpACommittedWrongSignatureOnlyIfThatIsAllowed(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		tip := a.seal(2)
		wrong := g.childOf(tip, nextKey)
		g.spoil(journal.Entry{Blocks: []*chain.Block{wrong}})
		if b.leads() || a.leads() {
			g.Fatal("it would replace a block that a later genesis file may make valid")
		}
		g.overrule(a, wrong.Header)
		if next := a.seal(1); next.ParentRef() != tip.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
		a.seal(70)
		g.check(b.journal.ReadErr())
		b.restartWith(network.Genesis, b.key)
	})
}

func TestALoneSignerGivesUpAWrongSignatureInItsJournalOnlyIfThatIsAllowed(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.goAlone()
		tip := a.seal(2)
		g.check(a.Close())
		j, err := journal.Open(a.cfg.FS, a.cfg.Journal, network.Genesis)
		g.check(err)
		wrong := g.childOf(tip, nextKey)
		g.check(j.Append(journal.Entry{After: j.State().End, Blocks: []*chain.Block{wrong}}))
		a.node.set(func() { delete(a.node.blocks, tip.Ref()) })
		a.cfg.Overrule = tip.Hash()
		if _, err := sequencer.Open(g.Context(), a.cfg); !strings.Contains(fmt.Sprint(err), wrong.Header.Hash().String()+" as Overrule") {
			g.Error("Open returned", err)
		}
		a.cfg.Overrule = wrong.Header.Hash()
		a.open()
		a.cfg.Overrule = chain.Hash{}
		a.reopen()
		if next := a.seal(1); next.ParentRef() != tip.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
	})
}

func TestADamagedSignatureIsFoundOnceTheGroupGoesOnFromIt(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
		a.seal(2)
		synctest.Wait()
		file, err := b.journalFS.OpenReadWrite("/00000000000000000002-2.signed", vfs.WriteCategoryUnspecified)
		g.check(err)
		_, err = file.WriteAt([]byte("damage"), int64(chain.RawHeaderBytes))
		g.check(errors.Join(err, file.Close()))
		b.restartWith(network.Genesis, b.key)
		if b.leads(); b.obstacle() == nil {
			g.Error("it says that it could build")
		}
		a.seal(64)
		if _, err := journal.OpenSpoiled(b.journalFS, "/", network.Genesis); err == nil || b.journal.ReadErr() == nil {
			g.Errorf("the journal reports %v, and opens with %v", b.journal.ReadErr(), err)
		}
	})
}
