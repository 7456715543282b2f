package datagram

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// exchange sends messages of every class and many sizes, and checks that all come.
func exchange(w *world, a, b *end, rounds int, each func(round int)) {
	w.Helper()
	for i := range rounds {
		each(i)
		a.send(Control, uint64(2*i), w.rand.IntN(300))
		a.send(Control, uint64(2*i+1), w.rand.IntN(1200))
		b.send(Control, uint64(i), 20)
		a.send(Tip, uint64(i), w.rand.IntN(9000))
		a.send(History, uint64(i), w.rand.IntN(1<<w.rand.IntN(17)))
		w.run(20 * time.Millisecond)
	}
	w.run(30 * time.Second)
	b.hasAll(Control, 2*rounds)
	a.hasAll(Control, rounds)
	b.hasAll(Tip, rounds)
	b.hasAll(History, rounds)
	if a.Buffered() != 0 || b.Buffered() != 0 || a.node.backlog != 0 || len(w.events) != 0 {
		w.Errorf("afterwards %d and %d bytes are buffered, %d wait, and %d timers are set", a.Buffered(), b.Buffered(), a.node.backlog, len(w.events))
	}
}

func TestEveryMessageComesOnceThroughLossReorderingAndDuplicates(t *testing.T) {
	w, a, b := pair(t, true)
	a.fate, b.fate = w.chaos(0.03), w.chaos(0.03)
	exchange(w, a, b, 700, func(int) {})
	if !a.Direct() || a.node.Counters().Repeated == 0 {
		t.Errorf("direct: %v; %+v", a.Direct(), a.node.Counters())
	}
}

func TestALinkWithoutUDPUsesOnlyItsTunnel(t *testing.T) {
	w, a, b := pair(t, false)
	exchange(w, a, b, 100, func(int) {})
	if a.datagrams+b.datagrams != 0 {
		t.Error("datagrams were sent")
	}
}

func TestNothingIsLostWhenAPathStopsCarryingDatagrams(t *testing.T) {
	tooLarge := func(r *Run) []time.Duration {
		if r.DatagramBytes() > smallDatagram {
			return nil
		}
		return arrives
	}
	for name, cut := range map[string]func(a, b *end){
		"forwards":        func(a, _ *end) { a.fate = lost },
		"backwards":       func(_, b *end) { b.fate = lost },
		"only large ones": func(a, _ *end) { a.fate = tooLarge },
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b := pair(t, true)
			exchange(w, a, b, 400, func(round int) {
				if round == 50 {
					cut(a, b)
				}
			})
			if a.node.Counters().Fallbacks == 0 {
				t.Error("it never fell back")
			}
		})
	}
}

func TestASilentPeerIsStalledUntilItIsHeardAndThenGetsDatagramsAgain(t *testing.T) {
	w, a, b := pair(t, true)
	sound := a.fate
	a.fate = lost
	a.send(Tip, 0, chunkBytes)
	w.run(3 * oneWay)
	if a.peer.Stalled {
		t.Error("stalled before a report was due")
	}
	w.run(20 * oneWay)
	if !a.peer.Stalled {
		t.Error("not stalled after ten round trips")
	}
	w.run(5 * time.Second)
	if a.peer.Stalled || a.Direct() {
		t.Errorf("the tunnel works, but stalled is %v and direct %v", a.peer.Stalled, a.Direct())
	}
	a.fate = sound
	for i := range uint64(10) {
		a.send(Tip, i+1, chunkBytes)
		w.run(time.Second)
	}
	b.hasAll(Tip, 11)
	if !a.Direct() {
		t.Error("it kept to the tunnel")
	}
}

// A peer whose uplink is full answers neither way, and a stream to it would soon stand still.
func TestAPeerThatIsSilentBothWaysStillGetsDatagrams(t *testing.T) {
	w, a, b := pair(t, true)
	b.fate, b.streamDelay = lost, time.Minute
	for i := range uint64(10) {
		a.send(Tip, i, chunkBytes)
		w.run(time.Second)
	}
	b.hasAll(Tip, 10)
	if !a.Direct() || a.tunnels > 1 {
		t.Errorf("direct is %v after %d runs through the tunnel", a.Direct(), a.tunnels)
	}
}

func TestReportsAreMergedWhileTheUplinkIsJammed(t *testing.T) {
	const jam = time.Second
	w, a, b := pair(t, true)
	jammed := []*end{b}
	for range 3 {
		other, _ := w.connect(b.node, w.newNode(), true)
		other.send(Control, 0, 100)
		jammed = append(jammed, other)
	}
	w.run(time.Second)
	for _, e := range jammed {
		e.fate = func(*Run) []time.Duration { return []time.Duration{jam} }
	}
	reports := 0
	b.tamper = func(r *Run) {
		if r.Class == Signal && r.Report != nil && w.now > 7*time.Second {
			reports++
		}
	}
	for i := range uint64(100) {
		a.send(Tip, i, 100)
		for _, e := range jammed[1:] {
			e.send(Control, i+1, 100)
		}
		w.run(100 * time.Millisecond)
	}
	if got := b.node.up.jam.delay(w.now); got < jam*9/10 || reports > 10 {
		t.Errorf("it sees a jam of %v, and sent %d reports in 5 s", got, reports)
	}
}

func TestASenderThatIsShortOfProcessorTimeDoesNotBlameItsUplink(t *testing.T) {
	w := newWorld(t)
	hub := w.newNode()
	var children []*end
	var sendTime time.Duration
	for range 24 {
		a, b := w.connect(hub, w.newNode(), true)
		b.Allot(1)
		a.tamper = func(*Run) { w.stall += sendTime }
		children = append(children, a)
	}
	w.run(time.Second)
	burst := func() float64 {
		for i := range 4 * len(children) {
			children[i%len(children)].send(Tip, uint64(i), chunkBytes)
		}
		w.run(2 * time.Second)
		return hub.Measured(w.now).Up
	}
	var before float64
	for range 10 {
		before = burst()
	}
	sendTime = 2 * time.Millisecond
	if after := burst(); after < before {
		t.Errorf("the estimate fell from %.0f to %.0f Mbit/s", before*8e-6, after*8e-6)
	}
}

func TestNumbersWrapAndKeysChange(t *testing.T) {
	w, a, b := pair(t, true)
	const start = 1<<32 - 500 // the end of an epoch as well
	a.out.seq, b.in.largest, b.in.gaps.floor, a.route.skipAt = start, start, start, 0
	for epoch := range uint64(start>>epochBits + 1) {
		b.opener.Follow(min(epoch<<epochBits|1<<(epochBits-1), start))
	}
	a.out.number, b.in.next = 65_500, 65_500
	a.out.history = &historySender{next: 65_500, limit: 100}
	b.in.history = &historyReceiver{next: 65_500}
	a.fate = w.chaos(0.02)
	exchange(w, a, b, 200, func(int) {})
	if a.sealer.key.epoch != 1<<(32-epochBits) || a.tunnels > 0 {
		t.Errorf("epoch %d, and %d runs were tunnelled", a.sealer.key.epoch, a.tunnels)
	}
}

func TestTheLowestPriorityLeavesFirstAmongAllPeersAndHistoryLast(t *testing.T) {
	w := newWorld(t)
	hub := w.newNode()
	var ends []*end
	var order []uint64
	for range 3 {
		a, b := w.connect(hub, w.newNode(), true)
		b.Allot(1)
		a.tamper = func(r *Run) {
			if r.Pieces&1 != 0 {
				order = append(order, r.Body.Message.(*note).Number)
			}
		}
		ends = append(ends, a)
	}
	w.run(time.Second)
	ends[0].send(History, 31, chunkBytes)
	for i, number := range w.rand.Perm(30) {
		m := newNote(Tip, uint64(number+1), chunkBytes)
		ends[i%3].Push(w.now, m, wire.Size(m), m.Number)
	}
	ends[2].send(Control, 0, 10)
	if backlog := hub.Measured(w.now).UpBacklog; backlog < 70*time.Millisecond || backlog > 90*time.Millisecond {
		t.Errorf("250 KB at 25 Mbit/s is a backlog of %v", backlog)
	}
	w.run(time.Second)
	if len(order) != 32 || !slices.IsSorted(order) {
		t.Errorf("they left in the order %v", order)
	}
}

func TestPeersShareTheUplinkByWholeMessagesOfHistory(t *testing.T) {
	const askers, size = 20, 40_000
	w := newWorld(t)
	hub := w.newNode()
	var ends []*end
	var begun, mostOpen int
	for range askers {
		a, _ := w.connect(hub, w.newNode(), true)
		a.tamper = func(r *Run) {
			if r.Class != History {
				return
			}
			if r.Offset == 0 && r.Pieces&1 != 0 {
				begun++
			}
			mostOpen = max(mostOpen, begun)
			if r.Ends && r.Pieces>>(r.Count-1) != 0 {
				begun--
			}
		}
		ends = append(ends, a)
	}
	w.run(time.Second)
	for _, a := range ends {
		a.send(History, 0, size)
	}
	w.run(2 * time.Second)
	for _, a := range ends {
		a.far.hasAll(History, 1)
	}
	if mostOpen > askers/2 {
		t.Errorf("%d of %d messages were on their way at once", mostOpen, askers)
	}
}

func TestAPeerIsHeldToItsShare(t *testing.T) {
	arrived := func(share float64) int {
		w, a, b := pair(t, true)
		b.Allot(share)
		a.send(Tip, 0, 10) // whose report brings the new grant
		w.run(time.Second)
		for i := range uint64(200) {
			a.send(Tip, i, chunkBytes)
		}
		w.run(200 * time.Millisecond)
		return len(b.got[Tip]) - 1
	}
	// The link is taken to carry 245 chunks in that time, with what its queue holds.
	if none, tenth := arrived(0), arrived(0.1); none < 5 || none > 8 || tenth < 20 || tenth > 27 {
		t.Errorf("%d chunks came with no share, and %d with a tenth", none, tenth)
	}
}

func TestARecalledMessageIsNeitherSentNorRepeated(t *testing.T) {
	w, a, b := pair(t, true)
	sound := a.fate
	a.fate = lost
	for i := range uint64(40) {
		a.send(Tip, i, chunkBytes)
		a.send(History, i, chunkBytes)
	}
	w.run(5 * time.Millisecond)
	a.fate = sound
	odd := func(m wire.Message) bool { return m.(*note).Number%2 == 1 }
	a.Recall(wire.Live, odd)
	a.Recall(wire.Bulk, odd)
	w.run(5 * time.Second)
	for _, got := range b.got[Tip:] {
		if len(got) != 20 || slices.ContainsFunc(got, func(n uint64) bool { return n%2 == 1 }) {
			t.Errorf("got %v", got)
		}
	}
	if a.Queued(wire.Live)+a.Queued(wire.Bulk)+a.Buffered() != 0 {
		t.Error("something is still counted")
	}
}

func TestHistoryThatIsRecalledHalfwayStopsAndLeavesTheRestWhole(t *testing.T) {
	w, a, b := pair(t, true)
	a.fate = w.chaos(0.03)
	a.send(History, 99, 1<<20)
	a.send(History, 0, 50<<10)
	w.run(100 * time.Millisecond)
	a.Recall(wire.Bulk, func(m wire.Message) bool { return m.(*note).Number == 99 })
	w.run(10 * time.Second)
	b.hasAll(History, 1)
	if a.bytes > 1<<19 || a.Queued(wire.Bulk)+a.Buffered()+b.Buffered() != 0 {
		t.Errorf("%d bytes were sent, and %d and %d are still held", a.bytes, a.Buffered(), b.Buffered())
	}
}

func TestHistoryOfNoLengthPassesForRecalled(t *testing.T) {
	w, a, b := pair(t, true)
	const lengths = 32
	for i := range lengths {
		a.send(History, uint64(i), maxPieces*(a.route.size()-pieceOverhead)-lengths/2+i)
	}
	w.run(10 * time.Second)
	b.hasAll(History, lengths)
}

func TestParityRepairsALossWithoutARoundTrip(t *testing.T) {
	w, a, b := pair(t, true)
	sent := 0
	a.fate = func(r *Run) []time.Duration {
		sent++
		if r.Class == Tip && sent%17 == 0 {
			return nil
		}
		return arrives
	}
	var repeated uint64
	for i := range uint64(200) {
		if i == 150 {
			repeated = a.node.Counters().Repeated
		}
		a.send(Tip, i, chunkBytes)
		w.run(200 * time.Millisecond)
	}
	b.hasAll(Tip, 200)
	if now := a.node.Counters().Repeated; repeated == 0 || now != repeated {
		t.Errorf("%d pieces were repeated at first, and %d once parity was on", repeated, now-repeated)
	}
}

func TestOverheadsAreSmall(t *testing.T) {
	w, a, b := pair(t, true)
	for i := range uint64(80) {
		a.send(Tip, i, chunkBytes)
		if i%8 == 7 {
			w.run(2 * time.Second)
		}
	}
	if overhead := float64(a.bytes+b.bytes)/(80*chunkBytes) - 1; overhead > 0.05 {
		t.Errorf("chunks cost %.1f%% more, both ways together", 100*overhead)
	}
	a.datagrams, b.datagrams = 0, 0
	for i := range uint64(20) {
		a.send(Control, 2*i, 30)
		a.send(Control, 2*i+1, 30)
		w.run(250 * time.Millisecond)
		b.send(Control, i, 30)
		w.run(250 * time.Millisecond)
	}
	if a.datagrams > 20 || b.datagrams > 20 {
		t.Errorf("20 turns each way took %d and %d datagrams", a.datagrams, b.datagrams)
	}
}

func TestANodeThatIsSlowToDecodeHistorySlowsItsSender(t *testing.T) {
	w, a, b := pair(t, true)
	a.send(History, 0, 10)
	w.run(time.Second)
	b.in.history.unread = maxFragments * fragmentBytes
	for i := range uint64(2 * maxFragments) {
		a.send(History, i+1, 10)
	}
	w.run(20 * time.Second)
	if got := len(b.got[History]); got > maxFragments+1 {
		t.Errorf("%d messages came", got)
	}
	b.in.history.unread = 0
	w.run(20 * time.Second)
	b.hasAll(History, 2*maxFragments+1)
}

func TestAMessageForEveryPeerIsPacedAtTheUplinksRate(t *testing.T) {
	w := newWorld(t)
	hub := w.newNode()
	var ends []*end
	for range 100 {
		a, _ := w.connect(hub, w.newNode(), true)
		a.send(Control, 0, 1)
		ends = append(ends, a)
	}
	w.run(2 * time.Second)
	for _, a := range ends {
		a.send(Control, 1, 600)
	}
	arrivedAfter := func(d time.Duration) (count int) {
		w.run(d)
		for _, a := range ends {
			count += len(a.far.got[Control]) - 1
		}
		return count
	}
	if first, all := arrivedAfter(oneWay), arrivedAfter(20*time.Millisecond); first > 30 || all != 100 {
		t.Errorf("%d left at once, and %d within 20 ms", first, all)
	}
}

func TestATunnelLosesNothingHoweverFastItIs(t *testing.T) {
	w, a, b := pair(t, false)
	a.send(Tip, 0, chunkBytes)
	b.in.begun.Available(w.now, messageRate)
	b.in.begun.Spend(messageRate.Rate) // as after a flood
	w.run(time.Second)
	b.hasAll(Tip, 1)
}

// jitter delays each datagram by itself, so that many overtake others.
func (w *world) jitter(most time.Duration) func(*Run) []time.Duration {
	return func(*Run) []time.Duration { return []time.Duration{time.Duration(w.rand.Int64N(int64(most)))} }
}

func TestReorderingIsNotTakenForLoss(t *testing.T) {
	w, a, b := pair(t, true)
	a.fate = w.jitter(3 * time.Millisecond)
	sent := 0
	block := func() {
		for range 60 {
			a.send(Tip, uint64(sent), chunkBytes)
			sent++
		}
		w.run(time.Second)
	}
	block()
	repeated, overflows := a.node.Counters().Repeated, b.node.down.Overflows()
	for range 10 {
		block()
	}
	b.hasAll(Tip, sent)
	if more := a.node.Counters().Repeated - repeated; more > 0 {
		t.Errorf("%d more were repeated, though nothing was lost", more)
	}
	if b.node.down.Overflows() > overflows || b.node.down.Rate() < downlinkGuess || b.wantsParity() {
		t.Errorf("the receiver saw %d overflows, estimates %.0f Mbit/s, and wants parity: %v", b.node.down.Overflows(), b.node.down.Rate()*8e-6, b.wantsParity())
	}
}

func TestALossIsRepairedSoonAfterReorderingAndAtOnceWithout(t *testing.T) {
	w, a, b := pair(t, true)
	sent := 0
	// repair sends a chunk whose second piece is lost, and returns how long it takes.
	repair := func() time.Duration {
		piece, start := 0, w.now
		a.fate = func(r *Run) []time.Duration {
			if r.Class == Tip {
				piece++
			}
			if r.Class == Tip && piece == 2 {
				return nil
			}
			return arrives
		}
		a.send(Tip, uint64(sent), chunkBytes)
		for sent++; len(b.got[Tip]) < sent && w.now-start < time.Second; {
			w.run(time.Millisecond)
		}
		return w.now - start
	}
	prompt := repair()
	a.fate = w.jitter(10 * time.Millisecond)
	for range 10 {
		a.send(Tip, uint64(sent), chunkBytes)
		sent++
		w.run(time.Second)
	}
	if took := repair(); took <= prompt || took > prompt+maxReorder+tick {
		t.Errorf("after reordering a repair took %v, and before it %v", took, prompt)
	}
	w.run(reorderMemory)
	if took := repair(); took > prompt {
		t.Errorf("long after reordering a repair took %v, and before it %v", took, prompt)
	}
}

func TestANodeWithoutUDPIsSureOnlyOfTheUplinkThatItHasUsed(t *testing.T) {
	w, direct, _ := pair(t, true)
	if link := direct.node.Measured(w.now); link.SureUp() != link.Up {
		t.Errorf("with UDP it is sure of %.0f of %.0f", link.SureUp(), link.Up)
	}
	w, a, _ := pair(t, false)
	before := a.node.Measured(w.now).SureUp()
	for i := range 200 {
		a.send(Tip, uint64(i), chunkBytes)
		w.run(10 * time.Millisecond)
	}
	if after := a.node.Measured(w.now).SureUp(); before > 2e6/8 || after < 1.5*before {
		t.Errorf("it is sure of %.0f bytes a second, and then of %.0f", before, after)
	}
}
