package fetch

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// tap is a link from which a megabyte has come for each second.
type tap struct {
	machine.Env
	now time.Time
}

func (t *tap) Now() time.Time { return t.now }

func (t *tap) Arrived(*machine.Peer, wire.Stream) int64 { return t.now.UnixMilli() << 10 }

func TestJunkBeyondWhatWasAskedForExcusesNoRequest(t *testing.T) {
	link := &tap{now: time.UnixMilli(0)}
	f, s := &Fetcher{env: link}, &supplier{peer: &machine.Peer{}}
	f.open(&request{supplier: s, bytes: 256 << 10})
	for range 15 {
		link.now = link.now.Add(planTick)
		f.listen(s, link.now)
	}
	if rate, quiet := f.inflow.rate(link.now), link.now.Sub(s.heardAt); rate > 256<<10 || quiet < maxQuiet {
		t.Errorf("the link seems to carry %.0f bytes a second, and the peer to have answered %v ago", rate, quiet)
	}
}
