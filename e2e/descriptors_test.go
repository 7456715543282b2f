package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
)

// Each port takes three quarters of the limit on open files for itself, so two take them all.
// The limit is 512 here only to keep the test small: it is the same with the 16,384 of
// deploy/tessel.service, and 16,500 connections.
func TestIdleCallersOfTheRPCAndMetricsPortsDoNotStopTheNode(t *testing.T) {
	testmark.Long(t)
	n := startDevnet(t, "--nodes", "1", "--block-bytes", "1048576", "--interval", "500ms")
	p, metrics := newPlace(t, n.Genesis), newPlace(t, n.Genesis).rpc
	args := append([]string{"-c", `ulimit -n 512 && exec "$0" "$@"`, program}, p.args("--metrics", metrics, "--bootstrap", n.Bootstrap[0])...)
	node := testproc.Start(t, nil, "sh", args...)
	awaitStatus(t, p.Client, "the tip", liveAt(1))

	for _, port := range []string{p.rpc, metrics} {
		for range 400 {
			conn, err := net.Dial("tcp", port)
			check(t, err)
			defer conn.Close()
			// A WebSocket may stay idle for ever, and the metrics port accepts one too.
			fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
				"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
		}
	}
	select {
	case <-node.Exited:
		t.Errorf("callers have stopped the node, with exit code %d", node.ProcessState.ExitCode())
	case <-time.After(20 * time.Second):
	}
}

// Each address may hold a place for a handshake, and there are more places than descriptors.
func TestSilentPeersDoNotTakeAllOfALowLimitOnOpenFiles(t *testing.T) {
	testmark.Long(t)
	n := startDevnet(t, "--nodes", "1", "--block-bytes", "1048576", "--interval", "500ms")
	p := newPlace(t, n.Genesis)
	node := testproc.Start(t, nil, "sh", append([]string{"-c", `ulimit -n 512 && exec "$0" "$@"`, program}, p.args("--bootstrap", n.Bootstrap[0])...)...)
	awaitStatus(t, p.Client, "the tip", liveAt(1))
	status, err := p.Status(t.Context())
	check(t, err)
	address := strings.Split(status.Addresses[0], "/") // /ip4/A/udp/P/...
	for i := range 600 {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, byte(1+i/200), byte(i%200), 1)}}
		conn, err := dialer.Dial("tcp", net.JoinHostPort(address[2], address[4]))
		check(t, err)
		defer conn.Close()
	}
	select {
	case <-node.Exited:
		t.Fatalf("peers have stopped the node, with exit code %d", node.ProcessState.ExitCode())
	case <-time.After(8 * time.Second):
	}
	if said(node, "too many open files") {
		t.Error("it ran out of descriptors")
	}
}
