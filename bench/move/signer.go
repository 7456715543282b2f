package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

const (
	writesPerBlock = 1000
	interval       = 200 * time.Millisecond
	finalityLag    = 5
	quietBlocks    = 50
	saveRounds     = 5
)

var changedValue = []byte("changed")

// sign opens a sequencer on the first node, and makes some blocks.
func sign(ctx context.Context) {
	genesis, key, node, began := readGenesis(), must(seal.ReadKey(in("key"))), client.New(submitPort(1)), time.Now()
	s := must(sequencer.Open(ctx, sequencer.Config{Genesis: genesis, Key: key, Node: node, Dir: in("sequencer"), Journal: in("journal"), AllowIsolated: true}))
	defer s.Close()
	fmt.Printf("the sequencer opened in %.0f s\n", time.Since(began).Seconds())
	watcher := seal.Watcher{Network: genesis.Network(), Key: key, Settler: s, Dir: in("watcher")}
	var unsettled []chain.Ref
	// makeBlock returns the time from the header's signing until the node has the block as its head.
	makeBlock := func() time.Duration {
		next := time.After(interval)
		block := s.Begin(ctx, time.Now())
		for i := range uint64(writesPerBlock) {
			w := chain.Write{Key: fmt.Append(nil, "new", rand.Uint64()), Value: changedValue}
			if s.Head().Height == height {
				w.Key, _ = pair(i, nil)
			}
			check(block.Append([]byte{1}, w))
		}
		h := must(block.Seal(ctx)).Header
		for must(node.Status(ctx)).Head != h.Ref() {
			time.Sleep(time.Millisecond)
		}
		lag := time.Since(time.UnixMilli(int64(h.TimeMs)))
		if unsettled = append(unsettled, h.Ref()); len(unsettled) > finalityLag {
			check(watcher.Certify(ctx, node, unsettled[0]))
			s.Finalize(unsettled[0].Height)
			unsettled = unsettled[1:]
		}
		<-next
		return lag
	}
	all := map[string][]time.Duration{}
	measure := func(when string, goOn func(blocks int) bool) {
		var lags []time.Duration
		for len(lags) == 0 || goOn(len(lags)) {
			lags = append(lags, makeBlock().Round(time.Millisecond))
		}
		printLags(when, lags)
		all[when] = append(all[when], lags...)
	}
	for range saveRounds {
		measure("alone", func(blocks int) bool { return blocks < quietBlocks })
		if !*saves {
			break
		}
		save, saved := newStep(ctx, "save", *tessel, "snapshot", "save", "--datadir", in("node1"), in("saved")), make(chan struct{}, 1)
		check(save.Start())
		go func() {
			save.end()
			saved <- struct{}{}
		}()
		measure("beside a save", func(int) bool { return len(saved) == 0 })
		check(os.Remove(in("saved")))
	}
	if *saves {
		for when, lags := range all {
			printLags(when+", in all", lags)
		}
	}
	if must(node.Status(ctx)).State != api.Live {
		panic("the node is not live")
	}
}

func printLags(when string, lags []time.Duration) {
	slices.Sort(lags)
	fmt.Printf("lag of %d blocks %s: median %s, p90 %s, worst %s\n", len(lags), when, lags[len(lags)/2], lags[len(lags)*9/10], lags[len(lags)-1])
}
