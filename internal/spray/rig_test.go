package spray

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	oneWay    = 50 * time.Millisecond
	fullBytes = 16_570 // a full chunk's message
)

// blob passes for a chunk unless it has another kind, and is its own encoding.
type blob struct {
	bytes []byte
	kind  wire.Kind
}

func (b *blob) Kind() wire.Kind  { return cmp.Or(b.kind, wire.KindChunk) }
func (*blob) Fields(*wire.Codec) {}

// rig joins two links by a path that carries real datagrams.
type rig struct {
	t        testing.TB
	now      time.Duration
	events   []event
	rand     *rand.Rand
	from, to *end
}

type event struct {
	at  time.Duration
	run func()
}

type end struct {
	*rig
	Node
	link *Link
	far  *end
	key  Key // of what it sends

	// delays says, for each copy of a datagram that arrives, how late it is.
	delays func(datagram []byte) []time.Duration
	full   bool // its socket has no room

	datagrams, bytes int
	got              [][]byte
	gotAt            time.Duration
	streamed         [][]byte
}

func onTime([]byte) []time.Duration { return []time.Duration{0} }

func dropping(lost func(datagram []byte) bool) func([]byte) []time.Duration {
	return func(d []byte) []time.Duration {
		if lost(d) {
			return nil
		}
		return onTime(d)
	}
}

func isPiece(datagram []byte) bool { return datagram[headerBytes-1] < pollType }

func newRig(t testing.TB) *rig {
	r := &rig{t: t, rand: rand.New(rand.NewPCG(1, 2))}
	r.from = &end{rig: r, key: NewKey([SecretBytes]byte{1, 9: 1}), delays: onTime}
	r.to = &end{rig: r, key: NewKey([SecretBytes]byte{2, 9: 2}), delays: onTime, far: r.from}
	r.from.far = r.to
	r.from.link, r.to.link = r.from.NewLink(r.from, 0), r.to.NewLink(r.to, 0)
	return r
}

// openRig has tried its path, and counts from there.
func openRig(t testing.TB) *rig {
	r := newRig(t)
	r.from.link.Send(0, &wire.Announce{}, 300)
	r.run(time.Second)
	r.from.datagrams, r.from.bytes, r.to.datagrams = 0, 0, 0
	return r
}

func (r *rig) at(at time.Duration, run func()) {
	i, _ := slices.BinarySearchFunc(r.events, at+1, func(e event, at time.Duration) int { return cmp.Compare(e.at, at) })
	r.events = slices.Insert(r.events, i, event{at, run})
}

func (r *rig) run(d time.Duration) {
	until := r.now + d
	for len(r.events) > 0 && r.events[0].at <= until {
		e := r.events[0]
		r.events, r.now = r.events[1:], max(r.now, e.at)
		e.run()
	}
	r.now = until
}

// send offers so many new chunks, and returns them.
func (r *rig) send(count, size int) [][]byte { return r.sendKind(wire.KindChunk, count, size) }

func (r *rig) notify() [][]byte { return r.sendKind(wire.KindAnnounce, 1, 300) }

func (r *rig) sendKind(kind wire.Kind, count, size int) (sent [][]byte) {
	for range count {
		m := &blob{make([]byte, size), kind}
		rand.NewChaCha8([32]byte{byte(r.rand.Uint32()), byte(r.rand.Uint32()), byte(r.rand.Uint32()), byte(r.rand.Uint32())}).Read(m.bytes)
		if sent = append(sent, m.bytes); !r.from.link.Send(r.now, m, size) {
			r.from.Stream(m)
		}
	}
	return sent
}

// wantOnce checks that just these messages have come, by one way or the other.
func (r *rig) wantOnce(sent [][]byte) {
	r.t.Helper()
	got := slices.SortedFunc(slices.Values(slices.Concat(r.to.got, r.from.streamed)), bytes.Compare)
	if !slices.EqualFunc(got, slices.SortedFunc(slices.Values(sent), bytes.Compare), bytes.Equal) {
		r.t.Fatalf("of %d messages, %d came in datagrams and %d by the stream, or some differ", len(sent), len(r.to.got), len(r.from.streamed))
	}
}

func (e *end) write(datagram []byte) {
	e.datagrams, e.bytes = e.datagrams+1, e.bytes+len(datagram)
	for _, late := range e.delays(datagram) {
		packet := bytes.Clone(datagram)
		e.at(e.now+oneWay+late, func() {
			if d, ok := e.key.Open(packet); ok {
				if m := e.far.link.Receive(e.now, d); m != nil {
					e.far.got, e.far.gotAt = append(e.far.got, m), e.now
				}
			}
		})
	}
}

func (e *end) SendPieces(b Batch, m wire.Message) bool {
	if e.full {
		return false
	}
	for datagram := range slices.Chunk(e.key.AppendPieces(nil, b, m.(*blob).bytes), b.DatagramBytes()) {
		e.write(datagram)
	}
	return true
}

func (e *end) SendPoll(serial uint32, bytes int) { e.write(e.key.AppendPoll(nil, serial, bytes)) }
func (e *end) SendReport(r Report)               { e.write(e.key.AppendReport(nil, r)) }
func (e *end) Stream(m wire.Message)             { e.streamed = append(e.streamed, m.(*blob).bytes) }
func (e *end) WakeAt(at time.Duration)           { e.at(at, func() { e.link.Wake(e.now) }) }
func (e *end) Overflowed(int)                    {}
func (e *end) RTT() time.Duration                { return 2 * oneWay }
