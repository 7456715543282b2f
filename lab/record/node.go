package record

import (
	"time"

	"github.com/tessel-network/tessel/chain"
)

// Node is what was seen of one node.
type Node struct {
	Index            int
	Group, Region    string
	UpMbit, DownMbit float64
	UploadLimitMbit  float64 // zero for none
	NAT              bool
	Hostile          bool // left out of every figure
	Sequencer        bool // the node to which the sequencer hands its blocks
	Archive          bool
	Host             int

	// CutOff says that at the end it had no way to the best head. If it once had
	// none, and then had one again, RejoinedAt is the last time that this happened.
	CutOff     bool
	RejoinedAt *time.Duration

	// Served is the size of all that it sent in the bulk stream.
	Served int64
	// Resident is the most memory that a real process of it had, in bytes.
	Resident int64

	Links    []LinkChange // since the start, when it had UpMbit and DownMbit
	Steps    []Step
	Counts   []Count
	Progress []Progress // only while it catches up

	Footprints []Footprint // of real processes
	Passages   []Passage   // the same
}

// Passage is a block's first time through a step in a node.
type Passage struct {
	Block BlockID
	Step  string
	At    time.Duration
	// Used is what the process did since the block's signing, for any block. Only the last step has it.
	Used Usage
}

// Usage is the work of a process. Its times are sums over threads.
type Usage struct {
	CPU, Queued time.Duration // on a core, and waiting for one
	Syncing     time.Duration
	In, Out     int64 // bytes at the IP layer, on an emulated link
}

// Since is what has been added to an earlier reading.
func (u Usage) Since(before Usage) Usage {
	return Usage{u.CPU - before.CPU, u.Queued - before.Queued, u.Syncing - before.Syncing, u.In - before.In, u.Out - before.Out}
}

// Footprint is what a node's process held at one time.
type Footprint struct {
	At             time.Duration
	Resident, Disk int64 // bytes
	Descriptors    int
}

// LinkChange is a node's link from some time on.
type LinkChange struct {
	At            time.Duration
	UpMbit        float64 // the whole uplink
	SpareDownMbit float64 // the downlink less its cross traffic
}

// NoteLink notes that the link has changed.
func (n *Node) NoteLink(at time.Duration, upMbit, spareDownMbit float64) {
	n.Links = append(n.Links, LinkChange{at, upMbit, spareDownMbit})
}

// NoteCutOff notes whether the node has a way to the best head.
func (n *Node) NoteCutOff(at time.Duration, cutOff bool) {
	if n.CutOff && !cutOff {
		n.RejoinedAt = &at
	}
	n.CutOff = cutOff
}

// State is what a node is doing, as seen from outside.
type State uint8

const (
	Down State = iota // not started, killed or without power
	Syncing
	Unwinding
	Live
	Halted
	Paused
)

var stateNames = [...]string{"down", "syncing", "unwinding", "live", "halted", "paused"}

func (s State) String() string { return stateNames[s] }

// StateNamed reads the state of tessel_status. An unknown name is Halted.
func StateNamed(name string) State {
	for s, known := range stateNames {
		if known == name {
			return State(s)
		}
	}
	return Halted
}

// Step is a change of a node's state or head. A Live step means that the node
// answers state queries at that head from then on.
type Step struct {
	At     time.Duration
	Head   BlockID
	Height uint32
	State  State
}

// Observe notes the node's state and head, unless neither changed. A start is
// noted as Syncing, and a stop as Down, with whatever head is known.
func (n *Node) Observe(at time.Duration, state State, head chain.Ref) {
	step := Step{at, IDOf(head.Hash), uint32(head.Height), state}
	if len(n.Steps) > 0 {
		if last := n.Steps[len(n.Steps)-1]; last.State == state && last.Head == step.Head {
			return
		}
	}
	n.Steps = append(n.Steps, step)
}

// Count is a reading of counters that start with the run and never go back,
// not even at a restart. Values between readings are interpolated, so take
// them just before each signing, or at least at From, To and End.
type Count struct {
	At      time.Duration
	In, Out int64 // bytes at the IP layer
	// Asked counts the queries sent while the node had been live since its
	// last start, and Answered those of them that got an answer.
	Asked, Answered uint32
}

// Progress is the height that each stage has saved.
type Progress struct {
	At                           time.Duration
	Headers, Bodies, Diffs, Head uint32
}
