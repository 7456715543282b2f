package offline

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// unwoundAfterALoss had block 50, with 40 final. Its blocks were put back from a copy at 20, and it was unwound to 45.
func unwoundAfterALoss(t *testing.T, from *Data, lost ...string) *Data {
	d := open(t, vfs.NewMem())
	wantImport(t, d, export(t, from, 1, 20), 20, "")
	must(t, d.Close())
	older := vfs.NewMem()
	_, err := vfs.Clone(d.FS, older, "blocks", "blocks")
	must(t, err)
	d = open(t, d.FS)
	wantImport(t, d, export(t, from, 0, 0), 50, "")
	must(t, d.Close())
	for _, path := range append(lost, "blocks") {
		must(t, d.FS.RemoveAll(path))
	}
	_, err = vfs.Clone(older, d.FS, "blocks", "blocks")
	must(t, err)
	d = open(t, d.FS)
	_, err = d.Unwind(t.Context(), 45)
	must(t, errors.Join(err, d.Close()))
	return open(t, d.FS)
}

func heldAtStart(t *testing.T, d *Data, want bool) {
	t.Helper()
	s := statusAtStart(t, d)
	if s.HeldByLoss != want {
		t.Fatalf("at %s, held: %t (%s)", s.Head.Ref(), s.HeldByLoss, s.Reason)
	}
}

func TestAnUnwindAfterALossHoldsANodeToTheHeightThatWasGiven(t *testing.T) {
	from, _, _ := synced(t)
	d := unwoundAfterALoss(t, from, "state")
	heldAtStart(t, d, true)
	wantImport(t, d, export(t, from, 1, 44), 44, "")
	heldAtStart(t, d, true)
	_, err := d.Unwind(t.Context(), 44)
	must(t, err)
	heldAtStart(t, d, false)
}

func TestTheLossOfTheHeightOfAnUnwindLeavesTheFormerHeadUnknown(t *testing.T) {
	from, _, _ := synced(t)
	d := unwoundAfterALoss(t, from, "state")
	must(t, errors.Join(d.Close(), d.FS.RemoveAll("blocks")))
	d = open(t, d.FS)
	wantImport(t, d, export(t, from, 1, 44), 44, "")
	heldAtStart(t, d, true)
}

func TestAStateAtTheHeightOfAnUnwindIsNoNewLoss(t *testing.T) {
	from, _, file := synced(t)
	d := unwoundAfterALoss(t, from)
	heldAtStart(t, d, true)
	wantImport(t, d, file, 50, "")
	heldAtStart(t, d, false)
}
