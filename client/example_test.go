package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"os"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// A client reads from a node that it does not trust. The Verifier checks the
// sequencer's signature, and a proof for each key, present or not.
func Example() {
	url, genesis, stop := startChain()
	defer stop()

	c := client.New(url)
	defer c.Close()
	verifier := client.Verifier{Client: c, Genesis: genesis}
	proved, err := verifier.Get(context.Background(), api.Latest, []byte("alice"), []byte("bob"))
	check(err)
	fmt.Printf("at height %d alice has %s, and bob is absent: %t\n", proved.Header.Height, proved.Values[0], proved.Values[1] == nil)
	// Output: at height 1 alice has 10, and bob is absent: true
}

// A Follower gives each block's changes once, in order, whichever node it has to ask.
func ExampleFollower() {
	url, genesis, stop := startChain()
	defer stop()

	c := client.New(url)
	defer c.Close()
	follower := client.Follower{Nodes: []*client.Client{c}, Applied: []chain.Ref{genesis.Block().Header.Ref()}}
	defer follower.Close()
	event, err := follower.Next(context.Background())
	check(err)
	for _, change := range event.Changes {
		fmt.Printf("%s block %d: %s = %s\n", event.Type, event.Height, []byte(change.Key), []byte(*change.Value))
	}
	// Output: apply block 1: alice = 10
}

// startChain stands for a running network: a node with one block, which gives alice 10.
func startChain() (url string, genesis *chain.Genesis, stop func()) {
	public, key, err := ed25519.GenerateKey(nil)
	check(err)
	finality, _, err := ed25519.GenerateKey(nil)
	check(err)
	genesis = &chain.Genesis{ChainID: 7, Sequencers: []chain.Sequencer{{PublicKey: chain.Bytes(public)}}, FinalityKey: chain.Bytes(finality)}
	dir, err := os.MkdirTemp("", "tessel")
	check(err)
	n, err := node.Start(node.Config{
		Genesis: genesis, DataDir: dir, RPC: "127.0.0.1:0",
		Listen: "/ip4/127.0.0.1/udp/0/quic-v1", AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
	})
	check(err)
	heads := n.Heads()

	diff := chain.NewDiff([]chain.Write{{Key: []byte("alice"), Value: []byte("10")}})
	root := proof.Root(map[string][]byte{"alice": []byte("10")})
	sealed, err := seal.Sequencer{Key: key}.Seal(seal.Draft{
		Parent: genesis.Block().Header, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: root, Challenge: n.Status().Challenge})
	check(err)
	check(sealed.SubmitTo(context.Background(), n))
	_, err = heads.Next(context.Background())
	check(err)
	return n.RPCURL(), genesis, func() { check(errors.Join(n.Close(), os.RemoveAll(dir))) }
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
