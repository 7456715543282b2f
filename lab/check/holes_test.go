package check

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

// New headers count as progress, and on a chain that goes on there always are some.
func TestANodeThatSavesHeadersButNeverABlockIsStuck(t *testing.T) {
	s := newStory()
	other := s.c.Node(NodeConfig{Index: 1})
	other.Started(-time.Second, DiskKept)
	frozen, tip := s.a[10], s.a[10]
	for range 300 {
		tip = s.sign(tip)
		s.says(record.Live, frozen, fetched(tip.Height, frozen.Height))
		other.Status(s.now, Status{State: record.Live, Head: tip.Ref(), Headers: tip.Height, Bodies: tip.Height, Diffs: tip.Height})
	}
	run := &record.Run{End: s.now}
	s.c.Finish(run)
	if len(run.Violations) == 0 {
		t.Errorf("a head stood at %d for %v while a reachable node went on to %d, and no promise is said to be broken", frozen.Height, s.now, tip.Height)
	}
}
