// Package testport gives a test a port that stays its own while nothing is bound to it: before a server
// starts, across a restart, or for good if calls to it are to be refused.
//
// A port that the kernel has picked will not do for that, since any process may get it once it is closed.
// These lie below the range from which Linux and macOS pick by default, and above a devnet's. Processes agree on
// them through the port that follows each: whoever listens there owns both, and a process that dies lets go.
package testport

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

const (
	first = 30_000
	pairs = (32_768 - first) / 2
)

// Test is the part of testing.TB that reserving needs.
type Test interface {
	Helper()
	Fatal(args ...any)
	Cleanup(func())
}

// Reserve returns a port that is the test's, for TCP and UDP and on every loopback address, until it ends.
func Reserve(t Test) uint16 {
	t.Helper()
	port, claim, err := Claim()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { claim.Close() })
	return port
}

// Address is a reserved port of 127.0.0.1, as HOST:PORT.
func Address(t Test) string {
	t.Helper()
	return Loopback(Reserve(t))
}

// Loopback is a port of 127.0.0.1, as HOST:PORT.
func Loopback(port uint16) string { return fmt.Sprint("127.0.0.1:", port) }

// Claim is Reserve outside a test. The port is the caller's until it closes the claim.
func Claim() (port uint16, claim io.Closer, _ error) { return claimFrom(rand.N(pairs)) }

func claimFrom(pair int) (port uint16, claim io.Closer, err error) {
	for i := range pairs {
		port = uint16(first + (pair+i)%pairs*2)
		if claim, err = net.Listen("tcp", Loopback(port+1)); err != nil {
			continue
		}
		if err = checkUnused(port); err == nil {
			return port, claim, nil
		}
		claim.Close()
	}
	return 0, nil, fmt.Errorf("no port from %d on can be reserved: %w", first, err)
}

// checkUnused looks for a program that makes no claims, and was set to use the port.
func checkUnused(port uint16) error {
	tcp, err := net.Listen("tcp", Loopback(port))
	if err != nil {
		return err
	}
	udp, err := net.ListenPacket("udp", Loopback(port))
	if err == nil {
		err = udp.Close()
	}
	return errors.Join(err, tcp.Close())
}
