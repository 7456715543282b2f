package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestANodeIsSettlingFromItsStartUntilWellAfterItsFirstPeer(t *testing.T) {
	peer := run(t, config(vfs.NewMem()))
	if peer.Status().Settling {
		t.Error("the first node of a network waits for others")
	}
	cfg := config(vfs.NewMem())
	cfg.Pinned = peer.Addresses()[:1]
	began := time.Now()
	n := run(t, cfg)
	await(t, "a peer", func() bool { return !n.Status().Isolated })
	if !n.Status().Settling && time.Since(began) < settleTime {
		t.Error("it goes by its first peer")
	}
}

func TestEveryBreakInHearingIsFollowedByAWait(t *testing.T) {
	// Each letter is a second: a node that is alone, isolated, hearing, in silence, or frozen.
	for name, c := range map[string]struct{ events, settling string }{
		"a start":                    {"iihhhhhhh", "########."},
		"a start between two notes":  {"hhhhhhhh", "######.."},
		"a first node":               {"aaaaaaaaaaaahh", ".............."},
		"the last peer's return":     {"ahihhhhhh", "..######."},
		"a quiet chain":              {"ahsssssssssh", "............"},
		"a cut that ends no peering": {"ahsssssssssssshhhhhhh", "............########."},
		"a frozen process":           {"ahfffffffffffhhhhhhh", ".............######."},
		"a cut while it was frozen":  {"ahfffffffffffhsssssssh", ".............########."},
	} {
		var h hearing
		var wireIn uint64
		var got string
		now := time.Unix(1e9, 0)
		for _, event := range c.events {
			now = now.Add(time.Second)
			if event == 'h' {
				wireIn++
			}
			if event != 'f' {
				h.note(now, event == 'a', event == 'i', wireIn)
			}
			got += map[bool]string{true: "#", false: "."}[h.settling(now)]
		}
		if got != c.settling {
			t.Errorf("%s: settling in %s, and not %s", name, got, c.settling)
		}
	}
}
