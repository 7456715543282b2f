package peerset

import (
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// Reachability says whether other nodes can dial this one.
type Reachability string

const (
	ReachUnknown Reachability = "unknown"
	Reachable    Reachability = "reachable"
	Unreachable  Reachability = "unreachable"
)

// Status is a snapshot for operators. It shares no memory with the Set.
type Status struct {
	Counters
	Peers        []PeerStatus
	Bans         []Ban
	Reachability Reachability
	Observed     netip.Addr    // this node's address as its outbound peers see it
	ClockOffset  time.Duration // local clock minus the median of peers' clocks
	Searching    bool          // the tip is stale, and better peers are being sought
	// MovedToTCP counts the present peers that it dialled again over TCP, because UDP delivered badly at one end. DistrustsUDP says that a trial has shown that of this end.
	MovedToTCP   int
	DistrustsUDP bool
	LastFailure  string // why the latest dial or hello failed
	LastDrop     Drop   // the latest peer that was dropped for what it cost
	// Suspects counts the peers with other sequencer keys that have been muted,
	// lately or since it last accepted a new block. Those that list
	// only the first of this node's keys are LateSuspects instead. SuspectsDialled are the Suspects that this node chose.
	Suspects, SuspectsDialled, LateSuspects int
	// Differing counts the present peers that list such keys, whatever they have sent, and DifferingDialled those that this node chose.
	Differing, DifferingDialled int
}

// Drop describes the dropping of a peer.
type Drop struct {
	Remote netip.AddrPort
	Reason string
	At     time.Time
}

// Counters are cheap to read. Those from Dials on only grow.
type Counters struct {
	Inbound, Outbound            int // peers that have joined
	NewAddresses, TriedAddresses int

	Dials, DialFailures uint64
	// Punches are the hole punches that this node has begun. They are not among Dials.
	Punches, PunchFailures uint64

	Joins, Leaves       uint64
	Evictions, Refusals uint64
	Moves               uint64 // connections closed so as to dial over the other transport
	Introductions       uint64 // of two peers to each other
	OtherNetwork        uint64 // hellos that named a different genesis
	Feelers             uint64 // nodes tried because the tip was stale
	Banned              uint64
	Dropped             uint64 // for what they cost
	OtherKeys           uint64 // peers muted, and not banned, because their genesis lists other keys
}

// PeerStatus describes one peer.
type PeerStatus struct {
	ID          wire.PeerID
	Remote      netip.AddrPort
	Outbound    bool
	TCP         bool
	Direct      bool   // datagrams reach it, and are not tunnelled
	Version     string // by its own word; empty for release 28fb20fa
	Head        uint64 // likewise: the highest block that it holds
	Slot        string // random, near, history, feeler, pinned, punched or inbound
	Group       string
	RTT         time.Duration
	Age         time.Duration
	Score       float64
	ServedBytes uint64
	Reasons     []string // for the score, in words
}

// Ban describes one ban.
type Ban struct {
	ID     wire.PeerID
	Reason string
	Until  time.Time
}
