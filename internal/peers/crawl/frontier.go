package crawl

import (
	"net/netip"
	"slices"

	"github.com/tessel-network/tessel/internal/peers/reputation"
	"github.com/tessel-network/tessel/wire"
)

// What one host, which is an IPv4 address or an IPv6 /64, can make a crawl do, whatever keys and ports it has.
const (
	// maxDeadEnds is the dials on its word that may go unanswered. An honest node names only nodes that it has lately met.
	maxDeadEnds = 128
	// maxNodesAtHost is the nodes that may answer there before no more are dialled, which leaves room for a test network on one address.
	maxNodesAtHost = 256
	// maxNamings is the addresses that it may give for one id. A node may have moved.
	maxNamings = 2
	// maxLeads is the addresses that are remembered on its word.
	maxLeads = 1024
)

const (
	// maxTries is the dials to one address. The second needs the word of another host, or of the operator.
	maxTries = 2
	// maxAllLeads bounds memory, at several times what 4,000 honest nodes give.
	maxAllLeads = 1 << 20
)

// frontier is the addresses that have been heard of and not yet visited. The hosts that
// named them take turns, so a liar delays an honest host's leads by one dial each.
type frontier struct {
	sources map[netip.Addr]*source
	turns   []*source // those with leads, the next first
	tries   map[wire.Address]int
	seen    map[wire.PeerID]bool // has answered
	atHost  map[netip.Addr]int   // nodes that have answered
	leads   int                  // ever added
	curbed  bool                 // a limit has left a lead untried
}

type source struct {
	leads    []wire.Address
	named    map[wire.PeerID][]netip.AddrPort
	open     int // dials on its word that have not been answered yet
	deadEnds int
}

// lead is an address, and who gave it.
type lead struct {
	wire.Address
	source *source
}

func newFrontier() frontier {
	return frontier{sources: map[netip.Addr]*source{}, tries: map[wire.Address]int{}, seen: map[wire.PeerID]bool{}, atHost: map[netip.Addr]int{}}
}

func (f *frontier) empty() bool { return len(f.turns) == 0 }

// seed adds an address that the operator has given.
func (f *frontier) seed(a wire.Address) {
	f.turns = append(f.turns, &source{leads: slices.Repeat([]wire.Address{a}, maxTries)})
}

// add reports whether nobody had named the address before.
func (f *frontier) add(from netip.Addr, a wire.Address) (news bool) {
	s := f.sources[reputation.Host(from)]
	if s == nil {
		s = &source{named: map[wire.PeerID][]netip.AddrPort{}}
		f.sources[reputation.Host(from)] = s
	}
	if f.seen[a.ID] || slices.Contains(s.named[a.ID], a.At) {
		return false
	}
	// Defence: naming a node at wrong addresses does not keep a crawler from it.
	if len(s.named[a.ID]) == maxNamings || len(s.named) == maxLeads || f.leads == maxAllLeads {
		f.curbed = true
		return false
	}
	if len(s.leads) == 0 {
		f.turns = append(f.turns, s)
	}
	s.leads, s.named[a.ID] = append(s.leads, a), append(s.named[a.ID], a.At)
	f.leads++
	tries, known := f.tries[a]
	f.tries[a] = tries
	return !known
}

// next takes the lead whose turn it is, leaving those of busy ids for later.
func (f *frontier) next(busy func(wire.PeerID) bool) (lead, bool) {
	for range len(f.turns) {
		s := f.turns[0]
		a, ok := f.take(s, busy)
		if f.turns = f.turns[1:]; len(s.leads) > 0 {
			f.turns = append(f.turns, s)
		}
		if ok {
			s.open++
			f.tries[a]++
			return lead{a, s}, true
		}
	}
	return lead{}, false
}

func (f *frontier) take(s *source, busy func(wire.PeerID) bool) (wire.Address, bool) {
	s.leads = slices.DeleteFunc(s.leads, func(a wire.Address) bool { return f.seen[a.ID] || f.tries[a] >= maxTries })
	if s.deadEnds >= maxDeadEnds {
		f.curbed, s.leads = f.curbed || len(s.leads) > 0, nil
	}
	for i := 0; i < len(s.leads) && s.open+s.deadEnds < maxDeadEnds; i++ {
		a := s.leads[i]
		if busy(a.ID) {
			continue
		}
		s.leads = slices.Delete(s.leads, i, i+1)
		// Defence: a host that invents identities gets few of them counted by a crawler.
		if f.atHost[reputation.Host(a.At.Addr())] < maxNodesAtHost {
			return a, true
		}
		f.curbed = true
		i--
	}
	return wire.Address{}, false
}

func (f *frontier) answered(l lead) {
	l.source.open--
	f.seen[l.ID] = true
	f.atHost[reputation.Host(l.At.Addr())]++
}

func (f *frontier) failed(l lead) {
	s := l.source
	s.open--
	// Defence: a host that invents addresses gets few of them dialled by a crawler.
	s.deadEnds++
}

// unanswered counts the addresses that were dialled, of nodes that never answered.
func (f *frontier) unanswered() (n int) {
	for a, tries := range f.tries {
		if tries > 0 && !f.seen[a.ID] {
			n++
		}
	}
	return n
}
