package node

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.uber.org/goleak"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var (
	keys     = refchain.NewNetwork(1)
	loopback = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
)

func config(fs vfs.FS) Config {
	return seams.With(Config{Genesis: keys.Genesis, DataDir: "/var/tessel", Listen: "/ip4/127.0.0.1/udp/0/quic-v1", RPC: "127.0.0.1:0", AllowNet: loopback}, seams.Seams{FS: fs})
}

func run(t *testing.T, cfg Config) *Node {
	t.Helper()
	n, err := Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

func child(parent *chain.Header) *chain.Block {
	diff := chain.NewDiff(nil)
	b, _ := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: parent, Body: chain.NewBody(nil, diff), Diff: diff})
	return b.Block
}

func (n *Node) head() *chain.Header { return n.core.Stages.View().Status().Head }

func await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for " + what)
		}
	}
}

// extend adds a block at one node, and waits until others have it too.
func extend(t *testing.T, nodes ...*Node) *chain.Header {
	t.Helper()
	b := child(nodes[0].head())
	if err := nodes[0].SubmitBlock(t.Context(), b); err != nil {
		t.Fatal(err)
	}
	for _, n := range nodes {
		await(t, "the block", func() bool { return n.head().Hash() == b.Header.Hash() })
	}
	return b.Header
}

func TestAPowerCutJustAfterTheFirstStartKeepsTheIdentityAndTheHead(t *testing.T) {
	fs := vfs.NewCrashableMem()
	first := run(t, config(fs))
	head := extend(t, first)
	again := run(t, config(fs.CrashClone(vfs.CrashCloneCfg{})))
	if again.network.Self().ID != first.network.Self().ID || again.head().Hash() != head.Hash() {
		t.Fatalf("it came back as %s at %s", again.network.Self().ID.String(), again.head().Ref())
	}
}

func TestADamagedIdentityIsSetAsideAndTheNodeKeepsItsHead(t *testing.T) {
	for _, text := range []string{"", "0x12"} {
		fs := vfs.NewMem()
		cfg := config(fs)
		first := run(t, cfg)
		head := extend(t, first)
		first.Close()
		key := file{fs, cfg.DataDir, keyFile}
		if err := key.Save([]byte(text)); err != nil {
			t.Fatal(err)
		}
		if again := run(t, cfg); again.head().Hash() != head.Hash() {
			t.Errorf("it came back at %s", again.head().Ref())
		}
		key.name += ".damaged"
		if kept, err := key.Load(); kept == nil || string(kept) != text {
			t.Errorf("what was kept is %q: %v", kept, err)
		}
	}
}

func TestAFailedDiskStopsTheNodeAndCloseSaysWhy(t *testing.T) {
	var full atomic.Bool
	n := run(t, config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))))
	head := extend(t, n)
	full.Store(true)
	n.SubmitBlock(t.Context(), child(head))
	<-n.Done()
	if err := n.SubmitBlock(t.Context(), child(head)); !errors.Is(err, ErrStopped) || n.head().Hash() != head.Hash() {
		t.Errorf("after the failure it is at %s, and a block gets %v", n.head().Ref(), err)
	}
	if err := n.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("it stopped with %v", err)
	}
}

func TestAFailedStartLeavesNothingLockedOrListening(t *testing.T) {
	taken, cfg := run(t, config(vfs.NewMem())), config(vfs.NewMem())
	clash := cfg
	clash.Listen, _, _ = strings.Cut(taken.Addresses()[0], "/p2p/")
	if _, err := Start(clash); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatal(err)
	}
	run(t, cfg)
}

func TestOnlyWhatWasSignedCanBeSubmitted(t *testing.T) {
	n, other := run(t, config(vfs.NewMem())), refchain.NewNetwork(2)
	good := child(n.head())
	for name, err := range map[string]error{
		"another key":          n.SubmitBlock(t.Context(), &chain.Block{Header: good.Header.Fields.Sign(other.SequencerKey), Body: good.Body, Diff: good.Diff}),
		"another body":         n.SubmitBlock(t.Context(), &chain.Block{Header: good.Header, Body: chain.BodyOf(nil), Diff: good.Diff}),
		"a forged certificate": n.SubmitCertificate(t.Context(), chain.SignCertificate(keys.Genesis.Network(), good.Header.Ref(), other.FinalityKey)),
	} {
		if !errors.Is(err, chain.ErrMismatch) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestANodeWithoutUDPFollowsOneThatHasIt(t *testing.T) {
	testmark.Slow(t)
	source, cfg := run(t, config(vfs.NewMem())), config(vfs.NewMem())
	cfg.NoUDP, cfg.Bootstrap = true, source.Addresses()[:1]
	follower := run(t, cfg)
	for range 3 {
		extend(t, source, follower)
	}
}

// vandal says hello, and then sends every kind of message with random fields.
type vandal struct {
	machine.Env
	gone    chan struct{}
	patient bool
}

// noise is a message of any kind, with small numbers where it may expect them.
type noise struct {
	kind   wire.Kind
	fields [4]uint64
}

func (m *noise) Kind() wire.Kind { return m.kind }

func (m *noise) Fields(c *wire.Codec) {
	for i := range m.fields {
		wire.Uint(c, wire.Number(i+1), &m.fields[i])
	}
}

func (v vandal) Connected(p *machine.Peer) {
	v.Send(p, &wire.Hello{Network: keys.Genesis.Block().Header.Hash(), Purpose: wire.ForRandom, ListenPort: 1})
}

func (v vandal) Received(p *machine.Peer, m wire.Message) {
	// Half flood at once, and half when a status shows that they have been admitted.
	hello, ok := m.(*wire.Hello)
	if ok {
		v.Send(p, &wire.Pong{Echo: hello.Nonce})
	}
	if (ok && v.patient) || (!ok && (!v.patient || m.Kind() != wire.KindStatus)) {
		return
	}
	for sent := 0; sent < 500; {
		m := &noise{kind: wire.Kind(rand.N(64))}
		m.fields[rand.N(4)] = rand.N[uint64](300)
		if _, err := wire.Decode(wire.Append(nil, m)); err == nil && m.kind != wire.KindGoodbye && m.kind != wire.KindHello {
			v.Send(p, m)
			sent++
		}
	}
	v.Send(p, &noise{kind: wire.KindAnnounce}) // which does not decode
	v.After(50*time.Millisecond, func() { v.Close(p) })
}

func (vandal) Garbled(*machine.Peer, error) {}
func (v vandal) Disconnected(*machine.Peer) { close(v.gone) }

func vandalise(t *testing.T, victim *Node, from netip.Addr) {
	_, key, _ := ed25519.GenerateKey(nil)
	network, err := p2p.Listen(p2p.Config{Key: key, Listen: netip.AddrPortFrom(from, 0), Allow: loopback, NoTCP: true, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Error(err)
		return
	}
	defer network.Shutdown()
	v := vandal{network, make(chan struct{}), from.As4()[2]%2 == 0}
	network.Start(func(machine.Env) machine.Machine {
		network.Dial(victim.network.Self(), func(_ *machine.Peer, err error) {
			if err != nil {
				close(v.gone)
			}
		})
		return v
	})
	<-v.gone
}

// census counts the connections that something still refers to.
type census struct {
	machine.Machine
	held *atomic.Int64
}

func (c census) Connected(p *machine.Peer) {
	c.held.Add(1)
	runtime.AddCleanup(p, func(held *atomic.Int64) { held.Add(-1) }, c.held)
	c.Machine.Connected(p)
}

type countingWriter struct{ lines atomic.Int64 }

func (w *countingWriter) Write(b []byte) (int, error) {
	w.lines.Add(int64(bytes.Count(b, []byte("\n"))))
	return len(b), nil
}

func heapBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestAFloodOfVandalsLeavesLogMemoryAndGoroutinesBounded(t *testing.T) {
	testmark.Slow(t)
	const waves, width = 25, 12
	source, cfg, log := run(t, config(vfs.NewMem())), config(vfs.NewMem()), new(countingWriter)
	cfg.Bootstrap, cfg.Log = source.Addresses()[:1], slog.New(slog.NewTextHandler(log, nil))
	held := new(atomic.Int64)
	seams.Of(&cfg).Machine = func(env machine.Env, policies func(machine.Env) machine.Machine) machine.Machine {
		return census{policies(env), held}
	}
	victim := run(t, cfg)
	extend(t, source, victim)
	goroutines, heap := runtime.NumGoroutine(), heapBytes()
	// How much of a vandal's flood is read before the node hangs up is a matter of scheduling.
	// So further waves come until enough has arrived, while the bounds stay those of the first.
	arrived := func() bool { return victim.network.Traffic().Received["ping"].Messages >= waves*width }
	for wave := 0; wave < waves || (wave < 3*waves && !arrived()); wave++ {
		done := make(chan struct{})
		for i := range width {
			go func() {
				vandalise(t, victim, netip.AddrFrom4([4]byte{127, byte(1 + wave), byte(i), 1}))
				done <- struct{}{}
			}()
		}
		extend(t, source, victim)
		for range width {
			<-done
		}
	}
	if pings := victim.network.Traffic().Received["ping"].Messages; pings < waves*width {
		t.Fatalf("the flood did not arrive: %d pings", pings)
	}
	// It goes on dialling the addresses that they left, to fill its empty slots.
	const mostDials, goroutinesPerDial = 64, 6 // ours, two of the host, and three of QUIC
	stacks := make([]byte, 1<<20)
	await(t, "its goroutines to end", func() bool {
		dials := bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("(*quicPorts).Dial("))
		return runtime.NumGoroutine() < goroutines+20+min(dials, mostDials)*goroutinesPerDial
	})
	await(t, "its memory to be freed", func() bool { return heapBytes() < heap+8<<20 })
	await(t, "the vandals to be forgotten", func() bool { runtime.GC(); return held.Load() < waves*width/5 })
	if lines := log.lines.Load(); lines > waves*width/5 {
		t.Errorf("%d vandals caused %d lines of log", waves*width, lines)
	}
}
