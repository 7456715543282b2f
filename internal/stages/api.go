// Package stages is the one owner of a node's head. Gossip, catch-up and RPC all
// hand it signed data, and it saves, checks, applies and publishes that data.
//
// Stages is a policy: its methods are called on the policies' goroutine and
// never block. Other goroutines use its View.
package stages

import (
	"errors"
	"iter"
	"log/slog"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Stages takes blocks from arrival to the head.
type Stages struct{}

// New recovers from the store and the state, blocking while it reads them, and
// starts work through env.
func New(env machine.Env, store Store, state State, log *slog.Logger, config Config) (*Stages, error) {
	return nil, errors.New("not yet")
}

// SliceFor chooses a node's share of old history from its id.
func SliceFor(id wire.PeerID) blockstore.Slice { return blockstore.Slice{} }

// Listen adds a listener.
func (s *Stages) Listen(l Listener) {}

// View is the face of the stages that any goroutine may use.
func (s *Stages) View() *View { return nil }

// OfferHeaders takes headers whose signatures the caller has checked, in any
// order, whether or not they attach. It says how many were new and kept.
func (s *Stages) OfferHeaders(headers ...*chain.Header) int { return 0 }

// OfferPayload takes the body or diff, or both, of a header whose signature the
// caller has checked, and says how many bytes were new and kept. Its only error
// wraps chain.ErrMismatch, and blames whoever supplied the bytes.
func (s *Stages) OfferPayload(h *chain.Header, body *chain.Body, diff *chain.Diff) (int, error) {
	return 0, nil
}

// OfferBlock is OfferPayload for a whole block.
func (s *Stages) OfferBlock(b *chain.Block) (int, error) { return 0, nil }

// OfferCertificate takes a certificate whose signature the caller has checked,
// and reports whether it is the highest yet.
func (s *Stages) OfferCertificate(c *chain.Certificate) bool { return false }

// Head is the last block that is signed, saved and root-checked.
func (s *Stages) Head() *chain.Header { return nil }

// Finalized is the highest final block that has been applied.
func (s *Stages) Finalized() *chain.Header { return nil }

// Best is the best header that links to the starting point.
func (s *Stages) Best() *chain.Header { return nil }

// Certificate is the highest that has been offered, or nil.
func (s *Stages) Certificate() *chain.Certificate { return nil }

// Status is the same as View().Status().
func (s *Stages) Status() Status { return Status{} }

// Header finds a header in memory, on any branch, or returns nil. Memory holds
// all from the finalized block up, except deep in catch-up.
func (s *Stages) Header(block chain.Ref) *chain.Header { return nil }

// HeaderAt finds the header at a height on Best's chain in memory, or nil.
func (s *Stages) HeaderAt(height uint64) *chain.Header { return nil }

// Needs says which parts of a block's payload would be kept if they were
// offered now: none if they are saved or being saved, or the block is ruled out.
func (s *Stages) Needs(h *chain.Header) (body, diff bool) { return false, false }

// Holds reports whether a recent block's payload is saved or being saved.
func (s *Stages) Holds(block chain.Ref) bool { return false }

// Gap is a stretch of missing headers on the chain that ends in Tip. The
// highest headers are the most urgent, unless Rising.
type Gap struct {
	Tip         chain.Ref // at or above Last
	First, Last uint64
	Rising      bool
	// Forked says that the node holds a rival at Last, so that Tip's chain meets
	// one that is held somewhere in the gap: probe before asking.
	Forked bool
}

// MissingHeaders lists the gaps that there is room to fill, most urgent first.
func (s *Stages) MissingHeaders() []Gap { return nil }

// Need is the missing parts of one block.
type Need struct {
	Header     *chain.Header
	Body, Diff bool
}

// MissingPayloads yields, most urgent first, the parts that are neither saved
// nor being saved, of every chain that could replace the head, within the window.
func (s *Stages) MissingPayloads() iter.Seq[Need] { return nil }

// Busy reports that saving has fallen behind, so that no more should be asked
// for. What is offered is still taken.
func (s *Stages) Busy() bool { return false }

// Held lists what is saved on Best's chain: its headers, and its whole blocks in
// at most wire.MaxSpans rising spans. It takes time in proportion to the window.
func (s *Stages) Held() (headers wire.Span, blocks []wire.Span) { return }

// ReadHeaders passes done up to count consecutive headers from height first, on
// the chain that ends in tip, or on Best's if tip is not known.
func (s *Stages) ReadHeaders(tip chain.Ref, first uint64, count int, done func([]*chain.Header)) {}

// ReadAncestor passes done the index of the first entry of locator that is on
// the same chain as for ReadHeaders, or len(locator).
func (s *Stages) ReadAncestor(tip chain.Ref, locator []chain.Ref, done func(int)) {}

// ReadPayloads passes done the parts of the first wants, up to one that is not
// held or that would take them past maxBytes. The first want is exempt from that bound.
func (s *Stages) ReadPayloads(wants []wire.Want, maxBytes int, done func([]*chain.Body, []*chain.Diff)) {
}

// Mode says whether a node answers queries, and if not, why.
type Mode string

const (
	Syncing   Mode = "syncing"
	Unwinding Mode = "unwinding"
	Live      Mode = "live"
	Halted    Mode = "halted"
)

// Status is a consistent picture of the stages.
type Status struct {
	Mode      Mode
	Reason    string // for an operator; empty when live
	Stale     bool   // the head is older than MaxHeadAge
	Head      *chain.Header
	Finalized *chain.Header
	Base      chain.Ref
	Target    chain.Ref // the best signed header known, attached or not
	Certified chain.Ref // the highest certificate's block
	// Saved is the height up to which each stage is durable without a gap, on
	// the best chain.
	Saved struct{ Headers, Bodies, Diffs uint64 }
	// HeadersMissing estimates those between the start and Target. It falls
	// while Saved.Headers stands still, as history is linked from the top down.
	HeadersMissing uint64
	Counters       Counters
}

// Counters count since the start.
type Counters struct {
	HeadersSaved, PayloadBytesSaved, Commits      uint64
	BlocksApplied, WritesApplied                  uint64
	Reorgs, BlocksUnwound, BlocksInvalid, Damaged uint64
}

// Reasons for which a View refuses.
var (
	ErrNotLive = errors.New("not live")
	ErrUnknown = errors.New("unknown or not retained")
)

// Selector names a block. Its zero value is the head.
type Selector struct {
	Height    *uint64     // on the head's chain
	Hash      *chain.Hash // on any branch, but for State only on the head's
	Finalized bool
}

// Answer is the result of a state query.
type Answer struct {
	Header *chain.Header // the block that the answer is from
	Stale  bool
	Values [][]byte // nil for an absent key
	Proofs [][]byte
}

// View answers from what the stages last published. It is safe for concurrent
// use, and its methods may block on the disk.
type View struct{}

// Status describes the stages.
func (v *View) Status() Status { return Status{} }

// Recovered is closed once the head is back where the saved blocks allow. Until
// then it may be lower than one that was reported before a crash.
func (v *View) Recovered() <-chan struct{} { return nil }

// Header finds a header, or fails with ErrUnknown.
func (v *View) Header(at Selector) (*chain.Header, error) { return nil, ErrUnknown }

// Block finds a block, or fails with ErrUnknown.
func (v *View) Block(at Selector) (*chain.Block, error) { return nil, ErrUnknown }

// State answers a query, or fails with ErrNotLive or ErrUnknown.
func (v *View) State(at Selector, keys [][]byte, prove bool) (Answer, error) {
	return Answer{}, ErrNotLive
}

// Stop interrupts a long replay so that the node can stop. Any goroutine may
// call it. Close the store and the state once the Env's jobs have ended.
func (s *Stages) Stop() {}
