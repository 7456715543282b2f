package statedb

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/proof"
)

func TestHistoryThatWasLostStaysCorruptOnceLaterBlocksHaveWrittenTheirs(t *testing.T) {
	fs, random := vfs.NewMem(), seeded(1)
	head := genesis.grow(random, 60, 20, 0.1)
	s, imported := openTiny(t, fs, 1<<20), head.at(40)
	must(t, s.Import(imported.chunk(proof.Prefix{})))
	must(t, s.FinishImport(t.Context(), Each(), imported.Ref, imported.Root, genesis.Ref))
	must(t, s.LoseHistory(3))
	must(t, s.Close())

	s = openTiny(t, fs, 1<<20)
	defer s.Close()
	must(t, s.Apply(t.Context(), head.after(40)))
	must(t, compare(t, s, head))
	for name, err := range map[string]error{"a read": compare(t, s, head.at(20)), "a scrub": s.Scrub(t.Context()), "an unwind": s.Unwind(30)} {
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
