package p2p

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// Until an answer is whole, nothing tells an honest one from a hostile one, and the budget does not hold one
// for every peer. So a crowd of peers that were asked takes turns, in a multilevel feedback queue. One that has
// its turn keeps its reserve whatever the others do. The rest may lose an answer, but not their place.
//
// Each level has turns of one length, and an equal claim to the room. A peer queues at the first level whose turns
// would have held its last answers. So each hostile peer delays an honest one by one turn of about
// the length that the honest one needs, and slow peers cannot hold up quick ones.
//
// The first length holds the largest answer at half of the rate of full blocks, and
// the last at the slowest pace that a node's own writeTimeout permits.
var turnLengths = [...]time.Duration{4 * time.Second, 16 * time.Second, 64 * time.Second, 5 * time.Minute, 20 * time.Minute}

const (
	// Turns leave one part in sparePart of the share of peers that were asked, for whoever is quickest.
	sparePart = 6
	// A peer keeps its place for another turn with each turnPrice that the fetcher has verified. So liars that
	// keep all the places of a level supply more than any peer that waits there could.
	turnPrice  = wire.MaxAnswerBytes
	maxSavings = 4 * turnPrice
)

// turn is an account's place in the queue. The budget's lock guards it.
type turn struct {
	level    int
	queuedAt time.Time
	ends     time.Time // zero unless it has its turn, as of the last giveTurns
	savings  int64

	answerAt time.Time     // when the answer that is arriving began to, if one is
	took     time.Duration // by the longest of the last few, whether or not they were kept
}

func (t *turn) on() bool { return !t.ends.IsZero() }

// noteSupplied takes the bytes of an answer that has been verified.
func (a *account) noteSupplied(bytes int64) {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.turn.savings = min(a.turn.savings+bytes, maxSavings)
}

// needs is the level whose turns are long enough for the peer.
func (t *turn) needs(now time.Time) int {
	took := t.took
	if !t.answerAt.IsZero() {
		took = max(took, now.Sub(t.answerAt))
	}
	level, _ := slices.BinarySearch(turnLengths[:len(turnLengths)-1], took+1)
	return level
}

func (t *turn) answerEnded(now time.Time) {
	if t.answerAt.IsZero() {
		return
	}
	t.took, t.answerAt = max(now.Sub(t.answerAt), t.took*3/4), time.Time{}
	// Defence: a peer that has lost an answer queues for a turn that would have held it.
	if level := t.needs(now); level > t.level || (level < t.level && !t.on()) {
		t.level, t.ends = level, time.Time{}
	}
}

// expire ends a turn whose time is over. That runs even while its peer holds nothing, or a
// crowd could take a newcomer's place again and again, for an instant each.
func (t *turn) expire(now time.Time) {
	switch {
	case !t.on() || now.Before(t.ends):
		return
	// Defence: a peer whose answers are verified keeps its place in a crowd.
	case t.savings >= turnPrice:
		t.savings -= turnPrice
	default:
		// Defence: a peer that has had its turn goes to the back.
		t.level, t.queuedAt = t.needs(now), now
	}
	t.ends = time.Time{}
}

// giveTurns shares the room anew among the peers that are in the middle of an answer. None is kept for a peer
// that is not, so one that is ahead may take another's. That other keeps its place, and has a whole turn later.
func (b *memoryBudget) giveTurns(share int64) {
	type claim struct {
		*account
		bytes, ahead int64 // its own, and those before it in its level
	}
	var claims []claim
	now := time.Now()
	for a := range b.accounts {
		a.turn.expire(now)
		if a.standing == asked && a.held > strangerReserveBytes && !a.dialled {
			claims = append(claims, claim{account: a, bytes: min(a.held, answerReserveBytes)})
		}
	}
	slices.SortFunc(claims, func(x, y claim) int {
		return cmp.Or(x.turn.queuedAt.Compare(y.turn.queuedAt), cmp.Compare(x.number, y.number))
	})
	var levels [len(turnLengths)]int64
	for i, c := range claims {
		// Defence: peers with long turns leave room for those with short ones.
		claims[i].ahead = levels[c.turn.level]
		levels[c.turn.level] += c.bytes
	}
	slices.SortStableFunc(claims, func(x, y claim) int { return cmp.Compare(x.ahead, y.ahead) })
	room := share - share/sparePart
	for _, c := range claims {
		room -= c.bytes
		if t := &c.turn; room < 0 {
			t.ends = time.Time{}
		} else if !t.on() {
			t.ends = now.Add(turnLengths[t.level])
		}
	}
}
