package group

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestMembersMeetThoughEachLookupOutlastsADial(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	for _, m := range c.machines {
		m.cfg.Listen, m.Address = m.Address, "name-of-"+m.Address
		m.cfg.lookup = func(ctx context.Context, host string) ([]string, error) {
			time.Sleep(dialTimeout + time.Second)
			return []string{strings.TrimPrefix(host, "name-of-")}, ctx.Err()
		}
	}
	for _, m := range c.machines {
		m.cfg.Members = membersOf(c.machines...)
	}
	c.found()
	leader, _ := c.roles()
	c.restartOn(leader, leader.backup())
	c.commit(1)
	c.settle()
}
