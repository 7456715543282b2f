package node

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
)

const (
	// clashPatience is how long a node that has its directory's lock waits for a port that is in use.
	clashPatience = 2 * time.Second
	clashRetry    = 20 * time.Millisecond
)

// ports are the node's TCP listeners for callers. One that is not configured is nil.
type ports struct {
	rpc     net.Listener
	submit  net.Listener
	metrics net.Listener

	drain, stop func() // of the servers on them
}

// openPorts takes the ports early, so that /livez answers, and a clash is reported, before a long recovery.
// After a failure, another call takes those that are left.
func (n *Node) openPorts() error {
	for _, port := range []struct {
		flag     string
		hostPort string
		listener *net.Listener
	}{
		{"--rpc", n.cfg.RPC, &n.ports.rpc},
		{"--submit", n.cfg.Submit, &n.ports.submit},
		{"--metrics", n.cfg.Metrics, &n.ports.metrics},
	} {
		if port.hostPort == "" || *port.listener != nil {
			continue
		}
		listener, err := net.Listen("tcp", port.hostPort)
		if err != nil {
			return fmt.Errorf("cannot listen for callers (choose another address with %s): %w", port.flag, err)
		}
		*port.listener = listener
		n.onClose(func() { listener.Close() })
	}
	return nil
}

// outwaitClash tries again for a moment while a port is in use. Of two nodes that start together, one may
// have the lock and the other the port. That one is about to fail, and without the wait both would.
func outwaitClash(err error, try func() error) error {
	for waited := time.Duration(0); errors.Is(err, syscall.EADDRINUSE) && waited < clashPatience; waited += clashRetry {
		time.Sleep(clashRetry)
		err = try()
	}
	return err
}

// RPCURL is where the node serves JSON-RPC, or empty.
func (n *Node) RPCURL() string { return localURL(n.ports.rpc) }

// SubmitURL is where the node accepts blocks and certificates, or empty.
func (n *Node) SubmitURL() string { return localURL(n.ports.submit) }

// MetricsURL is where the node serves only metrics and health, or empty.
func (n *Node) MetricsURL() string { return localURL(n.ports.metrics) }

// localURL is where a listener can be called from this machine.
func localURL(listener net.Listener) string {
	if listener == nil {
		return ""
	}
	at := *listener.Addr().(*net.TCPAddr)
	if at.IP.IsUnspecified() {
		at.IP = net.IPv4(127, 0, 0, 1)
	}
	return "http://" + at.String()
}
