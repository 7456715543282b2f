// Package snapshot fetches the state at a final block, for a node that cannot replay its way there.
//
// Each chunk of a snapshot is of whichever final block its server was at, so a
// moving tip never restarts the download. The first chunk's block becomes the
// root of the tree, and the blocks above it are fetched as usual. When every
// chunk is in, their diffs roll all chunks forward to the highest: the base. There may
// be millions of them, so the root moves up over those that are saved; see finish.go.
//
// A node without a checkpoint must check every root from block 0. It takes a snapshot
// only to replace a lost state at a block that it had checked, and its base stays.
// So does that of a node which could replay instead, and which asks no peer for chunks.
package snapshot

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

const (
	// slackBlocks is how far below the certificate a peer's first chunk may be. It
	// bounds the blocks that a hostile server can add to the download.
	slackBlocks = 64
	// chunkEntryBytes converts a chunk's size into writes, for its cost.
	chunkEntryBytes = 128
)

var errChunkUnwanted = errors.New("the chunk is not wanted, or its block is not known to be final")

// Config is a Syncer's settings.
type Config struct {
	Genesis *chain.Header
	Seed    uint64 // the height of a seed's block, or zero; see seed.go
}

// Syncer owns the snapshot that is being fetched.
//
// Invariants: every imported chunk has been proved against the state root of a final
// block at or above Floor. The base is linked to the checkpoint and durable before the import ends, and
// the head moves there only once the whole state's root has been checked.
type Syncer struct {
	stage.Defaults
	loop     *stage.Loop
	store    storage.Store
	state    storage.State
	tree     *stage.Tree
	head     *stage.Head
	saver    *stage.Saver
	window   *stage.Window
	finality *finality.Tracker
	history  *history.History
	view     *view.Writer
	applier  *applier.Applier
	config   Config

	download    *download    // nil unless the state is being fetched
	sample      *sample      // nil unless one is being taken
	early       []earlyChunk // in order of arrival
	way         *seedWay     // nil until it is asked for
	seedIsWhole bool
	seedIsSlow  bool // and peers are asked too
	unfinished  bool
	counters    Counters
}

type download struct {
	statedb.Progress
	floor         uint64              // see Floor
	above         uint64              // see Start
	heldFor       uint64              // see HoldFor
	judged        uint64              // see judgeHeaders
	vouchedFor    blockstore.Verdicts // the invalid blocks that it has found up to the checkpoint
	wait          baseWait
	unlinked      bool    // see Start
	restart       bool    // the next chunk is to begin it again; see Restart
	inherited     bool    // some chunks were checked before this download began
	anchored      bool    // a peer has supplied a chunk near the certificate
	lowestFirst   *uint64 // see noteFirstChunk; nil until one has come
	replayable    bool    // see Start
	salvaging     bool    // it is of a damaged state, which has not been given up yet; see salvage.go
	unchecked     bool    // which of its parts are sound is not known yet
	salvageFailed bool
	fork          *statedb.Fork  // see Start
	importing     []proof.Prefix // verified, and on their way into the state
	unsaved       unsaved
}

// Counters count since the start.
type Counters struct{ BytesImported, Salvages uint64 }

// New makes a Syncer with no snapshot.
func New(s *stage.Shared, f *finality.Tracker, h *history.History, a *applier.Applier, config Config) *Syncer {
	return &Syncer{loop: s.Loop, store: s.Store, state: s.State, tree: s.Tree, head: s.Head, saver: s.Saver, window: s.Window, view: s.View, finality: f, history: h, applier: a, config: config}
}

// Start is what a snapshot begins from.
type Start struct {
	// Rooted says that the tree's root is the lowest block that a chunk may be of, and
	// that Imported is set. Otherwise the first chunk will choose the root.
	Rooted   bool
	Imported statedb.Progress
	// Unlinked says that Imported is set, and is of blocks that no saved headers lead to yet; see unlinked.go.
	Unlinked bool
	// Damaged says that the state, whole or imported, is to be salvaged at Imported.Highest first.
	Damaged bool
	// Fork, if set, is the way there, for a state that can be read only at its head.
	Fork *statedb.Fork
	// Replayable says that the node had checked every root up to Imported.Highest, and could replay
	// its own blocks. Those supply what is missing.
	Replayable bool
	// Above is a height whose next block nobody has sent. A first chunk up to there is of no use.
	Above uint64
}

// Begin starts a snapshot, or resumes one.
func (s *Syncer) Begin(from Start) {
	d := &download{Progress: from.Imported, floor: s.tree.Root().Height, above: from.Above, fork: from.Fork}
	// If the node has had a state, what is imported below the checkpoint may all have been salvaged from it.
	maybeSalvaged := s.history.CheckedHeight() > 0 && from.Imported.Highest < s.finality.Checkpoint().Height
	d.anchored = from.Rooted && !from.Damaged && !maybeSalvaged
	d.inherited = from.Damaged || (from.Rooted && d.share() > 0)
	d.replayable, d.salvaging, d.unchecked = from.Replayable, from.Damaged, from.Damaged
	s.download = d
	switch {
	case from.Rooted:
		s.head.BeginImport()
	case from.Unlinked:
		d.unlinked, d.anchored, d.floor = true, true, d.Lowest
	default:
		d.Missing = []proof.Prefix{{}}
	}
	s.unfinished = !d.replayable
	if frozen := s.view.Frozen(); frozen != nil && !frozen.HasState {
		s.view.Thaw() // there was no state, so the new run has all that there is to report
	}
}

// movesBase reports whether the block at which the active snapshot ends will be the node's base.
func (s *Syncer) movesBase() bool { return s.history.MayMoveBase() && !s.download.replayable }

// HoldFor keeps the active snapshot from ending, and has the blocks up to a height fetched meanwhile. Zero lets it end.
func (s *Syncer) HoldFor(height uint64) { s.download.heldFor = height }

// Restart has the active snapshot begun again in place by the next chunk, which must be recent, and above a height. Until
// that comes nothing is given up. It reports false if the snapshot is no mere download, or is damaged.
func (s *Syncer) Restart(above uint64) bool {
	d := s.download
	if d.Salvaged || d.replayable || d.salvaging || d.unchecked || s.state.Damage() != nil {
		return false
	}
	d.restart, d.anchored, d.lowestFirst, d.above = true, false, nil, above
	return true
}

// callOffRestart does so once no block is lacking.
func (s *Syncer) callOffRestart() {
	if d := s.download; d != nil && d.restart && s.saver.WholeHeight() >= s.Height() {
		d.restart, d.anchored = false, true
	}
}

// toCome is the progress that the next chunk adds to.
func (d *download) toCome() statedb.Progress {
	if d.restart {
		return d.Restarted(0)
	}
	return d.Progress
}

// wanted lists the parts to ask for. Those that no attempt has come first, as they are needed whichever is finished.
func (d *download) wanted() []proof.Prefix {
	p := d.toCome()
	all := statedb.Without(p.Missing, d.importing...)
	if len(p.Former) == 0 {
		return all
	}
	first := statedb.Without(p.Former[0].Missing, d.importing...)
	return slices.Concat(first, statedb.Without(all, first...))
}

// Abandon stops the download. What has been imported stays on disk.
func (s *Syncer) Abandon() { s.download = nil }

// Futile reports that the node does not move its base, and that the snapshot cannot end at a
// block that it has checked. Peers have no state below their finalized block. A salvage
// first takes their later chunks, with which package recovery may yet finish it at such a block.
func (s *Syncer) Futile() bool {
	d := s.download
	switch {
	// Defence: a node without a checkpoint never passes over a root that it has not checked.
	case d == nil || len(d.importing) > 0 || s.movesBase():
		return false
	case d.unchecked || (d.replayable && len(d.Missing) > 0):
		return false
	case len(d.Missing) > 0:
		return s.overtaken() && !d.Salvaged
	}
	return s.complete() && !s.history.HasChecked(s.tree.BestAt(d.Highest))
}

func (s *Syncer) overtaken() bool { return s.saver.FinalRun().Last > s.history.CheckedHeight() }

// GiveUp is Abandon for a snapshot that nothing will replace.
func (s *Syncer) GiveUp() { s.download, s.unfinished = nil, false }

// Active reports whether the state is being fetched.
func (s *Syncer) Active() bool { return s.download != nil }

// Unfinished reports that a snapshot which replay cannot replace has been begun since the start, and none has ended since.
func (s *Syncer) Unfinished() bool { return s.unfinished }

// Fetched reports whether every chunk of an active snapshot has come.
func (s *Syncer) Fetched() bool {
	return s.download != nil && !s.download.unchecked && len(s.download.Missing) == 0
}

// BytesImported counts the entries of all chunks since the start.
func (s *Syncer) BytesImported() uint64 { return s.counters.BytesImported }

// Floor is the lowest block that a chunk of an active snapshot may be of.
func (s *Syncer) Floor() uint64 { return s.download.floor }

// Share is how much of an active snapshot has been imported, from 0 to 1.
func (s *Syncer) Share() float64 { return s.download.share() }

func (d *download) share() float64 {
	if d.unchecked {
		return 0
	}
	return storage.ShareWithout(d.Missing)
}

// Former lists the attempts that an active snapshot could resume, if the blocks from their lowest chunks up came after all.
func (s *Syncer) Former() []statedb.Attempt { return s.download.Former }

// HoldsState reports that there is a snapshot, and that it has more than what peers have sent.
func (s *Syncer) HoldsState() bool { return s.download != nil && s.download.Salvaged }

// describe says, for an operator, what the snapshot is doing. It is empty if there is none.
func (s *Syncer) describe() string {
	d := s.download
	_, missing := s.Missing()
	switch {
	case d == nil:
		return ""
	case d.unchecked:
		return "looking for the sound parts of the damaged state"
	case d.unlinked && len(d.Missing) > 0:
		return "fetching the state, and linking the checkpoint to the latest certificate"
	case d.unlinked:
		return "linking the checkpoint to the latest certificate"
	case d.heldFor > 0 && len(d.Missing) == 0:
		return fmt.Sprintf("it has fetched the state, and keeps the damaged one until it has the blocks up to %d, or a certificate there", d.heldFor)
	case d.wait.began && !d.wait.passedOver && s.complete():
		return s.describeWait()
	case len(d.Missing) == 0 && !s.history.MayMoveBase() && s.saver.WholeHeight() < d.Highest:
		return "rolling its state forward with old blocks, which it must fetch" + CheckpointAdvice(s.saver.FinalRun())
	case len(d.Missing) == 0:
		return "rolling the fetched state forward"
	case s.config.Seed > 0 && !s.seedIsSlow:
		return s.describeSeed()
	case len(missing) == 0 && !d.anchored:
		return "linking the checkpoint to the latest certificate"
	case d.salvaging:
		return "fetching the lost parts of the damaged state"
	}
	return "fetching the state"
}

// CheckpointAdvice ends the reason of a node that waits for old blocks, and has no checkpoint.
func CheckpointAdvice(final blockstore.Run) string {
	return fmt.Sprintf("; with --checkpoint %d:%s it would fetch the state if they do not come", final.Last, final.Hash)
}

// Missing lists the parts of a snapshot that are neither imported nor being
// imported, and the lowest height at which a chunk will do.
func (s *Syncer) Missing() (minHeight uint64, prefixes []proof.Prefix) {
	if s.sample != nil && !s.loop.Stopped() {
		if s.download == nil && s.savesLag() {
			return 0, nil
		}
		return s.sample.minHeight, s.sample.missing
	}
	d := s.download
	if !s.asksPeers() || s.awaitsRecovery() {
		return 0, nil
	}
	minHeight = d.floor
	if !d.anchored {
		run, ok := s.firstRun()
		if !ok {
			return 0, nil
		}
		minHeight = run.Last
	}
	prefixes = d.wanted()
	if s.config.Seed > 0 { // which is read from the left
		prefixes = slices.Clone(prefixes)
		slices.Reverse(prefixes)
	}
	return minHeight, prefixes
}

// asksPeers reports that there is a snapshot, and that its chunks are to come from peers.
func (s *Syncer) asksPeers() bool {
	d := s.download
	return d != nil && !d.unchecked && !d.replayable && (s.config.Seed == 0 || s.seedIsSlow) && !s.loop.Stopped() && !s.finality.Halted()
}

// linked reports that final headers lead from the checkpoint to near the highest certificate. They
// need not all be saved, which on a fast chain a slow disk never achieves.
func (s *Syncer) linked() bool {
	return s.finality.Runs()[0].Last+slackBlocks >= s.finality.Top().Height && s.saver.FinalRun().Last >= s.finality.Checkpoint().Height
}

// noteFirstChunk fixes how old a first chunk may be, when the first of a final block comes. If that moved
// on with finality, a slow link or disk would make every one too old. A peer gains nothing by holding
// its chunk back, as that would have been taken at this moment too.
func (s *Syncer) noteFirstChunk() {
	d := s.download
	if !s.asksPeers() || d.lowestFirst != nil {
		return
	}
	if run, ok := s.firstRun(); ok {
		top := s.finality.Top().Height
		recent := max(run.Last, top-min(top, slackBlocks))
		d.lowestFirst = new(recent - min(recent, slackBlocks))
	}
}

// earlyChunk has come while the finality of its block was still on its way to disk.
type earlyChunk struct {
	saved stage.Barrier
	check func()
}

// Offer checks a chunk against a final block and imports it. An error that
// wraps chain.ErrMismatch blames the supplier; any other blames nobody.
//
// A peer cuts a chunk at its latest final block, and on a slow disk that is never saved yet. Such a
// chunk waits for at most two commits. It counts as unsaved bytes meanwhile, which pause downloads.
func (s *Syncer) Offer(at chain.Ref, chunk *proof.Chunk, done func(error)) {
	s.saver.Reserve(len(chunk.Entries))
	check := func() {
		s.check(at, chunk, func(err error) {
			s.saver.Release(len(chunk.Entries))
			done(err)
		})
	}
	_, final := storage.RunAt(s.finality.Runs(), at.Height)
	if final {
		s.noteFirstChunk()
	}
	if !final || at.Height <= s.savedRunFor(at).Last {
		check()
		return
	}
	s.early = append(s.early, earlyChunk{s.saver.Barrier(), check})
	s.loop.React()
}

// checkEarly takes up the chunks whose wait for a commit is over.
func (s *Syncer) checkEarly() {
	for len(s.early) > 0 && s.saver.Passed(s.early[0].saved) {
		s.early[0].check()
		s.early = slices.Delete(s.early, 0, 1)
	}
}

// savedRunFor is the saved run of final headers that a chunk's block must be in.
func (s *Syncer) savedRunFor(at chain.Ref) blockstore.Run {
	if s.sample == nil && !s.takesUnlinked() {
		return s.saver.FinalRun()
	}
	run, _ := storage.RunAt(s.saver.Durable().Final, at.Height) // with a sample, the node may be about to skip to another run
	return run
}

func (s *Syncer) check(at chain.Ref, chunk *proof.Chunk, finish func(error)) {
	run, sample := s.savedRunFor(at), s.sample
	var h *chain.Header
	if n := s.tree.Get(at); n != nil && n.Notes.Final() && at.Height <= run.Last {
		h = n.Header
	}
	var verified *statedb.Verified
	var diskErr, err error
	s.loop.Do(machine.Compute, machine.Cost{CodedBytes: len(chunk.Entries)}, func() {
		if h == nil && run.First <= at.Height && at.Height <= run.Last {
			h, diskErr = storage.ReadFinalHeader(s.store, s.config.Genesis, run, at.Height)
		}
		if h == nil {
			err = errChunkUnwanted
		} else if h.Ref() != at {
			err = ErrOtherBlock
		} else if verified, err = statedb.Verify(chunk, h.StateRoot); err != nil || chunk.Height != at.Height {
			err = fmt.Errorf("state under %s at block %s: %w", chunk.Prefix, at, chain.ErrMismatch)
		}
	}, func() {
		s.loop.Succeeded(diskErr)
		if err == nil && s.sample != nil {
			s.addToSample(verified, finish)
			return
		}
		if err == nil && (sample != nil || !s.wants(chunk)) {
			err = errChunkUnwanted
		}
		if err != nil {
			finish(err)
			return
		}
		s.importChunk(h, verified, finish)
	})
}

func (s *Syncer) wants(chunk *proof.Chunk) bool {
	d := s.download
	switch {
	case d != nil && d.restart && s.loop.StateBusy():
		return false
	case s.config.Seed > 0 && s.wantsOfSeed(chunk):
		return true
	case !s.asksPeers() || (!d.anchored && d.lowestFirst == nil):
		return false
	}
	minHeight := d.floor
	if !d.anchored {
		// Defence: a peer cannot put the base below the checkpoint.
		lowest := max(s.finality.Checkpoint().Height, s.saver.FinalRun().First, d.floor)
		minHeight = max(*d.lowestFirst, min(s.saver.FinalRun().Last, d.above+1), lowest)
	}
	// A chunk may cover what others have brought, too. Rolling forward makes them agree.
	return chunk.Height >= minHeight && overlaps(d.wanted(), chunk.Prefix)
}

func (s *Syncer) importChunk(h *chain.Header, chunk *statedb.Verified, done func(error)) {
	d, restart := s.download, s.download.restart
	if restart {
		d.Progress, d.wait, d.inherited = d.Restarted(h.Height), baseWait{}, false
		s.history.Repairer().StopWaiting()
	}
	switch {
	case d.unlinked:
	case !s.head.Importing() && h.Height > s.saver.FinalRun().Last:
		d.unlinked, d.floor = true, h.Height
		s.loop.Log.Info("fetching the state, while headers link it to the checkpoint", "at", h.Ref())
	case restart || !s.head.Importing():
		s.head.Reroot(h)
		s.head.BeginImport()
		d.floor = h.Height
		s.loop.Log.Info("fetching the state", "at", h.Ref())
	}
	d.anchored, d.restart = true, false
	d.importing = append(d.importing, chunk.Prefix)
	var progress statedb.Progress
	var err error
	s.loop.Do(machine.Apply, importCost(len(chunk.Entries)), func() {
		if restart {
			err = s.state.RestartImport(h.Height)
		}
		if err == nil {
			err = s.state.Import(chunk)
		}
		if err == nil {
			progress, _ = s.state.Importing()
		}
	}, func() {
		d.importing = d.importing[1:]
		if s.loop.Succeeded(err) {
			d.Progress, d.salvaging = progress, false
			s.saveSoon(&d.unsaved)
			s.counters.BytesImported += uint64(len(chunk.Entries))
		}
		done(err)
	})
}

func importCost(bytes int) machine.Cost {
	return machine.Cost{SavedBytes: bytes, StateWrites: bytes / chunkEntryBytes / 16}
}
