package jsonrpc

import (
	"cmp"
	"slices"
	"time"
)

// spared is the connections that may finish what they are sending, though needy wants memory.
// If each could be closed after stalledAfter, callers on slow links would close each other for ever.
//
// They are those that began first, of those that keep reading, so nobody who comes later takes
// their place. One more is on trial, as on a slow link the first progress takes seconds to show.
// They share the part of the budget that parked memory may keep, and never hold so
// much that needy would not fit beside them, even at the same address.
func (t *callerTable) spared(needy *conn, now time.Time) map[*conn]bool {
	type sender struct {
		*conn
		since   int64
		reading bool
	}
	var senders []sender
	parked := 0
	for c := range t.holders {
		if c == needy {
			continue
		}
		parked += max(0, c.parkedBytes()-freeBytes)
		since, progressAt := c.queuedAt.Load(), c.progressAt.Load()
		if since != 0 && now.Sub(time.Unix(0, max(since, progressAt))) < sparedFor {
			senders = append(senders, sender{c, since, progressAt > since})
		}
	}
	slices.SortFunc(senders, func(a, b sender) int { return cmp.Compare(a.since, b.since) })

	safe := t.maxBytes / parkedShare
	parked = min(parked, safe)
	room := min(max(safe-parked, t.maxBytes/leastSparedShare), t.maxBytes/2-parked-needy.entry.counted)
	spared, onTrial := map[*conn]bool{}, false
	for _, s := range senders {
		if s.entry.counted <= room && (s.reading || !onTrial) {
			spared[s.conn] = true
			room -= s.entry.counted
			onTrial = onTrial || !s.reading
		}
	}
	return spared
}
