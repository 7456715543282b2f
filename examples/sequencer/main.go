// Command sequencer is the least that it takes to drive a chain of one's own.
// Every two seconds it seals a block that writes the time under the key "time",
// and plays the settlement watcher too. docs/launching.md walks through it.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// settlement is how many blocks we pretend that the parent chain takes.
const settlement = 5

var (
	submit       = flag.String("submit", "127.0.0.1:7342", "the --submit port of the sequencer's own node")
	sequencerKey = flag.String("sequencer", "sequencer.key", "the key that signs blocks")
	finalityKey  = flag.String("finality", "finality.key", "the key that signs finality")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	blockKey, err1 := seal.ReadKey(*sequencerKey)
	finalKey, err2 := seal.ReadKey(*finalityKey)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	node := client.New(*submit)
	head, err := node.Header(ctx, api.Latest)
	if err != nil {
		return err
	}
	sequencer, watcher := seal.Sequencer{Key: blockKey}, seal.Watcher{Network: head.Child().Network, Key: finalKey}

	var unsettled []chain.Ref
	for tick := time.Tick(2 * time.Second); ; {
		block, err := sequencer.Seal(execute(head))
		if err != nil {
			return err
		}
		if err := block.SubmitTo(ctx, node); err != nil {
			return err
		}
		head = block.Header
		log.Println("sealed block", head.Ref())

		if unsettled = append(unsettled, head.Ref()); len(unsettled) > settlement {
			certificate, err := watcher.Finalize(unsettled[0])
			if err != nil {
				return err
			}
			if err := node.SubmitCertificate(ctx, certificate); err != nil {
				return err
			}
			unsettled = unsettled[1:]
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
	}
}

// execute stands for a rollup's execution engine, which orders transactions,
// runs them, and knows the diff and the state root that result.
func execute(parent *chain.Header) seal.Draft {
	now := []byte(time.Now().UTC().Format(time.RFC3339))
	diff := chain.NewDiff([]chain.Write{{Key: []byte("time"), Value: now}})
	return seal.Draft{
		Parent:    parent,
		Body:      chain.NewBody([][]byte{[]byte("tick")}, diff),
		Diff:      diff,
		StateRoot: proof.Root(map[string][]byte{"time": now}),
	}
}
