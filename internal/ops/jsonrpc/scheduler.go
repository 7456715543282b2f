package jsonrpc

import (
	"container/heap"
	"context"
	"sync"
	"time"
)

// scheduler lets only so many goroutines work for callers at once, because Go has
// no priorities with which to protect the rest of the node. It shares those workers
// by hierarchical start-time fair queueing, charging the time that each turn really
// took, so nothing has to predict what a request will cost.
//
// Time is shared first between four classes of work, then between callers, and then
// between a caller's tasks. Heavy and shared work never has the last worker, so that an ordinary
// query need not wait for a long step or a slow disk. Notifications have one more of
// their own: they all come due at once, when a block has just left the cores idle.
//
// Invariant: a task waits only while its class is not admitted.
type scheduler struct {
	mu                   sync.Mutex
	workers              int
	running              int
	runningHeavy         int
	runningNotifications int
	loans                loans
	// While the node is yielding, heavy work has used heavyUsed of heavyWhileYielding.
	yielding  bool
	heavyUsed time.Duration
	sleeping  map[<-chan struct{}]*sleepers

	root                                account
	light, heavy, notifications, shared account
}

func newScheduler(workers int) *scheduler {
	s := &scheduler{workers: workers, sleeping: map[<-chan struct{}]*sleepers{}}
	s.light.parent, s.heavy.parent, s.notifications.parent, s.shared.parent = &s.root, &s.root, &s.root, &s.root
	return s
}

// account is a node of the tree by which time is shared: siblings get equal parts
// of their parent's. The leaves belong to tasks. The scheduler's lock guards all.
//
// Invariant: an account is in its parent's queue exactly when a leaf below it waits.
type account struct {
	parent *account
	used   time.Duration // on the parent's clock
	queued bool
	index  int // in the parent's queue

	queue accountQueue
	clock time.Duration // where a child that has been idle starts
	wake  chan struct{} // of a leaf
}

func (a *account) newLeaf() *account { return &account{parent: a, wake: make(chan struct{}, 1)} }

// class is the account just below the root that a leaf belongs to.
func (a *account) class() *account {
	for a.parent.parent != nil {
		a = a.parent
	}
	return a
}

func (s *scheduler) admits(class *account) bool {
	if s.isHeavy(class) && !s.admitsHeavy() {
		return false
	}
	workers := s.workers
	if !s.yielding && (class == &s.notifications || s.runningNotifications > 0) {
		workers++
	}
	return s.running < workers
}

func (s *scheduler) isHeavy(class *account) bool { return class == &s.heavy || class == &s.shared }

func (s *scheduler) admitsHeavy() bool {
	if s.yielding && s.heavyUsed >= heavyWhileYielding {
		return false
	}
	return s.runningHeavy < max(1, s.workers-1)
}

// count changes the number of a class's tasks that are running.
func (s *scheduler) count(class *account, tasks int) {
	s.running += tasks
	switch class {
	case &s.heavy, &s.shared:
		s.runningHeavy += tasks
	case &s.notifications:
		s.runningNotifications += tasks
	}
}

// acquire takes a worker, and reports whether it had to wait for one.
func (s *scheduler) acquire(leaf *account) (waited bool) {
	waited, _ = s.acquireUnless(nil, leaf)
	return waited
}

// acquireUnless is acquire, but may give up and take no worker once a channel is closed.
func (s *scheduler) acquireUnless(abandon <-chan struct{}, leaf *account) (waited, acquired bool) {
	s.mu.Lock()
	if s.admits(leaf.class()) {
		s.count(leaf.class(), 1)
		// Nobody is waiting, so the account is forgiven the time that it has used.
		for a := leaf; a.parent != nil; a = a.parent {
			a.used = a.parent.clock
		}
		s.mu.Unlock()
		return false, true
	}
	enqueue(leaf)
	s.mu.Unlock()
	select {
	case <-leaf.wake:
	case <-abandon:
		if s.withdraw(leaf) {
			return true, false
		}
		<-leaf.wake
	}
	return true, true
}

// withdraw takes a task out of the queue, unless it has just been given a worker.
func (s *scheduler) withdraw(leaf *account) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !leaf.queued {
		return false
	}
	dequeue(leaf)
	return true
}

func dequeue(leaf *account) {
	for a := leaf; a.parent != nil && len(a.queue) == 0; a = a.parent {
		heap.Remove(&a.parent.queue, a.index)
	}
}

func enqueue(leaf *account) {
	for a := leaf; a.parent != nil && !a.queued; a = a.parent {
		a.used = max(a.used, a.parent.clock)
		heap.Push(&a.parent.queue, a)
	}
}

// sleepers are the tasks that wait for one channel.
type sleepers struct {
	leaves    map[*account]struct{}
	abandoned chan struct{} // closed if the last one stops waiting
}

// acquireAfter takes a worker once a channel is closed or ctx has ended. The task is
// put in the queue without being woken. If each of 10,000 subscribers woke to do that
// itself, they would be runnable all at once, and ahead of everything else.
func (s *scheduler) acquireAfter(ctx context.Context, done <-chan struct{}, leaf *account) error {
	s.mu.Lock()
	group := s.sleeping[done]
	if group == nil {
		group = &sleepers{map[*account]struct{}{}, make(chan struct{})}
		s.sleeping[done] = group
		go s.enqueueAfter(done, group)
	}
	group.leaves[leaf] = struct{}{}
	s.mu.Unlock()
	select {
	case <-leaf.wake:
		return nil
	case <-ctx.Done():
		s.stopSleeping(done, group, leaf)
		<-leaf.wake
		return ctx.Err()
	}
}

func (s *scheduler) enqueueAfter(done <-chan struct{}, group *sleepers) {
	select {
	case <-done:
	case <-group.abandoned:
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(group.leaves) == 0 {
		return // it was abandoned just now
	}
	delete(s.sleeping, done)
	for leaf := range group.leaves {
		enqueue(leaf)
	}
	group.leaves = nil
	s.dispatch()
}

// stopSleeping puts a task in the queue, unless its whole group is there already.
func (s *scheduler) stopSleeping(done <-chan struct{}, group *sleepers, leaf *account) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if group.leaves == nil {
		return
	}
	delete(group.leaves, leaf)
	if len(group.leaves) == 0 {
		delete(s.sleeping, done)
		close(group.abandoned)
	}
	enqueue(leaf)
	s.dispatch()
}

// release gives a worker back, and charges the time for which it was held.
func (s *scheduler) release(leaf *account, held time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	class := leaf.class()
	if s.isHeavy(class) {
		s.heavyUsed += held
	}
	for a := leaf; a.parent != nil; a = a.parent {
		// Light turns are all short, unless the collector or the kernel has paused one. Its
		// caller would then wait until every other had used as much, so they count alike.
		held := held
		if class == &s.light && a != class {
			held = lightTurn
		}
		a.used += held
		// Newcomers all start at the clock, so a stream of them would starve every account
		// that is ahead of it. So the clock also advances by itself, at half the pace of a fair share.
		a.parent.clock += held / time.Duration(2*(len(a.parent.queue)+s.running))
		if a.queued {
			heap.Fix(&a.parent.queue, a.index)
		}
	}
	s.count(class, -1)
	s.dispatch()
}

// lend lets another have a task's worker, unless too many wait for the disk.
func (s *scheduler) lend(leaf *account) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	class := leaf.class()
	if !s.loans.grant(s.workers, s.isHeavy(class)) {
		return false
	}
	s.count(class, -1)
	s.dispatch()
	return true
}

// takeBack undoes lend at once, and reports whether a worker was free.
func (s *scheduler) takeBack(leaf *account) (free bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	free = s.admits(leaf.class())
	s.loans.end(s.workers)
	s.count(leaf.class(), 1)
	return free
}

// setYielding takes effect as the turns in progress end.
func (s *scheduler) setYielding(yielding bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.yielding, s.heavyUsed = yielding, 0
	s.dispatch()
}

func (s *scheduler) dispatch() {
	for class := s.nextClass(); class != nil; class = s.nextClass() {
		s.root.clock = max(s.root.clock, class.used)
		leaf := class
		for len(leaf.queue) > 0 {
			next := leaf.queue[0]
			leaf.clock = max(leaf.clock, next.used)
			leaf = next
		}
		dequeue(leaf)
		s.count(class, 1)
		leaf.wake <- struct{}{}
	}
}

// nextClass is the least used of those that wait and can have a worker, or nil.
func (s *scheduler) nextClass() (next *account) {
	for _, class := range s.root.queue {
		if !s.admits(class) {
			continue
		}
		if next == nil || class.used < next.used {
			next = class
		}
	}
	return next
}

// accountQueue is a heap with the least used account on top.
type accountQueue []*account

func (q accountQueue) Len() int           { return len(q) }
func (q accountQueue) Less(i, j int) bool { return q[i].used < q[j].used }

func (q accountQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *accountQueue) Push(item any) {
	a := item.(*account)
	a.queued, a.index = true, len(*q)
	*q = append(*q, a)
}

func (q *accountQueue) Pop() any {
	last := len(*q) - 1
	a := (*q)[last]
	(*q)[last] = nil
	*q = (*q)[:last]
	a.queued = false
	return a
}
