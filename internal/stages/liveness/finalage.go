package liveness

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// provedPerFinalAge is how many proofs are kept for each MaxFinalAge, until their blocks are final.
const provedPerFinalAge = 64

// finalAge is what dates finality.
type finalAge struct {
	view.FinalDates
	proved []provedBlock // oldest first

	// An earlier run had seen the final block at this height by this time, which may be zero.
	savedHeight uint64
	savedAt     time.Time
}

// provedBlock covers a nonce, and may become final.
type provedBlock struct {
	*stage.Node
	drawn time.Time
}

// FinalAge is at least the time since the block was first seen. Its date counts too, unless a wrong clock has
// spoilt that: a block is no older than its ancestors, nor than a nonce that one of them covers. The
// thief of a retired key can sign dates and proofs, but no block of his becomes final.
func (c Config) FinalAge(f view.FinalDates, now time.Time) time.Duration {
	dated := now.Sub(dateOf(f.LatestMs))
	if !f.After.IsZero() {
		dated = min(dated, c.Sleep.Between(f.After, now))
	}
	return max(dated, c.held(f, now), 0)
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
		if f.Header != nil && f.Header.IsFirst() { // whose date no signer has given
			f.LatestMs = 0
		}
		f.Header, f.At, f.Noted, f.LatestMs = n.Header, m.seenAt(n), m.loop.Now(), max(f.LatestMs, n.TimeMs)
		if n.Height <= f.savedHeight && !f.savedAt.IsZero() && f.savedAt.Before(f.At) {
			f.At = f.savedAt
		}
	}
	m.noteProvedBlocks()
}

// noteProvedBlocks remembers some of the blocks that proofs have named, until each is final or too old to matter.
func (m *Monitor) noteProvedBlocks() {
	f, limit := &m.final, m.config.MaxFinalAge
	if limit == 0 {
		return
	}
	for _, p := range m.proofs {
		due := len(f.proved) == 0 || p.Drawn.Sub(f.proved[len(f.proved)-1].drawn) > limit/provedPerFinalAge
		if n := m.tree.Get(p.Header.Ref()); n != nil && due && p.Drawn.After(f.After) {
			f.proved = append(f.proved, provedBlock{n, p.Drawn})
		}
	}
	f.proved = slices.DeleteFunc(f.proved, func(p provedBlock) bool {
		if p.Notes.Final() && p.drawn.After(f.After) {
			f.After = p.drawn
		}
		return p.Notes.Final() || p.Dead() || m.since(p.drawn) > limit
	})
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
