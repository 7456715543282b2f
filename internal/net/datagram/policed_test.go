package datagram

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The hub's narrow link stands for a policer of UDP, since tunnels do not cross it.
func TestALimitOnUDPDoesNotSlowAPeerOnTCP(t *testing.T) {
	testmark.KnownBug(t, "B5207")
	h := newHub(t, 3e6/8, 10, 0)
	overTCP, far := h.connect(h.node, h.newNode(), false)
	for range 5 {
		h.block(24)
	}
	overTCP.send(History, 1, 1<<20)
	for began := h.now; len(far.got[History]) == 0; h.block(4) {
		if h.now-began > time.Second {
			t.Fatal("a megabyte takes over a second")
		}
	}
}
