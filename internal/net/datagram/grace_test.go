package datagram

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

func TestOnlyFirstCopiesInASmallBacklogAreKeptLonger(t *testing.T) {
	const uplink = 100e3
	for name, c := range map[string]struct {
		priority uint64
		backlog  int
		want     time.Duration
	}{
		"a short wait":    {0, 3 * uplink, 0},
		"a long wait":     {0, 10 * uplink, 6 * time.Second},
		"the longest":     {0, maxGraceBytes, maxGrace},
		"a heavy backlog": {0, maxGraceBytes + 1, 0},
		"a further copy":  {machine.Yielding, 10 * uplink, 0},
	} {
		if got := grace(c.priority, c.backlog, uplink); got != c.want {
			t.Errorf("%s: it is kept %v longer, want %v", name, got, c.want)
		}
	}
}
