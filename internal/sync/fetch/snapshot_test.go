package fetch_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/sync/fetch"
	"github.com/tessel-network/tessel/internal/sync/serve"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/proof"
)

// importer is a local chain that lacks the whole state, and finds every chunk true.
type importer struct {
	*stages.Stages
	missing []proof.Prefix
}

func (l *importer) MissingState() (uint64, []proof.Prefix) { return 0, l.missing }

func (l *importer) OfferChunk(_ chain.Ref, c *proof.Chunk, done func(error)) {
	var rest []proof.Prefix
	for _, p := range l.missing {
		rest = append(rest, p.Without(c.Prefix)...)
	}
	l.missing = rest
	done(nil)
}

// exporter is a local chain that cuts chunks as a test says.
type exporter struct {
	*stages.Stages
	cut func(proof.Prefix) *proof.Chunk
}

func (l exporter) ReadChunk(_ uint64, p proof.Prefix, _ int, done func(chain.Ref, *proof.Chunk)) {
	done(chain.Ref{}, l.cut(p))
}

func (w *world) importer() (*node, *importer) {
	n := w.holder(nil)
	l := &importer{n.stages, []proof.Prefix{{}}}
	n.host.Call(func() {
		n.fetcher = fetch.New(n, l, n, slog.New(slog.DiscardHandler), fetch.Config{Genesis: w.keys.Genesis, Relay: n})
	})
	return n, l
}

func (w *world) exporter(cut func(proof.Prefix) *proof.Chunk) *node {
	n := w.holder(nil)
	n.server = serve.New(n, exporter{n.stages, cut}, n.fetcher, serve.Config{})
	return n
}

// evenly cuts a state of 4 MB that is spread evenly.
func evenly(p proof.Prefix) *proof.Chunk {
	p.Len = max(p.Len, 3)
	return &proof.Chunk{Prefix: p, Entries: make([]byte, 4<<20>>p.Len)}
}

func (l *importer) finish(w *world, limit time.Duration) {
	w.t.Helper()
	for end := w.net.Now() + limit; len(l.missing) > 0; w.run(time.Second) {
		if w.net.Now() > end {
			w.t.Fatalf("after %v the state lacks %d parts", limit, len(l.missing))
		}
	}
}

func TestTrueSliversOfStateDoNotMakeTheDownloadEndless(t *testing.T) {
	w := newWorld(t, 22)
	n, state := w.importer()
	for range 20 {
		n.dial(w.exporter(func(p proof.Prefix) *proof.Chunk {
			if p.Len < 50 { // the rest cost nothing, and wipe out the strikes
				p.Len = proof.MaxPrefixBits
			}
			return evenly(p)
		}))
	}
	honest := w.exporter(evenly)
	honest.host.SetLink(scenario.Link{Down: 4e6, Up: 4e6})
	n.dial(honest)
	state.finish(w, 30*time.Second) // its link alone needs 9
}

func TestAStateWhoseFirstChunkIsTrulyASliverStillArrives(t *testing.T) {
	w := newWorld(t, 2)
	n, state := w.importer()
	n.dial(w.exporter(func(p proof.Prefix) *proof.Chunk {
		c := evenly(p)
		if p.Bits == 0 {
			c.Entries = nil
		}
		return c
	}))
	state.finish(w, 40*time.Second)
}

func TestKeysGroundIntoOneCornerDoNotMakeTheWholeStateSeemDense(t *testing.T) {
	const groundBits, cornerBytes = 32, 512 << 10
	w := newWorld(t, 2)
	n, state := w.importer()
	n.dial(w.exporter(func(p proof.Prefix) *proof.Chunk {
		if p.Bits == 0 {
			return &proof.Chunk{Prefix: proof.Prefix{Len: groundBits}, Entries: make([]byte, cornerBytes)}
		}
		return evenly(p)
	}))
	state.finish(w, 20*time.Second)
}

// An honest peer sends the leftmost part that fits, so every step to the right is a sliver.
func TestKeysGroundIntoTheLastCornerAreNotTakenForAnAttackOfSlivers(t *testing.T) {
	const groundBits, cornerBytes = 32, 1 << 20
	corner := proof.Prefix{Bits: (1<<groundBits - 1) << (64 - groundBits), Len: groundBits}
	w := newWorld(t, 2)
	n, state := w.importer()
	n.dial(w.exporter(func(p proof.Prefix) *proof.Chunk {
		switch {
		case corner.Covers(p):
			return &proof.Chunk{Prefix: p, Entries: make([]byte, cornerBytes>>(p.Len-groundBits))}
		case p.Covers(corner):
			return &proof.Chunk{Prefix: p.Child(0)}
		}
		return &proof.Chunk{Prefix: p}
	}))
	state.finish(w, 20*time.Second)
}

func TestATrueSliverArrivesEvenAfterTheBudgetIsSpent(t *testing.T) {
	w := newWorld(t, 2)
	n, state := w.importer()
	n.dial(w.exporter(func(p proof.Prefix) *proof.Chunk {
		if p.Len <= 1 { // the whole state, and then its right half
			p.Len = proof.MaxPrefixBits
		}
		return &proof.Chunk{Prefix: p}
	}))
	state.finish(w, 40*time.Second)
}

// A server in a crowd cuts every chunk to fit a reserve, which may be little more than the largest entry.
func TestChunksThatAreCutToFitAReserveAreNotTakenForAnAttackOfSlivers(t *testing.T) {
	const depth, chunkBytes = 9, 36 << 10
	w := newWorld(t, 2)
	n, state := w.importer()
	n.dial(w.exporter(func(p proof.Prefix) *proof.Chunk {
		p.Len = max(p.Len, depth)
		return &proof.Chunk{Prefix: p, Entries: make([]byte, chunkBytes>>(p.Len-depth))}
	}))
	state.finish(w, 20*time.Second)
}
