package p2p

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	// defaultMemoryBytes is the budget for all connections together, if none is given. The share
	// of peers that were asked then has room for a download at a gigabit.
	defaultMemoryBytes = 96 << 20
	// answerReserveBytes holds the largest message. It is for a peer that has been asked, and
	// one that this node dialled. However slow the one honest peer is, strangers and those
	// who send unasked then cannot have it dropped.
	answerReserveBytes = 1536 << 10
	// peerReserveBytes is for any other peer. It holds the chunks that are under way,
	// or the copies that a tunnel makes of an answer.
	peerReserveBytes = 256 << 10
	// strangerReserveBytes is more than an idle connection holds. Without it, a quiet one's
	// few old bytes would outweigh a sudden crowd's megabytes.
	strangerReserveBytes = 48 << 10

	// Handling a frame takes about as long as handling paidFrameBytes of data, so that many
	// bytes "pay" for one frame. An honest peer sends at most one unpaid frame for each
	// small message, and a quarter of this rate of messages gets it dropped anyway.
	paidFrameBytes        = 128
	unpaidFramesPerSecond = 4000
	// unpaidFrameBurst lets an honest peer repeat all that it lost in a blackout.
	unpaidFrameBurst = 20_000
)

// standing is how much reason the node has to hold memory for a connection.
type standing uint8

const (
	stranger standing = iota // not admitted, or closed
	unasked                  // a peer from which no answer is awaited
	asked
	standings // how many there are
)

// The budget is shared out in eighths, which add up to the whole.
const (
	unaskedEighths = 1
	askedEighths   = 3
	answerEighths  = 4 // for the answers that this node sends
)

var (
	errOverBudget  = errors.New("held the most memory for longest when the budget for peers ran out")
	errFragmenting = errors.New("sent a flood of tiny frames")
)

// memoryBudget bounds what all connections together make the node hold: data
// that waits to be read, messages that are not whole, and data that waits to be
// sent or acknowledged.
//
// Answers have a share that the machine is told of, and within which it begins them. So
// the budget never ends a connection for its answers.
//
// The rest cannot be refused in advance. Receive windows count payload, while quic-go and
// yamux keep each frame at up to 160 times its size, and they must be wide for a fast link.
// Anyone may use what is free. When the budget is passed, a connection is ended, of the
// lowest standing that is over its share. See worst. One that was asked loses only its
// unfinished answer, if it has one. See memory_turns.go.
//
// Invariant: total is the sum of what the accounts hold, and answers that of their answers.
type memoryBudget struct {
	limit  int64
	opened atomic.Uint64

	mu       sync.Mutex
	total    int64 // answers included
	answers  int64
	accounts map[*account]struct{} // the open ones that have ever held anything
}

// account is one connection's part of the budget. It is safe for concurrent use.
type account struct {
	budget  *memoryBudget
	number  uint64 // in the order of opening
	dialled bool
	frames  *tokenbucket.Limiter
	// ended is done once the account is closed. Its cause says why.
	ended context.Context
	end   context.CancelCauseFunc

	// The budget's lock guards these.
	standing   standing
	answers    int64         // that the peer has yet to take
	held       int64         // all else
	since      time.Time     // when that arrived, on average
	unfinished []*unfinished // one for each way by which answers come
	turn       turn
}

func newMemoryBudget(limit int) *memoryBudget {
	return &memoryBudget{limit: int64(cmp.Or(limit, defaultMemoryBytes)), accounts: map[*account]struct{}{}}
}

// open makes the account of a stranger.
func (b *memoryBudget) open(dialled bool) *account {
	a := &account{budget: b, number: b.opened.Add(1), dialled: dialled, frames: tokenbucket.NewLimiter(unpaidFramesPerSecond, unpaidFrameBurst)}
	a.turn.queuedAt = time.Now()
	a.ended, a.end = context.WithCancelCause(context.Background())
	return a
}

// used is what all accounts hold.
func (b *memoryBudget) used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.total
}

// answerBytes is what all answers take, and their share.
func (b *memoryBudget) answerBytes() (held, share int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return int(b.answers), int(b.limit / 8 * answerEighths)
}

// answerBytes is what the answers to this peer take.
func (a *account) answerBytes() int {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	return int(a.answers)
}

func (a *account) setStanding(s standing) {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.standing = s
}

func (a *account) reserve() int64 {
	switch {
	// Defence: a dialled peer keeps room for one answer, however slow it is.
	case a.dialled:
		return answerReserveBytes
	// Defence: so does a peer that was asked.
	case a.standing == asked:
		return answerReserveBytes
	case a.standing == unasked:
		return peerReserveBytes
	}
	// Defence: a sudden crowd cannot have quiet peers dropped.
	return strangerReserveBytes
}

// charge adds bytes to the account, or releases them if they are negative. It may
// close any account. On a closed one it does nothing.
func (a *account) charge(bytes int) { a.add(int64(bytes), 0) }

// chargeAnswer is charge for an answer that this node sends.
func (a *account) chargeAnswer(bytes int) { a.add(0, int64(bytes)) }

func (a *account) add(held, answers int64) {
	if held == 0 && answers == 0 {
		return
	}
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.addLocked(held, answers)
}

func (a *account) addLocked(held, answers int64) {
	b := a.budget
	if a.ended.Err() != nil {
		return
	}
	if a.since.IsZero() {
		b.accounts[a] = struct{}{}
	}
	a.change(held, time.Now())
	a.answers += answers
	b.answers += answers
	b.total += held + answers
	// Defence: connections share one budget of memory.
	for held+answers > 0 && b.total > b.limit {
		worst := b.worst()
		if worst == nil {
			return
		}
		// Defence: a peer that was asked is not ended for an unfinished answer.
		if worst.standing == asked && worst.giveUpAnswers() {
			continue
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

// worst is the account to end. It is nil if only what accounts keep even in a crowd has
// passed the budget, and their number is bounded.
func (b *memoryBudget) worst() *account {
	var held, reserved [standings]int64
	for a := range b.accounts {
		held[a.standing] += a.held
		reserved[a.standing] += min(a.held, a.reserve())
	}
	shares := [standings]int64{unasked: b.limit / 8 * unaskedEighths, asked: b.limit / 8 * askedEighths}
	for s := range standings {
		// Defence: peers that were asked cannot take the share of the others.
		if held[s] <= shares[s] {
			continue
		}
		// A crowd that stays just within its reserves would otherwise never go, and would
		// have every peer ended that passes its own for a moment.
		// Defence: reserves do not take a whole share.
		crowded := s != stranger && reserved[s] > shares[s] && held[s]-reserved[s] < shares[s]/4
		if crowded && s == asked {
			b.giveTurns(shares[s])
		}
		if a := b.longestHolder(s, crowded); a != nil {
			return a
		}
	}
	return nil
}

// longestHolder is the account of a standing with the greatest product of bytes and waiting time
// above its reserve, if any. Honest data waits for about a round trip, and an attacker that
// turns its own over as quickly is only filling the link. In a crowd, a peer that was not
// dialled keeps only a stranger's reserve, unless it has its turn.
func (b *memoryBudget) longestHolder(s standing, crowded bool) (worst *account) {
	now, most := time.Now(), 0.0
	for a := range b.accounts {
		reserve := a.reserve()
		// Defence: in a crowd, peers take turns at keeping their reserves.
		hasTurn := s == asked && a.turn.on()
		if crowded && !a.dialled && !hasTurn {
			// Defence: a crowd of peers cannot have quiet ones dropped.
			reserve = strangerReserveBytes
		}
		bytes, waited := a.held-reserve, now.Sub(a.since)+time.Millisecond
		// Defence: what has waited longest goes first, and not what is largest.
		byteSeconds := float64(bytes) * waited.Seconds()
		if a.standing == s && byteSeconds > most {
			worst, most = a, byteSeconds
		}
	}
	return worst
}

func (b *memoryBudget) remove(a *account, cause error) {
	delete(b.accounts, a)
	b.total -= a.held + a.answers
	b.answers -= a.answers
	a.held, a.answers = 0, 0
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
