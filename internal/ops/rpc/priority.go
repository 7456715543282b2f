package rpc

import (
	"cmp"
	"sync"
	"time"

	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

// longestPriority ends the priority of a block that is slow, or turns out invalid.
const longestPriority = 500 * time.Millisecond

// A worker can make a gigabyte of garbage in a second, and the heap passes its limit by what is
// allocated while the collector marks. So the memory bounds the workers, however many cores there
// are. More than jsonrpc.FullMemoryBytes allows no more, since the margin beyond the heap's limit
// is the same for every budget. Both figures were measured; see journal/bugs/B932-proofs-on-many-cores.md.
const (
	smallNodeWorkers = 3
	fullNodeWorkers  = 7
)

// publicWorkers leaves one core free for relaying and serving, whose work comes without warning.
func publicWorkers(cores, memoryBytes int) int {
	memoryBytes = min(cmp.Or(memoryBytes, jsonrpc.FullMemoryBytes), jsonrpc.FullMemoryBytes)
	affordable := max(smallNodeWorkers, memoryBytes/(jsonrpc.FullMemoryBytes/fullNodeWorkers))
	return max(1, min(cores-1, affordable))
}

// blockPriority makes the public port yield from when a new block is announced until
// it is the head. The serving of history to peers yields for the same time.
//
// Invariant: each priority is followed by a rest as long, so that callers have their
// usual share for half of the time, however fast the chain or false the announcements.
type blockPriority struct {
	mu   sync.Mutex
	port yielder // nil if there is none

	timer     *time.Timer // runs while a block has priority
	since     time.Time
	restUntil time.Time
}

type yielder interface{ SetYielding(bool) }

func (p *blockPriority) attach(port yielder) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.port = port
}

func (p *blockPriority) begin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.port == nil || p.timer != nil || now.Before(p.restUntil) {
		return
	}
	p.port.SetYielding(true)
	p.since, p.timer = now, time.AfterFunc(longestPriority, p.end)
}

func (p *blockPriority) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.timer == nil {
		return
	}
	p.timer.Stop()
	p.timer = nil
	p.restUntil = time.Now().Add(time.Since(p.since))
	p.port.SetYielding(false)
}

// BlockComing tells the server that the head's child has been announced, or has arrived.
func (s *Server) BlockComing() { s.priority.begin() }

// HeadMoved tells the server that the block has been applied.
func (s *Server) HeadMoved() { s.priority.end() }
