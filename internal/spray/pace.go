package spray

import "time"

// pace is a connection's token bucket. A block's burst is over before any news of
// it returns, so what one burst teaches is for the next.
type pace struct {
	rate      float64 // bytes a second
	credit    float64
	at        time.Duration
	cutAt     uint32 // the last batch that left before it was cut
	waryUntil time.Duration
}

func newPace(now time.Duration) pace {
	return pace{rate: firstRate, credit: firstRate * burstSeconds, at: now, waryUntil: now}
}

// wary reports that the path has lately met a full queue.
func (p *pace) wary(now time.Duration) bool { return now < p.waryUntil }

func (p *pace) spend(bytes int) { p.credit -= float64(bytes) }

// allow says how many of some pieces may leave now or, if none, how long to wait.
// It lets out whole bursts, since each costs a wake-up and a system call.
func (p *pace) allow(now time.Duration, pieces, each int) (int, time.Duration) {
	burst := p.rate * burstSeconds
	p.credit, p.at = min(burst, p.credit+p.rate*(now-p.at).Seconds()), now
	pieces = min(pieces, int(burst)/each)
	if lack := float64(pieces*each) - p.credit; lack > 0 {
		return 0, time.Duration(lack/p.rate*float64(time.Second)) + time.Microsecond
	}
	return pieces, 0
}

// passed hears that a message which had to wait for the pace met no full queue.
func (p *pace) passed(now time.Duration, serial uint32) {
	switch {
	case serial <= p.cutAt:
	case p.wary(now):
		p.rate = min(p.rate*waryGrowth, maxRate)
	default:
		p.rate = min(p.rate*eagerGrowth, maxRate)
	}
}

// overflowed hears that a batch met a full queue, and reports whether that is news.
func (p *pace) overflowed(now time.Duration, serial, newest uint32) bool {
	if serial <= p.cutAt {
		return false
	}
	p.rate, p.waryUntil, p.cutAt = max(p.rate/2, leastRate), now+waryFor, newest
	return true
}

// lossRate is the share of recent messages that lost a piece by chance.
type lossRate struct{ damaged, all float32 }

func (r *lossRate) add(damaged bool, memory float32) {
	if r.all++; damaged {
		r.damaged++
	}
	if r.all > 2*memory {
		r.damaged, r.all = r.damaged/2, r.all/2
	}
}

// wantsParity weighs the wait for a repair against the extra piece. One link sees
// few losses, so its own count only corrects the node's.
func (l *Link) wantsParity() bool {
	node, own := l.node.loss, l.in.loss
	usual := node.damaged / max(node.all, linkLossMemory)
	chance := (own.damaged + usual*linkLossMemory) / (own.all + linkLossMemory)
	return float64(chance)*l.path.RTT().Seconds() > parityWorth
}
