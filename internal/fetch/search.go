package fetch

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// lack is something that is missing and that no peer offers.
type lack struct {
	what   string
	height uint64 // 0 if nothing is lacking
}

// search finds holders of rare data. Every node knows what its own peers hold,
// so asking a few neighbours covers hundreds of nodes, with nothing to keep up
// to date and nothing in the address book to poison.
type search struct {
	progressAt  time.Time // when data last came, or nothing was missing
	sharedSince time.Time // when an archive began to refuse what it has shared
	nextAt      time.Time
	gap         time.Duration
	dials       int // that the answers to the last round may still cause
	stuck       string
}

// expects reports whether a peer that has not been failing has something.
func (r *round) expects(has func(*source) bool) bool {
	return slices.ContainsFunc(r.sources, func(s *source) bool { return s.strikes < 2 && !s.silent(r.now) && has(s) })
}

// takeShared follows an archive's hint to the blocks that it has sent nobody.
// So each node in a herd draws a different part, and they swap.
func (f *Fetcher) takeShared(s *source, r *request, m *wire.Refusal) {
	now := f.env.Now()
	if f.search.sharedSince.IsZero() {
		f.search.sharedSince = now
	}
	s.sharedAt, s.fresh = now, max(m.Fresh, r.needs[0].Header.Height+1)
}

// insisting reports that other peers have had time to pass on what archives
// have shared, and are not doing so.
func (f *Fetcher) insisting(now time.Time) bool {
	since := f.search.sharedSince
	return !since.IsZero() && now.Sub(since) > patience && f.shared.rate(now) < starvingRate
}

// seek looks for further holders while the download is starved.
func (r *round) seek() {
	s := &r.search
	if !r.missing {
		s.progressAt, s.sharedSince, s.gap = r.now, time.Time{}, 0
	}
	if s.progressAt.IsZero() {
		s.progressAt = r.now
	}
	r.explain()
	starved := r.shared.rate(r.now) < starvingRate && (!r.telling.following || r.now.Sub(s.progressAt) > patience)
	if r.unheld.height == 0 || !starved || r.now.Before(s.nextAt) {
		return
	}
	if r.now.Sub(s.progressAt) < patience {
		s.gap = searchGap
	} else {
		s.gap = min(max(2*s.gap, searchGap), maxSearchGap)
	}
	s.nextAt, s.dials = r.now.Add(s.gap), searchFanout/2
	r.counters.Searches++

	order := slices.Clone(r.sources)
	r.env.Rand().Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	for i, source := range order {
		// An archive knows best who has what it has shared.
		if i < searchFanout || r.now.Sub(source.sharedAt) < patience {
			r.lastID++
			source.searchID = r.lastID
			r.env.Send(source.peer, &wire.GetHolders{ID: r.lastID, Height: r.unheld.height})
		}
	}
}

// takeHolders dials one of the holders that a peer names, an archive last.
func (f *Fetcher) takeHolders(s *source, m *wire.Holders) {
	if s.searchID == 0 || m.ID != s.searchID {
		return
	}
	s.searchID = 0
	// A peer that holds a random slot is always heard, so that quicker answers
	// from liars cannot use up every dial.
	if f.search.dials <= 0 && !s.peer.Random {
		return
	}
	for _, archive := range []bool{false, true} {
		for _, h := range m.Holders {
			connected := func(s *source) bool { return s.peer.ID == h.Address.ID }
			if h.Archive == archive && !slices.ContainsFunc(f.sources, connected) {
				f.peers.Seek(h.Address)
				f.search.dials--
				return
			}
		}
	}
}

// Holders lists peers that claim the block at a height, for another to dial.
func (f *Fetcher) Holders(height uint64, asker *machine.Peer) []wire.Holder {
	var holders []wire.Holder
	for _, i := range f.env.Rand().Perm(len(f.sources)) {
		s := f.sources[i]
		if s.peer == asker || s.nextBlock(height) != height || s.strikes >= 2 {
			continue
		}
		if address, ok := f.peers.Address(s.peer); ok {
			if holders = append(holders, wire.Holder{Address: address, Archive: s.archive}); len(holders) == wire.MaxHolders {
				break
			}
		}
	}
	return holders
}

// explain says why the download stands still, if it does.
func (r *round) explain() {
	var why string
	switch {
	case r.now.Sub(r.search.progressAt) < stuckAfter:
	case len(r.sources) == 0:
		why = "no peer is connected"
	case r.unheld.height > 0:
		why = fmt.Sprintf("no peer supplies the %s at height %d; searching for one that does", r.unheld.what, r.unheld.height)
	default:
		why = "the peers that claim the missing data are slow, busy or withholding it"
	}
	if why != "" && r.search.stuck == "" {
		r.log.Warn("download is stuck", "reason", why)
	}
	r.search.stuck = why
}
