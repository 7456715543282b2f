package statedb

import "slices"

// openQueues is called before each use of direct reads, by one goroutine at a time.
func (d *disk) openQueues() {
	if d.queuesTried {
		return
	}
	d.queuesTried = true
	queues, err := newQueues()
	if err != nil {
		d.log.Info("asynchronous I/O is not available, so a state that is larger than memory will take more CPU", "error", err)
	}
	if len(queues) > 0 {
		d.queues = queues
	}
}

// openAheadQueues is likewise called before beginReads.
func (d *disk) openAheadQueues() {
	if d.aheadQueues == nil {
		d.aheadQueues, _ = newQueues() // with none, each runner waits for its own reads
	}
}

// newQueues returns as many as it could make.
func newQueues() (chan *queue, error) {
	queues := make(chan *queue, queueCount)
	for range queueCount {
		q, err := newQueue()
		if err != nil {
			return queues, err
		}
		queues <- q
	}
	return queues, nil
}

// beginReads has the disk begin on some wants of the extent log, if that takes no wait. It says whether it has.
// The caller keeps the disk open until it has called endReads.
func (d *disk) beginReads(wants []want, space *arena) bool {
	if len(wants) < 2 || len(wants) > queueReads {
		return false
	}
	select {
	case q := <-d.aheadQueues:
		if d.planReads(extentLog, wants, space, true) != nil || len(space.reads) == 0 {
			d.aheadQueues <- q
			return false
		}
		q.submit(space.reads)
		space.queue = q
		return true
	default:
		return false
	}
}

// endReads is readAll for the extent log, which beginReads may have begun.
func (d *disk) endReads(wants []want, space *arena) error {
	if q := space.queue; q != nil {
		q.await(space.reads)
		space.queue = nil
		if d.aheadQueues <- q; !slices.ContainsFunc(space.reads, func(r read) bool { return !r.done }) {
			return nil
		}
	}
	return d.readAll(extentLog, wants, space)
}
