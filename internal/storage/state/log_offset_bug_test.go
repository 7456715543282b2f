package state

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// An offset in the tree's log has 52 bits, never starts again, and is not checked. A cold state, as
// 300 GB is under the default --memory, writes 40 to 45 MB for a full block (journal/open.md), and so gets
// there in under seven years. The test only skips the writing that leads up to that.
func TestBugASoundStateLooksDamagedOnceItsLogHasGrownTo52Bits(t *testing.T) {
	testmark.KnownBug(t, "B36")
	s := openTiny(t, vfs.NewMem())
	s.tree.end.Store(1<<52 - 3<<epochBits)
	tip := modelGenesis.grow(rand.New(rand.NewPCG(1, 2)), 40, 100, 0.3)
	for _, b := range tip.after(0) {
		if err := s.Apply(t.Context(), Each(b)); err != nil {
			t.Fatalf("block %d: %v", b.Ref.Height, err)
		}
	}
	must(t, s.Scrub(t.Context()))
}
