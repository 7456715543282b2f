package sequencer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
)

// wantToOpenAt closes the sequencer, and opens it again.
func (r *rig) wantToOpenAt(head *chain.Header) {
	r.Helper()
	r.check(r.Close())
	again, err := r.tryOpen(r.cfg)
	r.check(err)
	r.Sequencer = again
	if r.Head().Ref() != head.Ref() {
		r.Error("it carries on from block", r.Head().Ref())
	}
}

// wantStopAndAdopt fails unless an opening stops at a block, and has the next one adopt that.
func (r *rig) wantStopAndAdopt(block *chain.Header) {
	r.Helper()
	if _, err := r.tryOpen(r.cfg); !names(err, block) {
		r.Fatal("without a command it has answered", err)
	}
	r.cfg.Adopt = block.Hash()
}

// wantToOpenOnceAdopted is wantToOpenAt for a block that the journal lacks. With no journal, or for a final block, that needs no command.
func (r *rig) wantToOpenOnceAdopted(head *chain.Header) {
	r.Helper()
	if (r.inGroup || !r.cfg.NoJournal) && r.node.final < head.Height {
		r.check(r.Close())
		r.wantStopAndAdopt(head)
		r.open()
	}
	r.wantToOpenAt(head)
}

// finalizeAtNode is how a member learns what a lone signer is told by Finalize.
func (r *rig) finalizeAtNode(height uint64) {
	if r.inGroup {
		r.node.final = height
		r.letMemberLook()
	}
}

// overtake has the node follow a standby's empty blocks from a parent up to a height.
func (r *rig) overtake(parent *chain.Header, height uint64) *chain.Header {
	diff := chain.NewDiff(nil)
	for parent.Height < height {
		sealed, err := seal.Sequencer{Key: network.SequencerKey}.Seal(seal.Draft{
			Parent: parent, Body: chain.NewBody([][]byte{{1}}, diff), Diff: diff, StateRoot: parent.StateRoot})
		r.check(err)
		r.check(r.node.adopt(sealed.Block))
		parent = sealed.Header
	}
	return parent
}

func TestAnOvertakenSignerThatWasToldTheFinalHeightCanBeOpened(t *testing.T) {
	for _, final := range []uint64{1, 2} { // the branches part after block 1
		t.Run(fmt.Sprint("told ", final), func(t *testing.T) {
			withRig(t, false, func(r *rig) {
				node, _ := r.withMoodyNode()
				node.report = node.reportHeadAsBest
				standby := r.failOver(node)
				r.node.blocks, r.node.final = append(r.node.blocks, standby), 2
				r.Finalize(final)
				r.wantToOpenAt(standby.Header)
			})
		})
	}
}

// The signer's blocks 2 to 4 were confirmed, and a standby's 2 to 6 replace them.
func TestASignerWhoseConfirmedBlocksHaveLostCanBeOpened(t *testing.T) {
	for _, journal := range []bool{true, false} {
		for _, final := range []uint64{2, 4, 6} {
			t.Run(fmt.Sprint("journal=", journal, "/final=", final), func(t *testing.T) {
				withRig(t, false, func(r *rig) {
					node := &moodyNode{fakeNode: r.node}
					r.cfg.Node, node.report = node, node.reportHeadAsBest
					if journal {
						r.journalled()
					} else {
						r.wantToOpenAt(r.Head())
					}
					fork := r.sealBlocks(1)
					r.sealBlocks(3)
					tip := r.overtake(fork, 6)
					r.node.final = final
					r.Finalize(final)
					if sealed, _ := r.sealEmpty(); sealed != nil {
						r.Fatal("it signed on a branch that has lost")
					}
					r.Finalize(final)
					if journal {
						r.cfg.FS = r.cfg.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
					}
					r.wantToOpenOnceAdopted(tip)
				})
			})
		}
	}
}

func TestASignerCanBeOpenedAfterUnwindingBelowWhatItsNodeHadFinalized(t *testing.T) {
	withRig(t, false, func(r *rig) {
		node, _ := r.withMoodyNode()
		fork := r.sealBlocks(1)
		r.sealBlocks(2)
		if r.inGroup {
			r.node.final = 3
		}
		tip := r.sealBlocks(1)
		if !r.inGroup { // a lone signer goes on without its node, and so does not learn of that
			r.node.final, node.down = 3, true
		}
		if err := r.Unwind(fork); (err != nil) != r.inGroup {
			r.Fatal("Unwind returned", err)
		}
		node.down = true
		r.sealWhileDown()
		r.Finalize(3)
		if oldest := r.OldestState(); oldest > fork.Height && !r.inGroup { // Open would hide that by building the state again
			r.Error("it keeps undo only from block", oldest)
		}
		node.down = false
		r.wantToOpenAt(tip)
	})
}

func TestUndoIsGivenUpAsFinalityAdvances(t *testing.T) {
	for name, c := range map[string]struct {
		journal, inMemory, nodeHears bool
	}{
		"with a journal":                      {journal: true, nodeHears: true},
		"with no journal and no certificates": {},
		"in memory, and with no certificates": {journal: true, inMemory: true},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, false, func(r *rig) {
				if c.inMemory {
					r.cfg.Dir = ""
				}
				if c.journal {
					r.journalled()
				}
				r.sealBlocks(2)
				for final := uint64(1); final < 6; final++ {
					if c.nodeHears || r.inGroup { // a member goes by its node's finality alone
						r.node.final = final
					}
					r.Finalize(final)
					r.sealBlocks(1)
					if oldest := r.OldestState(); oldest != final {
						r.Fatalf("block %d is final, and undo is kept from block %d", final, oldest)
					}
				}
			})
		})
	}
}

func TestOpenSaysWhatToDoWithAStateWhoseFinalBlocksAreLost(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.Finalize(100)
		r.sealBlocks(3)
		r.finalizeAtNode(3)
		r.check(r.Close())
		r.check(r.cfg.FS.RemoveAll("journal")) // which only a member has here
		r.node.final = 0
		all := r.node.blocks
		r.node.blocks = slices.Clone(all[:2])
		if _, err := r.tryOpen(r.cfg); err == nil || !strings.Contains(err.Error(), "remove "+r.cfg.Dir) {
			r.Fatal(err)
		}
		if r.node.blocks = all; r.inGroup { // whose journal has begun at block 1
			r.wantStopAndAdopt(last(all).Header)
		}
		r.open()
	})
}

// signOnUnawares tells the signer that height 2 is final, which is a standby's block, before its node knows of the standby.
func (r *rig) signOnUnawares() {
	fork := r.sealBlocks(1)
	r.sealBlocks(1)
	r.Finalize(2)
	r.sealBlocks(1)
	tip := r.overtake(fork, 6)
	r.node.final = 2
	r.wantToOpenOnceAdopted(tip)
}

func TestASignerWithAJournalThatSignedOnUnawaresCanBeOpened(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.journalled()
		r.signOnUnawares()
	})
}

func TestASignerWithNoJournalThatSignedOnUnawaresCanBeOpened(t *testing.T) {
	withRig(t, false, (*rig).signOnUnawares)
}
