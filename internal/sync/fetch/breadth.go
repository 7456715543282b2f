package fetch

import "time"

const (
	// A node is short of data while it takes in less than ampleCopies times the chain's rate.
	// The thinnest link that is promised to keep up brings more.
	ampleCopies = 1.25
	// It then tries half as many peers again for breadthTime, which lets a far one get up to
	// speed, and keeps them if the intake has risen by breadthGain.
	breadthTime = 3 * time.Second
	breadthGain = 1.2
	// maxBreadth peers on 0.5 Mbit/s each carry full blocks with room to spare.
	maxBreadth = 32
)

// breadth finds out how many peers it takes to keep up with the chain.
//
// Where every path is narrow, the transport takes their queues for a full downlink. Its
// estimate is then what arrives, and a budget that follows it would never ask for more.
// So a node that is short of data asks more peers, for as long as that brings more.
type breadth struct {
	peers  int     // that may be at work, whatever the budget
	proven int     // of those, the ones that have raised the intake
	rate   float64 // the intake before the last step
	trying bool
	nextAt time.Time
}

// review takes in the peers that are sending, and the bytes a second that they bring,
// that the fastest has brought, and that the chain needs.
func (b *breadth) review(now time.Time, sending int, rate, fastest, chainRate float64) {
	if rate < b.rate/2 && !b.trying {
		b.peers, b.proven = 0, 0 // the link has changed, or the download is over
	}
	if now.Before(b.nextAt) {
		return
	}
	failed := b.trying && rate < breadthGain*b.rate
	if b.trying && !failed {
		b.proven = b.peers
	}
	b.peers, b.trying = b.proven, false
	switch {
	case failed:
		b.nextAt = now.Add(beliefDoubling)
	case rate >= ampleCopies*chainRate && fastest*float64(b.proven) > 2*rate:
		// Half as many would do, so the gain came from better peers. Spare ones only delay the oldest block.
		b.proven--
		b.peers, b.nextAt = b.proven, now.Add(breadthTime)
	case sending > 0 && rate < ampleCopies*chainRate:
		b.peers = min(sending+(sending+1)/2, maxBreadth)
		b.rate, b.trying, b.nextAt = rate, true, now.Add(breadthTime)
	}
}

// reviewBreadth counts only the peers that have had time to show their pace, and only if more blocks wait.
func (r *round) reviewBreadth(old bool) {
	sending := 0
	for _, q := range r.requests {
		s := q.supplier
		if old && q == s.requests[0] && !q.cancelled && q.flows(r.now) && r.now.Sub(s.busySince) > hedgeAfter {
			sending++
		}
	}
	_, chainRate := r.scheduler.forecast.rates()
	r.breadth.review(r.now, sending, r.inflow.rate(r.now), r.inflow.fastest, chainRate)
}
