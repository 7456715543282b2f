package history

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// inspection reads a stretch of the head's chain from disk, from the top down,
// and checks it against the hashes that lead to it. It is made on the policies'
// goroutine, run in a job, and then read.
type inspection struct {
	first, last uint64          // run raises first to where it stopped
	final       blockstore.Run  // that holds the stretch, unless it is above the finalized block
	recent      []*chain.Header // the stretch, if it is in Head.Recent
	below       chain.Ref       // the first of those, if the stretch is lower and not final
	linking     bool            // final is not a saved run, but the stretch just below the first one
	maxBytes    int             // of payloads, after which it stops
	start       uint64          // with kept, which payloads there should be
	kept        blockstore.Retention
	base        uint64                   // the blocks up to it are judged, whatever the checkpoint
	unjudged    blockstore.Spans         // and so are these
	rule        func(*chain.Block) error // if set, it is given each such payload that matches its header

	reorgs uint64 // as counted when it began

	readBytes    int
	lowest       *chain.Header        // the one at first, unless lostHeaders is set
	lostHeaders  *storage.LostHeaders // if set, nothing else was checked
	lostPayloads []storage.LostPayload
	verdicts     []verdict        // one for each block that was found invalid, highest first
	rewrites     []blockstore.Put // headers and marks that are lost on disk, but known without asking a peer
	rivals       []chain.Ref      // saved blocks that the linking has shown not to be final
}

// verdict says why a block is invalid.
type verdict struct {
	block chain.Ref
	why   error
}

// newInspection covers at most count heights from last down. It returns nil if
// the final block at last is not known.
func (h *History) newInspection(last, count uint64, maxBytes int) *inspection {
	in := &inspection{first: last + 1 - min(last, count), last: last, maxBytes: maxBytes, start: h.start, kept: h.kept}
	recent := h.head.Recent()
	if lowest := recent[0].Height; last > lowest {
		in.first = max(in.first, lowest+1)
		in.recent = recent[in.first-lowest : last-lowest+1]
		return in
	}
	if final := h.head.Final().Height; last > final {
		in.first, in.below = max(in.first, final+1), recent[0].Ref()
		return in
	}
	run, ok := storage.RunAt(storage.LinkedRuns(h.saver.Durable()), last)
	if !ok {
		return nil
	}
	in.first, in.final = max(in.first, run.First), run
	return in
}

// inspect runs an inspection, and says whether its findings still hold. A disk
// that cannot be read is no reason to stop following the chain.
func (d *deps) inspect(in *inspection, done func(valid bool)) {
	var err error
	cost := machine.Cost{ReadBytes: min(in.maxBytes, int(in.last-in.first+1)*stage.UsualBlockBytes)}
	in.reorgs = d.head.Reorgs()
	d.loop.Do(machine.Chore, cost, func() { err = in.run(d.store, d.state) }, func() {
		if err != nil && !errors.Is(err, statedb.ErrNotRetained) { // finality or a reorg has overtaken it
			d.loop.Log.Error("saved blocks could not be checked", "err", err)
		}
		done(err == nil && in.reorgs == d.head.Reorgs() && d.head.HasState() && !d.mayHaveLost(in))
	})
}

// mayHaveLost reports that an inspection was of blocks above finality, on a chain that the head has left or must leave.
func (d *deps) mayHaveLost(in *inspection) bool {
	unfinal := in.recent != nil || in.below != chain.Ref{}
	return unfinal && (in.reorgs != d.head.Reorgs() || !d.head.HasState() || d.head.Node().Dead())
}

func (in *inspection) run(store storage.Store, st storage.State) error {
	line, err := in.readHeaders(store, st)
	var lost *storage.LostHeaders
	if errors.As(err, &lost) && lost.Last < in.last {
		in.first = lost.Last + 1 // what is above the loss can still be checked
		line, err = in.readHeaders(store, st)
	}
	if errors.As(err, &lost) {
		in.lostHeaders = lost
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
	if err := in.judgeHeaders(store, line[in.first-line[0].Header.Height:]); err != nil || !in.linking {
		return err
	}
	entries, err := store.Entries(in.first, in.last)
	for _, e := range entries {
		if h := e.Header; h.Hash() != line[h.Height-line[0].Header.Height].Header.Hash() {
			in.rivals = append(in.rivals, h.Ref())
		}
	}
	return err
}

// judgeHeaders checks each header of a line against its parent. Stretches come in any order, so it
// takes in the saved header on either side: each pair is then seen with the later of the two to come.
func (in *inspection) judgeHeaders(store storage.Store, line []blockstore.Entry) error {
	lowest, highest := line[0].Header, line[len(line)-1].Header
	if lowest.Height > in.base {
		return nil
	}
	below, errBelow := store.Entries(lowest.Height-1, lowest.Height-1)
	above, errAbove := store.Entries(highest.Height+1, highest.Height+1)
	above = slices.DeleteFunc(above, func(e blockstore.Entry) bool {
		return !e.Parts.Has(blockstore.Final) || e.Header.Parent != highest.Hash()
	})
	var parent *chain.Header
	for _, e := range below {
		if e.Header.Hash() == lowest.Parent {
			parent = e.Header
		}
	}
	if !in.linking && highest.Height >= in.final.Last { // outside a run, a mark may be from a checkpoint that was taken back
		above = nil
	}
	for _, e := range slices.Concat(line, above) {
		in.convict(e.Header, storage.JudgeHeader(e, parent))
		parent = e.Header
	}
	return errors.Join(errBelow, errAbove)
}

func (in *inspection) judges(height uint64) bool { return height <= in.base || in.unjudged.Has(height) }

// convict notes why a block is invalid, unless that is nil.
func (in *inspection) convict(h *chain.Header, why error) {
	if why == nil || !in.judges(h.Height) {
		return
	}
	i, known := slices.BinarySearchFunc(in.verdicts, h.Height, func(v verdict, height uint64) int { return cmp.Compare(height, v.block.Height) })
	if !known {
		in.verdicts = slices.Insert(in.verdicts, i, verdict{h.Ref(), why})
	}
}

// readHeaders returns the stretch, with what the disk has of each block.
func (in *inspection) readHeaders(store storage.Store, st storage.State) ([]blockstore.Entry, error) {
	if in.below.Height > 0 {
		return storage.ReadApplied(store, st, in.below, in.first, in.last)
	}
	if in.recent == nil {
		return storage.ReadFinal(store, in.final, in.first, in.last)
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

func (in *inspection) check(store storage.Store, e blockstore.Entry) error {
	h, due := e.Header, blockstore.Header
	if in.recent == nil && in.below.Height == 0 {
		due |= blockstore.Final
	}
	if !e.Parts.Has(due) {
		in.rewrites = append(in.rewrites, blockstore.Put{Header: h, Parts: due &^ e.Parts})
	}
	if in.linking || h.Height <= in.start || !in.kept.Keeps(h.Height) {
		return nil
	}
	b, err := storage.ReadBlock(store, h, blockstore.Payload)
	var lost *storage.LostPayload
	if errors.As(err, &lost) {
		in.lostPayloads = append(in.lostPayloads, *lost)
		return nil
	}
	in.readBytes += h.PayloadBytes()
	if err == nil && in.rule != nil && in.judges(h.Height) {
		in.convict(h, in.rule(b))
	}
	return err
}
