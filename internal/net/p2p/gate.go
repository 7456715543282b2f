package p2p

import (
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// A handshake costs CPU and memory before anything is known of who asks, and
// one that stalls cannot be told from one that is slow. So the places for them
// are of two kinds. Anyone may take an open one. The rest are reserved for
// sources that have proved their address and have lately held places for next
// to no time, which is true of nearly every honest node. Keeping those full
// takes reservedHandshakes * restFactor addresses, which is 46,000. They must
// be in hundreds of subnets, since each leaves as many places free as it holds.
const (
	// maxHandshakes bounds the inbound handshakes under way on each transport.
	maxHandshakes      = openHandshakes + reservedHandshakes
	openHandshakes     = 128
	reservedHandshakes = 384
	// maxSourceHandshakes lets a rack of nodes behind one address start together.
	maxSourceHandshakes = 32
	// maxProviderHandshakes is the share of the reserve for one IPv6 /32, which has 16 million sources.
	maxProviderHandshakes = 16

	// A source is charged for the time that it holds a place, whether or not the
	// handshake ends well, and earns one second back in every restFactor. It is "light"
	// until it has used up lightHold: half a dozen handshakes from the far side of
	// the world, or twenty from nearby.
	restFactor = 120
	leastHold  = 100 * time.Millisecond
	lightHold  = 2 * time.Second

	// A handshake costs about a millisecond of CPU, so one source can take 2%
	// of a core at most, and all heavy sources (those that are not light) 20%.
	sourceHandshakesPerSecond = 20
	sourceHandshakeBurst      = 64
	heavyHandshakesPerSecond  = 200
	// Past this many, a QUIC client must first show that its address is its
	// own. That costs it a round trip, and the node no state.
	unverifiedHandshakesPerSecond = 32

	// maxSources, about 12 MB, is more than it takes to fill the reserve anyway.
	maxSources = 1 << 16
	sweepEvery = 10 * time.Second
)

// holdLimit is in seconds for which a source holds places.
var holdLimit = tokenbucket.Limit{Rate: 1.0 / restFactor, Burst: lightHold.Seconds()}

// gate rate-limits inbound handshakes.
type gate struct {
	unverified, heavy *tokenbucket.Limiter
	connections       atomic.Int32 // established, in either direction

	mu        sync.Mutex
	sources   map[netip.Prefix]*source
	providers map[netip.Prefix]int // reserved places that each holds
	sweptAt   time.Time
	answered  tokenbucket.Bucket
	room      tokenbucket.Limit // of the uplink, or zero; see datagram.Node.HandshakeLimit
}

type source struct {
	handshakes int
	rate       *tokenbucket.Limiter
	hold       tokenbucket.Bucket // see holdLimit
}

// places counts one transport's handshakes. The gate guards it.
type places struct {
	open, reserved int
	withheld       int // of openHandshakes, for lack of sockets
}

func newGate() *gate {
	return &gate{
		unverified: tokenbucket.NewLimiter(unverifiedHandshakesPerSecond, unverifiedHandshakesPerSecond),
		heavy:      tokenbucket.NewLimiter(heavyHandshakesPerSecond, heavyHandshakesPerSecond),
		sources:    map[netip.Prefix]*source{},
		providers:  map[netip.Prefix]int{},
	}
}

func (g *gate) setRoom(room tokenbucket.Limit) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.room = room
}

// mustVerify reports whether a QUIC client has to prove its address first.
func (g *gate) mustVerify(taken *places) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return taken.open >= openHandshakes || g.room.Rate > 0 || !g.unverified.Allow(1)
}

// enter admits a handshake, counting it in taken until leave is first called.
// An address that may be forged is not charged: anyone could use up its budget.
func (g *gate) enter(from netip.Addr, verified bool, taken *places) (leave func(), ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, s := time.Now(), &source{}
	g.sweep(now)
	open, provider := taken.open+taken.withheld < openHandshakes, providerOf(from)
	// Defence: places for handshakes are reserved for newcomers.
	// Defence: forged addresses cannot take the reserve.
	if g.connections.Load() >= maxConnections || (!open && (!verified || taken.reserved+g.providers[provider] >= reservedHandshakes)) {
		return nil, false
	}
	if verified {
		s = g.admit(from, open, now)
		if s == nil {
			return nil, false
		}
	}
	if g.room.Rate > 0 && !g.answered.Allow(now, g.room) {
		return nil, false
	}
	count := func(change int) {
		s.handshakes += change
		if open {
			taken.open += change
			return
		}
		taken.reserved += change
		g.providers[provider] += change
		if g.providers[provider] == 0 {
			delete(g.providers, provider)
		}
	}
	count(1)
	return sync.OnceFunc(func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		count(-1)
		s.charge(time.Since(now))
	}), true
}

// admit returns the source of an address, if it may have an open or a reserved place.
func (g *gate) admit(from netip.Addr, open bool, now time.Time) *source {
	key := sourceOf(from)
	s := g.sources[key]
	// Defence: the gate's memory is bounded.
	remembered := s != nil || len(g.sources) < maxSources
	if s == nil {
		s = &source{rate: tokenbucket.NewLimiter(sourceHandshakesPerSecond, sourceHandshakeBurst)}
	}
	// Defence: a source that has held one must rest.
	light := remembered && s.handshakes == 0 && s.hold.Available(tokenbucket.At(now), holdLimit) > 0
	switch {
	// Defence: one IPv6 provider cannot take the reserve.
	case !open && !light, !open && from.Is6() && g.providers[providerOf(from)] >= maxProviderHandshakes:
		return nil
	// Defence: one source holds few handshakes and descriptors.
	// Defence: sources that keep calling share one rate limit.
	// Defence: one source's handshakes are rate-limited.
	case s.handshakes >= maxSourceHandshakes || !s.rate.Allow(1) || (!light && !g.heavy.Allow(1)):
		return nil
	case remembered:
		g.sources[key] = s
	}
	return s
}

// holdOff charges a source three bursts of handshakes, so that it has none for six
// seconds. Each new connection would bring it a new budget of tiny frames.
func (g *gate) holdOff(from netip.Addr) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if s := g.sources[sourceOf(from)]; s != nil {
		s.rate.Reserve(3 * sourceHandshakeBurst)
	}
}

func (s *source) charge(held time.Duration) {
	s.hold.Charge(tokenbucket.At(time.Now()), holdLimit, max(held, leastHold).Seconds(), handshakeTimeout.Seconds())
}

// sweep forgets the sources that hold no place and owe no time.
func (g *gate) sweep(now time.Time) {
	if now.Sub(g.sweptAt) >= sweepEvery {
		g.sweptAt = now
		maps.DeleteFunc(g.sources, func(_ netip.Prefix, s *source) bool {
			return s.handshakes == 0 && s.hold.Full(tokenbucket.At(now), holdLimit)
		})
	}
}

// sourceOf is what one subscriber holds: an IPv4 address, or an IPv6 /56.
func sourceOf(ip netip.Addr) netip.Prefix {
	return netip.PrefixFrom(ip, min(ip.BitLen(), 56)).Masked()
}

// providerOf is an IPv4 /16, or an IPv6 /32.
func providerOf(ip netip.Addr) netip.Prefix {
	return netip.PrefixFrom(ip, min(ip.BitLen()/2, 32)).Masked()
}
