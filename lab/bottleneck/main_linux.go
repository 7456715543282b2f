// Command bottleneck runs the node's transport on real sockets across one emulated
// link, alone or beside the kernel's TCP. It makes a network namespace of its own,
// and needs root.
//
// A hub's peers push it a share each of a block's chunks every two seconds, or send
// it history as fast as they can. With --upload the hub sends to them instead.
//
// With --failovers or --burdened it measures a group of three signers in its place. There --over tcp blocks UDP.
package main

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/wire"
)

type options struct {
	Over        string        `enum:"datagrams,quic,tcp" default:"datagrams"`
	Parents     int           `default:"18" help:"How many peers share the chunks of each block."`
	Chunks      int           `default:"144" help:"Sent of each block, in all."`
	History     int           `help:"How many more send history as fast as they can."`
	Rivals      []string      `help:"The congestion control of each TCP flow beside them, such as reno or bbr."`
	Mbit        []int64       `default:"100" help:"The link's rate. Each of several is kept for one --for."`
	RTT         time.Duration `default:"90ms"`
	Queue       time.Duration `default:"100ms" help:"The longest wait at the bottleneck."`
	LossPercent float64       `default:"0.1"`
	Warmup      time.Duration `default:"6s"`
	For         time.Duration `default:"20s"`
	Seed        uint64        `default:"1"`
	Failovers   int           `help:"Replicate a full block every 100 ms among three signers, and lose the leader this many times."`
	Writes      int           `help:"Give each signer a state and a node, and each block this many writes. The peak has 4000."`
	Outage      time.Duration `help:"Each signer's downlink loses everything for this long, about once a second."`
	Timeout     time.Duration `help:"The signers' silence before an election."`
	// Upload is off because the usual case is a shared downlink. Turn it on to study an uplink. No
	// gain was measured. See journal/datagram.md.
	Upload bool `help:"Turn it round: the hub sends, and the rate is its uplink."`
	Inside bool `hidden:""`

	burdens `embed:""`
}

const (
	interval     = 2 * time.Second
	chunkBytes   = 8300
	answerBytes  = 256 << 10
	historyAhead = 4 << 20
)

func main() {
	var o options
	command := kong.Parse(&o)
	if o.Inside {
		command.FatalIfErrorf(run(o))
		return
	}
	inside := exec.Command("/proc/self/exe", append(os.Args[1:], "--inside")...)
	inside.Stdout, inside.Stderr = os.Stdout, os.Stderr
	inside.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	command.FatalIfErrorf(inside.Run())
}

// filler is a message of which each stream has a kind.
type filler struct {
	stream wire.Stream
	Block  uint64
	Data   []byte
}

func (m *filler) Kind() wire.Kind { return 200 + wire.Kind(m.stream) }

func (m *filler) Fields(c *wire.Codec) {
	wire.Uint(c, 1, &m.Block)
	c.Bytes(2, &m.Data, answerBytes)
}

func init() {
	for stream := range wire.Streams {
		wire.Register(wire.Spec{Name: "filler", Stream: stream, MaxBytes: 2 * answerBytes, New: func() wire.Message { return &filler{stream: stream} }})
	}
}

// tally counts what all hosts receive.
type tally struct {
	history, rivals atomic.Int64 // bytes
	block           atomic.Uint64
	missing         atomic.Int64 // chunks of that block
	complete        chan struct{}
}

// host is a machine that only counts.
type host struct {
	*p2p.Network
	tally  *tally
	joined chan *machine.Peer
}

func (h *host) Connected(p *machine.Peer) {
	h.Send(p, &filler{stream: wire.Control}) // which upgrades the connection
	h.joined <- p
}

func (h *host) Received(_ *machine.Peer, m wire.Message) {
	f, t := m.(*filler), h.tally
	if f.stream == wire.Bulk {
		t.history.Add(int64(len(f.Data)))
	}
	if f.stream == wire.Live && f.Block == t.block.Load() && t.missing.Add(-1) == 0 {
		t.complete <- struct{}{}
	}
}

func (h *host) Garbled(*machine.Peer, error) {}
func (h *host) Disconnected(*machine.Peer)   {}

// end is one end of a connection.
type end struct {
	*host
	peer *machine.Peer
}

func start(o options, t *tally) (*host, error) {
	_, key, _ := ed25519.GenerateKey(nil)
	n, err := p2p.Listen(p2p.Config{
		Key: key, Listen: netip.AddrPortFrom(near, 0), Allow: []netip.Prefix{netip.PrefixFrom(far, 32)},
		NoUDP: o.Over == "tcp", NoTCP: o.Over != "tcp", NoDatagrams: o.Over == "quic", Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	h := &host{n, t, make(chan *machine.Peer, 1)}
	n.Start(func(machine.Env) machine.Machine { return h })
	return h, nil
}

// connect has peers dial the hub, and returns the sending ends, parents first.
func connect(o options, hub *host) (senders []end, err error) {
	to := wire.Address{ID: hub.Self().ID, At: netip.AddrPortFrom(far, hub.Self().At.Port())}
	for i := range o.Parents + o.History {
		h, err := start(o, hub.tally)
		if err != nil {
			return nil, err
		}
		dialled := make(chan error)
		h.Call(func() { h.Dial(to, func(_ *machine.Peer, err error) { dialled <- err }) })
		if err := <-dialled; err != nil {
			return nil, err
		}
		sender, receiver := end{h, <-h.joined}, end{hub, <-hub.joined}
		if o.Upload {
			sender, receiver = receiver, sender
		}
		if i < o.Parents {
			share := 1 / float64(o.Parents)
			if o.Upload {
				share = 0.4 // a child with no other parent would take the hub's uplink for its own downlink
			}
			receiver.Call(func() { receiver.Allot(receiver.peer, share) })
		}
		senders = append(senders, sender)
	}
	time.Sleep(2 * o.RTT)
	return senders, nil
}

func run(o options) error {
	switch {
	case o.Member >= 0:
		return runMember(o)
	case o.Burdened != nil:
		return runBurdened(o)
	case o.Failovers > 0:
		return runSigners(o)
	}
	l, err := openLink(o)
	if err != nil {
		return err
	}
	t := &tally{complete: make(chan struct{}, 1)}
	hub, err := start(o, t)
	if err != nil {
		return err
	}
	l.hub.Store(uint32(hub.Self().At.Port()))
	senders, err := connect(o, hub)
	if err != nil {
		return err
	}
	if err := startRivals(o, l, &t.rivals); err != nil {
		return err
	}
	for _, e := range senders[o.Parents:] {
		e.Call(e.pour)
	}
	parents := senders[:o.Parents]
	blocks(o, o.Warmup, parents, t)
	for _, mbit := range o.Mbit {
		l.mbit.Store(mbit)
		measure(o, l, hub, parents)
	}
	return nil
}

func measure(o options, l *link, hub *host, parents []end) {
	t := hub.tally
	t.history.Store(0)
	t.rivals.Store(0)
	l.dropped.Store(0)
	began := time.Now()
	took := blocks(o, o.For, parents, t)
	megabits := func(bytes int64) float64 { return float64(bytes) * 8 / 1e6 / time.Since(began).Seconds() }
	var link machine.Link
	hub.Call(func() { link = hub.Link() })
	estimate := link.Down
	if o.Upload {
		estimate = link.Up
	}
	fmt.Printf("%d Mbit/s, taken for %.1f; %d packets dropped", l.mbit.Load(), estimate*8/1e6, l.dropped.Load())
	if link.Crowding > 0 {
		fmt.Printf("; crowded by %d ms", link.Crowding.Milliseconds())
	}
	if len(took) > 0 {
		fmt.Printf("; blocks %v ms, p50 %d", took, slices.Sorted(slices.Values(took))[len(took)/2])
	}
	if o.History > 0 {
		fmt.Printf("; history %.1f Mbit/s", megabits(t.history.Load()))
	}
	if len(o.Rivals) > 0 {
		fmt.Printf("; rivals %.1f Mbit/s", megabits(t.rivals.Load()))
	}
	fmt.Println()
}

// blocks lists how many milliseconds eight ninths of each block's chunks took, which
// is enough to rebuild it. One that is not there by the next counts as the interval.
func blocks(o options, period time.Duration, parents []end, t *tally) (took []int64) {
	if len(parents) == 0 {
		time.Sleep(period)
		return nil
	}
	for range period / interval {
		began := time.Now()
		m := &filler{wire.Live, t.block.Add(1), make([]byte, chunkBytes)}
		t.missing.Store(int64(o.Chunks * 8 / 9))
		for c := range o.Chunks {
			e := parents[c%len(parents)]
			e.Call(func() { e.Push(e.peer, m, m.Block) })
		}
		select {
		case <-t.complete:
		case <-time.After(interval):
		}
		took = append(took, time.Since(began).Milliseconds())
		time.Sleep(time.Until(began.Add(interval)))
	}
	return took
}

var answer = &filler{stream: wire.Bulk, Data: make([]byte, answerBytes)}

// pour keeps the bulk stream from running dry.
func (e end) pour() {
	for range (historyAhead - e.Queued(e.peer, wire.Bulk)) / answerBytes {
		e.Send(e.peer, answer)
	}
	e.After(5*time.Millisecond, e.pour)
}
