package reputation

import (
	"iter"
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// Ban is the refusal of one identity.
type Ban struct {
	Reason string
	Until  time.Time
}

type hostRecord struct {
	doubt   float64
	left    time.Time
	strikes int
	struck  time.Time
}

// Memory is what is kept about peers that are not connected. The zero Memory
// is ready for use.
type Memory struct {
	bans    table[wire.PeerID, Ban]
	ordered table[wire.PeerID, Ban] // by the operator, and so out of an attacker's reach
	hosts   table[netip.Addr, hostRecord]
	// suppliers have served this node. Each is known by its own conduct, and not by its host's.
	suppliers table[wire.PeerID, bool]
}

// Host is the part of an address that its user cannot change for free.
func Host(ip netip.Addr) netip.Addr {
	ip = ip.Unmap()
	if ip.Is6() {
		// Defence: doubt covers an IPv6 /64.
		return netip.PrefixFrom(ip, 64).Masked().Addr()
	}
	return ip
}

// doubt is what a new connection with ip would start with, from 0 to 1.
func (m *Memory) doubt(now time.Time, ip netip.Addr) float64 {
	h, ok := m.hosts.values[Host(ip)]
	if !ok {
		return 0
	}
	return halved(h.doubt, now.Sub(h.left), hostDoubtHalfLife)
}

// Doubted reports whether an earlier connection with ip's host did too badly for it
// to be worth dialling.
func (m *Memory) Doubted(now time.Time, ip netip.Addr) bool {
	// Defence: a host that has done badly is not drawn again.
	return -m.doubt(now, ip) < doubtfulScore
}

// Open starts the record of a connection with what its host has done before.
func (m *Memory) Open(now time.Time, ip netip.Addr) Record {
	doubt := m.doubt(now, ip)
	return Record{doubt: doubt, faded: now, inherited: doubt > rememberedDoubt}
}

// Close remembers a connection that ends with a bad score.
func (m *Memory) Close(now time.Time, ip netip.Addr, r *Record) {
	// Defence: doubt outlives the connection and the identity.
	if score := r.Score(now); score < -rememberedDoubt {
		h := m.hosts.values[Host(ip)]
		h.doubt, h.left = max(-score, m.doubt(now, ip)), now
		m.hosts.put(Host(ip), h)
	}
}

// Left remembers an identity that has served.
func (m *Memory) Left(id wire.PeerID, r *Record) {
	if r.Total() > 0 {
		m.suppliers.put(id, true)
	}
}

// HasServed reports whether an identity served in an earlier connection.
func (m *Memory) HasServed(id wire.PeerID) bool { return m.suppliers.values[id] }

// Lied bans an identity for BanTime, and counts a strike against its host.
func (m *Memory) Lied(now time.Time, id wire.PeerID, ip netip.Addr, reason string) {
	// Defence: a ban ends.
	m.bans.put(id, Ban{reason, now.Add(BanTime)})
	h := m.hosts.values[Host(ip)]
	if now.Sub(h.struck) > BanTime {
		h.strikes = 0
	}
	m.hosts.put(Host(ip), hostRecord{doubt: 1, left: now, strikes: h.strikes + 1, struck: now})
}

// Order sets a ban of the operator's, or lifts any ban if it has already ended.
func (m *Memory) Order(id wire.PeerID, b Ban) {
	m.ordered.put(id, b)
	if _, ok := m.bans.values[id]; ok {
		m.bans.put(id, Ban{})
	}
}

// Banned reports whether an identity is refused.
func (m *Memory) Banned(now time.Time, id wire.PeerID) bool {
	return now.Before(m.bans.values[id].Until) || now.Before(m.ordered.values[id].Until)
}

// Shunned reports whether a host has lied under many identities.
func (m *Memory) Shunned(now time.Time, ip netip.Addr) bool {
	h := m.hosts.values[Host(ip)]
	// Defence: three bans shun a host.
	return h.strikes >= hostStrikes && now.Sub(h.struck) < BanTime
}

// Bans lists the bans in force: the operator's, then the others.
func (m *Memory) Bans(now time.Time) iter.Seq2[wire.PeerID, Ban] {
	return func(yield func(wire.PeerID, Ban) bool) {
		for _, t := range []*table[wire.PeerID, Ban]{&m.ordered, &m.bans} {
			for _, id := range t.keys {
				if b := t.values[id]; now.Before(b.Until) && !yield(id, b) {
					return
				}
			}
		}
	}
}

// Restore puts back a ban that Bans listed before a restart.
func (m *Memory) Restore(id wire.PeerID, b Ban) {
	if b.Reason == ByOperator {
		m.ordered.put(id, b)
	} else {
		m.bans.put(id, b)
	}
}

// ByOperator is the reason of a ban that was ordered.
const ByOperator = "banned by the operator"

// table is a map that forgets its oldest key to stay within maxRemembered.
type table[K comparable, V any] struct {
	values map[K]V
	keys   []K // oldest first
}

func (t *table[K, V]) put(k K, v V) {
	if t.values == nil {
		t.values = make(map[K]V)
	}
	if _, ok := t.values[k]; !ok {
		// Defence: bans and records are bounded (CVE-2023-40583).
		if len(t.keys) == maxRemembered {
			delete(t.values, t.keys[0])
			t.keys = t.keys[1:]
		}
		t.keys = append(t.keys, k)
	}
	t.values[k] = v
}
