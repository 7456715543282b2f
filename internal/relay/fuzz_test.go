package relay_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// stock is all that the sequencer has signed, and some forgeries of it. It is made
// once, so that an input costs no signing and no coding.
type stock struct {
	start    *chain.Header
	blocks   []*block
	segments []*segment.Segment
	forged   []wire.Message
}

func newStock(t testing.TB) *stock {
	w, s := newWorld(t), new(stock)
	w.now = epoch.Add(-time.Hour)
	s.blocks = append(s.blocks, w.sign(tiny))
	w.now = epoch
	s.start = w.sign().Header
	s.blocks = append(s.blocks, w.sign(tiny), w.sign(tiny, tiny, tiny), w.sign(), w.sign(large))
	w.tip = s.start
	s.blocks = append(s.blocks, w.sign(tiny, tiny))
	for _, b := range s.blocks {
		s.segments = append(s.segments, b.segments...)
	}
	// The sequencer contradicts itself: a twin, a stray index, and an attempt on two parents.
	first := s.blocks[1].segments[0].ID
	s.segments = append(s.segments,
		w.signSegment(s.start, first, w.content(tiny)),
		w.signSegment(s.start, segment.ID{Attempt: first.Attempt, Index: 9}, w.content(tiny)),
		w.signSegment(w.tip, segment.ID{Attempt: first.Attempt, Index: 1}, w.content(tiny)))
	s.forged = []wire.Message{altered(s.segments[1].Chunk(0), 250), &wire.Announce{Header: forged(s.blocks[2].Header)}}
	return s
}

// script is a fuzzer's input, read as steps.
type script []byte

func (s *script) next() int {
	if len(*s) == 0 {
		return 0
	}
	b := (*s)[0]
	*s = (*s)[1:]
	return int(b)
}

// set is a run of stripes, which may wrap around.
func (s *script) set() (set segment.Set) {
	first := s.next()
	for i := range s.next() % (segment.Chunks + 1) {
		set |= segment.Only((first + i) % segment.Chunks)
	}
	return set
}

func choose[T any](s *script, from []T) T { return from[s.next()%len(from)] }

// neighbour is a peer that the fuzzer plays, with an account of what has passed.
type neighbour struct {
	*end
	serial    uint32
	subscribe uint32 // the serial of the node's latest
	asked     segment.Set
	forger    bool
	chunks    map[*segment.Chunk]int // how often it was sent each
}

// trial is one run of a script.
type trial struct {
	*node
	*stock
	neighbours   []*neighbour
	gone         []*neighbour
	steps        int
	controlBytes int // that the node has sent
}

func (tr *trial) connect(outbound bool) *neighbour {
	p := &neighbour{chunks: map[*segment.Chunk]int{}}
	p.end = tr.join(outbound, func(m wire.Message) {
		switch m := m.(type) {
		case *wire.Chunk:
			p.chunks[m.Chunk]++
			return
		case *wire.Subscribe:
			p.subscribe, p.asked = m.Serial, m.Stripes
		}
		tr.controlBytes += wire.Size(m)
	})
	return p
}

// nextSerial is mostly in order.
func (p *neighbour) nextSerial(s *script) uint32 {
	p.serial++
	return p.serial - uint32(max(s.next()-240, 0))
}

func (tr *trial) segmentID(s *script) segment.ID {
	if i := s.next(); i >= 200 {
		return segment.ID{Attempt: uint64(tr.steps), Index: uint16(i << 8)}
	}
	return choose(s, tr.segments).ID
}

func (tr *trial) step(s *script) {
	tr.steps++
	i := s.next() % len(tr.neighbours)
	p := tr.neighbours[i]
	say := func(m wire.Message) { tr.hear(p.end, m) }
	switch s.next() % 20 {
	case 0, 1:
		sent := choose(s, tr.segments)
		for stripe := range s.set().Stripes() {
			say(&wire.Chunk{Chunk: sent.Chunk(stripe)})
		}
	case 2:
		sent := choose(s, tr.segments)
		for stripe := range p.asked.Stripes() {
			say(&wire.Chunk{Chunk: sent.Chunk(stripe)})
		}
	case 3:
		say(&wire.Announce{Header: choose(s, tr.stock.blocks).Header})
	case 4, 5:
		m := &wire.Offer{Serial: p.nextSerial(s), Weight: uint64(s.next() % 8), Whole: wire.Delay(s.next())}
		m.UploadKbps, m.Load, m.Spare, m.Following = 1<<(s.next()%33)-1, uint16(s.next()*257), uint8(s.next()), s.next() < 200
		times := []int64{0, 0, 0, 0, 50, -50, 3000, -3_600_000, math.MinInt64, math.MaxInt64}
		m.ClockMs, m.BaseMs = tr.w.now.UnixMilli()+choose(s, times), choose(s, times)
		for stripe := range s.set().Stripes() {
			m.Ready[stripe] = m.Whole
		}
		say(m)
	case 6:
		say(&wire.Subscribe{Serial: p.nextSerial(s), Stripes: s.set(), NoHeaders: s.next() < 100, Since: tr.segmentID(s)})
	case 7:
		say(&wire.Grant{Serial: p.nextSerial(s), Subscribe: p.subscribe, Stripes: p.asked})
	case 8:
		say(&wire.Grant{Serial: p.nextSerial(s), Subscribe: uint32(s.next()), Stripes: s.set()})
	case 9:
		say(&wire.Pull{Segment: tr.segmentID(s), Stripes: s.set(), Count: uint8(s.next())})
	case 10:
		say(choose(s, []wire.Message{&wire.Done{Segment: tr.segmentID(s)}, &wire.Decline{Segment: tr.segmentID(s)}, &wire.WantHeader{}}))
	case 11:
		if !p.forger { // since its ban would end the connection
			p.forger = true
			say(choose(s, tr.forged))
		}
	case 12:
		tr.drop(p.end)
		tr.gone = append(tr.gone, p)
		tr.neighbours[i] = tr.connect(s.next() < 128)
	case 13:
		h := choose(s, tr.stock.blocks).Header
		tr.OfferHeaders(h)
		if !tr.Deliver(h) || s.next() < 50 {
			tr.save(h)
		}
	case 14:
		tr.Follow(s.next() < 200)
	case 15:
		tr.link.Up, tr.link.Down = float64(int(1e4)<<(s.next()%16)), float64(int(1e5)<<(s.next()%12))
		tr.link.DownBusy, tr.link.UpBacklog, p.peer.Stalled = s.next() < 80, time.Duration(s.next())*4*ms, s.next() < 40
	case 16:
		if b := choose(s, tr.stock.blocks); s.next() < 60 && !tr.has(b) {
			tr.publish(b)
		}
	default:
		tr.w.run(time.Duration(s.next()) * 2 * ms)
	}
}

// FuzzRelay plays neighbours that say anything, among changes in the node around the
// relay. The harness also checks all that the relay gives to its chain.
func FuzzRelay(f *testing.F) {
	const (
		neighbours = 5
		maxSteps   = 60
		// The relay's own state: some for itself, for each peer and for each segment that it knows of.
		maxFootprint = 128 << 10
		// What it sends besides chunks, to all neighbours together.
		bytesPerStep, bytesPerSecond = 400, 1000 * neighbours
	)
	stock, seeds := newStock(f), rand.NewChaCha8([32]byte{})
	for range 200 {
		seed := make([]byte, 5*maxSteps)
		seeds.Read(seed)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		w := newWorld(t)
		w.tip = stock.start
		tr := &trial{node: w.newNode(), stock: stock}
		for i := range neighbours {
			tr.neighbours = append(tr.neighbours, tr.connect(i%2 == 0))
		}
		for s := script(input); len(s) > 0 && tr.steps < maxSteps; {
			tr.step(&s)
		}
		w.run(2 * flight)
		if limit := tr.steps*bytesPerStep + int((1+w.now.Sub(epoch).Seconds())*bytesPerSecond); tr.controlBytes > limit {
			t.Errorf("it sent %d bytes besides chunks, in %d steps and %v", tr.controlBytes, tr.steps, w.now.Sub(epoch))
		}
		if held := footprintOf(tr.Relay); held.bytes > maxFootprint {
			t.Errorf("it holds %d bytes besides what the sequencer signed", held.bytes)
		}
		for _, p := range slices.Concat(tr.neighbours, tr.gone) {
			tr.checkAccount(p)
		}
		tr.checkEnd()
	})
}

func (tr *trial) checkAccount(p *neighbour) {
	if p.lies > 0 && !p.forger {
		tr.w.Error("a peer was banned that sent only what the sequencer signed")
	}
	for c, times := range p.chunks {
		if c.Verify(keys.Genesis) != nil || times > 2 { // once pushed, and once on request
			tr.w.Errorf("a chunk was sent to a peer %d times; its signature: %v", times, c.Verify(keys.Genesis))
		}
	}
}

// checkEnd lets the neighbours leave and time pass. The relay must then claim no
// block, and hold on to no segment and no peer.
func (tr *trial) checkEnd() {
	for _, p := range tr.neighbours {
		tr.drop(p.end)
	}
	for range 3 {
		tr.w.now = tr.w.now.Add(2 * time.Minute) // as if the process had been paused
		tr.w.run(300 * ms)
	}
	if held := footprintOf(tr.Relay); held.segments > 0 || held.peers > 0 {
		tr.w.Errorf("in the end it still points to %d parts of segments and %d peers", held.segments, held.peers)
	}
	if status := tr.Status(); status.Subscribed > 0 || status.Granted > 0 {
		tr.w.Errorf("with no peers it has %+v", status)
	}
	for _, b := range tr.stock.blocks {
		if tr.Deliver(b.Header) {
			tr.w.Errorf("block %s is left to the relay for good", b.Header.Ref())
		}
	}
}

// footprint is what can be reached from a relay without passing through an interface
// or a function, whatever its fields are called.
type footprint struct {
	bytes           int // of its own types and of messages
	segments, peers int // pointers to those, which are not followed
	seen            map[uintptr]bool
}

func footprintOf(r any) footprint {
	f := footprint{seen: map[uintptr]bool{}}
	f.walk(reflect.ValueOf(r))
	return f
}

func (f *footprint) walk(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() && !f.seen[v.Pointer()] {
			f.seen[v.Pointer()] = true
			f.follow(v.Elem())
		}
	case reflect.Struct:
		for i := range v.NumField() {
			f.walk(v.Field(i))
		}
	case reflect.Slice:
		f.bytes += v.Cap() * int(v.Type().Elem().Size())
		fallthrough
	case reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() > reflect.Complex128; i++ {
			f.walk(v.Index(i))
		}
	case reflect.Map:
		f.bytes += v.Len() * int(v.Type().Key().Size()+v.Type().Elem().Size())
		for entry := v.MapRange(); entry.Next(); {
			f.walk(entry.Key())
			f.walk(entry.Value())
		}
	}
}

func (f *footprint) follow(v reflect.Value) {
	switch path := v.Type().PkgPath(); {
	case strings.HasSuffix(path, "/segment"):
		f.segments++
	case strings.HasSuffix(path, "/machine"):
		f.peers++
	case path == "" || strings.HasSuffix(path, "/relay") || strings.HasSuffix(path, "/wire"):
		f.bytes += int(v.Type().Size())
		f.walk(v)
	}
}
