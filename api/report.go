package api

import "github.com/tessel-network/tessel/chain"

// Report is the result of tessel_report: all that `tessel status`, `tessel
// doctor` and the status page show. Times are Unix milliseconds by the node's
// clock. Fields marked private are filled in on the admin socket only, since
// they would help an attacker to surround the node.
type Report struct {
	Status
	Version    string     `json:"version"`
	ID         string     `json:"id"`
	ChainID    uint64     `json:"chainId"`
	Network    chain.Hash `json:"network"` // the hash of block 0
	TimeMs     uint64     `json:"time"`
	StartedMs  uint64     `json:"started"`
	HeadTimeMs uint64     `json:"headTime"`
	HeadAgeMs  uint64     `json:"headAgeMs"` // by its date, or since the node first saw it if that is longer
	Target     chain.Ref  `json:"target"`    // the best signed header known

	Stages []Stage `json:"stages"`
	// EtaMs is roughly the time left until the tip, if the node is catching up and can tell.
	EtaMs    *uint64   `json:"etaMs"`
	Findings []Finding `json:"findings"`

	// Lag is from signing to answering, over recent blocks, if there are any.
	Lag     *Lag    `json:"lagMs"`
	Traffic Traffic `json:"traffic"`
	// Copies is bytes received over bytes of blocks saved, in the last minute.
	Copies        *float64 `json:"copies"`
	DiskFreeBytes *uint64  `json:"diskFreeBytes"`

	Reachability   string `json:"reachability"` // "reachable", "unreachable" or "unknown"
	KnownAddresses int    `json:"knownAddresses"`
	Connections    []Peer `json:"connections"`
	Banned         int    `json:"banned"`        // how many peers are being refused
	Bans           []Ban  `json:"bans,omitzero"` // private

	Reorgs []Reorg `json:"reorgs"` // the latest few, oldest first
	// History is nil unless it was asked for.
	History *History `json:"history,omitzero"`
}

// Stage is the progress of one stage of sync.
type Stage struct {
	Name      string  `json:"name"`
	Unit      string  `json:"unit"`
	Done      uint64  `json:"done"`
	Total     uint64  `json:"total"`
	PerSecond float64 `json:"perSecond"`
	EtaMs     *uint64 `json:"etaMs"`
}

// Severity says how much a finding matters.
type Severity string

// A node with a Problem cannot do its job. One with a Warning can, for now.
const (
	Problem Severity = "problem"
	Warning Severity = "warning"
)

// Finding is something wrong with a node, and what to do about it.
type Finding struct {
	Code     string   `json:"code"` // stable, for programs
	Severity Severity `json:"severity"`
	Summary  string   `json:"summary"`
	Advice   string   `json:"advice"`
	Detail   string   `json:"detail,omitzero"` // private
}

// Lag summarises times in milliseconds.
type Lag struct {
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
	Blocks int     `json:"blocks"`
}

// Traffic is bytes a second exchanged with peers.
type Traffic struct {
	In  float64 `json:"in"`
	Out float64 `json:"out"`
}

// Peer describes a connection.
type Peer struct {
	ID          string   `json:"id,omitzero"`      // private
	Address     string   `json:"address,omitzero"` // private
	Direction   string   `json:"direction"`        // "inbound" or "outbound"
	Transport   string   `json:"transport"`        // "quic" or "tcp"
	Direct      bool     `json:"direct"`           // datagrams reach it. Otherwise they are tunnelled through the connection, which is slower
	Version     string   `json:"version"`          // by its own word; empty if it is of 28fb20fa, which does not say
	Head        uint64   `json:"head"`             // the highest block that it says it holds
	Slot        string   `json:"slot"`
	Group       string   `json:"group"` // in public, a number that only tells groups apart
	RTTMs       float64  `json:"rttMs"`
	AgeMs       uint64   `json:"ageMs"`
	Score       float64  `json:"score"`
	ServedBytes uint64   `json:"servedBytes"`
	Reasons     []string `json:"reasons"`
}

// Ban is a peer that is being refused.
type Ban struct {
	ID      string `json:"id"`
	Reason  string `json:"reason"`
	UntilMs uint64 `json:"until"`
}

// Reorg is a change of branch.
type Reorg struct {
	TimeMs  uint64    `json:"time"`
	Depth   int       `json:"depth"` // blocks removed
	OldHead chain.Ref `json:"oldHead"`
	NewHead chain.Ref `json:"newHead"`
}

// History is the last few minutes, oldest first.
type History struct {
	Seconds []Second     `json:"seconds"`
	Blocks  []BlockSteps `json:"blocks"`
}

// Second is one sample of a node.
type Second struct {
	TimeMs uint64 `json:"time"`
	Head   uint64 `json:"head"`
	Traffic
}

// BlockSteps says how many milliseconds after its signing a block took each
// step: "header_seen", "complete", "saved" and "answerable".
type BlockSteps struct {
	chain.Ref
	TimeMs uint64             `json:"time"`
	Bytes  int                `json:"bytes"`
	Steps  map[string]float64 `json:"steps"`
}
