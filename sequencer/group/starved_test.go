package group

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Beside 10 spinning goroutines a group confirms about 48 blocks in this time, so its share beside 30 would be 16.
func TestAGroupOnOneThreadBesideThirtySpinningGoroutinesConfirmsBlocks(t *testing.T) {
	testmark.KnownBug(t, "B1342")
	const spell, wanted = 30 * time.Second, 10
	c := newCluster(t, 3)
	c.found()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	before, end := len(c.confirmed), time.Now().Add(spell)
	var spinning sync.WaitGroup
	defer spinning.Wait()
	for range 30 {
		spinning.Go(func() {
			for time.Now().Before(end) {
			}
		})
	}
	for ; time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		for _, m := range c.machines {
			if m.leads() {
				e := c.nextEntry(m.group())
				_ = c.record(e, m.group().Append(e)) // only those that succeed count
			}
		}
	}
	if made := len(c.confirmed) - before; made < wanted {
		t.Errorf("%d blocks were confirmed in %s", made, spell)
	}
}
