package group

import (
	"cmp"
	"crypto/cipher"
	"crypto/rand"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/internal/net/udp"
)

const (
	// leastBurstBytes is what a new TCP connection sends at once. Smaller entries stay in Raft's messages.
	leastBurstBytes = 14 << 10
)

// bursts sends large entries as parcels over UDP, at each member's rate. Raft's message then only names the parcel,
// and the member's inbox puts the entry back. If that fails despite repairs, so does the message, and Raft sends it again.
type bursts struct {
	group         *Group
	socket        udp.Socket  // nil if its port was taken
	queue, probes chan *burst // the second wait for the first, even half-way
	repairs       chan repair

	mu        sync.Mutex
	receivers map[string]*receiver // by ID
}

// receiver is a member that takes bursts. The mutex of bursts guards it.
type receiver struct {
	rate
	member   Member
	at       netip.AddrPort
	key      [32]byte
	distance time.Duration // the quickest call to it
	level    bool
	ahead    []*burst // that no message has named yet
	kept     []*burst // for repairs

	probing, warned bool
}

// burst is an entry on its way to one member.
type burst struct {
	id       parcelID
	entry    []byte
	to       netip.AddrPort
	mbit     int
	sealer   cipher.AEAD
	sent     chan struct{}
	queuedAt time.Time

	// These belong to the sending goroutine.
	parcel *parcel // while it is leaving
	next   int     // of its pieces

	// The mutex of bursts guards these.
	sentAt  time.Time // zero while it or a repair has yet to leave
	repairs int
}

func (r *receiver) newBurst(entry []byte, mbit int) *burst {
	made := &burst{entry: entry, to: r.at, mbit: mbit, sealer: newSealer(r.key), sent: make(chan struct{})}
	rand.Read(made.id[:])
	return made
}

// learn takes a member's answer, which is zero if there was none, and the time that asking took.
func (b *bursts) learn(m Member, got response, took time.Duration) {
	theirs := got.Report
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.socket == nil || theirs.BurstKey == [32]byte{} {
		delete(b.receivers, m.ID())
		return
	}
	r := b.receivers[m.ID()]
	if r == nil || r.key != theirs.BurstKey {
		r = &receiver{key: theirs.BurstKey, distance: took}
		b.receivers[m.ID()] = r
	}
	r.member, r.at = m, netip.AddrPortFrom(got.from.Addr().Unmap(), got.from.Port())
	r.kept = slices.DeleteFunc(r.kept, func(k *burst) bool { return !k.sentAt.IsZero() && time.Since(k.sentAt) > repairTime })
	r.distance, r.level = min(r.distance, took), b.group.isLevel(theirs)
}

// haveFailed reports whether blocks would go to a member by TCP, other than for want of a first probe.
func (b *bursts) haveFailed(id string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.receivers[id]
	return r == nil || (r.mbit == 0 && r.backoff > 0)
}

// sendAhead sends a proposed entry, to the nearest member first, while Raft saves it here.
// The entry is not committed, so it must not reach a machine that has left the group.
func (b *bursts) sendAhead(entry []byte, members roster) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.receivers, func(_ string, r *receiver) bool { return members.index(r.member.String()) < 0 })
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
	if len(entry) >= leastBurstBytes && r.mbit > 0 {
		if begun := r.newBurst(entry, r.mbit); enqueue(b.queue, begun) {
			r.kept, r.clean = appendBounded(r.kept, begun), r.clean+1
			return begun
		}
	}
	return nil
}

func enqueue(queue chan<- *burst, next *burst) bool {
	next.queuedAt = time.Now()
	select {
	case queue <- next:
		return true
	default:
		return false
	}
}

func (b *bursts) awaitSent(queued *burst) {
	select {
	case <-queued.sent:
	case <-b.group.ctx.Done():
	}
}

// claim returns the burst that was sent ahead with an entry, or else begins one.
func (b *bursts) claim(id raft.ServerID, entry []byte) *burst {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.receivers[string(id)]
	if len(entry) == 0 || r == nil {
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
		b.awaitSent(claimed)
		b.group.metrics.step("send", string(id), claimed.queuedAt)
		if short == m {
			short = new(*m)
			short.Entries = slices.Clone(m.Entries)
		}
		short.Entries[i] = &raft.Log{Index: entry.Index, Term: entry.Term, Type: entry.Type, Extensions: claimed.id[:]}
	}
	return short
}

// answered takes the outcome of a message to a member, and turns to TCP if that lacked a parcel.
func (b *bursts) answered(id raft.ServerID, err error) {
	if err == nil || err.Error() != errParcelLost.Error() { // Raft carries only the text
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if r := b.receivers[string(id)]; r != nil {
		r.ahead = nil
		r.failed(time.Now())
		b.group.cfg.Log.Debug("a member lacks a parcel", "address", r.at)
	}
}

// send returns once the member stops. Between two runs of datagrams it turns to a repair, for which a message is waiting, and from a probe to an entry.
func (b *bursts) send() {
	out := pacer{socket: b.socket, run: make([]byte, 0, runDatagrams*maxDatagram)}
	var entry, probe *burst
	for b.group.ctx.Err() == nil {
		switch {
		case len(b.repairs) > 0:
			b.resend(&out, <-b.repairs)
		case entry != nil:
			entry = b.sendRun(&out, entry)
		case len(b.queue) > 0:
			entry = <-b.queue
		case probe != nil:
			probe = b.sendRun(&out, probe)
		default:
			select {
			case entry = <-b.queue:
			case probe = <-b.probes:
			case next := <-b.repairs:
				b.resend(&out, next)
			case <-b.group.ctx.Done():
			}
		}
	}
}

// sendRun returns the burst, or nil once all of it has left.
func (b *bursts) sendRun(out *pacer, of *burst) *burst {
	if of.parcel == nil {
		of.parcel = of.cut()
	}
	var run []int
	for ; of.next < of.parcel.pieces() && len(run) < runDatagrams; of.next++ {
		run = append(run, of.next)
	}
	if out.write(of, of.parcel, run, of.mbit); of.next < of.parcel.pieces() {
		return of
	}
	of.parcel = nil
	b.noteSent(of)
	close(of.sent)
	return nil
}

func (b *bursts) noteSent(sent *burst) {
	b.mu.Lock()
	defer b.mu.Unlock()
	sent.sentAt = time.Now()
}

func (b *burst) cut() *parcel {
	p := newParcel(b.id, len(b.entry))
	p.fill(b.entry)
	return p
}
