// Package statedb keeps the authenticated state on disk. journal/swept-state.md has the reasons for its design.
//
// One goroutine at a time changes a Store. View, Head, Oldest, Durable, Damage and Stats may be called by any
// number at once, and never wait for it. Nothing that changes the state syncs: saved diffs are its write-ahead
// log. After a crash, Open returns the state at some earlier head, which may be on a branch that has since
// lost, and the caller unwinds and replays from there.
//
// # How it is stored
//
// The binary tree is cut at three sizes, wherever a subtree becomes too large, so nothing relies on keys
// being spread evenly (page.go):
//
//	group   a few entries, with their hash     what a write hashes
//	bucket  a few dozen groups, on disk        what a write reads
//	page    the hashes of some twenty buckets  what is saved and swept together
//
// A page's buckets are one extent in the extent log. A block writes no bucket. Its entries go to the value log,
// and their leaves (path, hash and address) wait in the pages. The sweep takes the oldest extents, merges what
// waits for them, and appends the result (rewrite.go), beside the lock on changes (sweep.go). It is paced so that the
// leaves fit in memory (budget.go). Like all upkeep, it leaves the disk to blocks (precedence.go).
//
// Pages and the inner nodes above them are in memory, and are copied on write, so a version of the state is a
// pointer. Views, branches, speculation and a checkpoint each hold their own. Where memory allows, most writes copy only a patch of their page (patch.go).
// What does not fit in memory is stored in the page log, and written through (node.go).
// The store collects their garbage itself (heap.go).
//
// For each block above finality the undo log has a sorted table of the leaves that it replaced, and one of the
// hashes that it replaced at every fifth level (history.go). Spans of 16, 256 and more blocks get a merged
// table each (summaries.go). The past is the head under a few dozen such tables, and takes no memory.
//
// # How it is changed
//
// Everything is a pass (pass.go), which is cut into tasks (task.go). A task reads its buckets in one batch,
// describes its hashing, and then does that in batches too (circuit.go). Given a window of final blocks it
// visits each bucket once, and yields the root after every block. A long replay spills its windows to disk (spill.go).
// A backlog above finality goes in runs (run.go). As many workers read at once as keep the disk busy (depth.go).
// While threads lose their cores (stalls.go), the tasks of a block are raced, so that it waits for no one thread (race.go).
// A key that is written again and again has its siblings remembered, and then needs no read (siblings.go).
//
// # How it is saved
//
// A pass also lists its changes to the pages (redo.go). A checkpoint writes those as one delta for each 256th of the tree, and
// writes whole a few shards that have just been swept (savedtree.go). Open applies the deltas, and reads no bucket (replay.go).
//
// # How it is checked
//
// Every pointer holds the checksum or the hash of what it points to, from the manifest down. So a file that is
// damaged, stale or another node's gives ErrCorrupt, and never an answer. A proof is hashed up to the root before it is
// returned, and so is all that a block has touched before that is blamed. The manifest and the pages are kept twice.
// A bucket or a value that cannot be read is replaced where it is, by entries that have its hash (replace.go).
// For any other damage there is one repair: keep what verifies as an unfinished import, and finish that (salvage.go).
//
// # Who owns what
//
//	disk          the logs, and how they are read
//	versions      the head, finality, and what readers keep alive
//	writer        the lock on changes; derives versions and moves the head
//	summaries     the merged tables of history
//	checkpointer  what is durable, and which files may be removed
//	upkeep        when the sweep, summaries, checkpoints and the scrub run
package statedb
