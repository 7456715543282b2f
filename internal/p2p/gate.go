package p2p

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// sourceBuckets is how many sources the gate tells apart. They are hashed with
// a secret seed, so its memory is fixed and nobody can aim at another's bucket.
const sourceBuckets = 1024

// gate rations inbound handshakes, which cost CPU and memory before anything
// is known of who asks.
type gate struct {
	seed        maphash.Seed
	unverified  *rate.Limiter
	connections atomic.Int32 // established, in either direction

	mu      sync.Mutex
	sources [sourceBuckets]source
}

type source struct {
	handshakes int
	rate       *rate.Limiter
}

func newGate() *gate {
	return &gate{
		seed:       maphash.MakeSeed(),
		unverified: rate.NewLimiter(unverifiedHandshakesPerSecond, unverifiedHandshakesPerSecond),
	}
}

// enter admits a handshake, counting it in underWay until leave is first
// called. An address that may be forged is not charged: anyone could use up
// its allowance. Such handshakes are rationed by g.unverified instead.
func (g *gate) enter(from netip.Addr, verified bool, underWay *int) (leave func(), ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := &source{}
	if verified {
		s = g.sourceOf(from)
	}
	share := maxSourceHandshakes
	if *underWay >= maxHandshakes/2 {
		share = 1
	}
	if g.connections.Load() >= maxConnections || *underWay >= maxHandshakes ||
		verified && (s.handshakes >= share || !s.rate.Allow()) {
		return nil, false
	}
	*underWay++
	s.handshakes++
	return sync.OnceFunc(func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		*underWay--
		s.handshakes--
	}), true
}

func (g *gate) sourceOf(ip netip.Addr) *source {
	if ip.Is6() { // one subscriber holds a whole /56
		ip = netip.PrefixFrom(ip, 56).Masked().Addr()
	}
	s := &g.sources[maphash.Comparable(g.seed, ip.As16())%sourceBuckets]
	if s.rate == nil {
		s.rate = rate.NewLimiter(sourceHandshakesPerSecond, sourceHandshakeBurst)
	}
	return s
}

// budget is the memory by which a transport's receive windows may still grow.
type budget struct{ spent atomic.Int64 }

func (b *budget) take(bytes, most int64) bool {
	if b.spent.Add(bytes) > most {
		b.spent.Add(-bytes)
		return false
	}
	return true
}

func (b *budget) give(bytes int64) { b.spent.Add(-bytes) }
