package snapshot

import (
	"slices"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/proof"
)

// Before a salvage gives up the parts that it could not read, it tries to work them out from
// what else the node has: older records of the damaged state, and saved diffs. See state.Mender.

const (
	// maxMendings bounds how often the damaged state and the diffs are read for that.
	// Each mending takes on holes of about an eighth of the state's memory budget. A node that
	// has no other way to the lost parts goes on for as long as it has mended them all.
	maxMendings = 16
	// A node that may take any peer's chunks fetches up to fewHoles, of a chunk's size together.
	// That is quicker than reading all its files again.
	fewHoles = 16
	// A step reads the diffs of at most stepBlocks, and stops at stepDiffBytes.
	stepBlocks    = 256
	stepDiffBytes = 8 << 20
)

type mendingPhase uint8

const (
	surveying mendingPhase = iota
	scanning
	overlaying
	mended
)

// mending takes a state.Mender through its steps. A step is a job, which has it to itself.
type mending struct {
	store  storage.Store
	run    blockstore.Run
	height uint64 // of the block that the remains are read at
	kept   uint64 // below this height, the first diff that is missing is the last to be looked for
	// mayFetch says that peers could supply what is not mended.
	mayFetch bool

	mender               *state.Mender
	phase                mendingPhase
	unsurveyed, surveyed []proof.Prefix // in path order
	blocks, provedAt     uint64         // how many diffs it has been through, now and at the last Prove
}

// mend takes the next step of a mending. At its end, the parts that it surveyed are tried again.
func (s *Syncer) mend(v *salvage) {
	if v.mending == nil {
		slices.SortFunc(v.unread, byPath)
		v.mending = &mending{store: s.store, run: s.saver.FinalRun(), height: v.at.Height, kept: s.history.Kept().From,
			mayFetch: s.movesBase(), unsurveyed: v.unread}
		v.mendings++
		v.onlyMends = !s.movesBase() && !s.mayRefill()
	}
	m := v.mending
	var err error
	s.loop.DoState(machine.Cost{ReadBytes: int(min(v.liveBytes, stepDiffBytes))}, func() { err = m.step(s.state.Remains()) }, func() {
		if s.loop.Succeeded(err) && m.phase == mended {
			v.endMending(m.surveyed, m.unsurveyed)
		}
	})
}

func (v *salvage) endMending(surveyed, unsurveyed []proof.Prefix) {
	v.queue, v.unread, v.mending = surveyed, unsurveyed, nil
	if v.mendings >= maxMendings && (!v.onlyMends || v.losses > 0) {
		v.queue, v.unread = append(v.queue, v.unread...), nil
	}
}

func (m *mending) step(remains *state.Remains) (err error) {
	switch {
	case remains == nil: // there is no more room, as the next copy will find
		m.phase = mended
		m.surveyed, m.unsurveyed = append(m.surveyed, m.unsurveyed...), nil
		return nil
	case m.phase == surveying:
		m.survey(remains)
	case m.phase == scanning && m.mender.Scan() == 0:
		m.mender.Prove()
		m.phase = overlaying
	case m.phase == overlaying:
		err = m.overlay()
	}
	if holes, _ := m.mender.Holes(); holes == 0 && m.phase != surveying {
		m.phase = mended
	}
	return err
}

func (m *mending) survey(remains *state.Remains) {
	if m.mender == nil {
		m.mender = remains.NewMender(m.height)
	}
	for range min(salvageChunks, len(m.unsurveyed)) {
		m.mender.Survey(m.unsurveyed[0])
		m.surveyed, m.unsurveyed = append(m.surveyed, m.unsurveyed[0]), m.unsurveyed[1:]
	}
	holes, bytes := m.mender.Holes()
	switch {
	case len(m.unsurveyed) > 0 && !m.mender.Full():
	case m.mayFetch && holes <= fewHoles && bytes <= proof.MaxChunkBytes:
		m.phase = mended
	default:
		m.phase = scanning
	}
}

// overlay goes on down the saved diffs. It hashes the holes each time that it has gone twice as far.
func (m *mending) overlay() error {
	more, err := m.readDiffs()
	if err != nil && !storage.IsDamage(err) {
		return err
	}
	if !more || m.blocks >= 2*m.provedAt {
		m.mender.Prove()
		m.provedAt = m.blocks
	}
	if m.blocks == m.height {
		m.mender.ForgetScan() // which may have met the records of a block that lost
		m.mender.Prove()
	}
	if !more {
		m.phase = mended
	}
	return nil
}

// readDiffs passes over any that is damaged, as it may have written to no hole.
func (m *mending) readDiffs() (more bool, _ error) {
	last, lowest := m.height-m.blocks, max(m.run.First, 1)
	line, err := storage.ReadFinal(m.store, m.run, last-min(last-lowest, m.blocks, stepBlocks-1), last)
	if err != nil {
		return false, err
	}
	bytes := 0
	for _, e := range slices.Backward(line) {
		if bytes >= stepDiffBytes {
			break
		}
		if e.Parts.Has(blockstore.Diff) {
			b, err := storage.ReadBlock(m.store, e.Header, blockstore.Diff)
			if err == nil {
				m.mender.Overlay(b.Diff)
			} else if !storage.IsDamage(err) {
				return false, err
			}
		} else if e.Header.Height < m.kept {
			return false, nil
		}
		bytes += int(e.Header.DiffLen)
		m.blocks++
	}
	return m.height-m.blocks >= lowest, nil
}
