package snapshot

import (
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// A damaged state is repaired as a snapshot that begins with all that is sound in it. Peers supply
// the rest, or the node's own blocks do if it has them all. Nothing is given up until one of the
// two has, so read errors that pass cost nothing.

// Salvage takes the steps that come before any chunk of a repair.
func (s *Syncer) Salvage() {
	d := s.download
	switch {
	case d == nil || s.loop.StateBusy() || s.finality.Halted():
	case d.unchecked:
		s.keepSoundParts(d)
	case d.replayable && len(d.Missing) > 0:
		s.refill(d)
	}
}

// Salvaging reports that the snapshot is of a damaged state that has not been given up yet.
func (s *Syncer) Salvaging() bool { return s.download != nil && s.download.salvaging }

// AwaitsLaterChunks reports that a repair lacks parts which peers have only at blocks where it may not end.
func (s *Syncer) AwaitsLaterChunks() bool {
	d := s.download
	return d != nil && !d.unchecked && !d.replayable && len(d.Missing) > 0 && len(d.importing) == 0 && !s.movesBase() && s.overtaken()
}

// Refilling reports that lost parts are being built from the saved blocks.
func (s *Syncer) Refilling() bool {
	return s.download != nil && !s.download.unchecked && s.download.Refilling
}

// GiveUpRefill is Abandon for such a repair. When it is begun again, peers will be asked for those parts.
func (s *Syncer) GiveUpRefill() { s.download, s.unfinished = nil, true }

// SalvageFailed reports that not even the sound parts of such a state could be found.
func (s *Syncer) SalvageFailed() bool { return s.download != nil && s.download.salvageFailed }

// SalvageAgain has such a state read once more, unless a peer is supplying what was lost.
func (s *Syncer) SalvageAgain() {
	if s.Salvaging() && len(s.download.importing) == 0 {
		s.download.unchecked = true
	}
}

func (s *Syncer) keepSoundParts(d *download) {
	saved := storage.DiffsDownFrom(s.store, s.saver.FinalRun(), d.Highest, s.history.Kept().From)
	_, bytes := s.state.Work()
	var progress statedb.Progress
	var err error
	s.loop.DoState(machine.Cost{ReadBytes: int(bytes), CodedBytes: int(bytes)}, func() {
		if d.fork == nil {
			progress, err = s.state.Salvage(s.loop.Context(), d.Highest, saved)
		} else if _, err = s.state.Salvage(s.loop.Context(), s.state.Head().Height, saved); err == nil {
			err = s.state.UndoSalvage(s.loop.Context(), *d.fork, saved)
			progress, _ = s.state.Importing()
		}
	}, func() {
		if d.salvageFailed = err != nil; !s.loop.Succeeded(err) {
			return
		}
		d.Progress, d.unchecked, d.salvaging, d.fork = progress, false, d.fork == nil, nil
		s.counters.Salvages++
		s.loop.Log.Info("the sound parts of the damaged state are kept", "height", d.Highest, "share", d.share(), "lost_parts", len(d.Missing))
	})
}

func (s *Syncer) refill(d *download) {
	s.loop.Log.Info("the lost parts of the damaged state will be built from the saved blocks")
	var progress statedb.Progress
	var err error
	s.loop.DoState(machine.Cost{}, func() {
		err = s.state.Refill()
		progress, _ = s.state.Importing()
	}, func() {
		if s.loop.Succeeded(err) {
			d.Progress, d.salvaging = progress, false
		}
	})
}
