package datagram

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// hub is a node whose peers share its uplink, which has a long queue.
type hub struct {
	*world
	node      *Node
	rate      float64
	busyUntil time.Duration
	honest    []*end // the hub's ends
	liars     []*end
	number    uint64
	priority  uint64 // of the blocks
}

func newHub(t testing.TB, rate float64, honest, liars int) *hub {
	h := &hub{world: newWorld(t), rate: rate}
	h.node = h.newNode()
	for i := range honest + liars {
		near, far := h.connect(h.node, h.newNode(), true)
		near.fate = h.cross
		far.Allot(0.25)
		if i < honest {
			near.peer.Outbound = true
			h.honest = append(h.honest, near)
		} else {
			h.liars = append(h.liars, near)
		}
	}
	h.run(time.Second)
	return h
}

func (h *hub) cross(r *Run) []time.Duration {
	h.busyUntil = max(h.busyUntil, h.now) + congestion.Time(float64(r.DatagramBytes()+UDPBytes), h.rate)
	return []time.Duration{h.busyUntil - h.now}
}

// block pushes chunks to the honest peers in turn, and returns how long they took.
func (h *hub) block(chunks int) time.Duration {
	arrived := func() (count int) {
		for _, e := range h.honest {
			count += len(e.far.got[Tip])
		}
		return count
	}
	start, want := h.now, arrived()+chunks
	for i := range chunks {
		h.number++
		m := newNote(Tip, h.number, chunkBytes)
		h.honest[i%len(h.honest)].Push(h.now, m, wire.Size(m), h.priority)
	}
	for arrived() < want && h.now-start < MaxAge {
		h.run(5 * time.Millisecond)
	}
	return h.now - start
}

// Between blocks the node sends only to whoever asks for history, so liars are its only witnesses.
func TestPeersThatDialledANodeCannotLowerItsUplink(t *testing.T) {
	testmark.Slow(t)
	const rate, chunks = 100e6 / 8, 152
	for name, lie := range map[string]func(r *Report, since time.Duration){
		"a queue that grows slowly":  func(r *Report, since time.Duration) { r.Queue = since / 4 },
		"a queue that grows steeply": func(r *Report, since time.Duration) { r.Queue = 3 * since },
		"losses":                     func(r *Report, _ time.Duration) { r.Queue, r.Gaps = 30*time.Millisecond, []Gap{{Back: 3, Count: 3}} },
	} {
		for _, liars := range []int{3, 20, 60} {
			h := newHub(t, rate, 20, liars)
			h.block(chunks)
			h.block(chunks)
			usual := h.block(chunks)
			var began time.Duration
			for _, e := range h.liars {
				e.far.tamper = func(r *Run) {
					if r.Report != nil {
						r.Report.Downlink = 0
						lie(r.Report, h.now-began)
					}
				}
			}
			for range 8 {
				h.run(300 * time.Millisecond)
				for began = h.now; h.now-began < 1500*time.Millisecond; h.run(20 * time.Millisecond) {
					h.number++
					h.liars[int(h.number)%liars].send(History, h.number, 4000)
				}
				up := h.node.Measured(h.now).Up
				if took := h.block(chunks); took > 3*usual/2 || up < rate/2 {
					t.Errorf("%d peers report %s: the uplink is taken for %.1f Mbit/s, and a block takes %v in place of %v", liars, name, up*8/1e6, took, usual)
					break
				}
			}
		}
	}
}

// A node that has no parents measures its downlink by history alone.
func TestHistoryThatNobodyAskedForSaysNothingOfTheDownlink(t *testing.T) {
	w := newWorld(t)
	node := w.newNode()
	liar, toLiar := w.connect(w.newNode(), node, true)
	toLiar.peer.Unasked = true
	w.run(time.Second)
	liar.tamper = func(r *Run) {
		if r.Class == History {
			r.Sent = stampOf(w.now - 50*time.Millisecond)
		}
	}
	for number := range uint64(100) {
		liar.send(History, number, 2000)
		w.run(50 * time.Millisecond)
		if link := node.Measured(w.now); link.Down < downlinkGuess || link.DownBusy {
			t.Fatalf("the downlink is taken for %.2f Mbit/s; it is full: %v", link.Down*8/1e6, link.DownBusy)
		}
	}
}

// scramble gives a run values that are well formed, and as far from the truth as can be.
func (w *world) scramble(r *Run) {
	pick := func(values ...int) int { return values[w.rand.IntN(len(values))] }
	delay := func() time.Duration { return time.Duration(pick(0, 5, 30, 4000)) * time.Millisecond }
	r.Sent = (r.Sent + Stamp(pick(0, 0, -2000, 60_000, stampMask/2))) & stampMask
	r.Held, r.Last = r.Class == Tip && pick(0, 1) == 0, r.Last && pick(0, 1) == 0
	if r.Report == nil || pick(0, 1, 1) == 0 {
		return
	}
	report := r.Report
	report.Largest += uint32(pick(0, 0, 0, -1, -40, 1, 20))
	report.Covers, report.Fragments = uint16(pick(0, 1, 3, int(report.Covers))), uint16(int(report.Fragments)+pick(0, 0, 1, 30_000))
	report.Queue, report.Downlink = delay(), delay()
	report.Grant = tokenbucket.Limit{Rate: scaled[pick(0, 100, 255)], Burst: scaled[pick(0, 100, 255)]}
	for _, set := range []*bool{&report.Overflowing, &report.Truncated, &report.Parity, &report.Yield} {
		*set = pick(0, 1) == 0
	}
	if r.Class == Signal {
		report.Gaps = append(report.Gaps[:0], Gap{Back: uint16(pick(0, 2, 9, 65_535)), Count: uint16(pick(0, 1, 4, 65_535))})
	}
}

// Liars keep up real conversations with a node, so that their reports reach every state of
// its links. The node meanwhile sends, recalls and allots at random.
func FuzzLiarsSpoilNothingForHonestPeers(f *testing.F) {
	f.Add(uint64(1))
	f.Add(uint64(2))
	f.Fuzz(func(t *testing.T, seed uint64) {
		h := newHub(t, 20e6/8, 6, 10)
		h.rand = rand.New(rand.NewPCG(seed, 0))
		for _, e := range h.liars {
			e.far.tamper, e.far.fate = h.scramble, h.chaos(0.05)
		}
		const steps = 60
		for step := range uint64(steps) {
			for class := range Signal {
				for _, e := range h.honest {
					e.send(class, step, 20+int(class)*h.rand.IntN(4000))
				}
			}
			for range 10 {
				e, class := h.liars[h.rand.IntN(len(h.liars))], Class(h.rand.IntN(int(Signal)))
				size := h.rand.IntN([]int{1000, 16_000, 60_000}[class])
				switch h.rand.IntN(6) {
				case 0:
					e.Recall(wire.Stream(class), func(wire.Message) bool { return h.rand.IntN(2) == 0 })
				case 1:
					e.Allot(float64(h.rand.IntN(3)) / 10)
				case 2:
					e.far.send(class, step, size)
				default:
					e.send(class, step, size)
				}
				h.run(time.Duration(h.rand.IntN(40)) * time.Millisecond)
				checkInvariants(t, e.Link)
			}
		}
		h.run(time.Minute)
		for _, e := range h.honest {
			for class := range Signal {
				e.far.hasAll(class, steps)
			}
		}
	})
}

// The node only downloads, so its honest peer has nothing to report.
func TestALiarCannotHoldBackTheReportsToAnotherPeer(t *testing.T) {
	const messages = 40
	w := newWorld(t)
	node := w.newNode()
	honest, toHonest := w.connect(w.newNode(), node, true)
	for range 3 {
		_, toLiar := w.connect(w.newNode(), node, true)
		var lie func()
		lie = func() {
			toLiar.forge(Run{Class: Signal, Report: &Report{Queue: 4 * time.Second, Grant: tokenbucket.Limit{Rate: 1e6, Burst: 1e4}}}, nil)
			w.after(100*time.Millisecond, lie)
		}
		lie()
	}
	toHonest.send(Control, 0, 20) // so that the path has long been probed
	w.run(5 * time.Second)
	for number := range uint64(messages) {
		honest.send(History, number, 256<<10)
		w.run(100 * time.Millisecond)
	}
	w.run(300 * time.Millisecond)
	toHonest.hasAll(History, messages)
}

// Many of the relay's messages get a short answer. Its repeats are not paced, and go before all chunks.
func TestAnswersThatALiarDeniesTakeLittleOfTheUplink(t *testing.T) {
	const count, gap = 5000, 4 * time.Millisecond
	w, node, liar := pair(t, true)
	liar.tamper = func(r *Run) {
		if r.Report != nil {
			r.Report.Covers = 0
		}
	}
	for number := range uint64(count) {
		node.send(Control, number, 10)
		w.run(gap)
	}
	w.run(5 * time.Second)
	liar.hasAll(Control, count)
	if rate := float64(node.bytes) / (count * gap).Seconds(); rate > 10_000 {
		t.Errorf("they took %.0f bytes a second", rate)
	}
}

// The relay grants no more than the uplink carries, but it counts each chunk once.
func TestChunksThatLiarsDenyDoNotKeepTheirPlaceInTheQueue(t *testing.T) {
	const rate, chunks = 20e6 / 8, 40
	var took [2]time.Duration
	for lies := range took {
		h := newHub(t, rate, 10, chunks)
		h.block(chunks)
		h.run(time.Second)
		for _, e := range h.liars {
			e.far.tamper = func(r *Run) {
				if r.Report != nil && lies == 1 {
					r.Report.Covers = 0
				}
			}
			e.send(Tip, 0, chunkBytes)
		}
		h.priority = 1
		took[lies] = h.block(chunks)
	}
	if took[1] > 7*took[0]/4 {
		t.Errorf("the chunks behind theirs took %v in place of %v", took[1], took[0])
	}
}
