// Command embed runs a node inside a program of its own: it adds a validity
// rule, and follows a key with no RPC in between. With a devnet running:
//
//	go run ./examples/embed devnet/genesis.json "$(jq -r '.bootstrap[0]' devnet/devnet.json)" hello
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/node"
)

// reservedKey is a rule of this program's own. It refuses a block that writes the key.
type reservedKey string

func (key reservedKey) Check(b *chain.Block) error {
	for write := range b.Diff.Writes() {
		if string(write.Key) == string(key) {
			return fmt.Errorf("it writes the reserved key %q", key)
		}
	}
	return nil
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: embed GENESIS BOOTSTRAP KEY")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, genesisFile, bootstrap, key string) error {
	text, err := os.ReadFile(genesisFile)
	if err != nil {
		return err
	}
	genesis, err := chain.ParseGenesis(text)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "tessel")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	n, err := node.Start(node.Config{
		Genesis:   genesis,
		DataDir:   dir,
		Bootstrap: []string{bootstrap},
		Rule:      reservedKey("reserved"),
		// These two keep the example on this machine.
		Listen:   "/ip4/127.0.0.1/udp/0/quic-v1",
		AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
	})
	if err != nil {
		return err
	}
	err = follow(ctx, n, []byte(key))
	if ctx.Err() != nil || errors.Is(err, node.ErrStopped) {
		err = nil // Close says why, if it was a failure
	}
	return errors.Join(err, n.Close())
}

// follow prints a key's value once the node is live, and then each change of it.
func follow(ctx context.Context, n *node.Node, key []byte) error {
	final := n.Status().Finalized // first, so that it is not above the block that is read
	head, values, err := n.Get(api.Latest, key)
	for errors.Is(err, api.ErrNotLive) && ctx.Err() == nil {
		fmt.Println(err)
		time.Sleep(time.Second)
		head, values, err = n.Get(api.Latest, key)
	}
	if err != nil {
		return err
	}
	fmt.Printf("at block %s, %s = %q\n", head.Ref(), key, values[0])
	changes, err := n.ResumeChanges(api.Filter{Keys: []chain.Bytes{key}}, final, head.Hash())
	for err == nil {
		var event api.ChangeEvent
		event, err = changes.Next(ctx)
		for _, w := range event.Changes {
			var value []byte // nil if it was deleted
			if w.Value != nil {
				value = *w.Value
			}
			fmt.Printf("%s block %d: %s = %q\n", event.Type, event.Height, key, value)
		}
	}
	return err
}
