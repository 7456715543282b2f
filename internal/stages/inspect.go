package stages

import (
	"errors"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
)

// inspection reads a stretch of the head's chain from disk, from the top down,
// and checks it against the hashes that lead to it. It is made on the policies'
// goroutine, run in a job, and then read.
type inspection struct {
	first, last uint64          // run raises first to where it stopped
	final       blockstore.Run  // that holds the stretch, unless recent does
	recent      []*chain.Header // the stretch, if it is above the finalized block
	linking     bool            // final is made up, to take the first run further down
	maxBytes    int             // of payloads, after which it stops
	start       uint64          // with kept, which payloads there should be
	kept        blockstore.Retention
	reorgs      uint64 // how many there had been

	readBytes    int
	lowest       *chain.Header // the one at first, unless lostHeaders is set
	lostHeaders  *Gap          // if set, nothing else was checked
	lostPayloads []lostPayload
	rewrites     []blockstore.Put // what is lost, but needs no peer
	rivals       []chain.Ref      // of headers that are being linked
}

// newInspection covers at most count heights from last down. It returns nil if
// the final block at last is not known.
func (s *Stages) newInspection(last, count uint64, maxBytes int) *inspection {
	in := &inspection{first: last + 1 - min(last, count), last: last, maxBytes: maxBytes}
	in.start, in.kept, in.reorgs = s.progress.Start, s.progress.Kept, s.counters.Reorgs
	if root := s.tree.Root().Height; last > root {
		in.first = max(in.first, root+1)
		in.recent = s.recent[in.first-root : last-root+1]
		return in
	}
	run, ok := runAt(linkedRuns(s.durable), last)
	if !ok {
		return nil
	}
	in.first, in.final = max(in.first, run.First), run
	return in
}

// linkedRuns is the runs that the node has built on, lowest first.
func linkedRuns(p blockstore.Progress) []blockstore.Run {
	if len(p.Earlier) == 0 {
		return p.Final[:1]
	}
	return append(slices.Clip(p.Earlier), p.Final[0])
}

// inspect runs an inspection, and says whether its findings still hold. A disk
// that cannot be read is no reason to stop following the chain.
func (s *Stages) inspect(in *inspection, done func(valid bool)) {
	var err error
	cost := machine.Cost{ReadBytes: min(in.maxBytes, int(in.last-in.first+1)*usualBlockBytes)}
	s.do(machine.Chore, cost, func() { err = in.run(s.store) }, func() {
		if err != nil {
			s.log.Error("saved blocks could not be checked", "err", err)
		}
		done(err == nil && in.reorgs == s.counters.Reorgs && s.footing.found)
	})
}

func (in *inspection) run(store Store) error {
	line, err := in.readHeaders(store)
	var lost *lostHeaders
	if errors.As(err, &lost) && lost.gap.Last < in.last {
		in.first = lost.gap.Last + 1 // what is above the loss can still be checked
		line, err = in.readHeaders(store)
	}
	if errors.As(err, &lost) {
		in.lostHeaders = &lost.gap
		return nil
	}
	if err != nil {
		return err
	}
	for _, e := range slices.Backward(line) {
		in.first, in.lowest = e.Header.Height, e.Header
		if err := in.check(store, e); err != nil {
			return err
		}
		if in.readBytes >= in.maxBytes {
			break
		}
	}
	if !in.linking {
		return nil
	}
	entries, err := store.Entries(in.first, in.last)
	for _, e := range entries {
		if h := e.Header; h.Hash() != line[h.Height-line[0].Header.Height].Header.Hash() {
			in.rivals = append(in.rivals, h.Ref())
		}
	}
	return err
}

// readHeaders returns the stretch, with what the disk has of each block.
func (in *inspection) readHeaders(store Store) ([]blockstore.Entry, error) {
	if in.recent == nil {
		return readFinal(store, in.final, in.first, in.last)
	}
	entries, err := store.Entries(in.first, in.last)
	line := make([]blockstore.Entry, len(in.recent))
	for i, h := range in.recent {
		line[i].Header = h
	}
	for _, e := range entries {
		if own := &line[e.Header.Height-in.first]; own.Header.Hash() == e.Header.Hash() {
			own.Parts = e.Parts
		}
	}
	return line, err
}

func (in *inspection) check(store Store, e blockstore.Entry) error {
	h, due := e.Header, blockstore.Header
	if in.recent == nil {
		due |= blockstore.Final
	}
	if !e.Parts.Has(due) {
		in.rewrites = append(in.rewrites, blockstore.Put{Header: h, Parts: due &^ e.Parts})
	}
	if in.linking || h.Height <= in.start || !in.kept.Keeps(h.Height) {
		return nil
	}
	_, err := readBlock(store, h, blockstore.Payload)
	var lost *lostPayload
	if errors.As(err, &lost) {
		in.lostPayloads = append(in.lostPayloads, *lost)
		return nil
	}
	in.readBytes += h.PayloadBytes()
	return err
}
