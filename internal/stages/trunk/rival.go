package trunk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/stages/saver"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A rival of the trunk may be as long as the trunk, so it is gathered on disk: its headers
// from the top down to the fork, and then its payloads from there up. One is pursued at a time.

const (
	// maxRivals bounds the headers that are remembered as offered, and those as refuted. Only the
	// sequencer can sign one that beats the head, and an honest peer offers its best again.
	maxRivals = 16
	// firstPatience is how long a pursuit waits for peers that send nothing, before another rival may have
	// its turn. It doubles at each turn, up to maxPatience, so that a slow peer is waited for in the end.
	firstPatience = 10 * time.Second
	maxPatience   = 10 * time.Minute
)

// rivals is what is known of the headers that beat the head, and are not in the tree.
type rivals struct {
	offered  []*chain.Header // oldest first
	refuted  []chain.Ref     // the same
	patience time.Duration
	// Any candidate may be whole, or lack only what peers have, once the disk is found to have more. Review says so.
	// Each is then inspected, and is untried until it has had one short turn, however many others are withheld.
	review  bool
	untried []*chain.Header
}

// offer reports whether a header is news.
func (r *rivals) offer(h *chain.Header) bool {
	if slices.Contains(r.refuted, h.Ref()) || lists(r.offered, h) {
		return false
	}
	r.offered = appendRecent(r.offered, h)
	return true
}

func appendRecent[T any](list []T, item T) []T {
	return append(slices.Delete(list, 0, max(len(list)+1-maxRivals, 0)), item)
}

// pursuit is the gathering of one rival.
type pursuit struct {
	tip  *chain.Header
	walk walk
	// tops are the last blocks of its pages, highest first. The lowest page begins above the fork.
	tops []chain.Ref
	fork *chain.Header // nil until the walk has met the head's chain

	whole      int                   // pages, from the fork up, that are saved and follow the rules of headers
	wholeUpTo  *chain.Header         // the last block of those
	wanted     []storage.LostPayload // lowest first
	validating bool
	cancel     context.CancelFunc // ends the validation, unless the state has moved already

	patience machine.Timer // nil unless it is waiting for peers
	hadData  machine.Timer // nil unless block data has come lately
}

// refuses reports whether the rival is distant and on its way, as promise 3 has it.
func (p *pursuit) refuses() bool {
	return (p.hadData != nil || p.validating) && liveness.IsFar(p.tip, p.fork)
}

// page is the last block of a page, counted from the fork, and its lowest height.
func (p *pursuit) page(index int) (top chain.Ref, first uint64) {
	i := len(p.tops) - 1 - index
	if index == 0 {
		return p.tops[i], p.fork.Height + 1
	}
	return p.tops[i], p.tops[i+1].Height + 1
}

// candidates lists the headers that beat the state's block, and whose chains the tree cannot attach.
func (k *Keeper) candidates() []*chain.Header {
	k.rivals.offered = slices.DeleteFunc(k.rivals.offered, func(h *chain.Header) bool { return !k.mayWin(h) })
	list := slices.Clone(k.rivals.offered)
	for _, f := range k.survey.found {
		list = append(list, f.Header)
	}
	at, above := k.head.Applied(), k.tree.Root().Height+1
	if slices.ContainsFunc(k.tree.Bottoms(), func(n *blocktree.Node) bool { return n.Height == above }) {
		for _, n := range k.tree.Tips() {
			// The first block that wins is enough. The tree takes over from there.
			winner := n
			for ; k.mayWin(winner.Header) && n.Previous() != nil; n = n.Previous() {
				if n.Previous().Beats(at.Header) {
					winner = n.Previous()
				}
			}
			if n.Height == above {
				list = append(list, winner.Header)
			}
		}
	}
	if k.tree.Best() == at && !k.headers.MustLoad() {
		// The window moves only with the head, and so never reaches a chain that wins beyond it.
		// Nor can a crowded tree follow one far down.
		top, horizon := k.headers.Heaviest(), k.window.Horizon()
		if (top.Height > horizon && k.tree.Has(horizon)) || k.headers.Crowded() {
			list = append(list, top)
		}
		for _, n := range k.tree.Tips() { // as the heaviest may be withheld
			if n.Header != top && n.Height > horizon && k.tree.Has(horizon) {
				list = append(list, n.Header)
			}
		}
	}
	if k.tree.BestReady() == at && !k.headers.MustLoad() {
		// The node refuses until it has regained these, or knows them to be ruled out.
		list = append(list, k.saver.Durable().HighWater.Best(), k.liveness.Former(), k.head.Former())
	}
	return slices.DeleteFunc(list, func(h *chain.Header) bool { return h == nil || !k.mayWin(h) })
}

// outgrown reports that a branch which has lost reaches the end of the window. It hides any chain that wins beyond.
func (k *Keeper) outgrown() bool {
	horizon, at := k.window.Horizon(), k.head.Applied().Header
	return k.tree.Has(horizon) && slices.ContainsFunc(k.tree.Tips(), func(n *blocktree.Node) bool { return n.Height >= horizon && !n.Beats(at) })
}

// mayWin reports whether a header beats the state's block, is not known to be ruled out, and is not the tree's to deal with.
func (k *Keeper) mayWin(h *chain.Header) bool {
	if n := k.tree.Get(h.Ref()); n != nil && (n.Attached() || n.Dead()) {
		return false
	}
	return h.Beats(k.head.Applied().Header) && h.Height > k.head.Final().Height && !slices.Contains(k.rivals.refuted, h.Ref())
}

// settled reports that no final block is known above the finalized one, and below the
// tree. Until then, finality decides between the chains.
func (k *Keeper) settled() bool { return k.decided() == k.head.Final().Height }

// decided is the height up to which finality decides between the trunk and its rivals.
func (k *Keeper) decided() uint64 { return max(k.claimed(), k.finality.Runs()[0].Last) }

// pursue takes the next step of a pursuit, or begins one.
func (k *Keeper) pursue() {
	if p := k.pursuit; p != nil && p.validating && k.decided() > p.fork.Height {
		p.cancel()
	}
	if p := k.pursuit; p != nil && !p.validating {
		if overtaken := p.fork != nil && p.fork.Height < k.decided(); overtaken || !k.mayWin(p.tip) {
			k.dropPursuit()
		}
	}
	if idle := k.pursuit == nil && !k.headers.HasUnread() && !k.outgrown() && !k.headers.Crowded(); idle || !k.settled() {
		return
	}
	if k.rivals.review {
		k.rivals.review, k.rivals.untried, k.inspection.due = false, k.candidates(), true
		if k.rivals.patience > firstPatience {
			k.rivals.patience = firstPatience
			k.progressed()
		}
	}
	if k.pursuit == nil || (!k.pursuit.validating && k.mustRegain() != nil) {
		k.choose()
	}
	p := k.pursuit
	if p == nil || p.validating {
		return
	}
	k.forgetArrived(p)
	switch {
	case p.fork == nil && p.walk.due(k.saver):
		k.descend(p)
	case p.fork != nil && p.whole < len(p.tops) && k.atRest(p):
		k.ascend(p)
	}
	if waiting := p.walk.asking || len(p.wanted) > 0; !waiting {
		k.progressed()
	} else if k.pursuit == p && p.patience == nil {
		p.patience = k.loop.After(cmp.Or(k.rivals.patience, firstPatience), func() {
			p.patience = nil
			k.choose()
		})
	}
	k.inspect()
}

// choose pursues a candidate, at random so that one which is withheld cannot keep the others out.
func (k *Keeper) choose() {
	list := k.candidates()
	if len(list) == 0 {
		return
	}
	k.rivals.untried = slices.DeleteFunc(k.rivals.untried, func(h *chain.Header) bool {
		return !lists(list, h) || (k.pursuit != nil && k.pursuit.tip.Ref() == h.Ref())
	})
	reviewing := len(k.rivals.untried) > 0
	if reviewing {
		list = k.rivals.untried
	}
	tip := cmp.Or(k.mustRegain(), list[k.loop.Rand().IntN(len(list))])
	if k.pursuit != nil {
		if k.pursuit.tip.Ref() == tip.Ref() {
			return
		}
		if !reviewing {
			k.rivals.patience = min(2*cmp.Or(k.rivals.patience, firstPatience), maxPatience)
		}
		k.dropPursuit()
	}
	k.begin(tip)
}

func (k *Keeper) begin(tip *chain.Header) {
	k.pursuit = &pursuit{tip: tip, walk: walk{next: tip.Ref(), received: []*chain.Header{tip}, saved: k.saver.Barrier()}}
}

// mustRegain is the best block of the high-water mark, if the node is starting and that is a candidate. It needs no peer.
func (k *Keeper) mustRegain() *chain.Header {
	if former := k.saver.Durable().HighWater.Best(); !k.head.Recovered() && slices.Contains(k.candidates(), former) {
		return former
	}
	return nil
}

func (k *Keeper) dropPursuit() {
	k.progressed()
	k.pursuit = nil
}

// progressed begins the pursuit's patience again.
func (k *Keeper) progressed() {
	if p := k.pursuit; p != nil && p.patience != nil {
		p.patience.Stop()
		p.patience = nil
	}
}

// atRest reports whether all that the pursuit has asked for is saved, and no job is reading for it.
func (k *Keeper) atRest(p *pursuit) bool {
	return len(p.wanted) == 0 && !p.walk.reading && k.saver.Passed(p.walk.saved)
}

// descend reads a page of the rival's headers, saves those that peers have sent, and looks for the fork.
func (k *Keeper) descend(p *pursuit) {
	w, final, at := &p.walk, k.head.Final(), k.head.Applied().Ref()
	w.lowest = final.Height + 1
	if w.next == final.Ref() {
		p.foundFork(final)
		k.ascend(p)
		return
	}
	if w.next.Height == final.Height {
		k.refute(p, w.lowest)
		return
	}
	if w.next.Height < final.Height { // finality has passed the walk, perhaps on this very chain
		k.dropPursuit()
		k.loop.After(0, func() {})
		return
	}
	s := w.step(k.window.PageHeaders())
	shared := 0 // of the step's headers, with the head's chain
	k.read(&w.reading, s.tip.Height-s.first+1, func() (err error) {
		shared, err = s.readBeside(k.store, k.state, at)
		return err
	}, func() {
		if p != k.pursuit {
			return
		}
		w.pass(s)
		for _, e := range s.line[shared:] {
			if !e.Parts.Has(blockstore.Header) {
				k.put(blockstore.Put{Header: e.Header, Parts: blockstore.Header})
			}
		}
		w.saved = k.saver.Barrier()
		if shared < len(s.line) && (len(p.tops) == 0 || p.tops[len(p.tops)-1].Height-s.tip.Height >= k.window.PageHeaders()) {
			p.tops = append(p.tops, s.tip)
		}
		if shared > 0 {
			p.foundFork(s.line[shared-1].Header)
		} else if w.next.Height < w.lowest {
			w.asking = false // the next step needs no header
		}
	})
}

func (p *pursuit) foundFork(fork *chain.Header) {
	p.fork, p.wholeUpTo = fork, fork
	p.walk.asking, p.walk.received = false, nil
}

// put saves parts of a block without the tree.
func (k *Keeper) put(p blockstore.Put) {
	k.saver.Put(nil, p)
	k.headers.NoteUnread(p.Header.Height, p.Header.Height)
	if p.Parts.Has(blockstore.Header) && p.Header.Beats(k.head.Node().Header) {
		k.surveyLater(p.Header.Height)
	}
}

// ascend reads the lowest page that is not known to be whole, and wants what that lacks.
func (k *Keeper) ascend(p *pursuit) {
	top, first := p.page(p.whole)
	var line []blockstore.Entry
	p.walk.outdated = false
	k.read(&p.walk.reading, top.Height-first+1, func() (err error) {
		line, err = storage.ReadLine(k.store, top, first)
		if _, lost := errors.AsType[*storage.LostHeaders](err); lost {
			return nil
		}
		return err
	}, func() {
		if p != k.pursuit {
			return
		}
		if line == nil { // the next pursuit will fetch them again
			k.dropPursuit()
			return
		}
		parent := p.wholeUpTo
		for _, e := range line {
			if e.Parts.Has(blockstore.Invalid) || k.finality.Excludes(e.Header) || e.Header.CheckParent(parent) != nil {
				k.refute(p, e.Header.Height)
				return
			}
			if lacking := blockstore.Payload &^ e.Parts; lacking != 0 {
				p.wanted = append(p.wanted, storage.LostPayload{Header: e.Header, Parts: lacking})
			}
			parent = e.Header
		}
		// What the tree holds will be saved before the next page is read. If it is lost, validation will say so.
		p.wanted = slices.DeleteFunc(p.wanted, func(w storage.LostPayload) bool { return k.lacking(w) == 0 })
		p.walk.saved = k.saver.Barrier()
		if len(p.wanted) == 0 {
			p.whole, p.wholeUpTo = p.whole+1, parent
		} else if p.walk.outdated {
			p.wanted = nil // the page is read again
		}
	})
}

// refute ends a pursuit whose chain is ruled out from a height up.
func (k *Keeper) refute(p *pursuit, height uint64) {
	if n := k.tree.Get(p.tip.Ref()); n != nil {
		for n.Height > height && n.Previous() != nil {
			n = n.Previous()
		}
		k.tree.Kill(n)
	}
	k.rivals.refuted = appendRecent(k.rivals.refuted, p.tip.Ref())
	k.liveness.Refute(p.tip.Ref())
	k.head.Refute(p.tip.Ref())
	k.dropPursuit()
	k.loop.After(0, func() {}) // for the next candidate
}

// lacking is the parts of a wanted block that are not on their way to disk.
func (k *Keeper) lacking(w storage.LostPayload) blockstore.Parts {
	if n := k.tree.Get(w.Header.Ref()); n != nil {
		return w.Parts &^ n.Notes.Held()
	}
	return w.Parts
}

// forgetArrived stops wanting the lowest blocks that have come. Once all have, it waits until they are saved.
func (k *Keeper) forgetArrived(p *pursuit) {
	for len(p.wanted) > 0 && k.lacking(p.wanted[0]) == 0 {
		if p.wanted = p.wanted[1:]; len(p.wanted) == 0 {
			p.walk.saved = k.saver.Barrier()
			k.progressed()
		}
	}
}

func (k *Keeper) findWanted(block chain.Ref) *storage.LostPayload {
	if k.pursuit == nil {
		return nil
	}
	wanted := k.pursuit.wanted
	i := sort.Search(len(wanted), func(i int) bool { return wanted[i].Header.Height >= block.Height })
	if i == len(wanted) || wanted[i].Header.Ref() != block {
		return nil
	}
	return &wanted[i]
}

// WantedParts is what the Keeper wants of a block.
func (k *Keeper) WantedParts(block chain.Ref) blockstore.Parts {
	if w := k.findWanted(block); w != nil {
		return k.lacking(*w)
	}
	return 0
}

// OfferPayload takes a body or diff that matches its header, and that the tree has been
// offered first. It says how many bytes it has kept itself, and whether any was wanted.
func (k *Keeper) OfferPayload(h *chain.Header, body *chain.Body, diff *chain.Diff) (bytes int, wanted bool) {
	w := k.findWanted(h.Ref())
	if w == nil || k.loop.Stopped() {
		return 0, false
	}
	put, before := blockstore.Put{Header: h}, w.Parts
	w.Parts = k.lacking(*w)
	if k.tree.Get(h.Ref()) == nil && !k.saver.Full() {
		if body != nil && w.Parts.Has(blockstore.Body) {
			put.Parts, put.Body = put.Parts|blockstore.Body, body
		}
		if diff != nil && w.Parts.Has(blockstore.Diff) {
			put.Parts, put.Diff = put.Parts|blockstore.Diff, diff
		}
	}
	if put.Parts != 0 {
		w.Parts &^= put.Parts
		k.put(put)
	}
	if w.Parts == before {
		return 0, false
	}
	p := k.pursuit
	k.progressed()
	if p.hadData != nil {
		p.hadData.Stop()
	}
	p.hadData = k.loop.After(liveness.DataTimeout, func() { p.hadData = nil })
	return saver.Size(put), true
}
