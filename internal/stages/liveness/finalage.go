package liveness

import (
	"time"

	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// finalAge is what dates finality.
type finalAge struct {
	view.FinalDates

	// An earlier run had seen the final block at this height by this time, which may be zero.
	savedHeight uint64
	savedAt     time.Time
}

// FinalAge is at least a final block's age by its date, and at least the time since it was first seen. No proof
// excuses the date, as one does the head's (P27), so a wrong clock can make answers stale (B5317).
func (c Config) FinalAge(f view.FinalDates, now time.Time) time.Duration {
	return max(now.Sub(dateOf(f.Header.TimeMs)), c.held(f, now), 0)
}

// held is the time since a final block was first seen. Sleep counts only from when it was final, since a clock
// that is set forward looks the same, and would otherwise age every block that was unfinal then.
func (c Config) held(f view.FinalDates, now time.Time) time.Duration {
	return f.Noted.Sub(f.At) + c.Sleep.Between(f.Noted, now)
}

// recall starts from what an earlier run has saved. The time since then counts, unless the clock has gone back.
func recall(saved blockstore.Sighting, now time.Time) finalAge {
	if saved == (blockstore.Sighting{}) {
		return finalAge{}
	}
	const longest = 50 * 365 * 24 * time.Hour
	down := min(max(now.Sub(time.UnixMilli(saved.SavedAtMs)), 0), longest)
	return finalAge{savedHeight: saved.Height, savedAt: now.Add(-down - min(saved.Age, longest))}
}

// noteFinal follows the highest final block whose header the node has held. While a higher one's
// is missing the older date stands, so withholding a header never makes finality look newer.
func (m *Monitor) noteFinal() {
	f := &m.final
	for _, n := range []*stage.Node{m.tree.Root(), m.tree.Get(m.finality.Top())} {
		if n == nil || (f.Header != nil && n.Height <= f.Header.Height) {
			continue
		}
		f.Header, f.At, f.Noted = n.Header, m.seenAt(n), m.loop.Now()
		if n.Height <= f.savedHeight && !f.savedAt.IsZero() && f.savedAt.Before(f.At) {
			f.At = f.savedAt
		}
	}
}

// finalSeen is what the next start must know, so that a restart never makes finality look newer.
func (m *Monitor) finalSeen() blockstore.Sighting {
	saved := m.saver.Durable().FinalSeen
	if m.config.MaxFinalAge == 0 {
		return saved
	} else if m.noteFinal(); m.final.Header.Height < saved.Height {
		return saved
	}
	return blockstore.Sighting{Height: m.final.Header.Height, Age: m.config.held(m.final.FinalDates, m.loop.Now()), SavedAtMs: m.loop.Now().UnixMilli()}
}
