// Package state keeps the authenticated state on disk.
//
// One goroutine at a time changes a Store; View, Head, Oldest, Durable and
// Stats may be called by any number at once, and never wait for it. Nothing
// that changes the state syncs: saved diffs are its write-ahead log. After a
// crash, Open returns the state at some earlier head, which may be on a branch
// that has since lost, and the caller unwinds and replays from there.
//
// # Who owns what
//
// Store only joins these types, each of which states its invariants:
//
//	versions      the head, finality, and what readers keep alive
//	writer        the lock on changes; checks roots and moves the head
//	builder       makes a new version of an old one, and publishes nothing
//	speculator    the next block's writes, applied before it is whole
//	debt          how much of the log is due for the cleaner
//	checkpointer  what is durable, and which files may be removed
//	spillMarker   whether the last change was a spilled window
//	memoryBudget  how many pages and diffs may be in memory
//	scrubber      its place in checking the whole state
//	upkeep        when cleaning, checkpoints and the scrub run
//
// # Words
//
//	ref       a pointer to a subtree, with its hash. Some refs "tile" a subtree if they
//	          cover it from left to right without overlap
//	window    consecutive blocks that are applied in one pass
//	timeline  a subtree's hash before a window, and after each block that wrote to it.
//	          Each of those is a "moment"
//	circuit   hashing that is first described, and then done in batches. A "cell" is one
//	          hash in it
//	draft     a new ref whose hash and addresses are not known yet
//	mark      a block's position in the undo log
//	epoch     1 MiB of a log, as a measure of a record's age
//	cleaning  moving the live records out of the oldest epochs, as in a log-structured
//	          file system
//
// # How it is stored
//
// The bottom of the binary tree is cut into buckets of a few dozen entries
// (bucket.go), and the rest into pages of four levels (page.go). Nothing is
// changed in place. A write appends a small patch to its bucket's records in
// the tree's log (log.go) and copies the pages above it, so a version of the
// state is just a root: readers and rival branches each hold their own, and
// moving the head swaps a pointer.
//
// The pages that fit the memory budget stay there and reach the disk only in a
// checkpoint (checkpoint.go). Space comes back by rewriting whatever still
// lives at the old end of the log (cleaner.go). A second log holds what blocks
// above finality overwrote (undo.go, undoindex.go), for reading the past and for
// unwinding.
//
// # How it is checked
//
// The checkpoint names every file that it needs, with its length and its salt
// (record.go), so a record passes its checksum only where it was written. A block
// is blamed for its root only once all that it touched hashes up to its parent's,
// and a slow scrub hashes everything else (scrub.go). Whatever fails is an
// ErrCorrupt, and never an answer or a verdict. The checkpoint is kept twice (spare.go).
// After other damage the files are set aside (remains.go), their holes are worked out
// (mender.go), and a new state imports them or takes them over (graft.go).
//
// Users choose the keys and values, so nothing relies on their being spread
// evenly. No bucket is overfull at any retained height, no undo record is larger
// than a bucket (undo.go), undoing reads each record at most once for each entry of
// its bucket (rewind.go), and a task that turns out too large is divided (divide.go).
//
// # How it is changed
//
// One kind of pass does everything (update.go, task.go, rewrite.go). Given a
// window of blocks it visits each bucket once, replays the bucket's own
// timeline, and merges timelines upward (circuit.go), which yields the root
// after every block, and above finality what each block overwrote. The tip is a
// window of one (workerpool.go), begun before the block is whole (speculate.go).
// Deep in catch-up a window is a share of the state (plan.go), and so many times the
// size of memory. It is then sorted to disk (spill.go), and the pass loads it a
// subtree at a time (spilled.go).
package state
