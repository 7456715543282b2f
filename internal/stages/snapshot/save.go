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

// Busy reports that saving chunks has fallen behind, so that no more should be asked for.
func (s *Syncer) Busy() bool {
	if s.download == nil {
		return false
	}
	oldest := cmp.Or(s.download.unsaved.saving, s.download.unsaved.waiting)
	return !oldest.IsZero() && s.loop.Now().Sub(oldest) > maxUnsavedAge
}

// saveSoon has a chunk that was just imported made durable.
func (s *Syncer) saveSoon(d *download) {
	if !d.unsaved.waiting.IsZero() {
		return
	}
	d.unsaved.waiting = s.loop.Now()
	if d.unsaved.saving.IsZero() {
		s.loop.After(saveDelay, func() { s.save(d) })
	}
}

func (s *Syncer) save(d *download) {
	if s.download != d {
		return
	}
	d.unsaved = unsaved{saving: d.unsaved.waiting}
	var err error
	s.loop.Do(machine.Chore, machine.Cost{}, func() { err = s.state.SaveImport() }, func() {
		d.unsaved.saving = time.Time{}
		if s.download == d && s.loop.Succeeded(err) && !d.unsaved.waiting.IsZero() {
			s.loop.After(max(saveDelay-s.loop.Now().Sub(d.unsaved.waiting), 0), func() { s.save(d) })
		}
	})
}
