package jsonrpc

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// A subscriber that is cut off is sent the same event from its start, and so never passes it.
func TestBugALargeMessageCrossesAVerySlowLink(t *testing.T) {
	testmark.KnownBug(t, "B513")
	// The room comes in steps, as a kernel makes it. The mean is 24 kbit/s, and the documented limit 17.
	const step, rate = 192 << 10, 3000
	took, survived := flushTo(t, net.Buffers{make([]byte, eventBytes)}, func(r io.Reader) {
		for err := error(nil); err == nil; time.Sleep(step / rate * time.Second) {
			_, err = io.CopyN(io.Discard, r, step)
		}
	})
	if !survived {
		t.Errorf("a caller that kept reading was cut off after %s", took)
	}
}

func TestBugOfACrowdOnVerySlowLinksSomeoneMayFinish(t *testing.T) {
	testmark.KnownBug(t, "B542")
	h := newHerd(t)
	senders := h.fill(time.Minute)
	h.read(senders)
	for _, c := range senders { // at 32 kbit/s, it is halfway to its next progressBytes
		c.progressAt.Store(time.Now().Add(-16 * time.Second).UnixNano())
	}
	for range senders {
		h.charge(eventBytes, true)
	}
	if len(stillOpen(senders)) == 0 {
		t.Error("all were closed amid their events, though all were reading")
	}
}

func TestBugSlowReadersThatBeganFirstDoNotHaveAFastOneClosed(t *testing.T) {
	testmark.KnownBug(t, "B542")
	h := newHerd(t)
	senders := h.fill(time.Minute)
	h.read(senders)
	fast := senders[len(senders)-1]
	fast.queuedAt.Store(time.Now().Add(-2 * stalledAfter).UnixNano())
	h.read(slices.Repeat([]*conn{fast}, eventBytes/progressBytes-1))
	for range senders {
		h.charge(eventBytes, true)
	}
	if !fast.entry.listed {
		t.Error("a caller that had taken nearly all of its event in 2 s was closed")
	}
}
