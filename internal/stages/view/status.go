package view

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// Mode says whether a node answers queries, and if not, why. Package liveness decides it.
type Mode string

const (
	Syncing   Mode = "syncing"
	Unwinding Mode = "unwinding"
	Live      Mode = "live"
	Halted    Mode = "halted"
)

// Status is a consistent picture of the stages.
type Status struct {
	Genesis   *chain.Genesis // under the rules record in force
	Mode      Mode
	Reason    string // for an operator; empty when live
	Failed    bool   // it has halted because its disk failed, and not for finality; the process is ending
	Stale     bool   // Staleness says why
	Staleness Staleness
	Frozen    bool          // the loop has given no turn for seconds, so all the rest may be old
	Unproved  bool          // the head has met no proof that came within MaxHeadAge of its nonce
	HeadAge   time.Duration // see Freshness
	Head      *chain.Header
	Finalized *chain.Header
	Base      chain.Ref
	Heaviest  *chain.Header // of the headers that are not ruled out, attached or not, or lost
	TopFinal  chain.Ref     // the highest block that is known to be final, whether or not that is saved
	Target    chain.Ref     // the best signed header known, attached or not
	Certified chain.Ref     // the highest certificate's block
	HeadSeen  time.Time     // when the node first saw the head's header
	// Pace is the head that came soonest after its date, by which the signer's clock is read. It may be zero.
	Pace Sighting
	// ProvedFrom is when the node drew the latest nonce whose proof the head meets, or zero.
	ProvedFrom time.Time
	// DatedFinal is the highest final block whose header the node has held, and FinalAge its age.
	DatedFinal FinalDates
	FinalAge   time.Duration
	Underway   Underway
	// Certificate is the highest that is saved, or nil.
	Certificate *chain.Certificate
	// UnseenCertified is the lowest certified block of which the node lacks even the header, or zero.
	UnseenCertified chain.Ref
	// BaseUnjudged says that the payload of Base has yet to pass, so that no query is answered at that block.
	BaseUnjudged bool
	// HeldByLoss says that a loss on disk keeps the node from answering, which a stale start does not lift.
	HeldByLoss bool
	// LacksRoomBytes more free disk would let the node get a new state beside the one that it keeps.
	LacksRoomBytes int64
	// Saved is the height up to which each stage is durable without a gap, on
	// the best chain.
	Saved struct{ Headers, Bodies, Diffs uint64 }
	// Gaps is the heights up to the head whose blocks were skipped or damaged, and
	// have yet to be fetched.
	Gaps blockstore.Spans
	// Rekeyed is the heights whose key the genesis has changed since headers were saved there.
	Rekeyed blockstore.Spans
	// PrunedBelow is above zero if the node has pruned blocks below it.
	PrunedBelow uint64
	// HeadersMissing estimates those between the start and Target. It falls
	// while Saved.Headers stands still, as history is linked from the top down.
	HeadersMissing uint64
	// Snapshot says that the state is being fetched, and SnapshotShare how much
	// of it has been, from 0 to 1.
	Snapshot      bool
	SnapshotShare float64
	// Bytes places the stages on the best chain by its payload, from an arbitrary
	// start. Target is an estimate while not all headers are in memory. Replayed is
	// the head, plus the share of a Window that is done.
	Bytes  struct{ Replayed, Bodies, Diffs, Target uint64 }
	Window Window
	// FarAhead says that no more will be downloaded until the head has moved.
	FarAhead bool
	// Applying is how long the state has spent on blocks since the start. If it is
	// at work now, that leaves out the time from ApplyingSince.
	Applying      time.Duration
	ApplyingSince time.Time
	Counters      Counters
}

// Counters count since the start.
type Counters struct {
	HeadersSaved, PayloadBytesSaved, Commits         uint64
	BlocksApplied, WritesApplied, StateBytesImported uint64
	StatesSalvaged                                   uint64 // damaged ones whose sound parts were kept
	Reorgs, BlocksUnwound, BlocksInvalid, Damaged    uint64
	// InvalidAtStart is the blocks above finality that an earlier start had found invalid.
	InvalidAtStart uint64
	BytesScrubbed  uint64
}

// Window describes the applying of many blocks at once, final or not.
type Window struct {
	// Last is the height that the head will jump to, or zero if no window is
	// under way. Bytes is the payload up to there, and Share how much of the work
	// is done, from 0 to 1.
	Last, Bytes uint64
	Share       float64
	// Plan is what the state wants next, and how much disk it lacks.
	Plan statedb.Plan
}
