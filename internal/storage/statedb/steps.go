package statedb

import (
	"maps"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/bytecache"
	"github.com/tessel-network/tessel/proof"
)

// A long read in the past is done in steps. Each read keeps its own results between them, since any other may push them out of the shared cache.

// stepPages is more than a proof takes if history has the splits of the pages, and a few dozen megabytes.
const stepPages = 256

// readStep is what one call has done of a read in the past.
type readStep struct {
	read  *longRead // nil if the call must finish it
	pages int       // hashed again
	over  bool      // it has done its share, and has a new result to show for it
}

// readID is the same for a read that is repeated.
type readID struct {
	root  chain.Hash
	first proof.Prefix // that the view was asked for
}

// hashedSubtrees are the results that a read still needs: at most 32 for each marked depth on the way to each of its keys.
type hashedSubtrees = map[proof.Prefix]*rehashed

// pausedReads are those between two steps. Its values do not change.
type pausedReads = bytecache.Cache[readID, hashedSubtrees]

// newPausedReads has room for some hundreds of reads of one key.
func newPausedReads() *pausedReads {
	const maxBytes, subtreeBytes = 4 << 20, 144
	return bytecache.New[readID](maxBytes, func(done hashedSubtrees) int { return (len(done) + 2) * subtreeBytes })
}

// longRead is the reads of a view with InSteps. A nil one keeps nothing.
type longRead struct {
	id   readID
	done hashedSubtrees
}

// step begins a read of a view. The first takes over what the same read has done on an earlier view.
func (v *View) step(asked proof.Prefix) readStep {
	if !v.InSteps {
		return readStep{}
	}
	if v.read == nil {
		v.read = &longRead{readID{v.Root, asked}, hashedSubtrees{}}
		earlier, _ := v.store.disk.paused.Get(v.read.id)
		maps.Copy(v.read.done, earlier)
	}
	return readStep{read: v.read}
}

// maxSubtrees bounds what a read keeps. One that needs more at once goes on to its end.
const maxSubtrees = len(rehashedCache{})

func (l *longRead) mayPause() bool { return l != nil && len(l.done) <= maxSubtrees }

func (l *longRead) find(at proof.Prefix) *rehashed {
	if l == nil {
		return nil
	}
	return l.done[at]
}

func (l *longRead) keep(r *rehashed) {
	if l.mayPause() {
		l.done[r.at] = r
	}
}

// forgetBelow drops the parts of a subtree whose own hash has been worked out.
func (l *longRead) forgetBelow(top proof.Prefix) {
	if l.mayPause() {
		maps.DeleteFunc(l.done, func(at proof.Prefix, _ *rehashed) bool { return top.Covers(at) })
	}
}
