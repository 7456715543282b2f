// Package calibrate runs simple patterns of traffic on the simulator and on the
// node's real QUIC transport over emulated links, to show how far they agree.
package calibrate

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/simnet"
	"github.com/tessel-network/tessel/wire"
)

// Pattern is a hub with spokes at 1 Gbit/s. Every two seconds each connection
// carries some messages, to the hub or from it.
type Pattern struct {
	Name            string
	Spokes          int
	HubRate         scenario.Rate
	RTT             time.Duration
	Loss            float64
	Inward          bool
	Messages, Bytes int
}

const (
	chunk    = 16 << 10
	ms       = time.Millisecond
	period   = 2 * time.Second
	settling = 3 * time.Second // before the first round, and after the last
	// warmRounds are not measured: connections are still finding their windows.
	warmRounds = 3
)

// Patterns cover what the relay, the baseline and catch-up do.
var Patterns = []Pattern{
	{"small messages", 32, 100 * scenario.Mbit, 100 * ms, 0.001, false, 1, 200},
	{"chunks in, near", 24, 50 * scenario.Mbit, 20 * ms, 0.001, true, 3, chunk},
	{"chunks in, far", 24, 100 * scenario.Mbit, 200 * ms, 0.001, true, 3, chunk},
	{"chunks out", 16, 100 * scenario.Mbit, 90 * ms, 0.001, false, 4, chunk},
	{"chunks, 1% loss", 24, 100 * scenario.Mbit, 100 * ms, 0.01, true, 3, chunk},
	{"chunks, thin uplink", 8, 15 * scenario.Mbit, 40 * ms, 0.005, false, 3, chunk},
	{"whole blocks out", 8, 100 * scenario.Mbit, 90 * ms, 0.001, false, 1, 1 << 20},
	{"whole blocks in", 6, 50 * scenario.Mbit, 20 * ms, 0.001, true, 1, 1 << 20},
}

// Result describes the measured rounds.
type Result struct {
	P50, P90, P99 time.Duration // from sending a message to its arrival
	// Forward and Back are the IP bytes that receivers and senders got, over
	// the bytes of the messages.
	Forward, Back float64
	// Mbit is what a download delivers in a second.
	Mbit float64
}

func (r Result) String() string {
	if r.Mbit > 0 {
		return fmt.Sprintf("%.2f Mbit/s", r.Mbit)
	}
	return fmt.Sprintf("%d\t%d\t%d\t%.3f\t%.3f", r.P50.Milliseconds(), r.P90.Milliseconds(), r.P99.Milliseconds(), r.Forward, r.Back)
}

type stamped struct {
	sentAt uint64 // Unix nanoseconds, or zero while warming up
	filler []byte
}

func (*stamped) Kind() wire.Kind { return 170 }

func (s *stamped) Fields(c *wire.Codec) {
	wire.Uint(c, 1, &s.sentAt)
	c.Bytes(2, &s.filler, 1<<20)
}

func init() {
	wire.Register(wire.Spec{Name: "calibration", Stream: wire.Live, MaxBytes: 2 << 20, New: func() wire.Message { return new(stamped) }})
}

// station is the machine at either end.
type station struct {
	env    machine.Env
	peers  []*machine.Peer
	delays []time.Duration
	poured int // bytes received of a download
}

func (s *station) Connected(p *machine.Peer)    { s.peers = append(s.peers, p) }
func (s *station) Garbled(*machine.Peer, error) {}
func (s *station) Disconnected(*machine.Peer)   {}

func (s *station) Received(_ *machine.Peer, m wire.Message) {
	if a, ok := m.(*wire.Snapshot); ok {
		s.poured += len(a.Chunk)
	} else if at := m.(*stamped).sentAt; at != 0 {
		s.delays = append(s.delays, s.env.Now().Sub(time.Unix(0, int64(at))))
	}
}

// world is one of the two networks. Station 0 is the hub.
type world interface {
	start(i int, build func(machine.Env) machine.Machine) wire.Address
	call(i int, f func())
	wait(time.Duration)
	received(i int) int64
}

func (p Pattern) run(w world, rounds int) Result {
	stations := make([]station, 1+p.Spokes)
	var hub wire.Address
	for i := range stations {
		s := &stations[i]
		if self := w.start(i, func(env machine.Env) machine.Machine { s.env = env; return s }); i == 0 {
			hub = self
		} else {
			w.call(i, func() { s.env.Dial(hub, func(*machine.Peer, error) {}) })
		}
	}
	w.wait(settling)
	if p.Messages == 0 {
		return download(w, stations, rounds)
	}
	sends := func(i int) bool { return (i > 0) == p.Inward }
	before, filler := make([]int64, len(stations)), make([]byte, p.Bytes)
	for round := -warmRounds; round < rounds; round++ {
		for i := range stations {
			if round == 0 {
				before[i] = w.received(i)
			}
			if sends(i) {
				w.call(i, func() { stations[i].send(p.Messages, filler, round >= 0) })
			}
		}
		w.wait(period)
	}
	var r Result
	var delays []time.Duration
	for i := range stations {
		w.call(i, func() { delays = append(delays, stations[i].delays...) })
		share := float64(w.received(i)-before[i]) / float64(rounds*p.Spokes*p.Messages*p.Bytes)
		if sends(i) {
			r.Back += share
		} else {
			r.Forward += share
		}
	}
	w.wait(ms)
	slices.Sort(delays)
	if len(delays) > 0 {
		r.P50, r.P90, r.P99 = delays[len(delays)/2], delays[len(delays)*9/10], delays[len(delays)*99/100]
	}
	return r
}

func (s *station) send(count int, filler []byte, measured bool) {
	m := &stamped{filler: filler}
	if measured {
		m.sentAt = uint64(s.env.Now().UnixNano())
	}
	for range count {
		for _, p := range s.peers {
			s.env.Send(p, m)
		}
	}
}

func (p Pattern) plan(seed uint64) (*scenario.Plan, error) {
	s, err := scenario.Parse(fmt.Appendf(nil, `
network: {regions: [{name: a, share: 1, rtt_ms: [%d]}], loss: %v}
nodes: [{role: sequencer, links: [{down: %v}]}, {count: %d, links: [{down: 1Gbit}]}]`, p.RTT/ms, p.Loss, p.HubRate, p.Spokes))
	if err != nil {
		return nil, err
	}
	return s.Plan(seed), nil
}

// Simulate runs the pattern in virtual time.
func (p Pattern) Simulate(seed uint64, rounds int) (Result, error) {
	plan, err := p.plan(seed)
	if err != nil {
		return Result{}, err
	}
	return p.run(simulated{simnet.New(plan, simnet.Options{Workers: 1})}, rounds), nil
}

type simulated struct{ *simnet.Network }

func (n simulated) start(i int, build func(machine.Env) machine.Machine) wire.Address {
	n.Hosts[i].Start(build)
	return n.Hosts[i].Address()
}

func (n simulated) call(i int, f func()) { n.Hosts[i].Call(f) }
func (n simulated) wait(d time.Duration) { n.RunUntil(n.Now() + d) }
func (n simulated) received(i int) int64 { return n.Hosts[i].Traffic.Received }
