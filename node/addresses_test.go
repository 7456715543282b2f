package node

import (
	"net"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheStatusFollowsAChangeOfTheMachinesAddress(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.Listen = "/ip4/0.0.0.0/udp/0/quic-v1"
	n := run(t, cfg)
	listWith := func(list func() ([]net.Addr, error)) {
		machineAddresses.mu.Lock()
		defer machineAddresses.mu.Unlock()
		machineAddresses.list = list
	}
	moved := func() bool { return strings.Contains(n.Status().Addresses[0], "/127.9.9.9/") }
	listWith(func() ([]net.Addr, error) {
		return []net.Addr{&net.IPNet{IP: net.IPv4(127, 9, 9, 9), Mask: net.CIDRMask(8, 32)}}, nil
	})
	await(t, "the new address", moved)
	listWith(net.InterfaceAddrs)
	await(t, "the first address", func() bool { return !moved() })
}
