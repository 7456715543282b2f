package devnet

import (
	"fmt"
	"iter"
	"net"
)

// A devnet takes a run of ports, so that the first on a machine always has the
// addresses that the documents use, and several can run at once.
const (
	// MaxNodes fit in a run, and each have a network group of their own.
	MaxNodes = 199

	firstRPCPort   = 7400
	runPorts       = MaxNodes + 1
	runs           = 50
	peerPortOffset = runs * runPorts // the highest is still below the ephemeral range

	// sequencerIndex comes just before node 0.
	sequencerIndex = -1
)

type ports struct {
	first int
	// aliases says that all of 127.0.0.0/8 answers. It does on Linux, and on
	// macOS only 127.0.0.1 does.
	aliases bool
}

func freePorts(nodes, signers int) iter.Seq[ports] {
	return func(yield func(ports) bool) {
		aliases := canListen("127.10.0.1:0")
		for run := range runs {
			p, free := ports{firstRPCPort + run*runPorts, aliases}, true
			for i := sequencerIndex; free && i < MaxNodes; i++ {
				if i < nodes || i > signerPlace(signers) {
					free = canListen(p.rpc(i)) && canListen(fmt.Sprintf("%s:%d", p.ip(i), p.peerPort(i)))
				}
			}
			if free && !yield(p) {
				return
			}
		}
	}
}

func canListen(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}

func (p ports) rpc(node int) string { return fmt.Sprintf("127.0.0.1:%d", p.first+1+node) }

func (p ports) peerPort(node int) int { return p.first + 1 + node + peerPortOffset }

// ip gives each node a /16 of its own, since nodes avoid peers that share one.
func (p ports) ip(node int) string {
	if !p.aliases {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.%d.0.1", 10+node)
}

func (p ports) listen(node int) string {
	return fmt.Sprintf("/ip4/%s/udp/%d/quic-v1", p.ip(node), p.peerPort(node))
}
