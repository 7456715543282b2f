package simnet

import (
	"math/rand/v2"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// computer is cores that several hosts share. Their threads that have work take
// equal turns, so while there are more of those than cores, all run slower alike.
// Its hosts are in one shard, and their events run in one order of time.
type computer struct {
	cores    int
	slowness float64
	hosts    []*Host

	crowding float64 // threads to a core, or 1
	countAt  time.Duration

	stalls stalls
}

func newComputers(m scenario.Machines, now time.Duration, seed uint64) []computer {
	computers := make([]computer, m.Count)
	for i := range computers {
		computers[i] = computer{cores: m.Cores, slowness: 1, countAt: now}
		if len(m.Slowness) > 0 {
			computers[i].slowness = m.Slowness[i%len(m.Slowness)]
		}
		if len(m.Withheld) > 0 {
			computers[i].stalls = stalls{share: m.Withheld[i%len(m.Withheld)], rand: rand.New(rand.NewPCG(seed, uint64(i))), from: now, until: now}
		}
	}
	return computers
}

// timeSlice is how long a job or a count of threads stands before it is looked at again.
const timeSlice = 500 * time.Microsecond

// stackThreads is how many threads a busy direction of the stack stands for. A
// real node spends as much again as packetCost on acks, reports and waking up.
const stackThreads = 2

// slowed is how long some work takes if the host's cores stay as crowded as now.
func (h *Host) slowed(work time.Duration) time.Duration {
	c := h.computer
	if c == nil {
		return work
	}
	if now := h.Now(); now >= c.countAt {
		threads := 0
		for _, other := range c.hosts {
			threads += other.threads(now)
		}
		c.crowding, c.countAt = max(1, float64(threads)/float64(c.cores)), now+timeSlice
	}
	return time.Duration(float64(work) * c.crowding * c.slowness)
}

// threads counts those that want a core.
func (h *Host) threads(now time.Duration) (n int) {
	if h.process == nil || h.paused {
		return 0
	}
	for _, busyUntil := range [...]time.Duration{h.stackFree, h.sendFree} {
		if busyUntil > now {
			n += stackThreads
		}
	}
	for _, j := range h.process.working {
		n += j.threads
	}
	return n
}

// charged is a machine whose policies take time over each message.
type charged struct {
	machine.Machine
	host *Host
}

func (c charged) Received(p *machine.Peer, m wire.Message) {
	c.host.chargePolicies()
	c.Machine.Received(p, m)
}

// chargePolicies counts one call on the policies' goroutine. Packets that the
// host sends, and those that come next, wait until its calls so far have ended.
func (h *Host) chargePolicies() {
	h.policiesFree = max(h.policiesFree, h.now) + h.slowed(h.net.options.Costs.Policy)
}

// sealed returns when the host's stack can start on a train that is to be
// sent. On idle cores the uplink's rate has allowed for that work.
func (h *Host) sealed(t *train) time.Duration {
	ready := max(h.now, h.policiesFree)
	if h.computer == nil {
		return ready
	}
	start := max(ready, h.sendFree)
	h.sendFree = start + h.slowed(h.packetCost(t)*time.Duration(t.bytes/packetBytes))
	return start
}

func (h *Host) packetCost(t *train) time.Duration {
	if t.datagrams > 0 {
		return h.net.options.Costs.Datagram
	}
	return h.net.options.Costs.Packet
}
