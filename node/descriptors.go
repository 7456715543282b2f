package node

import (
	"math"
	"syscall"
)

const (
	// reservedDescriptors are kept from callers. A state of 300 GB holds about 480 files
	// open, and one that is read past the page cache has each twice. Peers can hold 1,024
	// connections and 512 handshakes. That leaves over 1,000 for the block store's 64, dials, listeners and an embedder's own.
	reservedDescriptors = 4096
	// Under a limit too low for that, callers still get one in leastCallerShare.
	leastCallerShare = 8
	// peerDescriptors of the reserved ones are for sockets that peers open.
	peerDescriptors = 1024 + 512
)

// callersPartOf is how many of the process's descriptors all callers together may hold.
func callersPartOf(limit int) int { return max(limit-reservedDescriptors, limit/leastCallerShare) }

// peersPartOf is how many sockets peers may open. Under a low limit it shrinks with the stores' part.
func peersPartOf(limit int) int {
	return (limit - callersPartOf(limit)) * peerDescriptors / reservedDescriptors
}

// descriptorLimit is the process's limit on open files.
func (n *Node) descriptorLimit() int {
	files := syscall.Rlimit{Cur: reservedDescriptors}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // if it fails, callers get little
	limit := int(min(files.Cur, math.MaxInt32))
	if limit < reservedDescriptors {
		n.cfg.Log.Warn("the limit on open files is too low for a large state and many peers; raise it with ulimit -n or LimitNOFILE",
			"limit", limit, "advised", 4*reservedDescriptors)
	}
	return limit
}
