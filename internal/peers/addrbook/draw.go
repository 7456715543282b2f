package addrbook

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// lineageWeight is how many members of a lineage count: one full answer.
	lineageWeight = wire.MaxAddresses
	// inboundWeight discounts nodes that chose us, as attackers do at will.
	inboundWeight = 0.25
	// directWeight favours what a bootstrap said itself. Every node visits it,
	// so its sample is fair, while each further hop is through a hostile node
	// that names only its allies as often as through an honest one.
	directWeight = 3
	// firstRetry is the wait between dials of one address. It doubles with each
	// failure. It also doubles with each answer, until the address has been left alone for
	// revisitMemory: a node that is drawn again has refused this one, or been of no use to it.
	firstRetry    = 2 * time.Second
	revisitMemory = 3 * time.Minute
)

// Query says what Draw may return.
type Query struct {
	Now time.Time
	// MaxRetryWait caps the wait before an address that failed is drawn again.
	MaxRetryWait time.Duration
	// MinRevisitWait and MaxRevisitWait bound it for one that has answered. The first does not follow a look.
	MinRevisitWait, MaxRevisitWait time.Duration
	// IgnoreLooks counts those waits from the last dial that was more than a look. See Book.Looked.
	IgnoreLooks bool
	// Accept rules out addresses, such as those already connected.
	Accept func(wire.Address) bool
	// BestOf, if above 1, draws so many and keeps the one with the highest
	// Affinity for Self.
	BestOf int
	Self   netip.Addr
}

// Draw picks an address by chance. It fails only if none is acceptable.
func (b *Book) Draw(q Query) (best wire.Address, ok bool) {
	u := b.fillSampler(func(e *entry) float32 {
		since := q.Now.Sub(e.lastDial())
		if q.IgnoreLooks && e.looked {
			since = q.Now.Sub(time.Unix(int64(e.sought), 0))
		}
		wait := max(min(firstRetry<<e.failures, q.MaxRetryWait), min(firstRetry<<e.answers, q.MaxRevisitWait))
		if e.answers > 0 && !e.looked {
			wait = max(wait, q.MinRevisitWait)
		}
		if since >= 0 && since < wait {
			return 0
		}
		n := float32(b.lineages[e.lineage])
		// Defence: each bootstrap's lineage has an equal chance.
		weight := b.answerChance(e) * min(n, lineageWeight) / n
		return weight * e.lineage.weight()
	}, nil)
	defer samplers.Put(u)
	for left := max(q.BestOf, 1); left > 0; {
		i, more := u.take(b.rand.Float64())
		if !more {
			break
		}
		if a := b.entries[i].address(); q.Accept(a) {
			if !ok || Affinity(q.Self, a.At.Addr()) > Affinity(q.Self, best.At.Addr()) {
				best, ok = a, true
			}
			left--
		}
	}
	return best, ok
}

// Share samples up to n addresses that are known at first hand. If there are
// many, about half of the sample is Lucky for the asker.
//
// When a whole network starts at once, a uniform sample of those met so far
// would make the first few everyone's peers, so inTurn favours those that have
// been named least. It must not stay on: an attacker can always be new.
func (b *Book) Share(n int, asker netip.Addr, inTurn bool, accept func(wire.Address) bool) []wire.Address {
	own := ticket(asker)
	u := b.fillSampler(func(e *entry) float32 {
		// Defence: hearsay is not passed on.
		if e.standing == heard || e.failures > 0 {
			return 0
		}
		return e.lineage.weight()
	}, func(e *entry) float32 {
		weight := float32(1)
		if x := 16 / (16 + float32(e.named)); inTurn {
			weight *= x * x * x * x
		}
		if mix(own+ticket(netip.AddrFrom16(e.ip))) >= luckyFrom {
			weight *= luckyOneIn
		}
		return weight
	})
	defer samplers.Put(u)
	list := make([]wire.Address, 0, min(n, len(b.entries)))
	for len(list) < n {
		i, more := u.take(b.rand.Float64())
		if !more {
			break
		}
		if a := b.entries[i].address(); accept(a) {
			list = append(list, a)
			b.entries[i].named = min(b.entries[i].named, 254) + 1
		}
	}
	return list
}

func (l Lineage) weight() float32 {
	switch {
	case l == Inbound:
		// Defence: inbound peers weigh little.
		return inboundWeight
	case l != l.Onward():
		// Defence: a bootstrap's own word outweighs gossip.
		return directWeight
	}
	return 1
}

// answerChance estimates the chance that e answers a dial.
func (b *Book) answerChance(e *entry) float32 {
	// Having answered earns no more than good hearsay. The nodes that are up
	// and answer fastest may be the attacker's.
	p := float32(0.5)
	if e.standing == heard {
		// Defence: a source of dead addresses loses its say.
		p = min(p, b.sources[e.source].trust())
	}
	return p / float32(uint(1)<<(2*min(e.failures, 4)))
}

// sampler draws weighted indexes without replacement. It is a binary tree of sums
// whose leaves are the second half of the slice.
type sampler struct{ sums []float64 }

var samplers = sync.Pool{New: func() any { return new(sampler) }}

// fillSampler weighs the entries, so that no host weighs more than its heaviest
// entry, and no group more than GroupWeight of its heaviest host. Counting
// entries instead would let a crowd of worthless ones dilute a good neighbour.
// Favour, if not nil, multiplies each weight after those limits.
func (b *Book) fillSampler(weigh, favour func(*entry) float32) *sampler {
	u, n := samplers.Get().(*sampler), len(b.entries)
	u.sums = slices.Grow(u.sums[:0], 2*n)[:2*n]
	leaves := u.sums[n:]
	for i := range leaves {
		leaves[i] = float64(weigh(&b.entries[i]))
	}
	for first, end := 0, 0; first < n; first = end {
		end = b.endOfGroup(first, b.entries[first].group)
		if end == first+1 {
			continue
		}
		heaviest := 0.0
		for host, next := first, 0; host < end; host = next {
			next = b.endOfHost(host, end)
			weight := slices.Max(leaves[host:next])
			// Defence: a host weighs as one node.
			limitSum(leaves[host:next], weight)
			heaviest = max(heaviest, weight)
		}
		// Defence: a subnet weighs as eight.
		limitSum(leaves[first:end], GroupWeight*heaviest)
	}
	for i := 0; favour != nil && i < n; i++ {
		if leaves[i] > 0 {
			leaves[i] *= float64(favour(&b.entries[i]))
		}
	}
	for i := n - 1; i > 0; i-- {
		u.sums[i] = u.sums[2*i] + u.sums[2*i+1]
	}
	return u
}

func limitSum(weights []float64, limit float64) {
	sum := 0.0
	for _, w := range weights {
		sum += w
	}
	for i := 0; sum > limit && i < len(weights); i++ {
		weights[i] *= limit / sum
	}
}

// take removes the index that x, in [0, 1), selects.
func (u *sampler) take(x float64) (int, bool) {
	n, i := len(u.sums)/2, 1
	if n == 0 || u.sums[1] == 0 {
		return 0, false
	}
	x *= u.sums[1]
	for i < n {
		i *= 2
		if x >= u.sums[i] && u.sums[i+1] > 0 {
			x -= u.sums[i]
			i++
		}
	}
	u.sums[i] = 0
	for j := i / 2; j > 0; j /= 2 {
		u.sums[j] = u.sums[2*j] + u.sums[2*j+1]
	}
	return i - n, true
}

// Affinity is a public, symmetric lottery number for a pair of IP addresses.
// Diallers seek high ones and full listeners keep them. An honest node needs
// only a few connections and can pick its best pairs, whereas an attacker that
// dials everyone has a high number with only a few. A network group holds just
// GroupWeight tickets, so its other addresses are no help in finding a better one.
func Affinity(a, b netip.Addr) uint64 {
	return mix(ticket(a) + ticket(b))
}

const (
	luckyOneIn = 32
	luckyFrom  = 1<<64 - 1<<64/luckyOneIn
)

// Lucky reports an Affinity so high that even a listener flooded with attackers will keep the pair.
func Lucky(a, b netip.Addr) bool { return Affinity(a, b) >= luckyFrom }

func ticket(ip netip.Addr) uint64 {
	// Defence: a subnet has eight lottery tickets.
	return mix(DefaultGroup(ip)*GroupWeight + hashIP(ip)%GroupWeight)
}

func hashIP(ip netip.Addr) uint64 {
	b := ip.As16()
	return mix(mix(binary.BigEndian.Uint64(b[:8])) + binary.BigEndian.Uint64(b[8:]))
}

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
