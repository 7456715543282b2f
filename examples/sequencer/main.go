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
	"path/filepath"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// settlement is how many blocks we pretend that the parent chain takes.
const settlement = 5

var (
	submit      = flag.String("submit", "127.0.0.1:7342", "the --submit port of the sequencer's own node")
	genesisFile = flag.String("genesis", "genesis.json", "the chain's genesis file")
	// Streaming cut the lag of full blocks at p99 from 345 ms to 161, on 100 real machines. It is
	// off because it costs copies and CPU. Turn it on for large blocks. See
	// sequencer.Config.Stream and journal/streaming.md.
	stream  = flag.Bool("stream", false, "publish transactions while their block is being built")
	journal = flag.String("journal", "sequencer-journal", "a directory that keeps signed blocks, so that none is lost or gets a rival; the last certificate is kept beside it, in DIR-finality")
	state   = flag.String("state", "", "a directory for the state; without one it is in memory, and is built again at every start")
	// This lets a chain go on that has one node; there is no gain to measure. It is off because
	// such a node cannot know of another signer's blocks. Turn it on only while no other signer
	// can have run. See journal/bugs/B722-signing-on-an-isolated-node.md.
	allowIsolated = flag.Bool("allow-isolated", false, "sign even if the node hears no peer, or too few of its pins (AllowIsolated)")
	overrule      = flag.String("overrule", "", "the hash of a block at which the sequencer has stopped, and that it is to go on without")
	adopt         = flag.String("adopt", "", "the hash of a block at which the sequencer has stopped, and that is your own; it goes on from there")
	sequencerKey  = flag.String("sequencer", "sequencer.key", "the key that signs blocks")
	moreKeys      = flag.String("keys", "keys", "a directory for the keys that a rules record brings in; it is read when one is needed")
	finalityKey   = flag.String("finality", "finality.key", "the key that signs finality")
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
	text, err3 := os.ReadFile(*genesisFile)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	genesis, err := chain.ParseGenesis(text)
	if err != nil {
		return err
	}
	var overruled, adopted chain.Hash
	for hash, text := range map[*chain.Hash]string{&overruled: *overrule, &adopted: *adopt} {
		if err := hash.UnmarshalText([]byte(text)); text != "" && err != nil {
			return err
		}
	}
	node := client.New(*submit)
	s, err := sequencer.Open(ctx, sequencer.Config{Genesis: genesis, Key: blockKey, Keys: seal.KeysIn(*moreKeys), Node: node, Stream: *stream, Journal: *journal, Dir: *state,
		AllowIsolated: *allowIsolated, Overrule: overruled, Adopt: adopted})
	if err != nil {
		return err
	}
	defer s.Close()
	watcher := seal.Watcher{Network: genesis.Network(), Key: finalKey, Keys: seal.KeysIn(*moreKeys), Settler: s, Dir: filepath.Clean(*journal) + "-finality"}

	var unsettled []chain.Ref
	for sealBy := time.Now(); ; sealBy = time.Now().Add(2 * time.Second) {
		block := s.Begin(ctx, sealBy)
		if err := execute(ctx, block, sealBy); err != nil {
			return err
		}
		sealed, err := block.Seal(ctx)
		if err != nil {
			return err
		}
		head := sealed.Header
		log.Println("sealed block", head.Ref())

		unsettled = append(unsettled, head.Ref())
		if len(unsettled) > settlement {
			if err := watcher.Certify(ctx, node, unsettled[0]); err != nil {
				// The next certificate makes this block final too.
				log.Println("finality waits:", err)
			} else {
				s.Finalize(unsettled[0].Height)
			}
			unsettled = unsettled[1:]
		}
	}
}

// execute stands for a rollup's execution engine, which orders transactions,
// runs them, and appends each with the writes that it made, until a deadline.
func execute(ctx context.Context, block *sequencer.Block, until time.Time) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(until)):
	}
	now := []byte(time.Now().UTC().Format(time.RFC3339))
	return block.Append([]byte("tick"), chain.Write{Key: []byte("time"), Value: now})
}
