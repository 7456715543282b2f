package stages

import (
	"cmp"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/headers"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/stages/payloads"
	"github.com/tessel-network/tessel/internal/stages/recovery"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/wire"
)

// Config is what an operator or embedder decides. Only Genesis is required.
type Config struct {
	Genesis *chain.Genesis
	// Checkpoint is a block that the operator knows to be final, or zero. A node
	// with no state starts from a snapshot at or above it. So does one whose state
	// is below it, if no peer sends the next block.
	// On a moved chain, zero stands for its first block.
	Checkpoint chain.Ref
	// Seed, unless zero, is the height of a block whose state the caller will offer; see MissingOfSeed.
	Seed uint64
	// Offline says that no peer or certificate will ever come, so that a damaged state does not wait on for them.
	Offline bool
	// ForgetDoubted has a tool give up the final headers that rest only on a former finality key.
	ForgetDoubted bool
	// Patches says that the caller asks peers for DamagedState. Otherwise all damage is left to a salvage.
	Patches bool
	// History is how many recent blocks are kept whole. Zero keeps all.
	History uint64
	// ExtraHistory keeps older ones too, up to a share of the state's size and while the disk has room.
	ExtraHistory bool
	// GivenHistory is only recorded, as blockstore.Progress.History.
	GivenHistory *uint64
	// StateHistory is how many blocks below the finalized one the state can still be read at.
	StateHistory uint64
	// ScanTime is the longest that a reader of the whole state keeps that from being forgotten. Zero is no limit.
	ScanTime time.Duration
	// Slice is the older history that is kept as well; see SliceFor.
	Slice      blockstore.Slice
	MaxHeadAge time.Duration // default 60 s
	// Off by default: see node.Config.AllowStaleStart and journal/liveness.md.
	AllowStaleStart bool
	Rule            chain.Rule
	// RuleName tells the Rule from those of earlier starts. Default the name of its type.
	RuleName string
	// MemoryBytes bounds the payloads that wait in memory to be saved. Default
	// 64 MiB.
	MemoryBytes int
	// ScrubBytesPerSecond is the rate at which saved blocks are read back and
	// checked in the background. Zero checks none.
	ScrubBytesPerSecond int
	// Readers is how many goroutines may read blocks back for the state. Zero
	// leaves that to the job itself, and the reading of a damaged state too.
	Readers int
	// WindowBytes bounds how far ahead of the head payloads are asked for. They
	// wait on disk. Default a few of the state's windows, and at least 256 MiB.
	WindowBytes int
	// WindowHeaders bounds, within a small factor, the headers held in memory
	// during catch-up. Default enough for WindowBytes of ordinary blocks, and at
	// least 65,536. Those of windows that the state spills to disk come on top.
	WindowHeaders int
	// UnfinalHeaders is how many more headers stay in memory, for the blocks from the finalized
	// one to the head. Any beyond the two are read from disk when they are needed. Default 32,768.
	UnfinalHeaders uint64
	// HeaderBytes, unless zero, lowers those two defaults until the headers fit in it. It is at least 8 MiB.
	HeaderBytes int
	// ForkTime is for how long, while the node is live, the state at the fork of a reorg stays
	// readable although finality has passed it. It is given up sooner if the node falls far behind.
	ForkTime time.Duration
	// ReaderTimeout starts the timer until which a View's reader may wait for the
	// end of a short reorg. It must be nil if they read on the policies' goroutine.
	ReaderTimeout func() <-chan time.Time
	// ReaderCall has a function run soon as a turn of the policies, for a reader that has met damage and waits for a patch.
	// Without it the stages learn of that damage at the next message from a peer.
	ReaderCall func(func())
}

// ScrubBytesPerSecond is the usual Config.ScrubBytesPerSecond. It reads a day of
// full blocks in half a day, for a few thousandths of a core.
const ScrubBytesPerSecond = 1 << 20

// ForkTime is the usual Config.ForkTime. In that time 100 Mbit/s carry the undo of 900 full blocks twice over.
const ForkTime = 5 * time.Minute

// SliceFor chooses a node's Config.Slice from its id.
func SliceFor(id wire.PeerID) blockstore.Slice { return history.SliceFor(id) }

// The rest of a node imports none of the packages below this one. These are the names
// of theirs that it needs; each is described where it is declared.
type (
	Listener   = stage.Listener
	HeadChange = stage.HeadChange
	Gap        = headers.Gap
	Need       = payloads.Need
	Mode       = view.Mode
	Proof      = liveness.Proof
	View       = view.View
	Applied    = view.Applied
	Selector   = view.Selector
	Answer     = view.Answer
	Status     = view.Status
	Window     = view.Window
	Want       = statedb.Want
	Part       = statedb.Part
)

const (
	Syncing   = view.Syncing
	Unwinding = view.Unwinding
	Live      = view.Live
	Halted    = view.Halted

	OldFinality = view.OldFinality

	SliceBlocks = history.SliceBlocks
	GatherTime  = applier.GatherTime
)

var (
	ErrNotLive = view.ErrNotLive
	ErrUnknown = view.ErrUnknown
	ErrPruned  = view.ErrPruned

	ErrSeedUnwanted = snapshot.ErrSeedUnwanted
	ErrOtherBlock   = snapshot.ErrOtherBlock
)

// HaltOf and Pardon are the rules of halting, for a node that is not running.
var HaltOf, Pardon = finality.HaltOf, finality.Pardon

// OldestAffordable is the lowest height that Config.ExtraHistory keeps.
var OldestAffordable = history.OldestAffordable

// Check applies every rule that needs no state to a block, and an embedder's unless that is nil.
var Check = stage.Check

// SalvageOffline cuts the damaged state of a node that is not running down to its sound parts. The node finishes the repair.
var SalvageOffline = recovery.SalvageOffline

// CheckAppliedBlocks reads all the blocks that a replay from block 1 would need, and fails at one that is not whole.
var CheckAppliedBlocks = recovery.CheckAppliedBlocks

// isRecordedIn reports whether a saved progress has the settings that a directory remembers.
func (c Config) isRecordedIn(p blockstore.Progress) bool {
	sameHistory := c.GivenHistory == nil || p.History != nil && *p.History == *c.GivenHistory
	return sameHistory && c.StateHistory == *cmp.Or(p.StateHistory, new(uint64))
}
