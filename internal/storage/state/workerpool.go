package state

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// A window streams through the tree with a goroutine for each task, because its
// tasks would not all fit in memory. A lone block's do, and every node waits for
// it. So it is cut up beforehand, and a worker for each core takes the pieces in
// turn: none is ever put to sleep or woken, and no stack has to grow again.

// Paths whose first byte is lastPiecesFrom or above are taken last. Their pieces are a
// quarter of the size, so that the workers finish together.
const lastPiecesFrom = 0xe0

// piece is a subtree that is one task, or whose halves are pieces.
type piece struct {
	refs    []ref
	at      position
	handles []handle

	parent  *piece
	halves  [2]*piece
	waiting atomic.Int32 // halves that are not done
	out     outcome
}

type workerPool struct {
	*update
	pieces  []*piece // that are tasks, in path order
	next    atomic.Int32
	started atomic.Int32
	working sync.WaitGroup

	mu  sync.Mutex
	err error
}

// byWorkerPool updates the whole tree with a lone block.
func (u *update) byWorkerPool(root ref, handles []handle) (outcome, error) {
	c, top := &workerPool{update: u}, &piece{refs: []ref{root}, handles: handles}
	if err := c.cut(top); err != nil {
		return outcome{}, err
	}
	// With this goroutine there is one more worker than cores. The kernel sometimes
	// leaves two on one core for milliseconds, and another would then stand idle.
	for i := 0; u.workers > 1 && i < min(u.workers, len(c.pieces)-1); i++ {
		c.addWorker()
	}
	c.work()
	c.working.Wait()
	return top.out, c.err
}

func (c *workerPool) cut(p *piece) (err error) {
	writes := len(p.handles)
	if p.at.path[0] >= lastPiecesFrom && writes > c.taskWrites/4 {
		writes *= 4
	}
	if !c.worthSplitting(p.refs, p.at.depth, writes) {
		c.pieces = append(c.pieces, p)
		return nil
	}
	var inner []ref
	p.refs, inner, err = c.unfold(p.refs, p.at)
	if err != nil {
		return err
	}
	left, right := &piece{at: p.at.child(0), parent: p}, &piece{at: p.at.child(1), parent: p}
	left.refs, right.refs = halves(inner, p.at.depth)
	left.handles, right.handles = partition(p.handles, p.at.depth)
	p.halves = [2]*piece{left, right}
	p.waiting.Store(2)
	return cmp.Or(c.cut(left), c.cut(right))
}

func (c *workerPool) addWorker() {
	if int(c.started.Add(1)) < c.tasks.size() {
		c.working.Go(c.work)
	}
}

func (c *workerPool) work() {
	for i := c.next.Add(1) - 1; int(i) < len(c.pieces); i = c.next.Add(1) - 1 {
		if err := c.do(c.pieces[i]); err != nil {
			c.next.Store(int32(len(c.pieces)))
			c.mu.Lock()
			c.err = worse(c.err, err)
			c.mu.Unlock()
		}
	}
}

// do does a task, and then each piece above it whose other half is done.
func (c *workerPool) do(p *piece) (err error) {
	c.tasks.wait()
	var waited bool
	// A worker that waits for the disk leaves its core idle.
	p.out, waited, err = c.asTask(p.refs, p.at, p.handles)
	if waited && c.workers > 1 {
		c.addWorker()
	}
	for err == nil && p.parent != nil {
		p = p.parent
		if p.waiting.Add(-1) > 0 {
			break
		}
		p.out, err = c.parent(p.refs, p.at, p.halves[0].out, p.halves[1].out)
	}
	return err
}
