package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/proof"
)

// valueCutter cuts true chunks of a real state, and counts their bytes.
type valueCutter struct {
	t                    *testing.T
	view                 *statedb.View
	stateBytes, cutBytes int
}

func newValueCutter(t *testing.T, largeValues, smallValues int) *valueCutter {
	writes := make([]chain.Write, largeValues+smallValues)
	for i := range writes {
		writes[i] = chain.Write{Key: fmt.Append(nil, "key", i), Value: make([]byte, 200)}
		if i < largeValues {
			writes[i].Value = make([]byte, chain.MaxValueBytes)
		}
	}
	diff := chain.NewDiff(writes)
	store, err := statedb.Open(statedb.Options{FS: vfs.NewMem(), Dir: "state", Workers: 1, Inline: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	err = store.Produce(t.Context(), []*chain.Diff{diff}, func(int, chain.Hash) (chain.Ref, error) { return chain.Ref{Height: 1}, nil })
	if err != nil {
		t.Fatal(err)
	}
	view, err := store.View(statedb.Latest)
	if err != nil {
		t.Fatal(err)
	}
	return &valueCutter{t: t, view: view, stateBytes: len(diff.Bytes())}
}

func (c *valueCutter) cut(p proof.Prefix) *proof.Chunk {
	chunk, err := c.view.Export(p, proof.MaxChunkBytes)
	if err != nil {
		c.t.Fatal(err)
	}
	c.cutBytes += len(chunk.Entries)
	return chunk
}

func TestLargeValuesAreFetchedAboutOnce(t *testing.T) {
	testmark.Slow(t)
	for name, c := range map[string]struct{ large, small, liars int }{
		"only large values":                  {100, 0, 0},
		"large values among small ones":      {50, 15_000, 0},
		"peers that send the least they can": {100, 0, 5},
	} {
		t.Run(name, func(t *testing.T) {
			w, values := newWorld(t, 2+c.liars), newValueCutter(t, c.large, c.small)
			n, local := w.importer()
			for range c.liars {
				n.dial(w.exporter(func(p proof.Prefix) *proof.Chunk {
					return values.cut(proof.Prefix{Bits: p.Bits, Len: proof.MaxPrefixBits})
				}))
			}
			honest := w.exporter(values.cut)
			honest.host.SetLink(scenario.Link{Down: 1e6, Up: 1e6})
			n.dial(honest)
			local.finish(w, 90*time.Second) // its link alone needs 53
			if values.cutBytes > 2*values.stateBytes {
				t.Errorf("%d bytes were sent for a state of %d", values.cutBytes, values.stateBytes)
			}
			t.Logf("%d bytes for %d, in %v", values.cutBytes, values.stateBytes, w.net.Now())
		})
	}
}
