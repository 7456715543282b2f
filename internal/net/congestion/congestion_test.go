package congestion

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	peers      = 20
	linkRate   = 1e6
	chunkBytes = 6 * PacketBytes
)

// burst sends a block through a queue that drains at linkRate, from peers in turn
// and at a rate. Each sample passes through lie.
func burst(b *Bottleneck, start time.Duration, rate float64, lie func(*Sample)) {
	free := start
	for i := range 140 {
		entered := start + Time(float64(i*chunkBytes), rate)
		free = max(free, entered) + Time(chunkBytes, linkRate)
		s := Sample{Peer: uint32(i * 7 % peers), Left: free, Queue: free - entered - Time(chunkBytes, linkRate), Votes: true, Bytes: chunkBytes, Packets: 6}
		lie(&s)
		b.Add(s, peers)
	}
}

func expectRate(t *testing.T, b *Bottleneck, want float64) {
	t.Helper()
	if b.Rate() < 0.9*want || b.Rate() > 1.1*want {
		t.Errorf("the rate is taken for %.0f, and is %.0f", b.Rate(), want)
	}
}

func TestAGrowingQueueShowsTheRateThoughAFifthOfThePeersHideIt(t *testing.T) {
	b := NewBottleneck(0, 10*linkRate, 100*time.Millisecond)
	burst(&b, 0, 2*linkRate, func(s *Sample) {
		if s.Peer%5 == 0 {
			s.Queue = 0
		}
	})
	expectRate(t, &b, linkRate)
}

// upload sends so many chunks through an uplink of linkRate, at the pace that b allows when
// the burst begins, and returns the longest queue.
func upload(b *Bottleneck, start time.Duration, chunks int) (longest time.Duration) {
	pace, free := b.Limit(start).Rate, start
	for i := range chunks {
		entered := start + Time(float64(i*chunkBytes), pace)
		queue := max(free-entered, 0)
		free, longest = entered+queue+Time(chunkBytes, linkRate), max(longest, queue)
		b.Add(Sample{Peer: uint32(i % peers), Left: entered + queue, Queue: queue, Votes: true, Inferred: true, Held: true, Bytes: chunkBytes, Packets: 6}, peers)
	}
	return longest
}

func TestAFirstPeersDownlinkIsNotTakenForTheUplinkOnceOthersShowMore(t *testing.T) {
	const guess = 3 * linkRate
	b := NewBottleneck(0, guess, 5*time.Millisecond)
	b.Uplink = true
	for i := range 40 {
		entered, left := Time(float64(i*chunkBytes), guess), Time(float64(i*chunkBytes), linkRate)
		b.Add(Sample{Left: left, Queue: left - entered, Votes: true, Inferred: true, Bytes: chunkBytes, Packets: 6}, 1)
	}
	expectRate(t, &b, linkRate)
	thin := b
	thin.round.votes = nil
	for i, now := 0, time.Second; now < 2*time.Second; i++ {
		b.Add(Sample{Peer: uint32(i % peers), Left: now, Votes: true, Inferred: true, Held: true, Bytes: chunkBytes, Packets: 6}, peers)
		now += Time(chunkBytes, min(b.Limit(now).Rate, 2*guess))
	}
	expectRate(t, &b, guess)

	for i := range 10 {
		upload(&thin, time.Duration(1+i)*2*time.Second, 140)
	}
	expectRate(t, &thin, linkRate)
}

func TestAMeasuredUplinkIsProbedInSmallSteps(t *testing.T) {
	for _, chunks := range []int{30, 60, 140} { // the last two outlast probeRamp
		b := NewBottleneck(0, 10*linkRate, 5*time.Millisecond)
		b.Uplink = true
		burst(&b, 0, 2*linkRate, func(s *Sample) { s.Inferred = true })
		upload(&b, 2*time.Second, chunks)
		if got := b.Limit(4 * time.Second).Rate; got <= b.Rate() || got > 1.25*linkRate {
			t.Errorf("after %d chunks, a link of %.0f may be sent %.0f", chunks, linkRate, got)
		}
	}
}

func TestShortBurstsThatNeverMeasureAnUplinkDoNotRaiseItsPaceWithoutBound(t *testing.T) {
	b := NewBottleneck(0, linkRate, 5*time.Millisecond)
	b.Uplink = true
	var longest time.Duration
	for i := range 60 {
		if queue := upload(&b, time.Duration(i)*time.Second, 16); i >= 10 {
			longest = max(longest, queue)
		}
	}
	if longest > fullQueue {
		t.Errorf("a burst built a queue of %v", longest)
	}
}

func TestOneBunchOfLateChunksDoesNotCollapseTheEstimateOfADownlink(t *testing.T) {
	for longest, least := range map[time.Duration]float64{60 * time.Millisecond: 1, 80 * time.Millisecond: leastKept} {
		b := NewBottleneck(0, 100*linkRate, 100*time.Millisecond)
		for i := time.Duration(0); i*time.Millisecond <= longest; i++ {
			b.Add(Sample{Peer: uint32(i % peers), Left: time.Second + 2*i*time.Millisecond, Queue: i * time.Millisecond, Votes: true, Bytes: chunkBytes, Packets: 6}, peers)
		}
		if b.Rate() < least*100*linkRate {
			t.Errorf("parents' queues of %v left %.2f of the estimate", longest, b.Rate()/(100*linkRate))
		}
	}
}

func TestHalfOfThePeersCannotInventAQueue(t *testing.T) {
	b := NewBottleneck(0, linkRate, 100*time.Millisecond)
	burst(&b, 0, linkRate/4, func(s *Sample) {
		if s.Peer%2 == 0 {
			s.Queue = s.Left / 4
		}
	})
	expectRate(t, &b, linkRate)
}

func TestAThirdOfThePeersCannotInventAnOverflow(t *testing.T) {
	for liars, want := range map[uint32]bool{peers / 3: false, peers: true} {
		b := NewBottleneck(0, linkRate, 100*time.Millisecond)
		burst(&b, 0, linkRate/4, func(s *Sample) {
			if s.Peer < liars {
				s.Lost = 1000
			}
		})
		if got := b.Overflows() > 0; got != want {
			t.Errorf("with %d peers that lose packets, overflowed is %v", liars, got)
		}
	}
}

// A peer whose whole run was dropped reports that only when it is polled, so the samples show all as delivered.
func TestLossesThatAreLearntOfLateLowerTheRateWhileTheyGoOn(t *testing.T) {
	b := NewBottleneck(0, 2*linkRate, 100*time.Millisecond)
	for i, now := 0, time.Duration(0); now < 10*time.Second; i++ {
		peer := uint32(i * 7 % peers)
		now += Time(chunkBytes, b.Rate())
		b.Add(Sample{Peer: peer, Left: now, Inferred: true, Queue: 20 * time.Millisecond, Votes: true, Bytes: chunkBytes, Packets: 6}, peers)
		b.AddLate(peer, false, int(6*max(1-linkRate/b.Rate(), 0)+0.5))
	}
	if b.Rate() < 0.7*linkRate || b.Rate() > 1.3*linkRate {
		t.Errorf("the rate is taken for %.0f, and is %.0f", b.Rate(), linkRate)
	}
}

func TestPacketsThatAStalledReaderFindsTogetherProveNoRate(t *testing.T) {
	b := NewBottleneck(0, linkRate, 100*time.Millisecond)
	burst(&b, 0, linkRate, func(s *Sample) {
		read := 1100*time.Millisecond + s.Left/10
		s.Queue, s.Left, s.Votes = max(read-s.Left, 0), max(read, s.Left), true
	})
	expectRate(t, &b, linkRate)
}

func TestTheBaseDelayFollowsAPathThatHasGrownLonger(t *testing.T) {
	var b BaseDelay
	b.Queue(0, -time.Hour) // the clocks need not agree
	var queue time.Duration
	for now := time.Duration(0); now < 40*time.Second; now += 100 * time.Millisecond {
		queue = b.Queue(now, -time.Hour+30*time.Millisecond)
		if now < BaseEpoch && queue != 30*time.Millisecond {
			t.Fatalf("at %v the queue is %v", now, queue)
		}
	}
	if queue != 0 {
		t.Errorf("the queue is still %v", queue)
	}
}

func TestAPathThatKeepsLosingIsNarrowedForAWhile(t *testing.T) {
	var p Path
	granted := tokenbucket.Limit{Rate: 8e6, Burst: 8e5}
	p.Add(0, 60, 10, granted)
	if p.Limit(granted) != granted {
		t.Error("a run of chance losses narrowed it")
	}
	p.Add(0, 10, 60, granted)
	p.Add(0, 10, 60, granted)
	if got := p.Limit(granted); got != granted.Scale(0.25) {
		t.Errorf("after two overflows it allows %+v", got)
	}
	p.Add(2*pathMemory, 1, 0, granted)
	if p.Limit(granted) != granted {
		t.Error("it stayed narrow")
	}
}

func TestASmallWindowBacksOffFromLossesThoughItSeesNoQueue(t *testing.T) {
	const rtt = 10 * time.Millisecond
	var w Window
	w.Resume(0)
	for i := range 200 {
		now := time.Duration(i) * 3 * rtt
		w.Held()
		w.Add(now, Feedback{Delivered: 2, Lost: 2, Sent: now - rtt, RTT: rtt})
	}
	if rate := w.Limit(rtt).Rate; rate > 2*MinRate {
		t.Errorf("it loses half of its packets, and still sends %.0f bytes a second", rate)
	}
}

func TestChanceLossesBesideJitterAreNoOverflowOfADeepQueue(t *testing.T) {
	const rtt, every = 200 * time.Millisecond, 25 * time.Millisecond
	var w Window
	var now time.Duration
	w.Resume(now)
	report := func(lost int, queue time.Duration) {
		now += every
		w.Held()
		w.Add(now, Feedback{Delivered: 25, Lost: lost, Sent: now - rtt, RTT: rtt, Queue: queue})
	}
	for w.Limit(rtt).Rate < 5*catchUpRate {
		report(0, 0)
	}
	for range 2 * rtt / every {
		report(0, 40*time.Millisecond)
	}
	jitter := func(lost int) {
		for range 20 {
			report(0, 3100*time.Microsecond)
			report(0, 4*time.Millisecond)
		}
		report(lost, 4*time.Millisecond)
	}
	jitter(0)
	before := w.Bytes()
	for range 20 {
		jitter(1)
	}
	if w.Bytes() < before {
		t.Errorf("one loss in a thousand took the window from %.0f to %.0f bytes", before, w.Bytes())
	}
}
