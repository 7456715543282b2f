package forward

import (
	"cmp"
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	// DefaultRate is how many transactions a node forwards in a second.
	DefaultRate = 1000
	// A transaction counts once for each unitBytes that it begins.
	unitBytes = 4 << 10
	// maxUnderWay bounds the transactions that await a verdict, and so the sockets that they take.
	maxUnderWay = 256
	// The node's limit is cut into one share more than it has callers, within these bounds.
	fewestShares, mostShares = 10, 1000
	// forgetPeriod is how often callers that owe nothing are forgotten.
	forgetPeriod = time.Second
	// Amid a crowd, the last reserveUnits of the node's burst open to a caller bit by bit, over longestWait from its last turn.
	reserveUnits = 120
	longestWait  = time.Minute
)

var (
	errCallerTooFast = api.ErrLimit.With("this address sends too many transactions; this one was not forwarded, so send it again later")
	errNodeTooBusy   = api.ErrLimit.With("the node is forwarding all the transactions that it may; this one was not forwarded, so send it later or to another node")
)

// quota shares what a node may forward between its callers.
//
// One share is spare, and a caller may have no more under way than it leaves free.
// So fewer than mostShares addresses cannot use up the rate, and keep a newcomer out. Among more,
// those that have waited longest come first, which is an equal share again. Only a caller that
// has been admitted gets an entry, so the node's own rate bounds the table.
type quota struct {
	rate     int // or zero for DefaultRate
	mu       sync.Mutex
	node     account
	callers  map[netip.Prefix]*account
	forgotAt time.Time
	turns    lastTurns
}

type account struct {
	tokenbucket.Bucket
	underWay int
}

// withheld is how much of the node's burst a caller must leave for those that have waited longer.
func (q *quota) withheld(now time.Time, from netip.Prefix) float64 {
	if len(q.callers) < mostShares/2 {
		return 0
	}
	return reserveUnits * max(0, 1-q.turns.waited(now, from).Seconds()/longestWait.Seconds())
}

// admit charges for a transaction. The caller must call done once that has its verdict.
func (q *quota) admit(now time.Time, from netip.Prefix, bytes int) (done func(), _ error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	at, units := tokenbucket.At(now), float64((bytes+unitBytes-1)/unitBytes)
	nodeLimit := tokenbucket.Limit{Rate: float64(cmp.Or(q.rate, DefaultRate)), Burst: 2 * float64(max(q.rate, DefaultRate))} // a smaller burst would leave a share less than one
	share := nodeLimit.Scale(1 / float64(min(max(len(q.callers)+1, fewestShares), mostShares)))
	if now.Sub(q.forgotAt) >= forgetPeriod {
		q.forgotAt = now
		maps.DeleteFunc(q.callers, func(_ netip.Prefix, a *account) bool { return a.underWay == 0 && a.Full(at, share) })
	}

	caller := q.callers[from]
	if caller == nil {
		caller = new(account)
	}
	switch free := maxUnderWay - q.node.underWay; {
	case free == 0 || q.node.Available(at, nodeLimit) < units+q.withheld(now, from):
		return nil, errNodeTooBusy
	case caller.underWay >= free || caller.Available(at, share) < 1: // a large one may overdraw a small share
		return nil, errCallerTooFast
	}
	if q.callers == nil {
		q.callers = map[netip.Prefix]*account{}
	}
	q.callers[from] = caller
	caller.Spend(units)
	q.node.Spend(units)
	q.turns.note(now, from)
	caller.underWay++
	q.node.underWay++
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		caller.underWay--
		q.node.underWay--
	}, nil
}
