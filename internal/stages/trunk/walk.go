package trunk

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/headers"
	"github.com/tessel-network/tessel/internal/stages/saver"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/wire"
)

// maxReceived is how many headers may wait in a walk before no more are asked for.
const maxReceived = 2 * wire.MaxHeaders

// walk goes down a chain by its hashes. Peers are asked only once the disk has lacked a
// header, and then with probes, as the chain may meet a saved one at any height.
//
// Invariant: received is a chain, highest first, from next down. While the walk is asking, it wants their parent.
type walk struct {
	next     chain.Ref // the highest block that it has not passed
	lowest   uint64    // it goes no further
	received []*chain.Header
	asking   bool
	reading  bool
	outdated bool          // a block has been submitted since the last read began
	saved    saver.Barrier // what the last step has led to
}

func (w *walk) wanted() chain.Ref {
	if len(w.received) == 0 {
		return w.next
	}
	return w.received[len(w.received)-1].ParentRef()
}

// gap is what to ask peers for.
func (w *walk) gap() (headers.Gap, bool) {
	if !w.asking || len(w.received) >= maxReceived {
		return headers.Gap{}, false
	}
	tip := w.wanted()
	return headers.Gap{Tip: tip, First: w.lowest, Last: tip.Height, Forked: true}, tip.Height >= w.lowest
}

// take keeps the headers that the walk is asking for, and counts them.
func (w *walk) take(offered []*chain.Header) (count int) {
	if _, ok := w.gap(); !ok {
		return 0
	}
	for _, h := range slices.Backward(offered) {
		if h.Ref() == w.wanted() && h.Height >= w.lowest {
			w.received = append(w.received, h)
			count++
		}
	}
	return count
}

// due reports whether a step could get any further.
func (w *walk) due(sv *saver.Saver) bool {
	return !w.reading && sv.Passed(w.saved) && (!w.asking || w.outdated || len(w.received) > 0)
}

// readAgain has the walk look on disk once more, when a barrier has been passed.
func (w *walk) readAgain(saved saver.Barrier) { w.outdated, w.saved = true, saved }

// step is one page of a walk. It is made on the policies' goroutine, and read in a job.
type step struct {
	tip      chain.Ref
	first    uint64
	received []*chain.Header

	line   []blockstore.Entry // lowest first, as far down from tip as the headers are at hand
	rivals []chain.Ref        // the other saved blocks at those heights
}

func (w *walk) step(page uint64) *step {
	w.outdated = false
	first := max(w.lowest, w.next.Height+1-min(w.next.Height, page))
	return &step{tip: w.next, first: first, received: slices.Clone(w.received)}
}

func (s *step) read(store storage.Store) error {
	entries, err := store.Entries(s.first, s.tip.Height)
	if err != nil {
		return err
	}
	known := make(map[chain.Ref]blockstore.Entry, len(entries))
	for _, h := range s.received {
		known[h.Ref()] = blockstore.Entry{Header: h}
	}
	for _, e := range entries {
		known[e.Header.Ref()] = e
	}
	next := s.tip
	for e, ok := known[next]; ok && next.Height >= s.first; e, ok = known[next] {
		delete(known, next)
		s.line = append(s.line, e)
		next = e.Header.ParentRef()
	}
	slices.Reverse(s.line)
	for _, e := range entries {
		if _, other := known[e.Header.Ref()]; other && e.Header.Height > next.Height {
			s.rivals = append(s.rivals, e.Header.Ref())
		}
	}
	return nil
}

// readBeside is read. It also counts the headers of the line that are on the chain of the state's block.
func (s *step) readBeside(store storage.Store, st storage.State, at chain.Ref) (shared int, err error) {
	err = s.read(store)
	shared = sort.Search(len(s.line), func(i int) bool {
		h := s.line[i].Header
		if h.Height > at.Height {
			return true
		}
		own, stateErr := st.Ancestor(at, h.Height)
		err = cmp.Or(err, stateErr)
		return own != h.Ref()
	})
	return shared, err
}

// pass moves the walk below a step's headers. If there are none, it begins to ask.
func (w *walk) pass(s *step) {
	if len(s.line) == 0 {
		w.asking = true
		return
	}
	w.next = s.line[0].Header.ParentRef()
	if len(s.line) > len(w.received) { // the rest was on disk, and so may the next be
		w.asking = false
	}
	w.received = slices.Delete(w.received, 0, min(len(s.line), len(w.received)))
}
