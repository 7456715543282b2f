package datagram

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// note is a message of which each class has a kind.
type note struct {
	class  Class
	Number uint64
	Data   []byte
}

var noteKinds = [...]wire.Kind{Control: 31, Tip: 200, History: 201}

func (m *note) Kind() wire.Kind { return noteKinds[m.class] }

func (m *note) Fields(c *wire.Codec) {
	wire.Uint(c, 1, &m.Number)
	c.Bytes(2, &m.Data, 1<<20)
}

func init() {
	for class := range Signal {
		wire.Register(wire.Spec{Name: "note", Stream: wire.Stream(class), MaxBytes: 2 << 20, New: func() wire.Message { return &note{class: class} }})
	}
}

var noise = func() []byte {
	b := make([]byte, 1<<20+256)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// newNote has data that depends on its number, so that a receiver can check it.
func newNote(class Class, number uint64, size int) *note {
	return &note{class, number, noise[number%256:][:size]}
}

const (
	oneWay     = 20 * time.Millisecond
	chunkBytes = 8300
)

// world runs nodes in virtual time, with real bytes between them and no limit on rates.
type world struct {
	testing.TB
	now    time.Duration
	stall  time.Duration // that the present turn has taken so far
	rand   *rand.Rand
	events []event
	nodes  []*Node
}

type event struct {
	at time.Duration
	do func()
}

func newWorld(t testing.TB) *world { return &world{TB: t, rand: rand.New(rand.NewPCG(1, 2))} }

func (w *world) after(d time.Duration, do func()) {
	at := w.now + max(d, 0)
	i, _ := slices.BinarySearchFunc(w.events, at+1, func(e event, at time.Duration) int { return cmp.Compare(e.at, at) })
	w.events = slices.Insert(w.events, i, event{at, do})
}

func (w *world) flush() {
	for _, n := range w.nodes {
		n.Flush(func() time.Duration { return w.now + w.stall })
		w.now, w.stall = w.now+w.stall, 0
	}
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for w.flush(); len(w.events) > 0 && w.events[0].at <= end; w.flush() {
		e := w.events[0]
		w.events, w.now = w.events[1:], max(w.now, e.at)
		e.do()
	}
	w.now = max(w.now, end)
}

func (w *world) newNode() *Node {
	n := NewNode(w.now, w.rand, func(at time.Duration) { w.after(at-w.now, func() {}) })
	w.nodes = append(w.nodes, n)
	return n
}

// end is one end of a connection.
type end struct {
	*Link
	world   *world
	far     *end
	peer    machine.Peer
	encoder Encoder
	sealer  *Sealer
	opener  *Opener

	// fate gives the extra delay of each copy of a datagram that arrives.
	fate   func(r *Run) []time.Duration
	tamper func(r *Run)
	stuck  bool // its stream takes nothing

	streamDelay time.Duration

	got                [Signal][]uint64
	datagrams, tunnels int // that it has sent
	bytes              int
}

var arrives = []time.Duration{0}

func (w *world) connect(from, to *Node, udp bool) (a, b *end) {
	a, b = &end{world: w}, &end{world: w}
	a.far, b.far = b, a
	for i, e := range []*end{a, b} {
		secret := [SecretBytes]byte{byte(i), 1, 2, 3, 4, 5}
		e.sealer, e.far.opener = NewSealer(secret), NewOpener(secret)
		e.peer.RTT = 2 * oneWay
		e.fate = func(*Run) []time.Duration { return arrives }
	}
	a.Link, b.Link = from.NewLink(w.now, a, &a.peer, udp), to.NewLink(w.now, b, &b.peer, udp)
	return a, b
}

// pair returns a link on which a has the whole of b's downlink, and both have tried the path.
func pair(t testing.TB, udp bool) (w *world, a, b *end) {
	w = newWorld(t)
	a, b = w.connect(w.newNode(), w.newNode(), udp)
	b.Allot(1)
	w.run(time.Second)
	a.datagrams, a.tunnels, a.bytes, b.datagrams, b.tunnels, b.bytes = 0, 0, 0, 0, 0, 0
	return w, a, b
}

func (e *end) send(class Class, number uint64, size int) {
	m := newNote(class, number, size)
	switch class {
	case Control:
		e.SendControl(m, wire.Size(m))
	case Tip:
		e.Push(e.world.now, m, wire.Size(m), 0)
	default:
		e.SendHistory(e.world.now, m, wire.Size(m))
	}
}

func (e *end) Transmit(r *Run) bool {
	if e.tamper != nil {
		e.tamper(r)
	}
	if r.Tunnelled {
		e.tunnels++
		e.Stream(e.encoder.Tunnel(r))
		return true
	}
	sealed := e.encoder.AppendSealed(nil, r, e.sealer)
	if len(sealed) != r.Datagrams()*r.DatagramBytes() || r.DatagramBytes() > largeDatagram {
		e.world.Fatalf("%d bytes for %+v", len(sealed), r)
	}
	for packet := range slices.Chunk(sealed, r.DatagramBytes()) {
		e.datagrams++
		e.bytes += len(packet) + UDPBytes
		for _, late := range e.fate(r) {
			e.world.after(e.world.stall+oneWay+late, func() { e.far.open(bytes.Clone(packet)) })
		}
	}
	return true
}

func (e *end) Stream(m wire.Message) {
	encoded := wire.Append(nil, m)
	e.world.after(oneWay+e.streamDelay, func() {
		m, err := wire.Decode(encoded)
		if err != nil {
			e.world.Fatal(err)
		}
		if t, ok := m.(*wire.Tunnel); ok {
			e.far.opener.Follow(t.Seq)
			e.far.deliver(e.far.ReceiveTunnel(e.world.now, t, nil))
		} else {
			e.far.check(m, 0)
		}
	})
}

func (e *end) TunnelBacklog() int {
	if e.stuck {
		return 1 << 20
	}
	return 0
}

func (e *end) open(packet []byte) {
	seq, plain, ok := e.opener.Open(packet)
	if !ok {
		e.world.Fatal("a datagram did not open")
	}
	r, content, ok := Parse(seq, plain)
	if !ok {
		e.world.Fatalf("%x did not parse", plain)
	}
	e.deliver(e.Receive(e.world.now, e.world.now, &r, content, nil))
}

func (e *end) deliver(deliveries []Delivery) {
	for _, d := range deliveries {
		if d.Class == History {
			e.Handled(d)
		}
		if err := d.Decode(e.check); err != nil {
			e.world.Fatal(err)
		}
	}
}

func (e *end) check(m wire.Message, _ int) {
	n := m.(*note)
	if !bytes.Equal(n.Data, newNote(n.class, n.Number, len(n.Data)).Data) {
		e.world.Fatalf("message %d was changed", n.Number)
	}
	e.got[n.class] = append(e.got[n.class], n.Number)
}

// hasAll fails unless each of the first count messages of a class has come once.
func (e *end) hasAll(class Class, count int) {
	e.world.Helper()
	got := e.got[class]
	if class != History {
		got = slices.Sorted(slices.Values(got))
	}
	for i, number := range got {
		if number != uint64(i) {
			e.world.Fatalf("class %d: message %d came where %d should have", class, number, i)
		}
	}
	if len(got) != count {
		e.world.Fatalf("class %d: %d of %d messages came", class, len(got), count)
	}
}

func lost(*Run) []time.Duration { return nil }

// chaos loses, delays and duplicates each a share of all datagrams.
func (w *world) chaos(share float64) func(*Run) []time.Duration {
	return func(*Run) []time.Duration {
		switch chance := w.rand.Float64(); {
		case chance < share:
			return nil
		case chance < 2*share:
			return []time.Duration{10 * time.Millisecond}
		case chance < 3*share:
			return []time.Duration{0, 300 * time.Millisecond}
		default:
			return arrives
		}
	}
}
