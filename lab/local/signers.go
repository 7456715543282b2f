package local

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/signer"
)

// signers follows a real group of signers, whose members run in their nodes' processes. Each
// member's host lists the headers that it signs, and every host reads those lists for its checker.
type signers struct {
	r   *run
	own bulletin[chain.Bytes]

	genesis *chain.Genesis // with every key that the plan has
	unwinds atomic.Int64   // by members on this host

	leader atomic.Int64 // the node of this host whose member has signed last

	mu      sync.Mutex
	known   map[chain.Hash]bool
	orphans map[chain.Hash][]*chain.Header // by the parent that another host has yet to list
	highest uint64
}

func newSigners(r *run) *signers {
	s := &signers{r: r, genesis: r.chain.Genesis, known: make(map[chain.Hash]bool), orphans: make(map[chain.Hash][]*chain.Header)}
	if rotation := signer.RotationOf(r.plan); rotation != nil {
		s.genesis = rotation.Genesis
	}
	return s
}

// open follows the signing of the history.
func (s *signers) open() error {
	tip := s.r.chain.Tip()
	s.known[tip.Hash()], s.highest = true, tip.Height
	return s.own.open(s.r)
}

// close warns of any event that the group has not carried out, since the run would pass without it.
func (s *signers) close() {
	s.own.server.Close()
	if rotation := signer.RotationOf(s.r.plan); rotation != nil && s.highest < rotation.From {
		s.r.warn("the chain did not reach height %d, where its key rotates", rotation.From)
	}
	var reorgs int64
	for _, step := range s.r.plan.Steps {
		if step.Event.Do == scenario.Reorg {
			reorgs++
		}
	}
	if done := s.unwinds.Load(); done < reorgs && len(s.r.layout.Hosts) == 1 {
		s.r.warn("the group carried out only %d of %d reorgs", done, reorgs)
	}
}

func (s *signers) run(ctx context.Context) {
	var reading sync.WaitGroup
	defer reading.Wait()
	for _, node := range s.r.plan.Signers() {
		if host := s.r.layout.HostOf(node); host != s.r.Index {
			reading.Go(func() { s.read(ctx, host) })
		}
	}
	for slot := range signer.Slots(s.r.plan) {
		if !s.r.sleepUntil(ctx, slot.At) {
			return
		}
		s.r.chain.workload.Store(&slot.Workload)
	}
}

// awaitLeader waits until the last member to have signed is running, so that a second fault hits the successor however late it takes over.
func (s *signers) awaitLeader(ctx context.Context) bool {
	for {
		if state := s.r.byIndex[int(s.leader.Load())].lastStep().State; state != record.Down && state != record.Paused {
			return true
		}
		if !s.r.sleepUntil(ctx, s.r.now()+pollSigned) {
			return false
		}
	}
}

// read follows another host's headers. A probe waits for the header of what it saw, so a late one would count as the node's lag.
func (s *signers) read(ctx context.Context, host int) {
	for next := 0; s.r.sleepUntil(ctx, s.r.now()+pollSigned); {
		_ = s.own.follow(ctx, host, next, func(headers []chain.Bytes) { // the host may not be listening yet
			for _, raw := range headers {
				s.learn(raw)
			}
			next += len(headers)
		})
	}
}

// signed takes a header from a member on this host, whose clock dated it.
func (s *signers) signed(raw []byte) {
	s.own.add(raw)
	if h := s.learn(raw); h != nil {
		s.r.mu.Lock()
		defer s.r.mu.Unlock()
		s.r.record.Blocks = append(s.r.record.Blocks, record.BlockOf(h, s.timeOf(h)))
	}
}

func (s *signers) timeOf(h *chain.Header) time.Duration {
	return time.UnixMilli(int64(h.TimeMs)).Sub(s.r.zero)
}

// learn returns nil for a header that does not verify.
func (s *signers) learn(raw []byte) *chain.Header {
	h, err := chain.DecodeHeader(raw)
	if err == nil {
		err = s.genesis.VerifyHeader(h)
	}
	if err != nil {
		s.r.warn("a signer made a bad header: %v", err)
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.attach(h)
	return h
}

func (s *signers) attach(h *chain.Header) {
	if !s.known[h.Parent] {
		s.orphans[h.Parent] = append(s.orphans[h.Parent], h)
		return
	}
	s.r.checker.SignedHeader(s.timeOf(h), h)
	s.known[h.Hash()], s.highest = true, max(s.highest, h.Height)
	for _, child := range s.orphans[h.Hash()] {
		s.attach(child)
	}
	delete(s.orphans, h.Hash())
}

// await gives up on a block that no member lists, so that the checker finds it unsigned.
func (s *signers) await(ctx context.Context, seen sighting) bool {
	for !s.knows(seen) && s.r.now() < seen.at+submitTimeout {
		if !s.r.sleepUntil(ctx, s.r.now()+pollSigned) {
			return false
		}
	}
	return true
}

func (s *signers) knows(seen sighting) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known[seen.block.Hash] && seen.height <= s.highest
}
