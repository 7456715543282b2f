package recovery

import "time"

// A snapshot need not sit out its whole wait for a block that every peer says it has pruned. The claims
// cost nothing, but one honest peer that has the block outweighs them all. While none is connected, liars
// can cost the node a snapshot that it has waited for as long as it would take to fetch, and ever less often.

// prunedShare divides the usual wait. What is left gives the search for other peers a few rounds.
const prunedShare = 6

// AskPeersWith sets the function that says whether all peers claim to have pruned the block at a height.
func (r *Recovery) AskPeersWith(pruned func(height uint64) bool) { r.allHavePruned = pruned }

// watchPruning begins a snapshot again before the skip timer has run out, if no peer has its next block any more.
func (r *Recovery) watchPruning() {
	k, whole := &r.skipTimer, r.saver.WholeHeight()
	if k.timer == nil || !r.head.Importing() || r.allHavePruned == nil || r.cutOff() || r.skipTarget() != 0 {
		return
	}
	waited := r.loop.Now().Sub(k.began)
	if waited < k.wait/prunedShare || r.history.CheckedHeight() >= r.snapshot.Floor() { // its parts may be those of the node's own state
		return
	}
	if _, bytes := r.state.Work(); int64(waited/time.Second) >= bytes/downloadBytesPerSecond && r.allHavePruned(whole+1) {
		k.stop()
		r.skipTo(0, whole, "no peer has sent the next block, which all have pruned, so the node will fetch the state at a later one")
	}
}
