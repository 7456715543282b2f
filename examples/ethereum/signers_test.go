package main

import (
	"net"
	"testing"

	"github.com/tessel-network/tessel/internal/dev/refchain"
)

func TestTheGroupOpensThoughAnotherProgramTakesAPortThatWasFree(t *testing.T) {
	n := &network{dir: t.TempDir(), genesis: refchain.NewNetwork(1).Genesis}
	defer n.close()
	taken, err := net.Listen("tcp", loopback+":0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	first := true
	err = n.openGroup(func() ([]string, error) {
		addresses, err := threeFreeAddresses()
		if first && err == nil {
			first, addresses[2] = false, taken.Addr().String()
		}
		return addresses, err
	})
	if err != nil || len(n.signers) != 3 {
		t.Fatalf("it has %d members: %v", len(n.signers), err)
	}
}
