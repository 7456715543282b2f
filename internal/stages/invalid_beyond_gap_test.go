package stages_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Block 52 is lost, and block 53 breaks a rule that comes in the middle of a salvage at block 60.
func TestBugASalvageThatIsResumedDoesNotPassAnInvalidBlockBeyondAGap(t *testing.T) {
	testmark.Slow(t)
	first, tip := archive(t, 150)
	first.remove(slices.Max(repairBugFiles(first, "state", ".history")))
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	first.mendAlone(tip, 60)
	for i, c := range cuts {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			n := newNode(t, first.world, c.fs.CrashClone(vfs.CrashCloneCfg{}), first.config)
			n.loseBlock(tip.at(52), false)
			n.config.Checkpoint, n.config.Rule, n.config.RuleName = tip.at(10).ref(), notAtHeight(53), "new"
			if err := n.boot(); errors.Is(err, blockstore.ErrIncompatible) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			n.certify(tip)
			n.announce(tip)
			n.OfferChunk(tip.ref(), wholeChunk(tip), func(error) {})
			n.serve()
			entries, err := n.store.Entries(53, 53)
			if err != nil {
				t.Fatal(err)
			}
			marked := slices.ContainsFunc(entries, func(e blockstore.Entry) bool { return e.Parts.Has(blockstore.Invalid) })
			if status := n.Status(); marked && status.Head.Height >= 53 {
				t.Fatalf("it is %s at %s with base %s", status.Mode, status.Head.Ref(), status.Base)
			}
		})
	}
}
