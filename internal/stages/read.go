package stages

import (
	"errors"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/wire"
)

// Held lists what is saved on Best's chain: its headers, and its whole blocks in
// at most wire.MaxSpans rising spans. It takes time in proportion to the window.
func (s *Stages) Held() (headers wire.Span, blocks []wire.Span) {
	last, whole, tip := s.view.latest.Load().Saved.Headers, s.wholeHeight(), s.offered()
	if s.snapshot != nil {
		last = max(last, s.durable.Final[0].Last, whole)
	}
	if tip != s.tree.Best() {
		last, whole = tip.Height, tip.Height
	}
	if first := max(s.durable.Final[0].First, 1); last >= first {
		headers = wire.Span{First: first, Last: last}
	}
	add := func(first, last uint64) {
		if n := len(blocks); n > 0 && blocks[n-1].Last+1 >= first {
			blocks[n-1].Last = max(blocks[n-1].Last, last)
		} else if first <= last && n < wire.MaxSpans {
			blocks = append(blocks, wire.Span{First: first, Last: last})
		}
	}
	top := s.progress.Applied
	if s.footing.found {
		top = whole
	}
	for _, span := range promisedSpans(s.progress, top) {
		add(span.First, span.Last)
	}
	if !s.rooted() {
		return headers, blocks
	}
	if s.snapshot != nil {
		add(s.tree.Root().Height+1, whole)
	}
	window := s.windowBytes()
	for n := s.tree.BestAt(whole + 1); n != nil && n.Height <= tip.Height && s.inWindow(n, window); n = s.tree.BestAt(n.Height + 1) {
		if n.Notes.saved.Has(blockstore.Whole) {
			add(n.Height, n.Height)
		}
	}
	return headers, blocks
}

// promisedSpans lists the whole blocks up to a height, or the highest of them if
// they are in so many spans that the download would be left none.
func promisedSpans(p blockstore.Progress, top uint64) blockstore.Spans {
	const most = wire.MaxSpans * 3 / 4
	var spans blockstore.Spans
	if sl := p.Kept.Slice; sl.Blocks > 0 && sl.Every > 0 {
		for at := sl.Index * sl.Blocks; at < p.Kept.From && len(spans) < most; at += sl.Every * sl.Blocks {
			spans = spans.With(max(at, p.Start+1), min(at+sl.Blocks-1, top))
		}
	}
	spans = spans.With(max(p.Kept.From, p.Start+1), top)
	for _, gap := range p.Gaps {
		spans = spans.Without(gap.First, gap.Last)
	}
	return spans[max(0, len(spans)-most):]
}

// read runs a job for a peer. Unless it finds damage it changes nothing, and a
// disk that cannot be read is no reason to stop following the chain.
func (s *Stages) read(cost machine.Cost, run func() error, done func()) {
	var err error
	s.env.Do(machine.Job{Queue: machine.Read, Cost: cost, Run: func() { err = run() }}, func() {
		if isDamage(err) {
			s.resume(func() { s.survive(err) })
		}
		done()
	})
}

func isDamage(err error) bool {
	var headers *lostHeaders
	var payload *lostPayload
	return err != nil && (errors.As(err, &headers) || errors.As(err, &payload) || errors.Is(err, state.ErrCorrupt))
}

// tipOr is the node that a peer has named, or else the best.
func (s *Stages) tipOr(tip chain.Ref) *node {
	if n := s.tree.Get(tip); n != nil {
		return n
	}
	return s.offered()
}

// ReadHeaders passes done up to count consecutive headers from height first, on
// the chain that ends in tip, or on Best's if tip is not known.
func (s *Stages) ReadHeaders(tip chain.Ref, first uint64, count int, done func([]*chain.Header)) {
	if first == 0 || count <= 0 {
		s.env.After(0, func() { done(nil) })
		return
	}
	top, last := s.tipOr(tip), max(first, first+uint64(count)-1)
	var above []*chain.Header // the part that is in memory
	for n := s.tree.Ancestor(top, min(last, top.Height)); n != nil && n.Height >= first; n = n.Previous() {
		above = append(above, n.Header)
	}
	slices.Reverse(above)
	run, saved := runAt(s.durable.Final, first)
	if inMemory := len(above) > 0 && above[0].Height == first; inMemory && (len(above) == count || top.Height >= run.Last) || !saved {
		if !inMemory {
			above = nil
		}
		s.env.After(0, func() { done(above) })
		return
	}
	last = min(last, run.Last)
	var headers []*chain.Header
	s.read(machine.Cost{ReadBytes: int(last-first+1) * chain.HeaderBytes}, func() error {
		line, err := readFinal(s.store, run, first, last)
		for _, e := range line {
			headers = append(headers, e.Header)
		}
		return err
	}, func() {
		if i := slices.IndexFunc(above, func(h *chain.Header) bool { return h.Height == last+1 }); i >= 0 && len(headers) > 0 && above[i].Parent == headers[len(headers)-1].Hash() {
			headers = append(headers, above[i:]...)
		}
		done(headers)
	})
}

// ReadPayloads passes done the parts of the first wants, up to one that is not
// held or that would take them past maxBytes. The first want is exempt from that bound.
func (s *Stages) ReadPayloads(wants []wire.Want, maxBytes int, done func([]*chain.Body, []*chain.Diff)) {
	var warm []*chain.Block
	cost := 0
	for i, w := range wants {
		n := s.tree.Get(w.Block)
		if n == nil {
			cost += usualBlockBytes
		} else if b := s.warm(n); b != nil {
			warm = append(warm, b)
		} else if n.Notes.saved.Has(partsOf(w)) {
			cost += n.PayloadBytes()
		} else {
			wants = wants[:i]
			break
		}
	}
	a := answer{store: s.store, warm: warm, room: maxBytes}
	s.read(machine.Cost{ReadBytes: min(cost, max(maxBytes, chain.MaxPayloadBytes))}, func() error { return a.fill(wants) }, func() { done(a.bodies, a.diffs) })
}

// usualBlockBytes stands in for the size of a block whose header is on disk.
const usualBlockBytes = 76 << 10

func partsOf(w wire.Want) (parts blockstore.Parts) {
	if w.Body {
		parts |= blockstore.Body
	}
	if w.Diff {
		parts |= blockstore.Diff
	}
	return parts
}

// answer gathers payloads for a peer, in a job.
type answer struct {
	store   Store
	warm    []*chain.Block
	entries []blockstore.Entry // read ahead
	room    int
	bodies  []*chain.Body
	diffs   []*chain.Diff
}

func (a *answer) fill(wants []wire.Want) error {
	for i, w := range wants {
		b, err := a.find(wants[i:])
		if b == nil {
			return err
		}
		size := 0
		if w.Body {
			size += int(b.Header.BodyLen)
		}
		if w.Diff {
			size += int(b.Header.DiffLen)
		}
		if a.room -= size; a.room < 0 && i > 0 {
			return nil
		}
		if b.Body == nil {
			if b, err = readBlock(a.store, b.Header, partsOf(w)); err != nil {
				return err
			}
		}
		// The header of an invalid block may understate, and a peer takes an answer
		// that is too long for garbage.
		carried := 0
		if w.Body {
			carried += len(b.Body.Bytes())
		}
		if w.Diff {
			carried += len(b.Diff.Bytes())
		}
		if a.room -= max(0, carried-size); a.room < 0 && (i > 0 || carried > chain.MaxPayloadBytes) {
			return nil
		}
		if w.Body {
			a.bodies = append(a.bodies, b.Body)
		}
		if w.Diff {
			a.diffs = append(a.diffs, b.Diff)
		}
	}
	return nil
}

// find returns the first want's block if it is in memory, or else its header.
func (a *answer) find(wants []wire.Want) (_ *chain.Block, err error) {
	const readAhead = 64
	block := wants[0].Block
	if i := slices.IndexFunc(a.warm, func(b *chain.Block) bool { return b.Header.Ref() == block }); i >= 0 {
		return a.warm[i], nil
	}
	for len(a.entries) > 0 && a.entries[0].Header.Height < block.Height {
		a.entries = a.entries[1:]
	}
	if len(a.entries) == 0 || a.entries[0].Header.Height > block.Height {
		ahead := 0
		for ahead+1 < min(len(wants), readAhead) && wants[ahead+1].Block.Height == block.Height+uint64(ahead)+1 {
			ahead++
		}
		if a.entries, err = a.store.Entries(block.Height, block.Height+uint64(ahead)); err != nil {
			return nil, err
		}
	}
	for _, e := range a.entries {
		if e.Header.Ref() == block {
			return &chain.Block{Header: e.Header}, nil
		}
	}
	return nil, nil
}
