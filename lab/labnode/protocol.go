// Package labnode is the node process that the lab starts: the real node, with
// an emulated link, a disk that can fail, and a tap on its requests, all put in
// through the node's seams.
//
// The process reads a Spec and then Orders on its standard input, writes Notes
// on its standard output, all in gob, and logs to standard error. It ends when
// its input does, so it never outlives the lab.
package labnode

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

// Spec says which node to be. The process works out the plan for itself.
type Spec struct {
	Scenario *scenario.Scenario
	Seed     uint64
	Index    int
	Zero     time.Time // of the plan

	// Shipped, if set, is a tessel program to run instead of a node in this process.
	Shipped    string
	Layout     Layout
	DataDir    string
	GroupFile  string
	Checkpoint *chain.Ref
	// Alone makes an archive with no peers, to be filled with history.
	Alone     bool
	Verbose   bool
	Profile   string // a file for a CPU profile of the measured time
	Rotations int    // of a hostile node's identity
	World     World
	Faults    Faults
}

// Faults is what is wrong with one node.
type Faults struct {
	FullDisk, FailFsync bool
	Skew                time.Duration
	Link                scenario.Link // what is left of it for the node
	Attack              scenario.Attack
}

// Order changes a running node.
type Order struct {
	World    World
	Faults   Faults
	CutPower bool // and end the process
}

// Note is something that only the process can see. One field besides At is set.
type Note struct {
	At time.Duration

	Listening string // the URL of its RPC, or "-" if it has none
	Submit    string // beside Listening, the URL at which it accepts blocks
	Failed    string // why the node stopped, or did not start
	Rotate    bool   // it wants to be started again under a new identity
	Fed       bool   // it has saved a block
	Sent      []byte // a message that the checker has a use for
	Unwound   bool   // that member has carried out a reorg
	Signed    []byte // a header that its member of the group of signers has made
	Delivered *Delivery
	Ban       *Ban
	Count     *Count
}

// Delivery is an answer from an honest peer, without its data.
type Delivery struct {
	ID            uint64
	Bodies, Diffs int
	FirstHeader   *chain.Hash // if it has headers
	Snapshot      bool
}

// Ban is of a node of the plan.
type Ban struct {
	Target int
	Reason string
}

// Count is what has been added since the last one. It is sent at each signing.
type Count struct {
	In, Out  int64 // at the IP layer
	Served   int64
	ByKind   map[string]int64
	CPU      time.Duration
	Resident int64 // the peak so far
	Passages []record.Passage
}
