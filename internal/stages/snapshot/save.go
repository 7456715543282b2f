package snapshot

import (
	"cmp"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

const (
	// saveDelay is how long an imported chunk waits for others to share its fsyncs.
	saveDelay = 200 * time.Millisecond
	// maxUnsavedAge is when a slow disk pauses downloads. With the answers that are
	// then on their way, it keeps unsaved chunks within two seconds' worth.
	maxUnsavedAge = 500 * time.Millisecond
)

// unsaved holds when the oldest chunks that a power cut would lose were imported. Zero is none.
type unsaved struct {
	saving  time.Time // of those in the save that is under way
	waiting time.Time // of those for the next
}

// unsaved is that of the download or the early one, or nil if there is neither.
func (s *Syncer) unsaved() *unsaved {
	switch {
	case s.download != nil:
		return &s.download.unsaved
	case s.sample != nil:
		return &s.sample.unsaved
	}
	return nil
}

// Busy reports that saving chunks has fallen behind, so that nothing more should be asked for. An early
// download only asks for no more chunks, since it must not keep out the block that would make it needless.
func (s *Syncer) Busy() bool { return s.download != nil && s.savesLag() }

func (s *Syncer) savesLag() bool {
	u := s.unsaved()
	if u == nil {
		return false
	}
	oldest := cmp.Or(u.saving, u.waiting)
	return !oldest.IsZero() && s.loop.Now().Sub(oldest) > maxUnsavedAge
}

// saveSoon has a chunk that was just imported made durable.
func (s *Syncer) saveSoon(u *unsaved) {
	if !u.waiting.IsZero() {
		return
	}
	u.waiting = s.loop.Now()
	if u.saving.IsZero() {
		s.loop.After(saveDelay, func() { s.save(u) })
	}
}

func (s *Syncer) save(u *unsaved) {
	if s.unsaved() != u {
		return
	}
	*u = unsaved{saving: u.waiting}
	var err error
	s.loop.Do(machine.Chore, machine.Cost{}, func() { err = s.state.SaveImport() }, func() {
		u.saving = time.Time{}
		if s.unsaved() == u && s.loop.Succeeded(err) && !u.waiting.IsZero() {
			s.loop.After(max(saveDelay-s.loop.Now().Sub(u.waiting), 0), func() { s.save(u) })
		}
	})
}
