package trunk

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// inspectPause is the time between two rounds of an inspection, unless a block is submitted or a rival is found.
// It bounds how long a rival goes unnoticed that peers or the tree have made whole.
const inspectPause = 10 * time.Second

// firstInspected is the heights in the first read of a candidate. Reads then double, as most end at once at a hole.
const firstInspected = 16

// inspection reads the other candidates from disk while a pursuit waits for peers. One that is whole needs
// no peer, so it takes the pursuit's place at once, however many others are withheld.
type inspection struct {
	queue   []*chain.Header // the rest of this round
	tip     *chain.Header   // the one that is being read; may be nil
	next    chain.Ref       // its highest block that is not known to be saved whole
	whole   bool            // next is on the head's chain
	reading bool
	due     bool          // every candidate must be queued
	pause   machine.Timer // nil unless the next round is being waited for
}

// inspect takes the next step of an inspection.
func (k *Keeper) inspect() {
	in, p := &k.inspection, k.pursuit
	// A pursuit for which the node refuses is being supplied, and one that has no timer may be whole itself.
	if p == nil || p.patience == nil || p.refuses() || in.reading || !k.saver.Passed(k.survey.saved) {
		return
	}
	if in.due {
		in.due = false
		for _, h := range k.candidates() {
			if !lists(in.queue, h) {
				in.queue = append(in.queue, h)
			}
		}
	}
	for in.tip == nil || !k.mayWin(in.tip) || in.tip.Ref() == p.tip.Ref() {
		if len(in.queue) == 0 {
			in.tip = nil
			if in.pause == nil {
				in.pause = k.loop.After(inspectPause, func() { in.pause, in.due = nil, true })
			}
			return
		}
		in.tip, in.queue = in.queue[0], in.queue[1:]
		in.next, in.whole = in.tip.Ref(), false
	}
	switch final := k.head.Final(); {
	case in.next.Height > final.Height && !in.whole:
		k.inspectPage()
		return
	case (in.whole || in.next == final.Ref()) && k.mustRegain() == nil:
		k.dropPursuit()
		k.begin(in.tip)
	}
	in.tip = nil
	k.loop.After(0, func() {}) // for the pursuit's first step, or the next candidate
}

// inspectPage reads a page of a candidate's chain, down to the head's chain or the first block that the disk lacks.
func (k *Keeper) inspectPage() {
	in, at := &k.inspection, k.head.Applied().Ref()
	w := walk{next: in.next, lowest: k.head.Final().Height + 1}
	s := w.step(min(k.window.PageHeaders(), firstInspected+in.tip.Height-in.next.Height))
	var shared int
	k.read(&in.reading, s.tip.Height-s.first+1, func() (err error) {
		shared, err = s.readBeside(k.store, k.state, at)
		return err
	}, func() {
		lacking := slices.ContainsFunc(s.line[shared:], func(e blockstore.Entry) bool {
			return !e.Parts.Has(blockstore.Whole) || e.Parts.Has(blockstore.Invalid)
		})
		if lacking || len(s.line) == 0 {
			in.tip = nil
			return
		}
		in.next, in.whole = s.line[0].Header.ParentRef(), shared > 0
	})
}
