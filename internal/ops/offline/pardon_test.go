package offline

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

type notAtHeight uint64

func (height notAtHeight) Check(b *chain.Block) error {
	if b.Header.Height == uint64(height) {
		return errors.New("not at this height")
	}
	return nil
}

// embedder starts the stages as a node with a rule would.
func embedder(t *testing.T, d *Data, rule chain.Rule) *runner {
	t.Helper()
	r := &runner{}
	var err error
	r.Stages, err = stages.New(&r.env, d.store, d.state, discard, stages.Config{Genesis: d.Genesis, Rule: rule})
	must(t, err)
	must(t, r.settle(t.Context()))
	return r
}

func TestNoToolAppliesABlockThatARepairHasLeftToTheRule(t *testing.T) {
	from, _, file := synced(t)
	source, err := from.run(t.Context())
	must(t, err)
	d := open(t, vfs.NewMem())
	r := embedder(t, d, notAtHeight(35))
	r.OfferCertificate(source.Certificate())
	for height := uint64(1); height <= 40; height++ {
		b, err := source.View().Block(stages.Selector{Height: &height})
		must(t, err)
		_, err = r.OfferBlock(b)
		must(t, err)
	}
	must(t, r.settle(t.Context()))
	report, err := d.Check(t.Context())
	must(t, err)
	must(t, d.Repair(t.Context(), report))

	if _, last, err := d.Export(t.Context(), io.Discard, 0, 0); err == nil {
		t.Error("it has exported the blocks up to", last)
	}
	if head, err := d.Import(t.Context(), bytes.NewReader(file)); err == nil {
		t.Error("it has imported the blocks up to", head)
	}
	if s := embedder(t, d, notAtHeight(35)).Status(); s.Mode != stages.Halted {
		t.Fatal("the node is", s.Mode)
	}
	if _, last, err := d.Export(t.Context(), io.Discard, 0, 0); err != nil || last != 34 {
		t.Fatal("once the node has judged the block, an export ends at", last, err)
	}
}
