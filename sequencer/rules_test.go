package sequencer_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/sequencer/journal"
)

var (
	thirdKey        = refchain.NewNetwork(3).SequencerKey
	nextFinalityKey = refchain.NewNetwork(2).FinalityKey
)

func ruledGenesis() *chain.Genesis {
	g := refchain.NewNetwork(1).Genesis
	refchain.AddRules(g, 1)
	return g
}

// recordFor has a number, and a key from a height.
func recordFor(number, height uint64, key ed25519.PrivateKey, edits ...func(*chain.Record)) *chain.Record {
	r := ruledGenesis().NextRecord()
	if r.Number = number; key != nil {
		r.Sequencers = append(r.Sequencers, chain.Sequencer{FromHeight: height, PublicKey: refchain.Public(key)})
	}
	for _, edit := range edits {
		edit(r)
	}
	return refchain.SignRecord(r, 1)
}

// finalityKey gives a record that key, and its certificate for a block.
func finalityKey(key ed25519.PrivateKey, block chain.Ref) func(*chain.Record) {
	return func(r *chain.Record) {
		r.FinalityKey, r.Certificate = refchain.Public(key), chain.SignCertificate(r.Network(), block, key).Encode()
	}
}

// ruledNode checks signatures by its rules record, and takes so long to put one in force.
type ruledNode struct {
	*treeNode
	genesis atomic.Pointer[chain.Genesis]
	slow    time.Duration
}

func (n *ruledNode) Rules(context.Context) (*chain.Record, error) {
	return n.genesis.Load().Record(), nil
}

func (n *ruledNode) SubmitRules(ctx context.Context, r *chain.Record, _ bool) error {
	if r.ID() != n.genesis.Load().Record().ID() {
		time.Sleep(n.slow)
	}
	return n.call(ctx, func() error {
		next, err := n.genesis.Load().With(r)
		if err == nil {
			n.genesis.Store(next)
			for ref, b := range n.blocks {
				if n.best = nil; ref.Height > 0 && next.VerifyHeader(b.Header) != nil {
					delete(n.blocks, ref)
				}
			}
		} else if r.ID() != n.genesis.Load().Record().ID() {
			return api.ErrRejected.With("%v", err)
		}
		return nil
	})
}

func (n *ruledNode) Status(ctx context.Context) (api.Status, error) {
	status, err := n.treeNode.Status(ctx)
	id := n.genesis.Load().Record().ID()
	status.Rules, status.RulesHash = id.Number, id.Hash
	return status, err
}

func (n *ruledNode) SubmitHeader(ctx context.Context, h *chain.Header) error {
	if err := n.genesis.Load().VerifyHeader(h); err != nil {
		return api.ErrRejected.With("%v", err)
	}
	return n.treeNode.SubmitHeader(ctx, h)
}

func (n *ruledNode) SubmitBlock(ctx context.Context, b *chain.Block) error {
	if err := n.genesis.Load().VerifyHeader(b.Header); err != nil {
		return api.ErrRejected.With("%v", err)
	}
	return n.treeNode.SubmitBlock(ctx, b)
}

func (m *fakeMember) ruled() *ruledNode { return m.cfg.Node.(*ruledNode) }

// restartUnder opens a signer of either kind again, with a genesis file.
func (m *fakeMember) restartUnder(file *chain.Genesis) {
	if m.cfg.Genesis = file; m.cfg.Group != nil {
		m.restartWith(file, m.key)
	} else {
		m.reopen()
	}
}

// withRules is withEitherSigner on a chain with rules keys. Every signer has nextKey.
func withRules(t *testing.T, test func(*fakeGroup, *fakeMember)) {
	withEitherSigner(t, func(g *fakeGroup, first *fakeMember) {
		for _, m := range g.members {
			node := &ruledNode{treeNode: m.node}
			node.genesis.Store(ruledGenesis())
			m.cfg.Node, m.cfg.Keys = node, func() []crypto.Signer { return []crypto.Signer{nextKey} }
			m.restartUnder(ruledGenesis())
		}
		test(g, first)
	})
}

func (g *fakeGroup) wantRefusal(m *fakeMember, r *chain.Record, force bool, words string) {
	g.Helper()
	before := m.ruled().genesis.Load()
	err := m.SubmitRules(g.Context(), r, force)
	if g.wantError(err, words); !errors.Is(err, api.ErrRejected) {
		g.Fatal("it does not say that nothing has changed:", err)
	} else if time.Sleep(time.Second); m.ruled().genesis.Load() != before {
		g.Fatal("it has published the record")
	}
}

func TestKeysRotateUnderLoadWithNoGapThoughTheNodeIsSlowToTakeTheRecord(t *testing.T) {
	for _, blocksAhead := range []uint64{4, 40} {
		withRules(t, func(g *fakeGroup, m *fakeMember) {
			var mu sync.Mutex
			var confirmed []*chain.Header
			var longest time.Duration
			lastAt := time.Now()
			for _, m := range g.members {
				m.ruled().slow = time.Duration(blocksAhead) * 50 * time.Millisecond
				defer m.run(func(b *seal.Sealed) {
					mu.Lock()
					defer mu.Unlock()
					confirmed, longest, lastAt = append(confirmed, b.Header), max(longest, time.Since(lastAt)), time.Now()
				})()
			}
			time.Sleep(2*time.Second + buildTime/2)
			r := recordFor(1, 20+blocksAhead, nextKey)
			g.check(last(g.members).SubmitRules(g.Context(), r, false))
			g.check(m.SubmitRules(g.Context(), r, false))
			time.Sleep(5 * time.Second)
			mu.Lock()
			defer mu.Unlock()
			if longest > time.Second || last(confirmed).Height <= 20+blocksAhead {
				g.Errorf("it is at block %s, after a gap of %s", last(confirmed).Ref(), longest)
			}
			for _, h := range confirmed {
				for _, m := range g.members {
					g.check(m.ruled().genesis.Load().VerifyHeader(h))
				}
			}
		})
	}
}

func TestARecordOutlastsARestartWithTheFirstGenesisFileAndAnEmptyNode(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		m.seal(1)
		g.check(m.SubmitRules(g.Context(), recordFor(1, 3, nextKey), false))
		tip := m.seal(70)
		for _, m := range g.members {
			m.node.set(func() { m.node.blocks = newTreeNode().blocks })
			m.ruled().genesis.Store(ruledGenesis())
			m.restartUnder(ruledGenesis())
		}
		next := last(g.members)
		if g.elect(next); next.seal(1).ParentRef() != tip.Ref() {
			g.Error("it has built on block", next.Head().ParentRef())
		}
		g.wantNodesAt(next.Head())
	})
}

func TestARecordIsNotPublishedUntilItIsCommitted(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		if m.seal(1); m.cfg.Group == nil {
			return
		}
		m.mute.Store(true)
		err := m.SubmitRules(g.Context(), recordFor(1, 3, nextKey), false)
		if m.leads(); !errors.Is(err, sequencer.ErrUndecided) || m.ruled().genesis.Load().Record() != nil {
			g.Error("it has published the record, or answered", err)
		}
	})
}

func TestARecordIsRefusedUntilTheLeaderHasItsKey(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		var given atomic.Bool
		m.cfg.Keys = func() []crypto.Signer { return map[bool][]crypto.Signer{true: {thirdKey}}[given.Load()] }
		m.reopen()
		m.seal(1)
		r := recordFor(1, 3, thirdKey)
		g.wantRefusal(m, r, true, fmt.Sprintf("lacks the key %#x,", thirdKey.Public()))
		given.Store(true)
		g.check(m.SubmitRules(g.Context(), r, false))
		if standby := last(g.members); standby != m {
			standby.leads()
			g.wantError(standby.obstacle(), "lacks the key")
			if g.elect(standby); standby.leads() {
				g.Fatal("it leads, and must pass that on at the rotation")
			}
		}
		g.wantNodesAt(m.seal(3))
	})
}

func TestALateRecordIsRefusedAndOnlyAHigherNumberReplacesIt(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		m.seal(3)
		g.wantRefusal(m, recordFor(1, 3, nextKey), false, "must have number 2")
		g.check(g.tryAgain(m))
		for height := range uint64(4) { // some have a lower hash, and some a higher
			g.wantRefusal(m, recordFor(1, 9+height, nextKey), false, "must have number 2")
		}
		g.check(m.SubmitRules(g.Context(), recordFor(2, 4, nextKey), false))
		g.wantRefusal(m, recordFor(1, 3, nextKey), true, "not newer")
		g.wantNodesAt(m.seal(2))
	})
}

func TestAForcedRecordGivesUpTheBlocksThatItVoidsUnlessOneIsSettled(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		settled, fork := m.seal(2), m.seal(1)
		m.seal(3)
		g.check(m.Settle(g.Context(), settled.Ref()))
		g.wantRefusal(m, recordFor(1, 2, nextKey), true, "is settled")
		g.check(m.SubmitRules(g.Context(), recordFor(2, 4, nextKey), true))
		if next := m.seal(1); next.ParentRef() != fork.Ref() {
			g.Fatal("it has built on block", next.ParentRef())
		}
		g.wantNodesAt(m.Head())
	})
}

func TestBlocksOfAKeyThatARecordHasDroppedAreNotTakenForDamage(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		fork := m.seal(2)
		g.check(m.SubmitRules(g.Context(), recordFor(1, 3, nextKey), false))
		m.seal(70)
		g.check(m.SubmitRules(g.Context(), recordFor(2, 3, network.SequencerKey), true))
		for _, blocks := range []uint64{70, 1} { // it ends before it gives them up, and again afterwards
			for _, m := range g.members {
				m.leadsWithin(time.Millisecond)
				time.Sleep(time.Second)
				m.restartUnder(ruledGenesis())
			}
			g.elect(m)
			if tip := m.seal(int(blocks)); tip.Height != fork.Height+blocks {
				g.Fatal("it is at block", tip.Ref())
			}
			fork = m.Head()
		}
	})
}

func TestASignerGoesByItsNodesBetterRecordAndStopsIfThatVoidsItsBlocks(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		publish := func(r *chain.Record) {
			for _, m := range g.members {
				g.check(m.ruled().SubmitRules(g.Context(), r, true))
			}
		}
		fork := m.seal(2)
		publish(recordFor(1, 4, nextKey))
		g.wantNodesAt(m.seal(3))

		voiding := recordFor(2, 3, nextKey)
		publish(voiding)
		if sealed, err := m.Extend(g.Context(), emptyDraft()); sealed != nil {
			g.Fatal("it has signed beside a better record:", err)
		}
		err := g.tryAgain(m)
		g.wantError(err, "overrule "+voiding.ID().Hash.String())
		if m.cfg.Group == nil {
			m.cfg.Overrule = voiding.ID().Hash
			m.open()
		} else {
			g.elect(m)
			g.check(m.Overrule(g.Context(), voiding.ID().Hash))
		}
		if next := m.seal(1); next.ParentRef() != fork.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
	})
}

func TestOneMembersFileWithAVoidingRecordReplacesNoConfirmedBlock(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		tip, other := m.seal(4), last(g.members)
		if other == m {
			return
		}
		file, err := ruledGenesis().With(recordFor(1, 3, nextKey))
		g.check(err)
		other.ruled().genesis.Store(file)
		other.node.dropAbove(m.node.chain()[2].Header)
		other.restartUnder(file)
		if g.elect(other); other.leads() || m.journal.State().Base.Ref() != tip.Ref() {
			g.Error("the group has moved to block", m.journal.State().Base.Ref())
		}
	})
}

func TestMistakesThatNoNodeCanSeeAreRefused(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		block, tip := m.seal(2), m.seal(2)
		finalAt := func(height uint64) func(*chain.Record) { return func(r *chain.Record) { r.FinalHeight = height } }
		g.check(m.Settle(g.Context(), block.Ref()))
		g.wantRefusal(m, nil, true, "missing")
		g.wantRefusal(m, ruledGenesis().NextRecord(), true, "needs 2")
		g.wantRefusal(m, recordFor(5000, 0, nil), true, "far above")
		g.wantRefusal(m, recordFor(1, 0, nil, finalAt(3)), true, "finalHeight is above 2")
		g.check(m.SubmitRules(g.Context(), recordFor(2, 0, nil, finalAt(2)), false))
		g.wantRefusal(m, recordFor(3, 0, nil, finalAt(1)), false, "finalHeight is below")
		g.wantRefusal(m, recordFor(4, 0, nil, finalAt(2), finalityKey(nextFinalityKey, chain.Ref{Height: 3})), false, "not on the signer's chain")
		g.check(m.SubmitRules(g.Context(), recordFor(5, 0, nil, finalAt(2), finalityKey(nextFinalityKey, tip.Ref())), false))
		g.wantError(m.Unwind(block), "is settled")
		m.leads()
		g.wantRefusal(m, recordFor(6, 0, nil, finalAt(2), finalityKey(network.FinalityKey, tip.Ref())), true, "used before")
	})
}

func TestAMemberWhoseFileLacksTheRulesKeysDoesNotLead(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		old := last(g.members)
		if m.seal(1); old == m {
			return
		}
		old.cfg.Node = old.node
		old.restartUnder(network.Genesis)
		g.check(m.SubmitRules(g.Context(), recordFor(1, 9, nextKey), false))
		if g.elect(old); old.leads() {
			g.Fatal("it would sign by its file's keys")
		}
		g.wantError(old.obstacle(), "other rules keys")
	})
}

func TestAJournalThatCatchesUpFromAnExportTakesTheBlocksOfKeysThatItLearnsLast(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		if m.seal(1); m.cfg.Group == nil {
			return
		}
		g.check(m.SubmitRules(g.Context(), recordFor(1, 3, nextKey), false))
		tip := m.seal(5)
		g.check(m.Settle(g.Context(), tip.Ref()))
		empty, err := journal.Open(vfs.NewMem(), "/", ruledGenesis())
		g.check(err)
		entries, _ := m.journal.Export(0)
		g.check(empty.Import(entries))
		if now := empty.State(); now.Base.Ref() != tip.Ref() || now.End != m.journal.State().End || !slices.Equal(empty.Record().Encode(), m.journal.Record().Encode()) {
			g.Errorf("it ends at %+v", now)
		}
	})
}

func TestARealGroupRotatesRevokesAndLeavesAWrongCertificate(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	r.genesis = ruledGenesis()
	hidden := node.Config{Pinned: r.addressesOfNew(home), Hidden: true}
	g := r.startGroup(hidden, hidden)
	for i, m := range g.members {
		m.stop()
		m.cfg.Keys = func() []crypto.Signer { return []crypto.Signer{nextKey, thirdKey} }
		g.run(i)
	}
	rules, standby := r.genesis, g.members[1]
	submit := func(force bool, edit func(*chain.Record)) {
		next := rules.NextRecord()
		edit(next)
		next = refchain.SignRecord(next, 1)
		r.until("the record's commit", func() bool { return standby.SubmitRules(t.Context(), next, force) == nil })
		var err error
		rules, err = rules.With(next)
		r.must(err)
	}
	rotate := func(height uint64, key ed25519.PrivateKey) func(*chain.Record) {
		return func(r *chain.Record) {
			r.Sequencers = append(r.Sequencers, chain.Sequencer{FromHeight: height, PublicKey: refchain.Public(key)})
		}
	}
	followsTo := func(height uint64) {
		r.until("the peer to follow", func() bool {
			s := r.peer.Status()
			return s.Head.Height >= height && s.Rules == rules.Record().Number && s.State == api.Live
		})
	}

	first := g.handTo(0).Height + 40
	submit(false, rotate(first, nextKey))
	followsTo(first + 5)
	g.handTo(2)
	g.wantNothingLost()

	g.mu.Lock()
	g.mayReplace = first + 2
	g.mu.Unlock()
	submit(true, rotate(first+2, thirdKey))
	followsTo(first + 20)

	own := standby.client
	watcher := seal.Watcher{Network: rules.Network(), Key: network.FinalityKey, Settler: standby, Dir: t.TempDir(),
		Keys: func() []crypto.Signer { return []crypto.Signer{nextFinalityKey} }}
	right := r.peer.Status().Head
	wrong, err := watcher.Finalize(chain.Ref{Height: right.Height + 1000, Hash: chain.Hash{1}})
	r.must(errors.Join(err, own.ForceCertificate(t.Context(), wrong)))
	r.until("the wrong certificate to spread", func() bool { return r.peer.Status().Certified == wrong.Block })
	submit(true, func(r *chain.Record) {
		r.FinalityKey, r.Certificate = refchain.Public(nextFinalityKey), chain.SignCertificate(r.Network(), right, nextFinalityKey).Encode()
	})
	followsTo(right.Height + 30)
	later := r.peer.Status().Head
	r.until("the watcher to certify with the new key", func() bool { return watcher.Certify(t.Context(), own, later) == nil })
	r.until("the peer to finalize", func() bool { return r.peer.Status().Finalized == later })
}

func (g *fakeGroup) fileOfOtherRulesKeys(r *chain.Record) *chain.Genesis {
	file := refchain.NewNetwork(1).Genesis
	refchain.AddRules(file, 2)
	file, err := file.With(refchain.SignRecord(r, 2))
	g.check(err)
	return file
}

func TestSignersThatRestartWithAnOlderFileOfOtherRulesKeysKeepTheirRecord(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		m.seal(1)
		revocation := recordFor(2, 2, nextKey)
		g.check(m.SubmitRules(g.Context(), revocation, false))
		older := g.fileOfOtherRulesKeys(recordFor(1, 0, nil))
		for _, next := range g.members {
			next.ruled().genesis.Store(older)
			if next.cfg.Genesis = older; next.cfg.Group != nil {
				next.restartUnder(older)
			}
		}
		if m.cfg.Group == nil {
			g.wantError(g.tryAgain(m), "out of date")
			m.cfg.Genesis = ruledGenesis()
			m.ruled().genesis.Store(ruledGenesis())
			m.open()
		} else if g.elect(m); m.leads() || m.journal.State().Rules.Record.ID() != revocation.ID() {
			g.Error("they would sign with the revoked key, under record", m.journal.State().Rules.Record.ID())
		}
	})
}

// A node that joins with the first genesis file takes the certificate, since the key is new to it.
func TestAWrongCertificateIsRefusedThoughTheFinalityKeyStays(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		early, final := m.seal(1), m.seal(2)
		g.check(m.SubmitRules(g.Context(), recordFor(1, 0, nil, finalityKey(nextFinalityKey, final.Ref())), false))
		g.wantNodesAt(final)
		m.node.set(func() { m.node.final = final.Ref() })
		g.wantRefusal(m, recordFor(2, 0, nil, finalityKey(nextFinalityKey, chain.Ref{Height: early.Height, Hash: final.Hash()})), false, "its certificate is for block")
		g.check(m.SubmitRules(g.Context(), recordFor(3, 0, nil, finalityKey(nextFinalityKey, early.Ref())), false))
	})
}

func TestSignersGoOverToOtherRulesKeysAsTheyRestartWithTheNewFile(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		m.seal(1)
		first := recordFor(7, 3, nextKey)
		g.check(m.SubmitRules(g.Context(), first, false))
		m.seal(3)
		file := g.fileOfOtherRulesKeys(first)
		for _, next := range g.members {
			next.ruled().genesis.Store(file)
			next.restartUnder(file)
			if confirms(5*time.Second, g.members...) == 0 {
				g.Fatal("the chain does not go on:", m.obstacle())
			}
			time.Sleep(time.Second)
			for _, m := range g.members {
				if g.elect(m); !m.leads() {
					g.Fatal("amid the restarts a member cannot build:", m.obstacle())
				}
			}
		}
		g.elect(m)
		m.leads()
		g.wantRefusal(m, recordFor(8, 3, nextKey), true, "rules keys")
		g.check(m.SubmitRules(g.Context(), refchain.SignRecord(file.NextRecord(), 2), false))
	})
}

func TestAmidRandomFaultsAndTightRotationsNoConfirmedBlockIsVoided(t *testing.T) {
	testmark.Slow(t)
	for seed := range uint64(testmark.Seeds(12)) {
		withRules(t, func(g *fakeGroup, _ *fakeMember) {
			var confirmed sync.Map
			var height atomic.Uint64
			stops := map[*fakeMember]func(){}
			note := func(b *seal.Sealed) {
				confirmed.Store(b.Header.Ref(), b.Header)
				height.Store(b.Header.Height)
			}
			for _, m := range g.members {
				stops[m] = m.run(note)
			}
			random, rotations := rand.New(rand.NewPCG(seed, 1)), 0
			for number := range uint64(60) {
				m := g.members[random.IntN(len(g.members))]
				faults := []*atomic.Bool{&m.unaware, &m.unsure, &m.mute, &m.node.down}
				if i := random.IntN(len(faults) + 2); i < len(faults) {
					faults[i].Store(true)
					time.AfterFunc(time.Duration(random.IntN(1000))*time.Millisecond, func() { faults[i].Store(false) })
				} else {
					g.elect(m)
				}
				time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
				r := m.ruled().genesis.Load().NextRecord()
				from := max(height.Load()+random.Uint64N(8), last(r.Sequencers).FromHeight+1)
				r.Number, r.Sequencers = number+1, append(r.Sequencers, chain.Sequencer{FromHeight: from, PublicKey: refchain.Public([]ed25519.PrivateKey{nextKey, network.SequencerKey}[len(r.Sequencers)%2^1])})
				if m.SubmitRules(g.Context(), refchain.SignRecord(r, 1), false) == nil {
					rotations++
				}
			}
			time.Sleep(10 * time.Second)
			before := height.Load()
			if time.Sleep(2 * time.Second); height.Load() < before+15 || rotations < 3 {
				g.Errorf("seed %d: after %d rotations the chain has gone from block %d to %d", seed, rotations, before, height.Load())
			}
			for _, stop := range stops {
				stop()
			}
			time.Sleep(time.Second)
			for _, m := range g.members {
				m.node.set(func() {
					for ref, h := range confirmed.Range {
						if m.node.blocks[ref.(chain.Ref)] == nil || m.ruled().genesis.Load().VerifyHeader(h.(*chain.Header)) != nil {
							g.Fatalf("seed %d: block %s is lost or void", seed, ref)
						}
					}
				})
			}
		})
	}
}

func TestAForcedRecordVoidsNoBlockThatItsOwnCertificateMakesFinal(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		fork, tip := m.seal(2), m.seal(2)
		g.wantRefusal(m, recordFor(1, 3, nextKey, finalityKey(nextFinalityKey, tip.Ref())), true, "its own certificate")
		g.check(m.SubmitRules(g.Context(), recordFor(2, 3, nextKey, finalityKey(nextFinalityKey, fork.Ref())), true))
		if next := m.seal(1); next.ParentRef() != fork.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
	})
}

// unappliedCertificate is a node that has a certificate for a block which it has yet to finalize.
type unappliedCertificate struct {
	*ruledNode
	block chain.Ref
}

func (n unappliedCertificate) Status(ctx context.Context) (api.Status, error) {
	status, err := n.ruledNode.Status(ctx)
	status.Certified = n.block
	return status, err
}

func TestAForcedRecordVoidsNoBlockThatIsCertifiedOrFinalAtAnotherMembersNode(t *testing.T) {
	for _, atStandby := range []bool{false, true} {
		withRules(t, func(g *fakeGroup, m *fakeMember) {
			final, other := m.seal(3), last(g.members)
			if g.wantNodesAt(m.seal(1)); atStandby {
				other.node.set(func() { other.node.final = final.Ref() })
				other.leads()
			} else {
				m.cfg.Node = unappliedCertificate{m.ruled(), final.Ref()}
				m.reopen()
			}
			m.leads()
			g.wantError(m.SubmitRules(g.Context(), recordFor(1, 3, nextKey), true), "is settled or final")
		})
	}
}

func TestARestoredGroupTakesNoRotationUntilItKnowsHowFarTheChainHasCome(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		fork := m.seal(2)
		if g.wantNodesAt(fork); m.cfg.Group == nil { // which takes no command until it knows
			return
		}
		lost := g.lostBranch(fork, fork)
		for _, m := range g.members {
			m.node.settling.Store(true)
		}
		g.restart()
		for _, m := range g.members {
			if g.elect(m); m.leads() {
				g.Fatal("it leads, though no node hears its peers")
			}
		}
		g.wantRefusal(m, recordFor(1, 3, nextKey), false, "how far")
		for _, m := range g.members {
			m.node.settling.Store(false)
			m.hear(lost)
		}
		g.wantToCarryOnOnceAdopted(lost, nil)
	})
}

func TestALeaderWhoseFileLacksARotationTakesNoLateRecord(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		old, file := last(g.members), ruledGenesis()
		if old == m {
			return
		}
		file.Sequencers = rotatedAt(3).Sequencers
		for _, m := range g.members {
			m.ruled().genesis.Store(file)
			m.restartUnder(file)
		}
		for g.elect(m); !m.leads(); g.elect(m) {
		}
		m.seal(6)
		old.restartUnder(ruledGenesis())
		g.elect(old)
		old.leads()
		g.elect(old)
		late := recordFor(1, 0, nil, func(r *chain.Record) {
			r.Sequencers = append(slices.Clone(file.Sequencers), chain.Sequencer{FromHeight: 5, PublicKey: refchain.Public(network.SequencerKey)})
		})
		g.wantRefusal(old, late, false, "changes the key of block 5")
	})
}

// A node takes 2 s over a record if one of its peers has just died, as the last leader's node may have.
func TestAFailoverDoesNotWaitForANodeToTakeARotation(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		heir := last(g.members)
		if heir == m {
			return
		}
		tip := m.seal(3)
		g.wantNodesAt(tip)
		heir.ruled().slow = 2 * time.Second
		g.check(m.SubmitRules(g.Context(), recordFor(1, tip.Height+5, nextKey), false))
		if g.elect(heir); !heir.leads() {
			g.Fatal("it has not taken over within a second")
		}
		g.wantNodesAt(heir.seal(10))
	})
}

// Signers that have carried on from a thief's fork cannot settle the last true block.
func TestAForcedRecordMayCallFinalWhatItsNewFinalityKeyCertifies(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		left := g.foreignChild(m.seal(1), 1).Header.Ref()
		m.seal(3)
		finalAt := func(height uint64) func(*chain.Record) { return func(r *chain.Record) { r.FinalHeight = height } }
		g.wantRefusal(m, recordFor(1, 0, nil, finalAt(left.Height+1), finalityKey(nextFinalityKey, left)), true, "finalHeight is above")
		g.check(m.SubmitRules(g.Context(), recordFor(2, 0, nil, finalAt(left.Height), finalityKey(nextFinalityKey, left)), true))
	})
}

func TestANewSignerWaitsForItsNodeAndAsksForNoKeyThatTheChainHasPassed(t *testing.T) {
	withRules(t, func(g *fakeGroup, m *fakeMember) {
		old := g.branchFrom(network.Genesis.Block().Header, 2)
		rotated := g.childOf(old[1].Header, nextKey)
		for _, m := range g.members {
			g.check(m.ruled().SubmitRules(g.Context(), recordFor(1, 3, nextKey), true))
			m.node.settling.Store(true)
			m.cfg.Key, m.cfg.StayOpen = nextKey, m.cfg.Group == nil
			if g.check(m.Close()); m.cfg.Group == nil {
				g.check(m.cfg.FS.RemoveAll(m.cfg.Journal))
			}
			m.open()
		}
		g.restarted.Store(true)
		if err := g.whyStopped(m); err == nil || strings.Contains(err.Error(), "key") {
			g.Fatal("beside a node at block 0 it has answered", err)
		}
		for _, m := range g.members {
			m.hear(append(old, rotated))
			m.node.settling.Store(false)
		}
		for _, m := range g.members {
			m.leads()
		}
		if g.elect(m); m.seal(1).ParentRef() != rotated.Header.Ref() {
			g.Error("it is at block", m.Head().Ref())
		}
	})
}
