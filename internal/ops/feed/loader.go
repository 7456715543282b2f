package feed

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/util/bytecache"
)

const (
	// diffCacheBytes holds a dozen full blocks. Subscribers that keep up are closer together than that.
	diffCacheBytes = 16 << 20
	// The diffs of nearHead blocks fit in that together, so whoever lacks one reads it at once.
	nearHead = 4
	// A subscriber that needs a diff again amid an event is a slow one, and will take only a piece. Its wait weighs that much less.
	pieceWeight = 1.0 / 32
	// maxLoading diffs are read at once, so that one can be indexed while the other comes from the disk.
	maxLoading = 2
	// No more is loaded while diffs of maxUnclaimedBytes have yet to be taken by all who waited for them.
	maxUnclaimedBytes = diffCacheBytes / 4
	// claimTime is for how long one is kept for them. It is more than a turn of each of the most subscribers that a node admits takes.
	claimTime = 100 * time.Millisecond
)

// diffID names a block's diff, in its own order or in that of its undo.
type diffID struct {
	block  chain.Hash
	byPath bool
}

// loader reads diffs for the subscribers that lag. Reading one costs a hundred times as much as an event of a narrow filter,
// and they may be spread over any number of blocks. So they wait in groups, one for each block, and one read serves a group.
//
// The group that has waited longest in total goes first. A large one therefore moves quickest, and gathers up those ahead
// of it, while a small one only waits its turn. An address's subscribers together weigh about as much as one.
type loader struct {
	cache *bytecache.Cache[diffID, *indexedDiff]

	mu             sync.Mutex
	groups         map[diffID]*group // that wait, or are being loaded for
	queue          []*group
	waiting        map[netip.Prefix]int
	loading        int
	unclaimedBytes int
}

// group is those who wait for one diff.
type group struct {
	id     diffID
	read   func() (*indexedDiff, error)
	run    func(work func()) // with a worker
	loaded chan struct{}     // or given up

	members int
	weight  float64
	waited  float64 // in seconds by weight, until counted
	counted time.Time

	diff *indexedDiff // from when it is loaded until all have taken it, or claimTime is over
	err  error
}

func newLoader() *loader {
	return &loader{cache: bytecache.New[diffID](diffCacheBytes, (*indexedDiff).bytes), groups: map[diffID]*group{}, waiting: map[netip.Prefix]int{}}
}

// await returns a diff, which must not be kept during a wait. Need is what the wait weighs, at most 1.
func (l *loader) await(ctx context.Context, id diffID, need float64, read func() (*indexedDiff, error)) (*indexedDiff, error) {
	for {
		if diff, found := l.cache.Get(id); found {
			return diff, nil
		}
		caller := jsonrpc.CallerOf(ctx)
		g, weight := l.join(ctx, id, caller, need, read)
		ended := jsonrpc.Await(ctx, g.loaded)
		diff, isLast, err := l.leave(g, caller, weight)
		if isLast && ended != nil { // so that no read outlasts all subscriptions, and meets a store that has been closed
			jsonrpc.Idle(ctx)(func() { <-g.loaded })
		}
		if diff != nil || err != nil || ended != nil {
			return diff, cmp.Or(ended, err)
		}
	}
}

func (l *loader) join(ctx context.Context, id diffID, caller netip.Prefix, need float64, read func() (*indexedDiff, error)) (_ *group, weight float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	g := l.groups[id]
	if g == nil {
		g = &group{id: id, read: read, run: jsonrpc.Shared(ctx), loaded: make(chan struct{})}
		l.groups[id], l.queue = g, append(l.queue, g)
	}
	l.waiting[caller]++
	weight = need / float64(l.waiting[caller])
	g.countWait(time.Now())
	g.members, g.weight = g.members+1, g.weight+weight
	l.dispatch()
	return g, weight
}

func (l *loader) leave(g *group, caller netip.Prefix, weight float64) (_ *indexedDiff, isLast bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting[caller]--; l.waiting[caller] == 0 {
		delete(l.waiting, caller)
	}
	diff := g.diff
	if g.members, g.weight = g.members-1, g.weight-weight; g.members == 0 {
		if i := slices.Index(l.queue, g); i >= 0 {
			l.queue = slices.Delete(l.queue, i, i+1)
			delete(l.groups, g.id)
			close(g.loaded)
		}
		l.letGo(g)
	}
	return diff, g.members == 0, g.err
}

func (g *group) countWait(now time.Time) {
	if g.members > 0 {
		g.waited += g.weight * now.Sub(g.counted).Seconds()
	}
	g.counted = now
}

// dispatch begins the loads that there is room for. The caller holds the lock.
func (l *loader) dispatch() {
	for len(l.queue) > 0 && l.loading < maxLoading && l.unclaimedBytes < maxUnclaimedBytes {
		now, first := time.Now(), 0
		for i, g := range l.queue {
			if g.countWait(now); g.waited > l.queue[first].waited {
				first = i
			}
		}
		go l.load(l.queue[first])
		l.queue = slices.Delete(l.queue, first, first+1)
		l.loading++
	}
}

var errNotLoaded = errors.New("it could not be read")

func (l *loader) load(g *group) {
	diff, err := (*indexedDiff)(nil), errNotLoaded // if the read panics
	g.run(func() { diff, err = l.cache.Load(g.id, g.read) })
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.groups, g.id)
	if g.err = err; err == nil && g.members > 0 {
		g.diff, l.unclaimedBytes = diff, l.unclaimedBytes+diff.bytes()
		time.AfterFunc(claimTime, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.letGo(g)
		})
	}
	close(g.loaded)
	l.loading--
	l.dispatch()
}

// letGo leaves a group's diff to the cache. The caller holds the lock.
func (l *loader) letGo(g *group) {
	if g.diff != nil {
		l.unclaimedBytes, g.diff = l.unclaimedBytes-g.diff.bytes(), nil
		l.dispatch()
	}
}
