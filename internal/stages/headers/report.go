package headers

import "github.com/tessel-network/tessel/internal/stages/view"

// Report adds the best header, and how many are saved and missing.
func (s *Stage) Report(p *view.Picture) {
	p.Target = s.Heaviest().Ref()
	if p.TopFinal.Height > p.Target.Height {
		p.Target = p.TopFinal
	}
	if p.HasState || p.Snapshot {
		p.Saved.Headers = s.saver.FinalRun().Last
	}
	// Until a snapshot is complete there is no base to count from. Nor is there a head
	// to show a reorg, so only final headers count: no restart or rival takes those back.
	if p.HasState {
		p.Saved.Headers = max(p.Saved.Headers, s.saver.Headers().Height, s.saver.DetachedHeight())
	}
	p.HeadersMissing = s.CountMissing(p.Target.Height)
	if !p.HasState && s.finality.Lost() != nil {
		p.HeadersMissing = p.Target.Height // not even the checkpoint's has come
	}
	p.Counters.BlocksInvalid, p.Counters.InvalidAtStart = s.invalid, s.invalidAtStart
}
