package p2p

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// Until an answer is whole, nothing tells an honest one from a hostile one, and the budget does
// not hold one for every peer. So a crowd of peers that were asked must share it in time.
//
// Some have a turn, in which they keep their reserve whatever the others do. The rest use what is
// left, and may lose an answer, but not their connection, and so not their place in the queue.
// Those that come later join it at the back, so each peer ahead can delay an honest one only once.
const (
	// Turns take turnThirds of the share of peers that were asked. The rest is for those that are quick.
	turnThirds = 2
	// A connection's turns double from firstTurn to longestTurn. That holds the rest of a lost
	// answer and a whole one, at the slowest pace that a node's own writeTimeout permits.
	firstTurn   = 5 * time.Minute
	longestTurn = 40 * time.Minute
)

// turn is an account's place in the queue. The budget's lock guards it.
type turn struct {
	ends   time.Time     // or ended; before the first, when the account was opened
	length time.Duration // of the last
	owed   bool          // it has lost an answer since
}

// giveTurns fills the places that are free, with those that have waited longest of the peers that need one.
func (b *memoryBudget) giveTurns(share int64) {
	now, free := time.Now(), int(share/3*turnThirds/answerReserveBytes)
	var waiting []*account
	for a := range b.accounts {
		switch {
		case now.Before(a.turn.ends):
			free--
		case a.dialled || a.standing == stranger:
		// Defence: a peer that has lost an answer gets its turn, though it holds nothing.
		case a.turn.owed || (a.standing == asked && a.held > strangerReserveBytes):
			waiting = append(waiting, a)
		}
	}
	if free <= 0 {
		return
	}
	slices.SortFunc(waiting, func(x, y *account) int { return x.turn.ends.Compare(y.turn.ends) })
	for _, a := range waiting[:min(free, len(waiting))] {
		length := min(max(2*a.turn.length, firstTurn), longestTurn)
		a.turn = turn{ends: now.Add(length), length: length}
	}
}

// A turn that is long enough for the slowest peer comes round in hours. A peer that keeps up with the chain
// needs only seconds, and its first whole answer tells it from the crowd. So there are a few short turns too.
// They go first to peers whose answers the fetcher has lately verified, and then to those that have waited longest.
const (
	// Short turns take one part in shortTurnPart of the share, which is half of what the long ones leave.
	shortTurnPart = 6
	// shortTurnTime holds the largest answer at half of the rate of full blocks. Each such answer that is
	// verified earns as long again, so peers that keep every place supply more than the chain makes.
	shortTurnTime = 4 * time.Second
	// The first leastEarned gives no claim, or a few small blocks could take a place from a peer that is nearly done.
	leastEarned = shortTurnTime / 4
	// maxEarned bounds what a peer can save up.
	maxEarned = 4 * shortTurnTime
)

// shortTurn is an account's place in the queue for those. The budget's lock guards it.
type shortTurn struct {
	on       bool      // as of the last giveShortTurns
	queuedAt time.Time // when its last ended, or the account was opened
	ends     time.Time // zero unless one has begun since

	// What was earned runs down only while the account holds enough to need a place, since a peer at the tip has
	// nothing to send between blocks. It goes on for leastEarned after, so that holding for an instant is not free.
	earned    time.Duration // as of settledAt
	settledAt time.Time
	holding   bool
	heldUntil time.Time
}

func (t *shortTurn) left(now time.Time) time.Duration {
	spent := now.Sub(t.settledAt)
	if !t.holding {
		spent = min(spent, t.heldUntil.Add(leastEarned).Sub(t.settledAt))
	}
	return max(t.earned-max(spent, 0), 0)
}

func (t *shortTurn) noteHolding(now time.Time, holding bool) {
	if holding != t.holding {
		t.earned, t.settledAt = t.left(now), now
		t.holding, t.heldUntil = holding, now
	}
}

// noteSupplied takes the bytes of an answer that has been verified.
func (a *account) noteSupplied(bytes int64) {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	now, t := time.Now(), &a.shortTurn
	earned := shortTurnTime * time.Duration(bytes) / wire.MaxAnswerBytes
	t.earned, t.settledAt = min(t.left(now)+earned, maxEarned), now
}

func (t *shortTurn) merit(now time.Time) time.Duration {
	return max(t.left(now), leastEarned) - leastEarned
}

// giveShortTurns shares the places anew among the peers that are in the middle of an answer. None is kept for
// a peer that is not, so one with a better claim may take another's. That other then stays where it was in the queue.
func (b *memoryBudget) giveShortTurns(share int64) {
	now, places := time.Now(), int(share/shortTurnPart/answerReserveBytes)
	var holders []*account
	for a := range b.accounts {
		t := &a.shortTurn
		t.on = false
		if !t.ends.IsZero() && !now.Before(t.ends) {
			// Defence: a peer that has had a short turn goes to the back.
			t.queuedAt, t.ends = t.ends, time.Time{}
		}
		if a.standing == asked && a.held > strangerReserveBytes && !a.dialled && !now.Before(a.turn.ends) {
			holders = append(holders, a)
		}
	}
	slices.SortFunc(holders, func(x, y *account) int {
		// Defence: a peer whose answers are verified keeps its place in a crowd.
		byMerit := cmp.Compare(y.shortTurn.merit(now), x.shortTurn.merit(now))
		return cmp.Or(byMerit, x.shortTurn.queuedAt.Compare(y.shortTurn.queuedAt), cmp.Compare(x.number, y.number))
	})
	for i, a := range holders {
		t := &a.shortTurn
		t.on = i < places
		switch {
		case !t.on:
			t.ends = time.Time{}
		case t.ends.IsZero() && t.merit(now) == 0:
			t.ends = now.Add(shortTurnTime)
		}
	}
}

// unfinished is the part of an account that is for an answer which has not wholly come.
type unfinished struct {
	account *account
	// release, unless nil, is run on a goroutine of its own when the budget has given the answer
	// up. It frees what is kept elsewhere.
	release func()

	// The budget's lock guards these.
	parts [][]byte
	bytes int64 // that are charged
	lost  bool
}

func (a *account) newUnfinished(release func()) *unfinished {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	u := &unfinished{account: a, release: release}
	a.unfinished = append(a.unfinished, u)
	return u
}

// giveUpAnswers reports whether there were any. The budget's lock is held.
func (a *account) giveUpAnswers() (any bool) {
	for _, u := range a.unfinished {
		if u.bytes == 0 {
			continue
		}
		a.addLocked(-u.bytes, 0)
		u.parts, u.bytes, u.lost = nil, 0, true
		a.turn.owed, any = true, true
		if u.release != nil {
			go u.release()
		}
	}
	return any
}

// resize charges for an answer that is kept elsewhere. It reports false, once, if that has been given up.
func (u *unfinished) resize(size int) (kept bool) {
	u.account.budget.mu.Lock()
	defer u.account.budget.mu.Unlock()
	if !u.lost {
		u.charge(int64(size) - u.bytes)
	}
	kept, u.lost = !u.lost, false
	return kept
}

func (u *unfinished) charge(added int64) {
	if added != 0 {
		u.bytes += added
		u.account.addLocked(added, 0)
	}
}

// keep adds a part to the answer, unless that has been given up.
func (u *unfinished) keep(part []byte) {
	u.account.budget.mu.Lock()
	defer u.account.budget.mu.Unlock()
	if !u.lost {
		u.parts = append(u.parts, part)
		u.charge(int64(len(part)))
	}
}

// finish returns the parts that were kept in a row, or nil if the answer has been given up.
func (u *unfinished) finish() []byte {
	u.account.budget.mu.Lock()
	parts, lost := u.parts, u.lost
	u.charge(-u.bytes)
	u.parts, u.lost = nil, false
	u.account.budget.mu.Unlock()
	if lost {
		return nil
	}
	return bytes.Join(parts, nil)
}

// inPlaceOf is the reply that the machine gets for an answer that was given up, when the last of that
// has come. It then asks again, as it does after any refusal.
func inPlaceOf(id uint64) wire.Message { return &wire.Refusal{ID: id, Why: wire.Busy} }
