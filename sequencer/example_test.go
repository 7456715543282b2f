package sequencer_test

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
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/sequencer"
)

// A sequencer abandons one block and streams another to its node.
func Example() {
	check := func(err error) {
		if err != nil {
			log.Fatal(err)
		}
	}
	ctx := context.Background()
	public, key, err := ed25519.GenerateKey(nil)
	check(err)
	finality, _, err := ed25519.GenerateKey(nil)
	check(err)
	genesis := &chain.Genesis{
		ChainID:     7,
		Sequencers:  []chain.Sequencer{{PublicKey: chain.Bytes(public)}},
		FinalityKey: chain.Bytes(finality),
	}

	// The sequencer's node is usually another process: tessel node --submit HOST:PORT.
	dir, err := os.MkdirTemp("", "tessel")
	check(err)
	defer os.RemoveAll(dir)
	own, err := node.Start(node.Config{
		Genesis:         genesis,
		DataDir:         dir,
		Submit:          "127.0.0.1:0",
		Listen:          "/ip4/127.0.0.1/udp/0/quic-v1",
		AllowNet:        []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		AllowStaleStart: true,
	})
	check(err)
	defer own.Close()
	rpc := client.New(own.SubmitURL())
	defer rpc.Close()

	s, err := sequencer.Open(ctx, sequencer.Config{Genesis: genesis, Key: key, Node: rpc, Journal: filepath.Join(dir, "journal"), Stream: true})
	check(err)
	defer s.Close()

	alice := []byte("alice")
	sealBy := time.Now().Add(2 * time.Second)
	block := s.Begin(ctx, sealBy)
	check(block.Append([]byte("mint 100"), chain.Write{Key: alice, Value: []byte("100")}))
	block.Abandon()

	block = s.Begin(ctx, sealBy)
	check(block.Append([]byte("mint 10"), chain.Write{Key: alice, Value: []byte("10")}))
	check(block.Append([]byte("burn 3"), chain.Write{Key: alice, Value: []byte("7")}))
	sealed, err := block.Seal(ctx)
	check(err)

	// The node answers once it has saved the block and checked its root.
	for own.Status().Head != sealed.Header.Ref() {
		time.Sleep(time.Millisecond)
	}
	head, values, err := own.Get(api.Latest, alice)
	check(err)
	fmt.Printf("at height %d alice has %s\n", head.Height, values[0])
	// Output: at height 1 alice has 7
}
