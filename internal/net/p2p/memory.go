package p2p

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	// leastMemoryBytes is the smallest budget for all connections together. It has
	// room for a download at a gigabit beside the reserves of the usual dialled peers.
	leastMemoryBytes = 96 << 20
	// dialledReserveBytes holds the largest message, and is never taken from a
	// connection that this node dialled. However slow the one honest peer is, a
	// crowd of others then cannot have it dropped. The peer set bounds those connections.
	dialledReserveBytes = 1536 << 10
	// Any other connection keeps leastReserveBytes, which is more than an idle one holds.
	// Without it, an idle peer's few old bytes would outweigh a sudden crowd's megabytes in
	// memoryBudget.worst. All these reserves together are half of the least budget.
	leastReserveBytes = leastMemoryBytes / 2 / maxConnections

	// Handling a frame takes about as long as handling paidFrameBytes of data, so that many
	// bytes "pay" for one frame. An honest peer sends at most one unpaid frame for each
	// small message, and a quarter of this rate of messages gets it dropped anyway.
	paidFrameBytes        = 128
	unpaidFramesPerSecond = 4000
	// unpaidFrameBurst lets an honest peer repeat all that it lost in a blackout.
	unpaidFrameBurst = 20_000
)

var (
	errOverBudget  = errors.New("held the most memory for longest when the budget for peers ran out")
	errFragmenting = errors.New("sent a flood of tiny frames")
)

// memoryBudget bounds what all connections together make the node hold: data
// that waits to be read, messages that are not whole, and data that waits to be
// sent or acknowledged.
//
// Receive windows cannot do that. They count payload, while quic-go and yamux
// keep each frame at up to 160 times its size, and they must be wide for a fast
// link. So nothing is refused in advance. When the budget is passed, the
// connection with the greatest product of bytes and waiting time is ended.
// Honest data waits for about a round trip, and an attacker that turns its own
// over as quickly is only filling the link.
//
// Invariant: total is the sum of what the accounts hold.
type memoryBudget struct {
	limit int64

	mu       sync.Mutex
	total    int64
	accounts map[*account]struct{} // the open ones that have ever held anything
}

// account is one connection's part of the budget. It is safe for concurrent use.
type account struct {
	budget  *memoryBudget
	reserve int64
	frames  *tokenbucket.Limiter
	// ended is done once the account is closed. Its cause says why.
	ended context.Context
	end   context.CancelCauseFunc

	// The budget's lock guards these.
	held  int64
	since time.Time // when what is held arrived, on average
}

func newMemoryBudget(limit int) *memoryBudget {
	return &memoryBudget{limit: int64(max(limit, leastMemoryBytes)), accounts: map[*account]struct{}{}}
}

func (b *memoryBudget) open(dialled bool) *account {
	// Defence: a sudden crowd cannot have quiet peers dropped.
	a := &account{budget: b, reserve: leastReserveBytes, frames: tokenbucket.NewLimiter(unpaidFramesPerSecond, unpaidFrameBurst)}
	if dialled {
		// Defence: a dialled peer keeps room for one answer, however slow it is.
		a.reserve = dialledReserveBytes
	}
	a.ended, a.end = context.WithCancelCause(context.Background())
	return a
}

// used is what all accounts hold.
func (b *memoryBudget) used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.total
}

// charge adds bytes to the account, or releases them if they are negative. It may
// close any account. On a closed one it does nothing.
func (a *account) charge(bytes int) {
	if bytes == 0 {
		return
	}
	b := a.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.ended.Err() != nil {
		return
	}
	if a.since.IsZero() {
		b.accounts[a] = struct{}{}
	}
	a.change(int64(bytes), time.Now())
	b.total += int64(bytes)
	// Defence: connections share one budget of memory.
	for bytes > 0 && b.total > b.limit {
		worst := b.worst()
		if worst == nil {
			return
		}
		b.remove(worst, errOverBudget)
	}
}

// change keeps the mean age of what is held. New bytes dilute it, and those that
// leave are taken to be the oldest.
func (a *account) change(bytes int64, now time.Time) {
	before := a.held
	a.held += bytes
	kept := float64(min(before, a.held)) / float64(max(before, a.held, 1))
	a.since = now.Add(-time.Duration(kept * float64(now.Sub(a.since))))
}

// worst is the account with the most byte-seconds above its reserve, or nil if none is above it.
func (b *memoryBudget) worst() (worst *account) {
	now, most := time.Now(), 0.0
	for a := range b.accounts {
		waited := now.Sub(a.since) + time.Millisecond
		// Defence: what has waited longest goes first, and not what is largest.
		byteSeconds := float64(a.held-a.reserve) * waited.Seconds()
		if byteSeconds > most {
			worst, most = a, byteSeconds
		}
	}
	return worst
}

func (b *memoryBudget) remove(a *account, cause error) {
	delete(b.accounts, a)
	b.total -= a.held
	a.held = 0
	a.end(cause)
}

// close releases all that the account holds. It may be called again.
func (a *account) close(cause error) {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.budget.remove(a, cause)
}

// chargeFrames counts frames that came with too few bytes to pay for their handling.
func (a *account) chargeFrames(unpaid int) {
	if unpaid > 0 && !a.frames.Allow(unpaid) {
		a.close(errFragmenting)
	}
}

const (
	// streamRecordBytes is about what a record of a stream takes.
	streamRecordBytes = 256
	// The transports' tables of waiting frames never shrink, so a place that a small frame
	// has taken stays charged. Frames of fullFrameBytes or more are exempt: the windows bound
	// those, and a long download would come to look like an attack. So are two small frames
	// for each full one, since a sender often splits a frame that it retransmits.
	tablePlaceBytes = 100
	fullFrameBytes  = 1000
)

// unread charges an account for the frames that a transport has received and
// the node has not read. It is safe for concurrent use.
//
// It never counts too little. A frame is released only once it and all that
// arrived before it on its stream have been read, and what is left in a stream
// that was reset stays charged, as quic-go may keep it too.
type unread struct {
	account *account

	mu      sync.Mutex
	streams map[int64]*unreadStream
}

type unreadStream struct {
	read, received int64         // offsets
	frames         []unreadFrame // in order of arrival
	small          int           // how many of them are not full
	mostFull       int           // the most full frames that ever waited at once
	places         int           // places in the transport's table that stay charged
}

type unreadFrame struct {
	end   int64
	cost  int32
	small bool
}

func newUnread(a *account) *unread { return &unread{account: a, streams: map[int64]*unreadStream{}} }

// stream returns the record of a stream, and what making it has cost.
func (u *unread) stream(id int64) (s *unreadStream, cost int) {
	s = u.streams[id]
	if s != nil {
		return s, 0
	}
	s = new(unreadStream)
	u.streams[id] = s
	return s, streamRecordBytes
}

// inOrder is the offset of a frame that follows the last one of its stream.
const inOrder = -1

// arrived notes a frame, which the transport keeps at some cost.
func (u *unread) arrived(id, offset, length int64, cost int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	s, added := u.stream(id)
	if offset == inOrder {
		offset = s.received
	}
	s.received = max(s.received, offset+length)
	if length > 0 && offset+length > s.read {
		added += s.push(unreadFrame{offset + length, int32(cost), length < fullFrameBytes})
	}
	u.account.charge(added)
}

// consumed notes that the node has read more of a stream.
func (u *unread) consumed(id int64, bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	s, added := u.stream(id)
	s.read += int64(bytes)
	for len(s.frames) > 0 && s.frames[0].end <= s.read {
		added -= s.pop()
	}
	u.account.charge(added)
}

func (s *unreadStream) push(f unreadFrame) (cost int) {
	s.frames = append(s.frames, f)
	if f.small {
		s.small++
	}
	s.mostFull = max(s.mostFull, len(s.frames)-s.small)
	// Defence: tables that never shrink stay charged.
	if s.small > s.places+2*s.mostFull {
		s.places++
		return int(f.cost) + tablePlaceBytes
	}
	return int(f.cost)
}

func (s *unreadStream) pop() (released int) {
	f := s.frames[0]
	s.frames = s.frames[1:]
	if f.small {
		s.small--
	}
	return int(f.cost)
}
