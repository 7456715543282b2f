package payloads

import (
	"errors"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

// The reader reads saved data for peers: what the node holds, and its headers,
// payloads and chunks of state. It owns no state. Damage that it finds goes to repair.

// Reader answers from the stages' memory and disk. Every done is called in a later turn.
type Reader struct {
	env      machine.Env
	loop     *stage.Loop
	store    storage.Store
	state    storage.State
	tree     *stage.Tree
	head     *stage.Head
	saver    *stage.Saver
	window   *stage.Window
	history  *history.History
	payloads *Stage
	view     *view.Writer
}

// NewReader makes a reader.
func NewReader(env machine.Env, s *stage.Shared, h *history.History, p *Stage) *Reader {
	return &Reader{env, s.Loop, s.Store, s.State, s.Tree, s.Head, s.Saver, s.Window, h, p, s.View}
}

// Held lists what is saved on the offered chain: its headers, and its whole blocks in
// rising spans, of which only a slice of history adds more than wire.MaxSpans. It takes time in proportion to the window.
func (r *Reader) Held() (headers wire.Span, blocks []wire.Span) {
	last := r.view.Latest().Saved.Headers
	whole := r.saver.WholeHeight()
	tip := r.head.Offered()
	if r.view.Latest().Snapshot {
		last = max(last, r.saver.FinalRun().Last, whole)
	}
	if tip != r.tree.Best() {
		last, whole = tip.Height, tip.Height
	}
	if first := max(r.saver.FinalRun().First, 1); last >= first {
		headers = wire.Span{First: first, Last: last}
	}
	top := r.history.Applied()
	if r.head.HasState() {
		top = whole
	}
	promised := r.history.Promised(top)
	most := max(wire.MaxSpans, len(promised)+wire.MaxSpans/4)
	add := func(first, last uint64) {
		if n := len(blocks); n > 0 && blocks[n-1].Last+1 >= first {
			blocks[n-1].Last = max(blocks[n-1].Last, last)
		} else if first <= last && n < most {
			blocks = append(blocks, wire.Span{First: first, Last: last})
		}
	}
	for _, span := range promised {
		add(span.First, span.Last)
	}
	if !r.head.Rooted() {
		return headers, blocks
	}
	if r.view.Latest().Snapshot {
		add(r.tree.Root().Height+1, whole)
	}
	reach := r.window.Bytes()
	for n := r.tree.BestAt(whole + 1); n != nil && n.Height <= tip.Height && r.window.Contains(n, reach); n = r.tree.BestAt(n.Height + 1) {
		if n.Notes.Saved().Has(blockstore.Whole) {
			add(n.Height, n.Height)
		}
	}
	return headers, blocks
}

// read runs a job for a peer. Unless it finds damage it changes nothing, and a
// disk that cannot be read is no reason to stop following the chain.
func (r *Reader) read(cost machine.Cost, run func() error, done func()) {
	var err error
	r.env.Do(machine.Job{Queue: machine.Read, Cost: cost, Run: func() { err = run() }}, func() {
		r.takeDamage(err)
		done()
	})
}

func (r *Reader) takeDamage(err error) {
	switch {
	case errors.Is(err, statedb.ErrCorrupt):
		// That state may have been replaced since. After any event the stages ask the present one about damage.
		r.loop.Handle(func() {})
	case storage.IsDamage(err):
		r.loop.Handle(func() { r.loop.Succeeded(err) })
	}
}

// tipOr is the node that a peer has named, or else the best.
func (r *Reader) tipOr(tip chain.Ref) *stage.Node {
	if n := r.tree.Get(tip); n != nil {
		return n
	}
	return r.head.Offered()
}

// ReadHeaders passes done up to count consecutive headers from height first, on
// the chain that ends in tip, or on the offered one if tip is not known.
func (r *Reader) ReadHeaders(tip chain.Ref, first uint64, count int, done func([]*chain.Header)) {
	if first == 0 || count <= 0 {
		r.env.After(0, func() { done(nil) })
		return
	}
	top, last := r.tipOr(tip), max(first, first+uint64(count)-1)
	var above []*chain.Header // the part that is in memory
	for n := r.tree.Ancestor(top, min(last, top.Height)); n != nil && n.Height >= first; n = n.Previous() {
		if above = append(above, n.Header); n.Skips() {
			break
		}
	}
	slices.Reverse(above)
	run, saved := storage.RunAt(r.saver.Durable().Final, first)
	inMemory := len(above) > 0 && above[0].Height == first
	memoryHasAll := inMemory && (len(above) == count || top.Height >= run.Last)
	_, pageEnd := r.tree.Page(min(last, top.Height))
	for r.tree.Joined(pageEnd) {
		_, pageEnd = r.tree.Page(pageEnd + 1)
	}
	anchor := r.tree.Ancestor(top, min(pageEnd, top.Height)) // never folded
	folded := !saved && r.tree.HasFolds() && anchor != nil && anchor.Attached() && !anchor.Dead() && r.tree.Root().Height < first && first <= anchor.Height
	if memoryHasAll || (!saved && !folded) {
		if !inMemory {
			above = nil
		}
		r.env.After(0, func() { done(above) })
		return
	}
	readLine := func() ([]blockstore.Entry, error) { return storage.ReadFinal(r.store, run, first, last) }
	if folded {
		last = min(last, anchor.Height)
		from, applied := anchor.Ref(), r.head.HasApplied(anchor) && anchor.Height <= r.head.Recent()[0].Height
		readLine = func() ([]blockstore.Entry, error) {
			line, err := storage.ReadLine(r.store, from, first)
			if err == nil {
				return line[:last-first+1], nil
			} else if applied {
				return nil, err
			}
			return nil, nil // the loss will be found if that page is ever needed
		}
	} else {
		last = min(last, run.Last)
	}
	var headers []*chain.Header
	r.read(machine.Cost{ReadBytes: int(last-first+1) * chain.HeaderBytes}, func() error {
		line, err := readLine()
		for _, e := range line {
			headers = append(headers, e.Header)
		}
		return err
	}, func() {
		i := slices.IndexFunc(above, func(h *chain.Header) bool { return h.Height == last+1 })
		if i >= 0 && len(headers) > 0 && above[i].Parent == headers[len(headers)-1].Hash() {
			headers = append(headers, above[i:]...)
		}
		done(headers)
	})
}

// ReadPayloads passes done the parts of the first wants, up to one that is not
// held or that would take them past maxBytes. The first want is exempt from that bound.
func (r *Reader) ReadPayloads(wants []wire.Want, maxBytes int, done func([]*chain.Body, []*chain.Diff)) {
	var cached []*chain.Block
	var saved []*stage.Node
	cost := 0
	for i, w := range wants {
		n := r.tree.Get(w.Block)
		if n == nil {
			cost += stage.UsualBlockBytes
		} else if b := r.payloads.Cached(n); b != nil {
			cached = append(cached, b)
		} else if n.Notes.Saved().Has(partsOf(w)) {
			saved = append(saved, n)
			cost += n.PayloadBytes()
		} else {
			wants = wants[:i]
			break
		}
	}
	a := answer{store: r.store, cached: cached, room: maxBytes}
	cost = min(cost, max(maxBytes, chain.MaxPayloadBytes))
	before := r.view.Latest()
	var err error
	r.read(machine.Cost{ReadBytes: cost}, func() error { err = a.fill(wants); return nil }, func() {
		if lost, ok := errors.AsType[*storage.LostPayload](err); !ok || r.isLoss(lost.Header, saved, before, a.parts) {
			r.takeDamage(err)
		}
		done(a.bodies, a.diffs)
	})
}

// isLoss reports whether a payload that a read has not found was on disk when that began, and should
// still be. Commits go on beside the read, so what the stages know at its end does not show that.
func (r *Reader) isLoss(h *chain.Header, saved []*stage.Node, before *view.Picture, parts blockstore.Parts) bool {
	inTree := slices.ContainsFunc(saved, func(n *stage.Node) bool { return n.Ref() == h.Ref() && !n.Dead() })
	applied := parts.Has(blockstore.Final) && h.Height <= before.Finalized.Height
	folded := parts.Has(blockstore.Whole) && r.view.Latest().TopFinal.Height < h.Height && r.tree.Folded(h.Height)
	return (inTree || applied || folded) && !before.Gaps.Has(h.Height)
}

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
	store   storage.Store
	cached  []*chain.Block
	entries []blockstore.Entry // read ahead
	parts   blockstore.Parts   // of the last entry that was found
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
		a.room -= size
		if a.room < 0 && i > 0 {
			return nil
		}
		if b.Body == nil {
			b, err = storage.ReadBlock(a.store, b.Header, partsOf(w))
			if err != nil {
				return err
			}
		}
		// The header of an invalid block may understate its lengths, and a peer would ban
		// this node for an answer that is too long.
		carried := 0
		if w.Body {
			carried += len(b.Body.Bytes())
		}
		if w.Diff {
			carried += len(b.Diff.Bytes())
		}
		a.room -= max(0, carried-size)
		// Defence: an answer is measured by its bytes, so an honest server is never banned.
		if a.room < 0 && (i > 0 || carried > chain.MaxPayloadBytes) {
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
	if i := slices.IndexFunc(a.cached, func(b *chain.Block) bool { return b.Header.Ref() == block }); i >= 0 {
		return a.cached[i], nil
	}
	for len(a.entries) > 0 && a.entries[0].Header.Height < block.Height {
		a.entries = a.entries[1:]
	}
	if len(a.entries) == 0 || a.entries[0].Header.Height > block.Height {
		ahead := 0
		for ahead+1 < min(len(wants), readAhead) && wants[ahead+1].Block.Height == block.Height+uint64(ahead)+1 {
			ahead++
		}
		a.entries, err = a.store.Entries(block.Height, block.Height+uint64(ahead))
		if err != nil {
			return nil, err
		}
	}
	for _, e := range a.entries {
		if e.Header.Ref() == block {
			a.parts = e.Parts
			return &chain.Block{Header: e.Header}, nil
		}
	}
	return nil, nil
}

// ReadChunk passes done the state under a prefix, or its leftmost part that has at most maxBytes, at the
// finalized block or at minHeight if that is higher. It passes nil if it cannot.
func (r *Reader) ReadChunk(minHeight uint64, prefix proof.Prefix, maxBytes int, done func(chain.Ref, *proof.Chunk)) {
	var at chain.Ref
	var chunk *proof.Chunk
	r.read(machine.Cost{ReadBytes: maxBytes}, func() (err error) {
		// Finality may move on while the job waits, so the block is chosen here.
		p := r.view.Latest()
		if height := max(minHeight, p.Finalized.Height); p.HasState && height <= p.Head.Height {
			if at, err = p.BlockAt(r.state, height); err == nil {
				chunk, err = r.state.Export(at, prefix, maxBytes)
			}
		}
		return err
	}, func() { done(at, chunk) })
}
