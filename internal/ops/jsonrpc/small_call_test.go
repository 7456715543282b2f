package jsonrpc

import (
	"bytes"
	"strings"
	"testing"
)

// The address is at its share, as it often is while large events take turns.
func TestASubscriberThatIsBeingSentAnEventCanStillMakeASmallCall(t *testing.T) {
	h := newHerd(t)
	h.server.requestBytes = MaxRequestBytes
	var subscribers []*conn
	for c := h.charge(eventBytes, true); c != nil; c = h.charge(eventBytes, true) {
		subscribers = append(subscribers, c)
	}
	for bytes := eventBytes; bytes > 0; bytes /= 2 {
		_ = subscribers[0].charge(bytes) // whatever is left
	}
	for _, c := range subscribers {
		if err := h.server.readMessage(c, strings.NewReader("{}"), -1, stalledAfter, new(bytes.Buffer)); err != nil {
			t.Fatal("the call was not read:", err)
		}
		if err := c.task.holdReply(freeBytes / 2); err != nil {
			t.Fatal("there is no room for its reply:", err)
		}
	}
	if err := subscribers[0].task.holdReply(2 * freeBytes); err == nil {
		t.Error("a large reply went beyond the address's share")
	}
	if left := stillOpen(subscribers); len(left) < len(subscribers) {
		t.Errorf("of %d subscribers, %d are left", len(subscribers), len(left))
	}
}
