package group

import (
	"cmp"
	"crypto/cipher"
	"crypto/rand"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

const (
	// leastBurstBytes is what a new TCP connection sends at once. Smaller entries stay in Raft's messages.
	leastBurstBytes = 14 << 10
	// ipBytes is what IPv6 and UDP add to a datagram.
	ipBytes = 48
	// paceSlack is how far the sending may be ahead of its rate, or make up for lost time. Timers are no finer.
	paceSlack = time.Millisecond
	// Bursts to a member stop once allowedFailures have failed, of which one is forgiven in each forgiveness.
	allowedFailures = 3
	forgiveness     = time.Minute
)

// bursts sends large entries as parcels over UDP, at Config.BurstMbit. Raft's message then only names the parcel,
// and the member's inbox puts the entry back. If that fails, so does the message, and Raft sends it again.
type bursts struct {
	group  *Group
	socket *net.UDPConn // nil if they are off
	queue  chan *burst

	mu        sync.Mutex
	receivers map[string]*receiver // by ID
}

// receiver is a member that takes bursts. The mutex of bursts guards it.
type receiver struct {
	at         netip.AddrPort
	key        [32]byte
	distance   time.Duration // the quickest call to it
	level      bool
	ahead      []*burst  // that no message has named yet
	forgivenAt time.Time // for all its failures
}

// burst is an entry on its way to one member.
type burst struct {
	id     parcelID
	entry  []byte
	to     netip.AddrPort
	sealer cipher.AEAD
	sent   chan struct{}
}

func (r *receiver) isUsable() bool {
	return r != nil && time.Until(r.forgivenAt) <= (allowedFailures-1)*forgiveness
}

// learn takes a member's report, which is zero if it has not answered, and the time that asking took.
func (b *bursts) learn(m Member, theirs report, took time.Duration) {
	var at *net.UDPAddr
	if b.socket != nil && theirs.BurstKey != [32]byte{} {
		at, _ = net.ResolveUDPAddr("udp", m.Address)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if at == nil {
		delete(b.receivers, m.ID())
		return
	}
	r := b.receivers[m.ID()]
	if r == nil || r.key != theirs.BurstKey {
		r = &receiver{key: theirs.BurstKey, distance: took}
		b.receivers[m.ID()] = r
	}
	r.at = netip.AddrPortFrom(at.AddrPort().Addr().Unmap(), uint16(at.Port))
	r.distance, r.level = min(r.distance, took), b.group.isLevel(theirs)
}

// sendAhead sends a proposed entry, to the nearest member first, while Raft saves it here.
func (b *bursts) sendAhead(entry []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range slices.SortedFunc(maps.Values(b.receivers), func(r, s *receiver) int { return cmp.Compare(r.distance, s.distance) }) {
		if !r.level {
			continue
		}
		if begun := b.begin(r, entry); begun != nil {
			r.ahead = appendBounded(r.ahead, begun)
		}
	}
}

// begin returns nil if an entry is to go by TCP.
func (b *bursts) begin(r *receiver, entry []byte) *burst {
	if len(entry) < leastBurstBytes || !r.isUsable() {
		return nil
	}
	begun := &burst{entry: entry, to: r.at, sealer: newSealer(r.key), sent: make(chan struct{})}
	rand.Read(begun.id[:])
	select {
	case b.queue <- begun:
		return begun
	default:
		return nil
	}
}

// claim returns the burst that was sent ahead with an entry, or else begins one.
func (b *bursts) claim(id raft.ServerID, entry []byte) *burst {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.receivers[string(id)]
	if len(entry) == 0 || !r.isUsable() {
		return nil
	}
	for i, ahead := range r.ahead {
		if &ahead.entry[0] == &entry[0] {
			r.ahead = slices.Delete(r.ahead, 0, i+1)
			return ahead
		}
	}
	return b.begin(r, entry)
}

// abridge returns a message in which the entries that have left as parcels are only named, or m itself if none has.
func (b *bursts) abridge(id raft.ServerID, m *raft.AppendEntriesRequest) *raft.AppendEntriesRequest {
	short := m
	for i, entry := range m.Entries {
		claimed := b.claim(id, entry.Data)
		if claimed == nil {
			continue
		}
		select {
		case <-claimed.sent:
		case <-b.group.ctx.Done():
		}
		if short == m {
			short = new(*m)
			short.Entries = slices.Clone(m.Entries)
		}
		short.Entries[i] = &raft.Log{Index: entry.Index, Term: entry.Term, Type: entry.Type, Extensions: claimed.id[:]}
	}
	return short
}

// fail notes that a member lacks a parcel. Raft keeps a failure in its pipeline to itself, so it is the second tries that count.
func (b *bursts) fail(id raft.ServerID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.receivers[string(id)]
	if !r.isUsable() {
		return
	}
	r.ahead, r.forgivenAt = nil, time.Now().Add(max(time.Until(r.forgivenAt), 0)+forgiveness)
	if !r.isUsable() {
		b.group.cfg.Log.Warn("datagrams do not reach a member, so its blocks go by TCP for a minute; if it runs, open its UDP port or lower BurstMbit", "address", r.at)
	}
}

// send returns once the member stops.
func (b *bursts) send() {
	buffer, free := make([]byte, maxDatagram), time.Now() // when the link is
	for {
		var next *burst
		select {
		case next = <-b.queue:
		case <-b.group.ctx.Done():
			return
		}
		p := newParcel(next.id, len(next.entry))
		p.fill(next.entry)
		for i := 0; i < p.pieces() && b.group.ctx.Err() == nil; i++ {
			datagram := p.seal(buffer, next.sealer, i)
			_, _ = b.socket.WriteToUDPAddrPort(datagram, next.to) // as if it were lost
			onLink := time.Duration(len(datagram)+ipBytes) * 8 * time.Microsecond / time.Duration(b.group.cfg.BurstMbit)
			now := time.Now()
			free = now.Add(max(free.Sub(now), -paceSlack) + onLink)
			if ahead := free.Sub(now); ahead > paceSlack {
				time.Sleep(ahead - paceSlack/2)
			}
		}
		close(next.sent)
	}
}
