package jsonrpc

import "time"

// loans counts the tasks that have lent their workers while they wait for the disk. Many may do so in a burst, but few on average.
type loans struct {
	open    int
	excess  float64 // the seconds that have lately been waited beyond steadyLentPerWorker, for each worker
	counted time.Time
}

var burstExcess = (lentPerWorker - steadyLentPerWorker) * lentBurst.Seconds()

// grant opens one if there is room. Heavy work has a quarter of a burst's places.
func (l *loans) grant(workers int, heavy bool) bool {
	l.count(workers)
	most := lentPerWorker
	if l.excess >= burstExcess {
		most = steadyLentPerWorker
	} else if heavy {
		most /= 4
	}
	if l.open/most >= workers {
		return false
	}
	l.open++
	return true
}

func (l *loans) end(workers int) {
	l.count(workers)
	l.open--
}

// count bounds the excess, so that a disk that has hung for long is soon forgiven.
func (l *loans) count(workers int) {
	now := time.Now()
	l.excess += (float64(l.open)/float64(workers) - steadyLentPerWorker) * now.Sub(l.counted).Seconds()
	l.excess, l.counted = min(max(l.excess, 0), 3*burstExcess), now
}
