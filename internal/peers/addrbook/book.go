// Package addrbook remembers where nodes listen, and draws from them in a way
// that an attacker cannot bias by sending more addresses.
//
// Addresses are free to invent, so the book does not try to keep lies out. It
// bounds what they weigh:
//
//   - Every address is traced back to the bootstrap through which it was
//     learned, and each such lineage has an equal chance in a draw. Two hostile
//     bootstraps of three win two draws in three, however much they say.
//   - A host weighs as one node, however many ports it listens on, and a network
//     group as its hosts do, up to GroupWeight. Packing a subnet gains nothing,
//     and neither does spreading out.
//   - One source fills at most MaxPerSource entries, and they weigh only as much
//     as its addresses have proved to answer.
//   - Hearsay never displaces an address that answered when last dialled, and is
//     never passed on, so poison travels one hop.
//   - Nothing is forgotten merely for failing, so an outage of the node's own
//     link cannot empty the book.
package addrbook

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// MaxEntries bounds the book at about 300 KB. A sample this large is as good as
	// the whole of any network.
	MaxEntries = 4096
	// MaxTried leaves half of the book open to newcomers.
	MaxTried = MaxEntries / 2
	// MaxPerSource is two full answers.
	MaxPerSource = 2 * wire.MaxAddresses
	// MaxPerGroup applies only once the book has roomyBelow entries, so that a small
	// network inside one subnet still finds all of itself.
	MaxPerGroup = 32
	roomyBelow  = 256
	// MaxPerHost then applies to inbound peers too, or a few hosts could dial from
	// enough ports to push every other one out of a bootstrap's book.
	MaxPerHost = 2
	// GroupWeight is how many members of a group count.
	GroupWeight = 8
)

// Lineage names the bootstrap that an address is traced back to. What the
// bootstrap said itself and what was learned from there on are two lineages.
type Lineage uint8

// Inbound is the lineage of nodes that dialled this one.
const Inbound Lineage = 0

// Onward is the lineage of what a node of lineage l says.
func (l Lineage) Onward() Lineage { return l &^ 1 }

// standing is how well an address is known.
type standing uint8

const (
	heard standing = iota // from another node
	met                   // it dialled us from this IP address
	tried                 // we dialled it, and it answered
)

// entry is small and has no pointers, because a simulation holds millions.
type entry struct {
	id       wire.PeerID
	ip       [16]byte
	group    uint32 // keyed, so that nobody can aim for a collision
	source   uint32 // the group that told us
	dialled  uint32 // Unix seconds
	sought   uint32 // the last dial before that one which was more than a look
	port     uint16
	lineage  Lineage
	standing standing
	failures uint8 // since it last answered
	answers  uint8 // to dials that each came within revisitMemory of the last
	named    uint8 // how often it has been shared
	looked   bool  // the last dial was only a look
}

func (e *entry) address() wire.Address {
	return wire.Address{ID: e.id, At: netip.AddrPortFrom(netip.AddrFrom16(e.ip).Unmap(), e.port)}
}

func (e *entry) lastDial() time.Time { return time.Unix(int64(e.dialled), 0) }

// host is the IPv4 address, or the /64 of an IPv6 one.
func (e *entry) host() uint64 {
	if high := binary.BigEndian.Uint64(e.ip[:8]); high != 0 {
		return high
	}
	return binary.BigEndian.Uint64(e.ip[8:])
}

// source counts the entries that one group has told of, and how many answered or failed
// when first dialled.
type source struct{ entries, alive, dead uint16 }

// trust estimates the share of the source's addresses that answer.
func (s source) trust() float32 { return float32(s.alive+1) / float32(s.alive+s.dead+2) }

// Book is not safe for concurrent use.
type Book struct {
	key      uint64
	groups   *Groups
	rand     *rand.Rand
	entries  []entry // sorted by group, and then by host
	sources  map[uint32]source
	lineages [256]uint16 // entries in each
	tried    int
}

// New makes an empty book.
func New(groups *Groups, r *rand.Rand) *Book {
	return &Book{key: r.Uint64(), groups: groups, rand: r, sources: make(map[uint32]source)}
}

// Len counts the addresses that have never answered, and those that have.
func (b *Book) Len() (untried, tried int) { return len(b.entries) - b.tried, b.tried }

// LineageFrom is the lineage of what a bootstrap says.
func (b *Book) LineageFrom(bootstrap wire.Address) Lineage {
	return b.rootLineage(hashIP(bootstrap.At.Addr()))
}

// LineageFromName is the lineage of what all the bootstraps behind one DNS name say.
// Its owner can list any number of them, and must gain nothing by that.
func (b *Book) LineageFromName(name string) Lineage { return b.rootLineage(hashName(name)) }

func (b *Book) rootLineage(hash uint64) Lineage { return Lineage(mix(b.key^hash)%127+1)<<1 | 1 }

// LineageOf is the lineage of a, or Inbound if a is unknown.
func (b *Book) LineageOf(a wire.Address) Lineage {
	if e := b.find(a); e != nil {
		return e.lineage
	}
	return Inbound
}

// Heard records an address that the node at from passed on.
func (b *Book) Heard(a wire.Address, from netip.Addr, l Lineage) {
	source := b.groupOf(from)
	// Defence: one source fills at most 128 entries.
	if b.sources[source].entries >= MaxPerSource {
		return
	}
	e := b.find(a)
	if e == nil {
		b.add(a, source, l, heard)
		return
	}
	// An address weighs as much as its source is trusted, so the better source takes it over.
	// Defence: a liar cannot bury an address by naming it first.
	if e.standing == heard && b.sources[source].trust() > b.sources[e.source].trust() {
		b.count(e, -1)
		e.source = source
		b.count(e, +1)
	}
}

// Met records a node that dialled this one, and says that it listens at a.
func (b *Book) Met(a wire.Address) {
	b.forgetOthersAt(a)
	if e := b.find(a); e == nil {
		b.add(a, b.groupOf(a.At.Addr()), Inbound, met)
	} else {
		e.standing = max(e.standing, met)
	}
}

// Dialling records the start of a dial, which keeps a out of draws for a while.
func (b *Book) Dialling(a wire.Address, now time.Time) {
	if e := b.find(a); e != nil {
		if now.Sub(e.lastDial()) > revisitMemory {
			e.answers = 0
		}
		if !e.looked {
			e.sought = e.dialled
		}
		e.dialled, e.looked = uint32(now.Unix()), false
	}
}

// Looked records that the last dial of a was only a look: it was not for a slot, a answered, and this node hung up.
func (b *Book) Looked(a wire.Address) {
	if e := b.find(a); e != nil {
		e.looked = true
	}
}

// Dialled is when a was last dialled, if it was since the node started.
func (b *Book) Dialled(a wire.Address) time.Time {
	if e := b.find(a); e != nil {
		return e.lastDial()
	}
	return time.Time{}
}

// Answered records a dial that reached a node of this network.
func (b *Book) Answered(a wire.Address) {
	b.forgetOthersAt(a)
	e := b.find(a)
	if e == nil {
		return
	}
	b.judgeSource(e, true)
	e.failures, e.answers, e.standing = 0, min(e.answers+1, 16), max(e.standing, met)
	if e.standing != tried && (b.tried < MaxTried || b.demoteFailed()) {
		e.standing = tried
		b.tried++
	}
}

// Failed records a dial that reached no node of this network.
func (b *Book) Failed(a wire.Address) {
	if e := b.find(a); e != nil {
		b.judgeSource(e, false)
		e.failures = min(e.failures+1, 16)
	}
}

// judgeSource credits or debits whoever told of an address, when that is first dialled.
func (b *Book) judgeSource(e *entry, alive bool) {
	if e.standing != heard || e.failures > 0 {
		return
	}
	s := b.sources[e.source]
	if alive {
		s.alive++
	} else {
		s.dead++
	}
	if s.alive+s.dead > MaxPerSource {
		s.alive, s.dead = s.alive/2, s.dead/2
	}
	b.sources[e.source] = s
}

// demoteFailed frees a tried place, but only one whose holder has been tested
// and has failed.
func (b *Book) demoteFailed() bool {
	// Defence: a tried address gives up its place only after it has failed.
	i := slices.IndexFunc(b.entries, func(e entry) bool { return e.standing == tried && e.failures > 0 })
	if i >= 0 {
		b.entries[i].standing = met
		b.tried--
	}
	return i >= 0
}

// Forget drops every address of a node.
func (b *Book) Forget(id wire.PeerID) {
	for i := len(b.entries) - 1; i >= 0; i-- {
		if b.entries[i].address().ID == id {
			b.remove(i)
		}
	}
}

// forgetOthersAt drops other identities at a's endpoint, so that changing
// identity does not multiply a node.
func (b *Book) forgetOthersAt(a wire.Address) {
	first, end := b.span(b.groupOf(a.At.Addr()))
	for i := end - 1; i >= first; i-- {
		// Defence: new identities at one endpoint do not multiply it.
		if old := b.entries[i].address(); old.At == a.At && old.ID != a.ID {
			b.remove(i)
		}
	}
}

func (b *Book) add(a wire.Address, source uint32, l Lineage, s standing) {
	e := entry{id: a.ID, ip: a.At.Addr().As16(), port: a.At.Port(),
		group: b.groupOf(a.At.Addr()), source: source, lineage: l, standing: s}
	first, end := b.span(e.group)
	host, hostEnd := b.hostSpan(&e)
	switch {
	// Defence: a calling host fills at most two.
	case s == met && hostEnd-host >= MaxPerHost && len(b.entries) >= roomyBelow:
		if !b.displace(host, hostEnd, &e) {
			return
		}
	// Defence: a subnet fills at most 32 entries.
	case end-first >= MaxPerGroup && len(b.entries) >= roomyBelow:
		if !b.displace(first, end, &e) {
			return
		}
	// Defence: the book is bounded (CVE-2023-40583).
	case len(b.entries) >= MaxEntries:
		first = b.rand.IntN(len(b.entries) - MaxPerGroup)
		if !b.displace(first, first+MaxPerGroup, &e) {
			return
		}
	}
	b.insert(e)
}

func (b *Book) insert(e entry) {
	_, end := b.hostSpan(&e)
	b.entries = slices.Insert(b.entries, end, e)
	b.count(&e, +1)
}

// displace removes the least valuable of some entries if the newcomer is worth
// as much, and reports whether it did.
func (b *Book) displace(first, end int, newcomer *entry) bool {
	value := func(e *entry) float32 { return b.answerChance(e) / float32(b.lineages[e.lineage]+1) }
	worst, least := -1, value(newcomer)
	for i := first; i < end; i++ {
		e := &b.entries[i]
		// Defence: hearsay displaces nothing that works.
		if e.failures == 0 && e.standing > newcomer.standing {
			continue
		}
		if v := value(e); v <= least {
			worst, least = i, v
		}
	}
	if worst >= 0 {
		b.remove(worst)
	}
	return worst >= 0
}

func (b *Book) remove(i int) {
	b.count(&b.entries[i], -1)
	b.entries = slices.Delete(b.entries, i, i+1)
}

func (b *Book) count(e *entry, by int) {
	b.lineages[e.lineage] += uint16(by)
	if e.standing == tried {
		b.tried += by
	}
	s := b.sources[e.source]
	s.entries += uint16(by)
	if s.entries == 0 {
		delete(b.sources, e.source)
	} else {
		b.sources[e.source] = s
	}
}

func (b *Book) groupOf(ip netip.Addr) uint32 { return uint32(mix(b.key ^ b.groups.Of(ip))) }

// span is the range of entries in a group.
func (b *Book) span(group uint32) (first, end int) {
	first, _ = slices.BinarySearchFunc(b.entries, group, func(e entry, g uint32) int { return cmp.Compare(e.group, g) })
	return first, b.endOfGroup(first, group)
}

func (b *Book) endOfGroup(i int, group uint32) int {
	for i < len(b.entries) && b.entries[i].group == group {
		i++
	}
	return i
}

// hostSpan is the range of entries at e's host.
func (b *Book) hostSpan(e *entry) (first, end int) {
	first, groupEnd := b.span(e.group)
	for first < groupEnd && b.entries[first].host() < e.host() {
		first++
	}
	if first == groupEnd || b.entries[first].host() != e.host() {
		return first, first
	}
	return first, b.endOfHost(first, groupEnd)
}

func (b *Book) endOfHost(first, groupEnd int) int {
	end := first + 1
	for end < groupEnd && b.entries[end].host() == b.entries[first].host() {
		end++
	}
	return end
}

// find returns a pointer that is valid until an entry is added or removed.
func (b *Book) find(a wire.Address) *entry {
	first, end := b.span(b.groupOf(a.At.Addr()))
	for i := first; i < end; i++ {
		if e := &b.entries[i]; e.id == a.ID && e.address() == a {
			return e
		}
	}
	return nil
}
