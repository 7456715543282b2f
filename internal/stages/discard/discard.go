// Package discard is the one place where the stages empty a state, and lists the grounds on which they may.
//
// A state can take days to build again, and may be the only copy. So that something has failed, or that no
// other explanation was found, is no ground. Without one of these a node waits, or stops and keeps its files.
package discard

import (
	"fmt"
	"log/slog"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
)

// Proof is a fact that shows a state to be of no more use. It is an error, so that any stage can hand it to recovery.
type Proof struct{ fact string }

func (p *Proof) Error() string { return p.fact }

func proof(format string, args ...any) *Proof { return &Proof{fmt.Sprintf(format, args...)} }

// RuledOut is for a state that cannot undo a block which saved finality excludes, or which is invalid.
func RuledOut(block chain.Ref) *Proof {
	return proof("the state cannot leave the chain of block %s, which is invalid or ruled out by finality", block)
}

// WrongRoot is for a snapshot whose files are sound, and that does not lead to the signed root of a block.
func WrongRoot(block chain.Ref) *Proof {
	return proof("a snapshot that was begun earlier does not lead to the root of block %s", block)
}

// Unchecked is for a state that has passed over roots or blocks which this node must check, up to a height.
func Unchecked(height uint64) *Proof {
	return proof("the state rests on blocks up to %d that this node has not checked, and that no checkpoint of this directory lets it skip", height)
}

// Disowned is for an unfinished snapshot of blocks that only a replaced checkpoint made final.
func Disowned() *Proof { return proof("the snapshot rests on a checkpoint that has been taken back") }

// Stranded is for an unfinished snapshot, or the damaged state of a node with a checkpoint, at a height whose next blocks the node has pruned or skipped.
func Stranded(height uint64) *Proof {
	return proof("the state is incomplete at height %d, and the blocks that would bring it forward have been pruned or skipped", height)
}

// NoFinalBlock is for a damaged state that can be read at no block which is final, though finality has been waited for.
func NoFinalBlock() *Proof { return proof("the damaged state can be read at no final block") }

// Replayable is for a damaged state of which nothing could be salvaged, in a node that keeps every block.
func Replayable() *Proof {
	return proof("nothing could be salvaged from the damaged state, and the node keeps all the blocks to build it again")
}

// State empties a state, and says why in the log. No other job may have the state.
func State(st storage.State, log *slog.Logger, because *Proof) error {
	log.Warn("the state is given up, and will be built or fetched again", "because", because.fact)
	return st.Reset()
}
