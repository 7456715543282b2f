package group

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"testing"
	"time"
)

// TestWrite made the zip files here. Copy it into a release's package group, run it with OUT set to a directory, and zip that.
func TestWrite(t *testing.T) {
	c := newCluster(t, 3)
	for i, m := range c.machines {
		m.cfg.Key = ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i))
		m.Key, m.cfg.FS, m.cfg.Dir = m.cfg.Key.Public().(ed25519.PublicKey), nil, fmt.Sprint(os.Getenv("OUT"), "/", i)
	}
	for _, m := range c.machines {
		m.cfg.Members = membersOf(c.machines...)
	}
	c.found()
	c.commit(17)
	time.Sleep(2 * time.Second) // for a snapshot
	c.commit(3)
	c.settle()
}
