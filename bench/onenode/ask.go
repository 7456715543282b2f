package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/bench/rig"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/proof"
)

// connections is well above what the rate of queries needs at a millisecond each.
const connections = 100

type askCommand struct {
	URL  string        `arg:""`
	Kind string        `enum:"loaded,plain,proofs" required:""`
	Dir  string        `required:""`
	Rate int           `required:""`
	Keys uint64        `required:""`
	For  time.Duration `required:""`
}

// Run asks at a fixed rate whatever the node does, and times each answer from
// when its query was due, so that a stall counts for every query behind it.
func (c *askCommand) Run() error {
	// Collections of so small a heap would show up as the node's latency.
	debug.SetGCPercent(4000)
	node, workload := client.New(c.URL), refchain.New(1, refchain.Reference)
	workload.Keys = c.Keys
	known, err := readPlan(c.Dir)
	if err != nil {
		return err
	}
	var (
		askers        sync.WaitGroup
		mu            sync.Mutex
		times         []time.Duration
		failed, found int
		wrong         error
	)
	due, start := make(chan time.Time, c.Rate), time.Now()
	for i := range uint64(connections) {
		askers.Go(func() {
			random := rand.New(rand.NewPCG(1, i))
			for at := range due {
				q := workload.Query(random)
				if c.Kind != "loaded" {
					q.Proof = c.Kind == "proofs"
				}
				a, err := node.State(context.Background(), api.Query{Keys: []chain.Bytes{q.Key}, Proof: q.Proof})
				took, fault := time.Since(at), error(nil)
				if err == nil && (q.Proof || random.IntN(checkOneIn) == 0) {
					fault = checkAnswer(known, node, q.Key, a)
				}
				mu.Lock()
				times, wrong = append(times, took), cmp.Or(wrong, fault)
				if err != nil {
					failed++
				} else if a.Values[0] != nil {
					found++
				}
				mu.Unlock()
			}
		})
	}
	for sent := 0; time.Since(start) < c.For; time.Sleep(100 * time.Microsecond) {
		for ; float64(sent) < time.Since(start).Seconds()*float64(c.Rate) && time.Since(start) < c.For; sent++ {
			due <- start.Add(time.Duration(sent) * time.Second / time.Duration(c.Rate))
		}
	}
	close(due)
	askers.Wait()
	fmt.Printf("queries per_s=%.0f failed=%d found_share=%.2f ms=%s\n", float64(len(times))/time.Since(start).Seconds(), failed,
		float64(found)/float64(len(times)), quantiles(times))
	return wrong
}

// checkOneIn plain answers are checked, since that takes the node a proof.
const checkOneIn = 200

// checkAnswer holds an answer to the plan's root for its block.
func checkAnswer(p rig.Plan, node *client.Client, key []byte, a api.Answer) error {
	proved := a
	if a.Proofs == nil {
		var err error
		if proved, err = node.State(context.Background(), api.Query{Keys: []chain.Bytes{key}, Block: api.AtHeight(a.Height), Proof: true}); err != nil {
			return err
		}
	}
	var value []byte
	if a.Values[0] != nil {
		value = *a.Values[0]
	}
	return proof.Verify(p.Roots[a.Height-p.Workload.Height-1], key, value, proved.Proofs[0])
}
