package snapshot

import "github.com/tessel-network/tessel/internal/stages/view"

// Step checks the chunks that have waited, and ends the snapshot once it is complete.
func (s *Syncer) Step() {
	if s.download != nil && s.download.unlinked {
		s.checkEarly()
		s.handOver()
		return
	}
	s.callOffRestart()
	s.Advance(s.window.BaseHeaders() / 2)
	s.Finish()
	s.checkEarly()
	if d := s.download; d != nil && 0 < s.config.Seed && s.config.Seed < d.floor && s.way == nil {
		_, _ = s.MissingOfSeed() // which begins to read the blocks above the seed
	}
	needed := s.Height()
	if s.Active() {
		needed = max(needed, s.download.heldFor)
	}
	s.window.Cover(needed)
}

// Report adds how far the snapshot has come.
func (s *Syncer) Report(p *view.Picture) {
	p.Snapshot, p.Doing.Snapshot = s.Active(), s.describe()
	if p.Snapshot {
		p.SnapshotShare = s.Share()
	}
	p.Counters.StateBytesImported, p.Counters.StatesSalvaged = s.counters.BytesImported, s.counters.Salvages
}
