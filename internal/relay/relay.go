// Package relay spreads each new block to every node, in little more than the
// time that one copy takes on the node's downlink.
//
// A header is flooded over every connection, so one honest link reveals the
// tip. The payload travels as coded chunks, any half of which rebuild it.
// Chunk i of every block forms stripe i. A node subscribes to a few more
// stripes than it needs, each from one neighbour, who pushes the chunk the
// moment it has it. Nothing is asked for while a block is on its way unless
// something is late. The rules, their reasons, and what a liar gains:
//
//   - A chunk is relayed only once its proof leads to a signed header. A bad
//     one bans its sender and spoils nothing (receive.go).
//   - Between blocks neighbours offer the times at which they usually have each
//     stripe, and a node moves a few subscriptions to earlier offers (plan.go).
//     Each stripe so settles on a tree that follows short paths and wide
//     uplinks, though no node is told a region or a rate.
//   - An offer is a claim. What counts is how late the neighbour's chunks then
//     come (learn.go), and a neighbour is given stripes only as fast as it has
//     delivered them in time (trust.go, punctual.go). A liar wins one extra
//     stripe for a block.
//   - When chunks are overdue the node pulls others from whoever has them, and
//     if nobody is known to, asks neighbours to report each chunk that they get
//     (repair.go). A betrayal by every parent at once costs a few round trips.
//   - A node that has rebuilt a block supplies all its chunks, so a broken tree
//     mends at the first node below the break.
//   - A node measures its own uplink from its peers' receipts (capacity.go),
//     grants what that can carry (grant.go), and sends in turn to each peer,
//     those who give back first (upload.go). A greedy peer gets one share.
//   - A node with a thin downlink tells its parents when to send what, so that
//     together they do not overflow it (stagger.go).
//   - The first stripes are the diff in clear, so the ledger can apply most of it
//     before the block is whole (foresee.go).
//   - The source pushes every stripe to a peer that it chose itself
//     (source.go), and uploads more while those peers starve (boost.go).
//   - Many blocks at once are served and repaired in order (backlog.go).
//
// The relay never decides validity. Whatever it cannot deliver, such as a block
// that was encoded inconsistently, is fetched by hash.
package relay

import (
	"log/slog"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Ledger is where blocks go.
type Ledger interface {
	OfferHeaders(...*chain.Header) int
	OfferBlock(*chain.Block) (int, error)
	// Foresee is a hint of writes that a block's diff will have.
	Foresee(*chain.Header, []chain.Excerpt)
	// Needs is false for parts that are held, or of a block that is ruled out.
	Needs(*chain.Header) (body, diff bool)
	Finalized() *chain.Header
	Best() *chain.Header
}

// Codec does the coding. The simulator looks results up instead.
type Codec interface {
	// Encode gives all of a block's chunks to one who holds some, or none.
	Encode(b *chain.Block, held *coding.Encoding) *coding.Encoding
	Decode(*chain.Header, *coding.Encoding) (*chain.Block, error)
}

type reedSolomon struct{}

func (reedSolomon) Encode(b *chain.Block, held *coding.Encoding) *coding.Encoding {
	return coding.Complete(b.Body, b.Diff, held)
}

func (reedSolomon) Decode(h *chain.Header, chunks *coding.Encoding) (*chain.Block, error) {
	return coding.Decode(h, chunks)
}

// Config joins the relay to the rest of a node.
type Config struct {
	Genesis *chain.Genesis
	// Announced is told that a peer knows a verified header, or has its block.
	Announced func(*machine.Peer, *chain.Header)
	// Codec may be nil.
	Codec Codec
}

// Counters count since the start.
type Counters struct {
	Blocks       uint64 // rebuilt from chunks
	Inconsistent uint64 // whose signed chunks did not encode them
	Short        uint64 // for which neighbours had to be asked what they hold
	Useful       uint64 // chunks that came before their block was complete
	Surplus      uint64 // chunks that came twice, or too late
	Pulled       uint64 // chunks asked for
	Sent         uint64 // chunks
	Moves        uint64 // subscriptions asked for
}

// Status is a snapshot for an operator.
type Status struct {
	Counters
	Granted int // stripes that it pushes, to all neighbours together
}

// Relay is the policy. It is a machine.Part.
type Relay struct {
	env    machine.Env
	judge  machine.Judge
	ledger Ledger
	log    *slog.Logger
	config Config

	links []*link // by slot; nil where free

	blocks []*block // in flight or recent, oldest first
	past   history  // every header that was relayed lately

	parents  [coding.Total]*link // who pushes each stripe to this node
	timing   timing
	uplink   uplink
	source   source
	counters Counters
}

// link is what the relay knows of one neighbour.
type link struct {
	peer *machine.Peer
	slot int
	gone bool

	headerCredit float64 // signature checks that it may still cause
	creditAt     time.Time

	// earlyHave overtook its block's header, as a source's always does.
	earlyHave *wire.Have
	// So did earlyChunks, which travel in datagrams.
	earlyChunks []*wire.Chunk

	parent parent // it as a supplier
	child  child  // it as a subscriber
}

// New makes a relay. Saved must be called for every block that the ledger saves.
func New(env machine.Env, judge machine.Judge, ledger Ledger, log *slog.Logger, config Config) *Relay {
	if config.Codec == nil {
		config.Codec = reedSolomon{}
	}
	r := &Relay{env: env, judge: judge, ledger: ledger, log: log, config: config}
	r.uplink.rate = assumedUplink
	return r
}

// Joined starts relaying with a peer.
func (r *Relay) Joined(p *machine.Peer) {
	l := &link{peer: p, slot: slices.Index(r.links, nil), headerCredit: headerBurst, creditAt: r.env.Now()}
	if r.judge.Score(p) < 0 {
		l.parent.strikes = 1 // connecting again clears nothing
	}
	if l.slot < 0 {
		l.slot, r.links = len(r.links), append(r.links, nil)
	}
	r.links[l.slot], p.Notes[machine.Relay] = l, l
}

// Left replaces whatever the peer supplied.
func (r *Relay) Left(p *machine.Peer) {
	l := machine.Note[link](p, machine.Relay)
	if l == nil {
		return
	}
	p.Notes[machine.Relay] = nil
	r.links[l.slot], l.gone = nil, true
	r.lose(l, l.parent.stripes)
}

// Received handles the relay's kinds of message.
func (r *Relay) Received(p *machine.Peer, m wire.Message) {
	if m.Kind() < wire.KindAnnounce || m.Kind() > wire.KindGrant {
		return
	}
	l := machine.Note[link](p, machine.Relay)
	if l == nil {
		return
	}
	switch m := m.(type) {
	case *wire.Announce:
		r.onAnnounce(l, m)
	case *wire.Chunk:
		r.onChunk(l, m)
	case *wire.Have:
		r.onHave(l, m)
	case *wire.Pull:
		r.onPull(l, m)
	case *wire.Decline:
		r.onDecline(l, m)
	case *wire.Offer:
		r.onOffer(l, m)
	case *wire.Subscribe:
		r.onSubscribe(l, m)
	case *wire.Grant:
		r.onGrant(l, m)
	}
}

// Status describes the relay.
func (r *Relay) Status() Status {
	s := Status{Counters: r.counters}
	for l := range r.neighbours {
		s.Granted += l.child.stripes.Len()
	}
	return s
}

// Uplink is the measured rate, in bytes a second, at which the node can relay for
// further neighbours. A source has none to spare, however wide its link.
func (r *Relay) Uplink() int {
	if r.source.active {
		return 0
	}
	return int(r.uplink.rate * 1000)
}

// neighbours yields the links in a fixed order.
func (r *Relay) neighbours(yield func(*link) bool) {
	for _, l := range r.links {
		if l != nil && !yield(l) {
			return
		}
	}
}

// millis is a length of time, or a time since a block's header was first seen.
type millis float32

func millisOf(d time.Duration) millis { return millis(d) / millis(time.Millisecond) }

func (m millis) duration() time.Duration { return time.Duration(m * millis(time.Millisecond)) }
