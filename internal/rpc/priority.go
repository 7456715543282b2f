package rpc

import (
	"sync"
	"time"
)

// longestPriority ends the priority of a block that is slow, or turns out invalid.
const longestPriority = 500 * time.Millisecond

// usualWorkers leaves a core for relaying and serving, which cannot be foreseen.
func usualWorkers(cores int) int { return max(1, cores-1) }

// workersDuringBlock keeps queries flowing, and leaves the block at least half of the
// machine. So no load can do worse than double the time that it takes.
func workersDuringBlock(cores int) int { return max(1, cores/2) }

// blockPriority takes workers from the public port while a new block is applied.
type blockPriority struct {
	mu    sync.Mutex
	port  interface{ SetWorkers(int) } // nil if there is none
	cores int
	timer *time.Timer // runs while a block has priority
}

func (p *blockPriority) attach(port interface{ SetWorkers(int) }, cores int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.port, p.cores = port, cores
}

func (p *blockPriority) begin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.port != nil && p.timer == nil {
		p.port.SetWorkers(workersDuringBlock(p.cores))
		p.timer = time.AfterFunc(longestPriority, p.end)
	}
}

func (p *blockPriority) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.timer != nil {
		p.timer.Stop()
		p.timer = nil
		p.port.SetWorkers(usualWorkers(p.cores))
	}
}

// BlockComplete tells the server that a new block is about to be applied.
func (s *Server) BlockComplete() { s.priority.begin() }

// HeadMoved tells the server that the block has been applied.
func (s *Server) HeadMoved() { s.priority.end() }
