// Package record holds what a lab run writes down. The simulator and real
// processes fill in the same types, and package report judges them.
//
// Every time is an offset from the run's start. A record holds observations
// and no conclusions, so an old one can be judged again under new limits.
package record

import (
	"encoding/binary"
	"time"

	"github.com/tessel-network/tessel/chain"
)

// Run is the record of one run, or of one host's share of it.
type Run struct {
	Scenario string
	Backend  string // "sim", "local" or "hosts"
	Commit   string
	Seed     uint64
	Zero     time.Time // when real processes reached time zero

	// Blocks signed in [From, To) are measured. The run goes on until End, so
	// that the last of them have time to arrive.
	From, To, End time.Duration
	// Events counts those that the simulator handled. CutShort says that it
	// stopped before the scenario's end, because they passed its budget.
	Events   int64
	CutShort bool

	// History is the last block that existed before the run, and HistoryBytes
	// the payload up to it. StateBytes is the size of the state there.
	History      chain.Ref
	HistoryBytes int64
	StateBytes   int64

	Blocks []Block // signed during the run, in the order of signing
	Nodes  []*Node
	Marks  []Mark
	Bans   []Ban
	Hosts  []Host

	// BytesByKind is what honest nodes received, by kind of message.
	BytesByKind map[string]int64
	// Passed is simulated nodes' account of where the lag went; see Pass. Real ones have Passages.
	Passed map[string]Histogram

	// The checker's findings.
	Violations          []Violation
	SavedBytesRequested int64
	Checked             map[string]int64 // how many of each kind of observation it judged
	Warnings            []string
}

// BlockID is the start of a block's hash: enough to tell a run's blocks apart,
// and small enough to keep for every node and block.
type BlockID uint64

// IDOf shortens a hash.
func IDOf(hash chain.Hash) BlockID { return BlockID(binary.BigEndian.Uint64(hash[:])) }

// Block is one signing. The heaviest chain of valid blocks is the canonical one.
type Block struct {
	chain.Ref
	Parent   chain.Hash
	Weight   uint64
	SignedAt time.Duration
	Bytes    int  // body and diff
	Bulk     bool // part of a branch signed at once: counts towards reorg recovery, not lag
	Invalid  bool // has a defect, descends from a block with one, or forks below finality
}

// BlockOf describes a header that was signed at the given time.
func BlockOf(h *chain.Header, signedAt time.Duration) Block {
	return Block{Ref: h.Ref(), Parent: h.Parent, Weight: h.Weight, SignedAt: signedAt, Bytes: int(h.BodyLen + h.DiffLen)}
}

// Mark is an event of the scenario, as it happened.
type Mark struct {
	At   time.Duration
	Name string // the event's name, if limits refer to it
	What string // for the plots, such as "kill 12 nodes"
}

// Ban is one node's ban of another.
type Ban struct {
	At         time.Duration
	By, Target int // indexes of nodes
	Reason     string
}

// Violation is a broken promise.
type Violation struct {
	Promise int     `json:"promise"` // 1 to 5, or 0 for a crash
	Node    int     `json:"node"`
	AtS     float64 `json:"at_s"`
	What    string  `json:"what"`
}

// Host describes a machine that ran real processes.
type Host struct {
	Index int
	Cores int
	// CPU is the busy share of all cores, and Waiting the share of time in
	// which some task wanted a core and had none, for each measured second.
	// Stolen is the share of CPU that a hypervisor withheld, and DiskWaiting the
	// share of time in which some task waited for the disk.
	CPU, Waiting, Stolen, DiskWaiting []float32
	// NodeCPU is what the node processes used in the measured time.
	NodeCPU time.Duration
	// Clocks compares this host's clock with the first host's.
	Clocks []ClockSample
}

// ClockSample says how far a host's clock was behind the first host's, to
// within half of the round trip that measured it.
type ClockSample struct{ At, Behind, RoundTrip time.Duration }

// Histogram counts how often each whole number was seen.
type Histogram map[int]int

// Pass notes that a block passed a step on some node, so many milliseconds
// after its signing.
func (r *Run) Pass(step string, ms int) {
	if r.Passed == nil {
		r.Passed = make(map[string]Histogram)
	}
	if r.Passed[step] == nil {
		r.Passed[step] = make(Histogram)
	}
	r.Passed[step][ms]++
}
