package jsonrpc

import (
	"context"
	"testing"
	"time"
)

// A subscriber that is refused the memory for an event's writes can wait for it, so it has no need to close anyone who is spared.
func TestBugTheMemoryForAnEventsWritesIsNotTakenFromThoseWhoAreSpared(t *testing.T) {
	h := newHerd(t)
	senders := h.fill(time.Minute)
	h.read(senders)
	var last *conn
	for range senders {
		if c := h.charge(eventBytes, true); c != nil {
			last = c
		}
	}
	spared := stillOpen(senders)
	subscriber := &task{conn: last, patient: true, held: eventBytes}
	TryHold(context.WithValue(t.Context(), taskKey{}, subscriber), eventBytes)
	if left := stillOpen(spared); len(left) < len(spared) {
		t.Errorf("of %d that were spared, and kept reading, %d are left", len(spared), len(left))
	}
}

func TestBugANeedThatCanNeverFitClosesNobody(t *testing.T) {
	h := newHerd(t)
	senders := h.fill(time.Minute)
	if h.charge(budgetBytes/2+2*freeBytes, true) != nil {
		t.Fatal("one connection got over half of the memory")
	}
	if left := stillOpen(senders); len(left) < len(senders) {
		t.Errorf("of %d connections, %d are left", len(senders), len(left))
	}
}
