// Command transports compares QUIC with the kernel's TCP, as a node uses them,
// on one emulated link. It makes a network namespace of its own, and needs root.
//
// Several senders feed one hub: with a share each of a block's chunks every
// two seconds, or as fast as they can, as in catch-up.
package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/p2p"
	"github.com/tessel-network/tessel/internal/refchain"
	"github.com/tessel-network/tessel/wire"
)

type options struct {
	Over        string        `enum:"quic,tcp" default:"quic"`
	Bulk        int           `help:"How many senders send as fast as they can."`
	Rivals      int           `help:"How many more do so in the live lane, and so at the pace of plain Reno."`
	Senders     int           `default:"24" help:"How many share the chunks of each block."`
	Chunks      int           `default:"72" help:"Sent of each block, in all."`
	Mbit        int           `default:"100" help:"The hub's downlink."`
	RTT         time.Duration `default:"90ms"`
	Queue       time.Duration `default:"50ms" help:"The longest wait at the bottleneck."`
	LossPercent float64       `default:"0.1"`
	For         time.Duration `default:"60s" help:"How long to measure, after a quarter of that to warm up."`
	Seed        uint64        `default:"1"`
	Upload      bool          `help:"Turn it round: the hub sends, and the rate is its uplink."`
	Inside      bool          `hidden:""`
}

const (
	interval   = 2 * time.Second
	headerLead = 50 * time.Millisecond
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

// host is a machine that only hands over what it receives.
type host struct {
	*p2p.Network
	joined   chan *machine.Peer
	received func(wire.Message)
}

func (h *host) Connected(p *machine.Peer)                { h.joined <- p }
func (h *host) Received(_ *machine.Peer, m wire.Message) { h.received(m) }
func (h *host) Garbled(*machine.Peer, error)             {}
func (h *host) Disconnected(*machine.Peer)               {}

// sender is the sending end of one connection.
type sender struct {
	*host
	peer *machine.Peer
}

func start(o options, received func(wire.Message)) (*host, error) {
	_, key, _ := ed25519.GenerateKey(nil)
	n, err := p2p.Listen(p2p.Config{Key: key, Listen: netip.AddrPortFrom(near, 0), Allow: []netip.Prefix{netip.PrefixFrom(far, 32)},
		NoUDP: o.Over == "tcp", NoTCP: o.Over == "quic", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	h := &host{n, make(chan *machine.Peer, 1), received}
	n.Start(func(machine.Env) machine.Machine { return h })
	return h, nil
}

// connect starts the hub, and the peers that dial it.
func connect(o options, l *link, received func(wire.Message)) (senders []sender, err error) {
	hub, err := start(o, received)
	if err != nil {
		return nil, err
	}
	to := wire.Address{ID: hub.Self().ID, At: netip.AddrPortFrom(far, hub.Self().At.Port())}
	l.hub.Store(uint32(to.At.Port()))
	for range o.Senders + o.Bulk + o.Rivals {
		h, err := start(o, received)
		if err != nil {
			return nil, err
		}
		dialled := make(chan error)
		h.Call(func() { h.Dial(to, func(_ *machine.Peer, err error) { dialled <- err }) })
		if err := <-dialled; err != nil {
			return nil, err
		}
		if in, out := (sender{h, <-h.joined}), (sender{hub, <-hub.joined}); o.Upload {
			senders = append(senders, out)
		} else {
			senders = append(senders, in)
		}
	}
	return senders, nil
}

func run(o options) error {
	l, err := openLink(o)
	if err != nil {
		return err
	}
	var bulkBytes, rivalBytes atomic.Int64
	counts, complete := sync.Map{}, make(chan struct{}, 1)
	senders, err := connect(o, l, func(m wire.Message) {
		if chunk, ok := m.(*wire.Chunk); !ok {
			bulkBytes.Add(int64(wire.Size(m)))
		} else if chunk.Block == rival.Block {
			rivalBytes.Add(int64(wire.Size(m)))
		} else if count, _ := counts.LoadOrStore(chunk.Block, new(atomic.Int32)); count.(*atomic.Int32).Add(1) == coding.Needed {
			complete <- struct{}{}
		}
	})
	if err != nil {
		return err
	}
	for i, h := range senders[o.Senders:] {
		var m wire.Message = answer
		if i >= o.Bulk {
			m = rival
		}
		h.Call(func() { h.pour(m) })
	}
	blocks(o, o.For/4, senders[:o.Senders], complete)
	bulkBytes.Store(0)
	rivalBytes.Store(0)
	l.arrived.Store(0)
	began := time.Now()
	if took := blocks(o, o.For, senders[:o.Senders], complete); len(took) > 0 {
		slices.Sort(took)
		fmt.Printf("blocks: p50 %d ms, p90 %d ms, worst %d ms; ", took[len(took)/2], took[len(took)*9/10], took[len(took)-1])
	}
	megabits := func(bytes int64) float64 { return float64(bytes) * 8 / 1e6 / time.Since(began).Seconds() }
	if o.Rivals > 0 {
		fmt.Printf("rivals %.1f Mbit/s; ", megabits(rivalBytes.Load()))
	}
	fmt.Printf("bulk %.1f Mbit/s; all IP packets %.2f Mbit/s\n", megabits(bulkBytes.Load()), megabits(l.arrived.Load()))
	return nil
}

// blocks lists how many milliseconds the chunks that rebuild each block took.
func blocks(o options, period time.Duration, senders []sender, complete chan struct{}) (took []int64) {
	for range period / interval {
		began, m := time.Now(), &wire.Chunk{Chunk: fullChunk}
		if rand.Read(m.Block[:]); len(senders) > 0 {
			for _, h := range senders { // as a header goes before its chunks
				h.Call(func() { h.Send(h.peer, announcement) })
			}
			time.Sleep(headerLead)
			began := time.Now()
			for c := range o.Chunks {
				h := senders[c%len(senders)]
				h.Call(func() { h.Send(h.peer, m) })
			}
			<-complete
			took = append(took, time.Since(began).Milliseconds())
		}
		time.Sleep(time.Until(began.Add(interval)))
	}
	return took
}

var (
	announcement  = &wire.Announce{Header: refchain.NewNetwork(1).Genesis.Block().Header}
	fullChunk, _  = coding.NewChunk(0, make([]byte, coding.MaxChunkBytes), make([]byte, coding.ProofBytes))
	smallChunk, _ = coding.NewChunk(0, make([]byte, 800), make([]byte, coding.ProofBytes))
	rival         = &wire.Chunk{Chunk: smallChunk} // which keeps to the stream
	answer        = &wire.Snapshot{Chunk: make([]byte, 256<<10)}
)

// pour keeps a message's lane from running dry.
func (h sender) pour(m wire.Message) {
	for range (4<<20 - h.Queued(h.peer, m.Kind().Lane())) / wire.Size(m) {
		h.Send(h.peer, m)
	}
	h.After(5*time.Millisecond, func() { h.pour(m) })
}
