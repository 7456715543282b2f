package group

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	telemetry "github.com/hashicorp/go-metrics/compat"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

const dispatchDelay = 50 * time.Millisecond

// slowDispatch holds a leader up just after it has begun to send an entry. Raft has no other hook there than this metric.
type slowDispatch struct{ telemetry.BlackholeSink }

func (*slowDispatch) AddSampleWithLabels(key []string, _ float32, _ []telemetry.Label) {
	if slices.Contains(key, "dispatchLog") {
		time.Sleep(dispatchDelay)
	}
}

// distant is a link whose answers can come after a slow dispatch has ended.
type distant struct {
	net.Conn
	isFar func() bool
}

func (l distant) Write(p []byte) (int, error) {
	if l.isFar() {
		time.Sleep(2 * dispatchDelay)
	}
	return l.Conn.Write(p)
}

// The sink is global, so this test is not parallel.
func TestAPromotionCommitsThoughTheNewVoterAnswersBeforeItIsCounted(t *testing.T) {
	testmark.Slow(t)
	c := newCluster(t, 3)
	c.timeout = time.Second // an election would commit it too
	var far atomic.Value
	for _, m := range c.machines {
		m.cfg.Timeout = c.timeout
		m.cfg.wrap = func(to Member, conn net.Conn) net.Conn {
			return distant{conn, func() bool { return far.Load() == to.Address }}
		}
	}
	c.found()
	leader, others := c.roles()
	c.kill(others[0]) // so that a majority of four needs the new one
	added := c.newMachine()
	added.cfg.Members = membersOf(leader, others[1], added)
	c.start(added)
	far.Store(others[1].Address)

	telemetry.NewGlobal(&telemetry.Config{FilterDefault: true}, &slowDispatch{})
	defer telemetry.NewGlobal(&telemetry.Config{}, &telemetry.BlackholeSink{})
	g := leader.group()
	c.eventually("it is added", func() bool { return g.Add(t.Context(), added.Member) == nil })
	c.eventually("its promotion is committed with no block behind it", func() bool {
		return g.ownRoster().voters().index(added.ID()) >= 0 && g.raft.CommitIndex() == g.raft.LastIndex()
	})
}
