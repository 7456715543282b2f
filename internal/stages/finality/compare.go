package finality

import (
	"errors"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// comparer compares claims with the runs, now or once the headers have come.
type comparer struct {
	*basis
	*runList
	*halts
	lookups    int // under way
	uncompared uncompared
}

// lookUp finds the final block at the height of a claim, and halts if it is another. Unless
// that height is in no saved run, it reports true and calls done, now or later.
func (m *comparer) lookUp(c claim, done func(compared bool)) bool {
	height := c.block.Height
	if final, ok := m.knownFor(c); ok {
		m.compare(c, final)
		done(true)
		return true
	}
	run, ok := storage.RunAt(m.saver.Durable().Final, height)
	if !ok && c.certificate != nil { // see knownFor
		run, ok = storage.RunAt(m.saver.Durable().Earlier, height)
	}
	if !ok {
		return false
	}
	m.lookups++
	var final chain.Ref
	var err error
	m.loop.Do(machine.Read, machine.Cost{ReadBytes: chain.HeaderBytes}, func() { final, err = readFinal(m.store, run, height) }, func() {
		m.lookups--
		m.loop.Succeeded(err)
		if final.Height == height {
			m.compare(c, final.Hash)
		}
		done(final.Height == height)
	})
	return true
}

// compare is given the block that a run has at the height of a claim.
func (m *comparer) compare(c claim, hash chain.Hash) {
	final := chain.Ref{Height: c.block.Height, Hash: hash}
	switch {
	case c.certificate == nil && c.block != final:
		m.contradict(blockstore.CheckpointConflicts, c.block, hash, true)
	case c.certificate == nil:
	case c.block != final:
		runs := m.runsThrough(final)
		m.conflict(c.certificate, hash, len(runs) == 1 && restsOn(m.terms.Checkpoint, *runs[0], final.Height))
	case !m.doubts.held || counts(c.certificate, m.keys):
		for _, run := range m.runsThrough(final) {
			m.certify(run, final.Height)
		}
	}
}

// conflict records that a certificate contradicts a final block. The highest such is saved with the
// finding, so that a start under another checkpoint compares it before any answer.
func (m *comparer) conflict(c *chain.Certificate, rival chain.Hash, onCheckpoint bool) {
	if !counts(c, m.keys) {
		return
	}
	former := m.evidence.Conflict
	if former == nil || (!m.evidence.Finding.Permanent() && (!onCheckpoint || former.Block.Height < c.Block.Height)) {
		m.keep(former)
		m.evidence.Conflict = c
		m.saveEvidence()
	}
	m.contradict(blockstore.CertificateConflicts, c.Block, rival, onCheckpoint)
}

// readFinal names the block at a height in a saved run. With an error, it may still do so, or name a higher one.
func readFinal(store storage.Store, run blockstore.Run, height uint64) (chain.Ref, error) {
	h, err := storage.ReadFinalHeader(store, nil, run, height)
	if lost, ok := errors.AsType[*storage.LostHeaders](err); ok {
		return lost.Tip, err // which the header above it names
	} else if err != nil {
		return chain.Ref{}, err
	}
	return h.Ref(), nil
}
