package simnet

import "time"

// event is something that happens on one host.
type event interface{ fire(h *Host) }

// agenda is events in order of time, and then of scheduling.
type agenda struct {
	heap []entry // four children to a parent
}

type entry struct {
	at    time.Duration
	event event
	order uint32 // wraps around
	slot  int32  // of its host, in the shard
}

func (e *entry) before(other *entry) bool {
	return e.at < other.at || (e.at == other.at && int32(e.order-other.order) < 0)
}

func (a *agenda) first() time.Duration {
	if len(a.heap) == 0 {
		return never
	}
	return a.heap[0].at
}

func (a *agenda) push(e entry) {
	a.heap = append(a.heap, entry{})
	i := len(a.heap) - 1
	for i > 0 && e.at < a.heap[(i-1)/4].at {
		a.heap[i] = a.heap[(i-1)/4]
		i = (i - 1) / 4
	}
	a.heap[i] = e
}

func (a *agenda) pop() entry {
	n := len(a.heap) - 1
	top, last := a.heap[0], a.heap[n]
	a.heap[n].event = nil
	heap := a.heap[:n]
	a.heap = heap
	for i := 0; n > 0; {
		least := 4*i + 1
		for child := least + 1; child < min(4*i+5, n); child++ {
			if heap[child].before(&heap[least]) {
				least = child
			}
		}
		if least >= n || !heap[least].before(&last) {
			heap[i] = last
			break
		}
		heap[i], i = heap[least], least
	}
	return top
}
