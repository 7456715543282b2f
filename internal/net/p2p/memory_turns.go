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
	// Turns take one part in turnPart of the share of peers that were asked. The rest is for those that are quicker.
	turnPart = 2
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
	now, free := time.Now(), int(share/turnPart/answerReserveBytes)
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
	// Short turns take one part in shortTurnPart of the share, and so do middle ones.
	shortTurnPart = 6
	// shortTurnTime holds the largest answer at half of the rate of full blocks. Each such answer that is
	// verified earns as long again, so peers that keep every place supply more than the chain makes.
	shortTurnTime = 4 * time.Second
	// Middle turns have a queue of their own by the same rules, for the peers of a slower chain.
	middleTurnTime = 4 * shortTurnTime
	// The first quarter of a turn that is earned gives no claim, or a few small blocks could take
	// a place from a peer that is nearly done. No more than maxEarnedTurns can be saved up.
	maxEarnedTurns = 4
	// leastEarned is what the briefest hold costs.
	leastEarned = shortTurnTime / 4
)

// shortTurn is an account's place in the queue for those. The budget's lock guards it.
type shortTurn struct {
	length   time.Duration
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
	now := time.Now()
	for _, t := range []*shortTurn{&a.shortTurn, &a.middleTurn} {
		earned := t.length * time.Duration(min(bytes, maxEarnedTurns*wire.MaxAnswerBytes)) / wire.MaxAnswerBytes
		t.earned, t.settledAt = min(t.left(now)+earned, maxEarnedTurns*t.length), now
	}
}

func (t *shortTurn) merit(now time.Time) time.Duration {
	return max(t.left(now)-t.length/4, 0)
}

// giveShortTurns shares the places anew among the peers that are in the middle of an answer. None is kept for
// a peer that is not, so one with a better claim may take another's. That other then stays where it was in the queue.
func (b *memoryBudget) giveShortTurns(share int64) {
	room := share / shortTurnPart
	b.giveQueuedTurns(room, func(a *account) (*shortTurn, int64) { return &a.shortTurn, answerReserveBytes })
	// The queue for these moves slowly, so a place is only as large as what its peer holds.
	b.giveQueuedTurns(room, func(a *account) (*shortTurn, int64) { return &a.middleTurn, min(a.held, answerReserveBytes) })
}

// giveQueuedTurns shares out some bytes in one queue. Place gives an account's standing in it, and the bytes that it takes.
func (b *memoryBudget) giveQueuedTurns(room int64, place func(*account) (*shortTurn, int64)) {
	type holder struct {
		*shortTurn
		bytes  int64
		number uint64
	}
	var holders []holder
	now := time.Now()
	for a := range b.accounts {
		t, bytes := place(a)
		t.on = false
		if !t.ends.IsZero() && !now.Before(t.ends) {
			// Defence: a peer that has had a short turn goes to the back.
			t.queuedAt, t.ends = t.ends, time.Time{}
		}
		if a.standing == asked && a.held > strangerReserveBytes && !a.dialled && !now.Before(a.turn.ends) {
			holders = append(holders, holder{t, bytes, a.number})
		}
	}
	slices.SortFunc(holders, func(x, y holder) int {
		// Defence: a peer whose answers are verified keeps its place in a crowd.
		byMerit := cmp.Compare(y.merit(now), x.merit(now))
		return cmp.Or(byMerit, x.queuedAt.Compare(y.queuedAt), cmp.Compare(x.number, y.number))
	})
	for _, t := range holders {
		room -= t.bytes
		t.on = room >= 0
		switch {
		case !t.on:
			t.ends = time.Time{}
		case t.ends.IsZero() && t.merit(now) == 0:
			t.ends = now.Add(t.length)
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
