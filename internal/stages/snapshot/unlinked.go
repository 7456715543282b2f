package snapshot

import (
	"slices"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Millions of headers may lie between the checkpoint and the latest certificate, and their signatures take minutes. So the
// download begins at once, with chunks that are proved against the certified headers above that gap. It is then unlinked:
// it has no root in the tree, fetches no blocks, and cannot end, so nothing of it is answered or served. Once the saved
// headers lead from the checkpoint to its lowest chunk, recovery takes it up as it does any download after a start.

// firstRun is the saved run of final headers that has the block for a first chunk, if there is one yet.
func (s *Syncer) firstRun() (blockstore.Run, bool) {
	first := s.saver.FinalRun()
	if linked := s.linked(); linked || !s.takesUnlinked() {
		return first, linked
	}
	for _, run := range slices.Backward(s.saver.Durable().Final) {
		if !run.Empty() {
			return run, run.Last+slackBlocks >= s.finality.Top().Height
		}
	}
	return first, false
}

// takesUnlinked reports that a chunk may be of a block above the gap. One of less than a window is closed in a second or two.
func (s *Syncer) takesUnlinked() bool {
	d, linked := s.download, s.saver.FinalRun().Last
	if d == nil || d.unlinked {
		return d != nil
	}
	isFar := linked >= s.finality.Checkpoint().Height && s.finality.Top().Height > linked+s.window.BaseHeaders()
	return isFar && !s.head.Importing() && s.movesBase() && s.config.Seed == 0
}

// awaitsRecovery reports that an unlinked download asks for no more, as it has been linked or is damaged.
func (s *Syncer) awaitsRecovery() bool {
	d := s.download
	return d.unlinked && (s.saver.FinalRun().Last >= d.floor || s.state.Damage() != nil)
}

// handOver leaves a download that has been linked to recovery, once all its chunks are saved.
func (s *Syncer) handOver() {
	if d := s.download; s.saver.FinalRun().Last >= d.floor && len(d.importing) == 0 && d.unsaved == (unsaved{}) {
		s.view.Freeze() // or the status would show nothing saved meanwhile
		s.Abandon()
		s.loop.After(0, func() {})
	}
}
