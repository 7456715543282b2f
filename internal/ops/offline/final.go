package offline

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// ErrNoFinalState means that a node has no state yet of which it knows that it is final.
var ErrNoFinalState = errors.New("the node has no final state yet; let it run until it reports a finalized block, and save while it runs or after a clean stop")

// WithFinalState lends use the state at the highest final block that is on disk. It changes nothing, and needs no Genesis.
// It returns the height that the node had finalized, which is higher if a crash has left blocks to be applied again.
func WithFinalState(o Options, use func(at *chain.Header, read func(proof.Prefix) (*proof.Chunk, error)) error) (finalized uint64, _ error) {
	origin, readable := statedb.GenesisOf(o.FS, o.StateDir)
	if !readable {
		return 0, fmt.Errorf("%s has no state that this version can read; check --datadir, or start the node once", o.StateDir)
	}
	if origin == (chain.Hash{}) {
		return 0, ErrNoFinalState
	}
	o.ReadOnly = true
	d, err := openChain(context.Background(), o, chain.Ref{Hash: origin}) // a reader migrates nothing
	if err != nil {
		return 0, err
	}
	p := d.store.Progress()
	at, err := d.finalState()
	if err == nil {
		err = use(at, func(p proof.Prefix) (*proof.Chunk, error) { return d.state.Export(at.Ref(), p, proof.MaxChunkBytes) })
	}
	return max(p.Applied, min(p.HighWater.Final, tipHeight(p))), errors.Join(err, d.Close())
}

func (d *Data) finalState() (*chain.Header, error) {
	p := d.store.Progress()
	if err := d.state.DamageAtOpen(); err != nil {
		return nil, err
	}
	if halt := stages.HaltOf(p.Evidence, p.Terms); halt.Halted() {
		return nil, fmt.Errorf("the node has halted: %s", halt)
	}
	if _, importing := d.state.Importing(); importing || len(p.Final) == 0 {
		return nil, ErrNoFinalState
	}
	// After a crash the state may be on a branch that finality has since ruled out. Its oldest block is not.
	for _, height := range []uint64{min(d.state.Head().Height, p.Final[0].Last), d.state.Store().Oldest()} {
		if height < max(p.Final[0].First, 1) || height > p.Final[0].Last {
			continue
		}
		h, err := storage.ReadFinalHeader(storage.HideVoid(d.store, p), nil, p.Final[0], height)
		if err == nil {
			_, _, err = d.state.Read(h.Ref(), nil, false, nil)
		}
		if !errors.Is(err, statedb.ErrNotRetained) {
			return h, err
		}
	}
	return nil, ErrNoFinalState
}
