package node_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// A program runs two nodes. It hands a block to the first, and reads it from the second.
func Example() {
	check := func(err error) {
		if err != nil {
			log.Fatal(err)
		}
	}
	public, key, err := ed25519.GenerateKey(nil)
	check(err)
	finality, _, err := ed25519.GenerateKey(nil)
	check(err)
	genesis := &chain.Genesis{ChainID: 7, Sequencers: []chain.Sequencer{{PublicKey: chain.Bytes(public)}}, FinalityKey: chain.Bytes(finality)}
	dir, err := os.MkdirTemp("", "tessel")
	check(err)
	defer os.RemoveAll(dir)

	start := func(name string, bootstrap ...string) *node.Node {
		n, err := node.Start(node.Config{
			Genesis:   genesis,
			DataDir:   filepath.Join(dir, name),
			Bootstrap: bootstrap,
			// These two keep the example on this machine.
			Listen:   "/ip4/127.0.0.1/udp/0/quic-v1",
			AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		})
		check(err)
		return n
	}
	first := start("first")
	defer first.Close()
	second := start("second", first.Addresses()...)
	defer second.Close()

	// A node answers only once a new block has carried its challenge, which reaches
	// the signer's node through the peers. Package sequencer sees to that by itself.
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for head := genesis.Block().Header; second.Status().State != api.Live; time.Sleep(100 * time.Millisecond) {
		diff := chain.NewDiff([]chain.Write{{Key: []byte("alice"), Value: []byte("10")}})
		sealed, err := seal.Sequencer{Key: key}.Seal(seal.Draft{
			Parent:    head,
			Body:      chain.NewBody(nil, diff),
			Diff:      diff,
			StateRoot: proof.Root(map[string][]byte{"alice": []byte("10")}),
			Challenge: first.Status().Challenge,
		})
		check(err)
		check(sealed.SubmitTo(ctx, first))
		head = sealed.Header
	}

	_, values, err := second.Get(api.Latest, []byte("alice"))
	check(err)
	fmt.Printf("alice has %s\n", values[0])
	// Output: alice has 10
}
