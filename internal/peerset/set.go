// Package peerset decides whom a node is connected to.
package peerset

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Set is a machine.Machine that takes every raw event of the Env, and passes
// on to one machine.Part the peers that it admits and their messages. It is
// also the machine.Judge.
type Set struct{ part machine.Part }

// New loads the saved book. The set does nothing until Start.
func New(env machine.Env, cfg Config) *Set { return &Set{} }

// Start begins dialling. Admitted peers and their messages go to part.
func (s *Set) Start(part machine.Part) { s.part = part }

// Stop saves the book and says goodbye. Done, if not nil, follows the save.
func (s *Set) Stop(done func()) {}

func (s *Set) Connected(p *machine.Peer)                { s.part.Joined(p) }
func (s *Set) Received(p *machine.Peer, m wire.Message) { s.part.Received(p, m) }
func (s *Set) Garbled(p *machine.Peer, err error)       {}
func (s *Set) Disconnected(p *machine.Peer)             { s.part.Left(p) }

func (s *Set) Served(p *machine.Peer, bytes int)     {}
func (s *Set) Failed(p *machine.Peer, reason string) {}
func (s *Set) Lied(p *machine.Peer, reason string)   {}
func (s *Set) Score(p *machine.Peer) float64         { return 0 }

// HeadChanged reports the applied head: once at the start, then at each change.
func (s *Set) HeadChanged(h *chain.Header) {}

// Borrow connects to a holder of saved data in a history slot; the peer arrives
// through Part.Joined. It reports false if it did not dial.
func (s *Set) Borrow(a wire.Address) bool { return false }

// BorrowAny is Borrow for an address drawn at random.
func (s *Set) BorrowAny() bool { return false }

// Release ends the connection to p if it holds a history slot.
func (s *Set) Release(p *machine.Peer) {}

// AddressOf is where others may dial p, if they may.
func (s *Set) AddressOf(p *machine.Peer) (wire.Address, bool) { return wire.Address{}, false }

// Add pins a peer until Remove or the next restart, and lifts any ban on it.
func (s *Set) Add(a wire.Address) error { return nil }

// Remove unpins and disconnects a peer, and reports whether it was either.
func (s *Set) Remove(id wire.PeerID) bool { return false }

// Ban disconnects a peer and refuses it for d. A d of 0 lifts a ban.
func (s *Set) Ban(id wire.PeerID, d time.Duration) {}

// Counters is the cheap part of Status.
func (s *Set) Counters() Counters { return Counters{} }

// Status describes the peers and what is known of this node's reachability.
func (s *Set) Status() Status { return Status{} }
