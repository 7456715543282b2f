package group

import (
	"bytes"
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

const (
	// leastBurstBytes is what a new TCP connection sends at once. Smaller entries stay in Raft's messages.
	leastBurstBytes = 14 << 10
	// maxForeseen is more parts than a block has that fills up within repairTime / 2.
	maxForeseen = 32
	// No part is foreseen for wastePause after one has proved wrong. So a builder that abandons many blocks wastes at most one in that time.
	wastePause = time.Second
)

// A burst's urgency is how soon its member could answer for a full block, and one of these.
const (
	forCommit = iota * time.Hour
	forCatchUp
	forProbe
)

// bursts sends large entries as parcels over UDP, at each member's rate. Raft's message then only names the parcel,
// and the member's inbox puts the entry back. If that fails despite repairs, so does the message, and Raft sends it again.
//
// Most of a block is known before it is signed, and leaves then, in parcels of its own. The message has the start of the
// entry, and names those that make up the rest. So no link's rate is in a commit. See journal/commit-in-one-round-trip.md.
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
	joins    bool          // as in its report
	foreseen []*burst      // since the last entry, in order
	wastedAt time.Time     // when one last proved wrong
	ahead    []consignment // that no message has named yet
	kept     []*burst      // for repairs
	// The bursts of one entry share their fate, so only the first that is lost counts against the rate.
	entries, lostEntry uint64

	probing, warned bool
}

// consignment is an entry on its way to one member. It is the head, which goes in Raft's message, and then the bursts' contents.
type consignment struct {
	entry, head []byte
	bursts      []*burst
}

func (r *receiver) listens() bool { return r != nil && r.key != [32]byte{} }

// burst is an entry, or a part of one, on its way to one member.
type burst struct {
	id               parcelID
	entry            []byte
	ofEntry          uint64 // counts those of its receiver, from 1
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
	made := &burst{entry: entry, ofEntry: r.entries + 1, to: r.at, mbit: mbit, uplinkMbit: leastMbit * len(b.receivers) / 2, sealer: newSealer(r.key), sent: make(chan struct{}),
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
		r.key, r.foreseen, r.ahead, r.kept = theirs.BurstKey, nil, nil, nil
	}
	if b.socket == nil || theirs.BurstKey == [32]byte{} {
		return
	}
	if at := netip.AddrPortFrom(got.from.Addr().Unmap(), got.from.Port()); r == nil || r.at != at {
		r = &receiver{at: at, key: theirs.BurstKey, distance: took}
		b.receivers[m.ID()] = r
	}
	r.kept = slices.DeleteFunc(r.kept, func(k *burst) bool { return !k.sentAt.IsZero() && time.Since(k.sentAt) > repairTime })
	r.member, r.distance, r.level, r.joins = m, min(r.distance, took), b.group.isLevel(theirs), theirs.Joins
}

// haveFailed reports whether blocks would go to a member by TCP, other than for want of a first probe.
func (b *bursts) haveFailed(id string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.receivers[id]
	return !r.listens() || (r.mbit == 0 && r.backoff > 0)
}

// eachLevel visits the members that may be sent what is not committed. That must not reach a machine that has left the group.
func (b *bursts) eachLevel(members roster, visit func(*receiver)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.receivers, func(_ string, r *receiver) bool { return members.index(r.member.String()) < 0 })
	for _, r := range b.receivers {
		if r.level {
			visit(r)
		}
	}
}

// foresee sends a part of the next entry. A small one can stay in the head, unless an earlier one has left.
func (b *bursts) foresee(part []byte, members roster) {
	b.eachLevel(members, func(r *receiver) {
		total := len(part)
		for _, earlier := range r.foreseen {
			total += len(earlier.entry)
		}
		if r.joins && total >= leastBurstBytes && total <= chain.MaxPayloadBytes && time.Since(r.wastedAt) >= wastePause {
			if begun := b.begin(r, part, forCommit); begun != nil {
				r.foreseen = appendLast(maxForeseen, r.foreseen, begun)
			}
		}
	})
}

// sendAhead sends what is left of a proposed entry, while Raft saves it here.
func (b *bursts) sendAhead(entry []byte, members roster) {
	b.eachLevel(members, func(r *receiver) {
		if c := b.consign(r, entry, r.foreseen, forCommit); len(c.bursts) > 0 {
			if len(r.foreseen) > 0 && !slices.Contains(c.bursts, r.foreseen[0]) {
				r.wastedAt = time.Now()
			}
			r.foreseen, r.ahead = nil, appendLast(keptEntries, r.ahead, c)
		}
	})
}

// consign uses the last of some bursts, as far as the entry ends with them and they can still be repaired. It begins one for a large rest.
func (b *bursts) consign(r *receiver, entry []byte, foreseen []*burst, purpose time.Duration) consignment {
	c := consignment{entry: entry, head: entry}
	for _, part := range slices.Backward(foreseen) {
		head, ends := bytes.CutSuffix(c.head, part.entry)
		if !ends || time.Since(part.madeAt) > repairTime/2 {
			break
		}
		c.head, c.bursts = head, append(c.bursts, part)
	}
	if len(c.head) >= leastBurstBytes {
		if begun := b.begin(r, c.head, purpose); begun != nil {
			c.head, c.bursts = nil, append(c.bursts, begun)
		}
	}
	if slices.Reverse(c.bursts); len(c.bursts) > 0 {
		r.entries, r.clean = r.entries+1, r.clean+1
	}
	return c
}

// begin returns nil if the bytes are to go by TCP.
func (b *bursts) begin(r *receiver, contents []byte, purpose time.Duration) *burst {
	if r.listens() && r.mbit > 0 {
		if begun := b.newBurst(r, contents, r.mbit, purpose); b.send(begun) {
			r.kept = appendLast(maxParcels, r.kept, begun)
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

// claim returns how an entry was sent ahead, or else sends it. That has no bursts if it is to go by TCP.
func (b *bursts) claim(id raft.ServerID, entry []byte) consignment {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.receivers[string(id)]
	if len(entry) == 0 || r == nil {
		return consignment{}
	}
	for i, ahead := range r.ahead {
		if &ahead.entry[0] == &entry[0] {
			r.ahead = slices.Delete(r.ahead, 0, i+1)
			return ahead
		}
	}
	return b.consign(r, entry, nil, forCatchUp)
}

// abridge returns a message in which what has left as parcels is only named, or m itself if nothing has.
func (b *bursts) abridge(id raft.ServerID, m *raft.AppendEntriesRequest) *raft.AppendEntriesRequest {
	short := m
	for i, entry := range m.Entries {
		claimed := b.claim(id, entry.Data)
		if len(claimed.bursts) == 0 {
			continue
		}
		began, named := time.Now(), []byte(nil)
		for _, part := range claimed.bursts {
			b.awaitSent(part)
			named = append(named, part.id[:]...)
		}
		b.group.metrics.step("send", string(id), began)
		if short == m {
			short = new(*m)
			short.Entries = slices.Clone(m.Entries)
		}
		short.Entries[i] = &raft.Log{Index: entry.Index, Term: entry.Term, Type: entry.Type, Data: claimed.head, Extensions: named}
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
		r.foreseen, r.ahead = nil, nil
		r.failed(time.Now())
		b.group.cfg.Log.Debug("a member lacks a parcel", "address", r.at)
	}
}

func (b *bursts) noteSent(sent *burst) {
	b.mu.Lock()
	defer b.mu.Unlock()
	sent.sentAt = time.Now()
}
