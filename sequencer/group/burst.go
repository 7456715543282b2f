package group

import (
	"crypto/cipher"
	"crypto/rand"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/chain"
)

// leastBurstBytes is what a new TCP connection sends at once. Smaller entries stay in Raft's messages.
const leastBurstBytes = 14 << 10

// A burst's urgency is how soon its member could answer for a full block, and one of these.
const (
	forCommit = iota * time.Hour
	forCatchUp
	forProbe
)

// bursts sends large entries as parcels over UDP, at each member's rate. Raft's message then only names the parcel,
// and the member's inbox puts the entry back. If that fails despite repairs, so does the message, and Raft sends it again.
type bursts struct {
	group *Group
	pacer // whose socket is nil if its port was taken

	mu        sync.Mutex
	receivers map[string]*receiver // by ID
}

// receiver is a member that takes bursts. The mutex of bursts guards it.
type receiver struct {
	rate
	member   Member
	at       netip.AddrPort
	key      [32]byte      // zero while it is silent
	distance time.Duration // the quickest call to it
	level    bool
	ahead    []*burst // that no message has named yet
	kept     []*burst // for repairs

	probing, warned bool
}

func (r *receiver) listens() bool { return r != nil && r.key != [32]byte{} }

// burst is an entry on its way to one member.
type burst struct {
	id               parcelID
	entry            []byte
	to               netip.AddrPort
	mbit, uplinkMbit int
	urgency          time.Duration // the least goes first
	sealer           cipher.AEAD
	sent             chan struct{}
	madeAt           time.Time

	// The mutex of bursts guards these.
	sentAt  time.Time // zero while it or a repair has yet to leave
	repairs int
}

// newBurst takes the uplink to carry the path's rate, and the least rate for each two members.
func (b *bursts) newBurst(r *receiver, entry []byte, mbit int, purpose time.Duration) *burst {
	made := &burst{entry: entry, to: r.at, mbit: mbit, uplinkMbit: leastMbit * len(b.receivers) / 2, sealer: newSealer(r.key), sent: make(chan struct{}),
		urgency: purpose + r.distance/callRoundTrips + onLink(chain.MaxPayloadBytes, mbit), madeAt: time.Now()}
	rand.Read(made.id[:])
	return made
}

// learn takes a member's answer, which is zero if there was none, and the time that asking took.
func (b *bursts) learn(m Member, got response, took time.Duration) {
	theirs := got.Report
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.receivers[m.ID()]
	if r != nil && r.key != theirs.BurstKey { // its rate stays, or one late answer would leave its blocks to TCP until probes had passed again
		r.key, r.ahead, r.kept = theirs.BurstKey, nil, nil
	}
	if b.socket == nil || theirs.BurstKey == [32]byte{} {
		return
	}
	if at := netip.AddrPortFrom(got.from.Addr().Unmap(), got.from.Port()); r == nil || r.at != at {
		r = &receiver{at: at, key: theirs.BurstKey, distance: took}
		b.receivers[m.ID()] = r
	}
	r.kept = slices.DeleteFunc(r.kept, func(k *burst) bool { return !k.sentAt.IsZero() && time.Since(k.sentAt) > repairTime })
	r.member, r.distance, r.level = m, min(r.distance, took), b.group.isLevel(theirs)
}

// haveFailed reports whether blocks would go to a member by TCP, other than for want of a first probe.
func (b *bursts) haveFailed(id string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.receivers[id]
	return !r.listens() || (r.mbit == 0 && r.backoff > 0)
}

// sendAhead sends a proposed entry while Raft saves it here.
// The entry is not committed, so it must not reach a machine that has left the group.
func (b *bursts) sendAhead(entry []byte, members roster) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.receivers, func(_ string, r *receiver) bool { return members.index(r.member.String()) < 0 })
	for _, r := range b.receivers {
		if !r.level {
			continue
		}
		if begun := b.begin(r, entry, forCommit); begun != nil {
			r.ahead = appendLast(maxParcels, r.ahead, begun)
		}
	}
}

// begin returns nil if an entry is to go by TCP.
func (b *bursts) begin(r *receiver, entry []byte, purpose time.Duration) *burst {
	if len(entry) >= leastBurstBytes && r.listens() && r.mbit > 0 {
		if begun := b.newBurst(r, entry, r.mbit, purpose); b.send(begun) {
			r.kept, r.clean = appendLast(maxParcels, r.kept, begun), r.clean+1
			return begun
		}
	}
	return nil
}

func (b *bursts) send(next *burst) bool {
	return b.add(&sending{burst: next, mbit: next.mbit, done: func() {
		b.noteSent(next)
		close(next.sent)
	}})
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
	return b.begin(r, entry, forCatchUp)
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
		b.group.metrics.step("send", string(id), claimed.madeAt)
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

func (b *bursts) noteSent(sent *burst) {
	b.mu.Lock()
	defer b.mu.Unlock()
	sent.sentAt = time.Now()
}
