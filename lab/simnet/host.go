package simnet

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// Host is one machine, on which at most one process runs at a time.
type Host struct {
	// Other hosts read these while they run.
	Node   *scenario.Node
	shard  *shard
	region int
	loss   float64
	jitter time.Duration
	slot   int      // in shard.hosts
	_      [16]byte // keeps the fields above on a cache line that is not written

	net          *Network
	now          time.Duration
	rand         *rand.Rand
	up, down     link
	stackFree    time.Duration // when the network stack has handled what has arrived
	sendFree     time.Duration // when it has handled what is to leave, if the cores are shared
	computer     *computer     // nil unless the cores are shared
	site         *site         // nil if its region has no bottleneck
	policiesFree time.Duration // when the policies have handled what they were given
	zero         time.Time     // what its clock reads at time zero
	process      *process
	unsent       []*conn // that the current event gave something to send
	paused       bool
	held         []event // what came due while paused

	id wire.PeerID
	at netip.AddrPort

	// Tap, if set, sees every message that the host's machine sends.
	Tap     func(to *machine.Peer, m wire.Message)
	Traffic Traffic
}

// Now is the true time on this host. Unlike Network.Now, it moves during a run.
func (h *Host) Now() time.Duration { return max(h.now, h.net.now) }

// Running reports whether the host has a process, even a paused one.
func (h *Host) Running() bool { return h.process != nil }

// Start runs the machine that build makes, in place of any that is running.
func (h *Host) Start(build func(machine.Env) machine.Machine) {
	h.Kill()
	h.now = h.Now()
	p := &process{
		host: h, id: h.id, at: h.at,
		rand: rand.New(rand.NewPCG(h.rand.Uint64(), h.rand.Uint64())),
	}
	h.process = p
	p.startTransport()
	p.After(time.Duration(h.rand.Int64N(int64(sweepEvery))), p.sweep)
	p.machine = charged{build(p), h}
	h.settle()
}

// Call runs f as the machine's goroutine would, as soon as the host runs again.
func (h *Host) Call(f func()) {
	if h.process != nil {
		h.now = h.Now()
		h.process.After(0, f)
	}
}

// Kill ends the process without a word to its peers. Jobs that had not finished
// never ran. A machine may kill its own host.
func (h *Host) Kill() {
	if h.process == nil {
		return
	}
	for _, c := range h.process.conns {
		c.state = closed
	}
	h.process, h.paused, h.held = nil, false, nil
}

// Pause freezes the process: it handles nothing, and acknowledges nothing.
func (h *Host) Pause() { h.paused = h.process != nil }

// Paused reports whether the process is frozen.
func (h *Host) Paused() bool { return h.paused }

// Resume lets a paused process catch up with what it missed.
func (h *Host) Resume() {
	for _, ev := range h.held {
		h.schedule(h.Now(), ev)
	}
	h.paused, h.held = false, nil
}

// Move gives the host a new address. Its process must be started again.
func (h *Host) Move(to netip.AddrPort) {
	h.Kill()
	delete(h.net.listeners, h.at)
	h.at, h.net.listeners[to] = to, h
}

// Rename gives the host's next process a new identity.
func (h *Host) Rename(id wire.PeerID) { h.id = id }

// SetLink changes the host's access link.
func (h *Host) SetLink(l scenario.Link) {
	h.up.setRate(l.Up)
	h.up.nsPerByte = max(h.up.nsPerByte, float64(h.net.options.Costs.Datagram)/packetBytes)
	h.down.setRate(l.Down)
	h.up.depth, h.down.depth = l.Queue, l.Queue
	h.loss, h.jitter = l.Loss, l.Jitter
}

// Occupy queues another program's bytes at the uplink, and returns when they will have left. None is dropped.
func (h *Host) Occupy(bytes int) time.Duration {
	h.up.free = max(h.up.free, h.Now()) + h.up.time(bytes)
	return h.up.free
}

func (h *Host) schedule(at time.Duration, ev event) { h.shard.schedule(h.slot, at, ev) }

// settle follows every call into the machine. Sending only now lets the
// messages of one call share packets, as they do behind a real writer.
func (h *Host) settle() {
	if h.process != nil {
		h.process.transport.Flush(h.Now)
	}
	for _, c := range h.unsent {
		c.unsent = false
		c.pump()
	}
	h.unsent = h.unsent[:0]
}

// Working returns the jobs that have begun and not ended. None of their effects
// exists yet, so whoever cuts the power may run a part of them first.
func (h *Host) Working() (runs []func()) {
	if h.process == nil {
		return nil
	}
	for _, j := range h.process.working {
		if j.Run != nil {
			runs = append(runs, j.Run)
		}
	}
	return runs
}
