package governor

import (
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

// link is a bottleneck with a queue of limited depth.
type link struct {
	mbit               float64
	rtt, jitter, depth time.Duration
	loss               float64
	stall              time.Duration // for which an end is too busy to answer, every two seconds
	reno               int           // flows of somebody else's
}

// run governs a flow over the link, a millisecond at a time. It returns the share
// of the link that the flow got, and the mean delay in the queue.
func (l link) run() (share float64, delay time.Duration) {
	const warmUp, ticks = 20_000, 100_000
	type news struct {
		rtt          time.Duration
		lost, others float64
	}
	start, chance, way := time.Unix(0, 0), rand.New(rand.NewPCG(1, 2)), new(RightOfWay)
	perTick, path := l.mbit*1e6/8/1000, Path{RTT: l.rtt + l.jitter, LeastRTT: l.rtt, Fair: 10 * packetBytes}
	g, coming := New(start, path), make([]news, l.rtt/ms) // news is a round trip late
	queue, others, recovered := 0.0, perTick*float64(l.rtt/ms)*float64(min(l.reno, 1)), 0
	for tick := range warmUp + ticks {
		now, old := start.Add(time.Duration(tick)*ms), &coming[tick%len(coming)]
		path.RTT += (max(old.rtt, l.rtt) - path.RTT) / 16
		path.Lost += uint64(old.lost)
		if others += float64(l.reno*packetBytes) / float64(path.RTT/ms); old.others > 0 && tick > recovered {
			others, recovered = others*0.7, tick+int(path.RTT/ms)
		}
		g.Observe(now, path)
		sent, _ := g.Allowance(now, way)
		g.Spend(sent)
		queue = max(0, queue+float64(sent)+others/float64(path.RTT/ms)-perTick)
		over := max(0, queue-perTick*float64(l.depth/ms))
		queue -= over
		waited := time.Duration(queue / perTick * float64(ms))
		*old = news{l.rtt + waited + l.jitter + time.Duration(chance.Float64()*float64(l.jitter)/4), min(over, float64(sent)), over}
		old.rtt += max(0, l.stall-time.Duration(tick%2000)*ms)
		for range sent / packetBytes {
			if chance.Float64() < l.loss {
				old.lost += packetBytes
			}
		}
		if tick >= warmUp {
			share, delay = share+(float64(sent)-min(over, float64(sent)))/perTick/ticks, delay+waited/ticks
		}
	}
	return share, delay
}

func TestBulkDataFillsALinkButNotItsQueue(t *testing.T) {
	for name, l := range map[string]link{
		"fast and lossy": {mbit: 1000, rtt: 90 * ms, depth: 50 * ms, loss: 0.01},
		"very lossy":     {mbit: 50, rtt: 90 * ms, depth: 50 * ms, loss: 0.04},
		"slow and long":  {mbit: 10, rtt: 300 * ms, depth: 100 * ms},
		"a deep queue":   {mbit: 50, rtt: 30 * ms, depth: 2000 * ms},
		"a short queue":  {mbit: 100, rtt: 90 * ms, depth: 2 * ms},
		"jittery":        {mbit: 50, rtt: 60 * ms, jitter: 20 * ms, depth: 200 * ms},
	} {
		share, delay := l.run()
		if t.Logf("%s: %.2f of the link, adding %v", name, share, delay); share < 0.8 || delay > 25*ms {
			t.Fail()
		}
	}
}

// The connection's own share is Reno's business, and is not in the model.
func TestBulkDataLeavesACongestedLinkToOthers(t *testing.T) {
	for name, l := range map[string]link{
		"one flow":     {mbit: 50, rtt: 40 * ms, depth: 100 * ms, reno: 1},
		"many flows":   {mbit: 50, rtt: 90 * ms, depth: 100 * ms, reno: 20},
		"a deep queue": {mbit: 20, rtt: 30 * ms, depth: 500 * ms, reno: 4},
	} {
		share, _ := l.run()
		if t.Logf("%s: %.2f of the link", name, share); share > 0.5/float64(l.reno+1) {
			t.Fail()
		}
	}
}

func TestLiveMessagesHoldBulkDataBackForOnlyPartOfTheTime(t *testing.T) {
	const rate, periods = 100 << 20, 10
	start, way, sent := time.Unix(0, 0), new(RightOfWay), 0
	g := New(start, Path{RTT: time.Second, Fair: rate})
	for at := time.Duration(0); at < periods*wayPeriod; at += ms {
		way.Sending(start.Add(at))
		allowed, _ := g.Allowance(start.Add(at), way)
		g.Spend(allowed)
		sent += allowed
	}
	want := periods * ((wayPeriod-maxWay).Seconds()*rate + maxWay.Seconds()*wayBytesPerSecond)
	if got := float64(sent) / want; got < 0.99 || got > 1.01 {
		t.Fatalf("sent %.2f of what was due", got)
	}
}

// A queue this short shows no delay, so losses are all that there is to go by.
func TestBulkDataRarelyOverflowsAShortQueueThatOthersShare(t *testing.T) {
	share, _ := link{mbit: 50, rtt: 40 * ms, depth: 3 * ms, reno: 4}.run()
	if t.Logf("%.2f of the link", share); share > 0.2 {
		t.Fail()
	}
}

func TestAPeerThatIsBusyWithEachBlockCostsLittleMoreThanThatTime(t *testing.T) {
	share, _ := link{mbit: 10, rtt: 120 * ms, depth: 100 * ms, stall: 500 * ms}.run()
	if t.Logf("%.2f of the link", share); share < 0.7 {
		t.Fail()
	}
}
