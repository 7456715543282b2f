package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/proof"
)

var (
	seed   = flag.Uint64("seed", 1, "decides the faults, though not their timing")
	rounds = flag.Int("rounds", 12, "of a fault amid reorgs")
)

// runningMirror is the program, which the test stops and starts.
type runningMirror struct {
	*fleet
	path string
	stop func()

	mu      sync.Mutex
	at      chain.Hash
	events  map[api.ChangeType]int
	retries int
}

func (m *runningMirror) start() {
	ctx, cancel := context.WithCancel(context.Background())
	follower := &client.Follower{Nodes: []*client.Client{client.New(m.balancer)}, Silence: 2 * time.Second, Retrying: func(error) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.retries++
	}}
	var running sync.WaitGroup
	running.Go(func() {
		err := mirror(ctx, m.path, follower, m.committed)
		if !errors.Is(err, context.Canceled) {
			m.Errorf("the mirror failed: %v", err)
		}
	})
	m.stop = func() {
		cancel()
		running.Wait()
	}
}

func (m *runningMirror) committed(event api.ChangeEvent) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.events[event.Type]++
	m.at = event.Hash
	if event.Type == api.Undo {
		m.at = event.Parent
	}
}

// compare pauses the chain, stops the mirror at its head, and compares it with a replay
// of the sequencer's blocks and with the signed root.
func (m *runningMirror) compare() {
	var head chain.Ref
	m.check(m.sequencer.Call(m.Context(), "dev_pause", nil, &head))
	m.await("the mirror to reach the head", func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.at == head.Hash
	})
	m.stop()
	m.await("the sequencer's node", func() bool { return m.tip() == head.Height })
	replayed := map[string][]byte{}
	var root chain.Hash
	for height := range head.Height {
		block, err := m.sequencer.Block(m.Context(), api.AtHeight(height+1))
		m.check(err)
		root = block.Header.StateRoot
		for w := range block.Diff.Writes() {
			delete(replayed, string(w.Key))
			if w.Value != nil {
				replayed[string(w.Key)] = w.Value
			}
		}
	}
	mirrored := m.read()
	if !maps.EqualFunc(mirrored, replayed, bytes.Equal) || proof.Root(mirrored) != root {
		m.Fatalf("at block %s the mirror's %d keys differ from the replay's %d", head, len(mirrored), len(replayed))
	}
	m.check(m.sequencer.Call(m.Context(), "dev_resume", nil, nil))
}

func (m *runningMirror) read() map[string][]byte {
	db, err := open(m.path)
	m.check(err)
	defer db.Close()
	rows, err := db.Query(`select key, value from state`)
	m.check(err)
	state := map[string][]byte{}
	for rows.Next() {
		var key, value []byte
		m.check(rows.Scan(&key, &value))
		state[string(key)] = value
	}
	m.check(rows.Err())
	return state
}

// readForwards queries through the balancer, each time with the height last seen.
func (f *fleet) readForwards(ctx context.Context, answers, refusals *atomic.Int64) {
	balancer := client.New(f.balancer)
	defer balancer.Close()
	for seen := uint64(0); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		query := api.Query{Keys: []chain.Bytes{{1}}, MinHeight: seen}
		asking, cancel := context.WithTimeout(ctx, 2*time.Second)
		answer, err := balancer.State(asking, query)
		if errors.Is(err, api.ErrNotLive) { // nginx does not know which node is starting
			answer, err = balancer.State(asking, query)
		}
		cancel()
		if err != nil {
			refusals.Add(1)
			continue
		}
		if answer.Height < seen {
			f.Errorf("a client that had seen block %d was answered at %d", seen, answer.Height)
			return
		}
		answers.Add(1)
		seen = answer.Height
	}
}

// strike has one node away while the chain reorganises.
func (f *fleet) strike(random *rand.Rand, round int) {
	node := round % len(f.nodes) // so the mirror's own is among the first three
	reorgAndGrow := func() {
		f.reorg(1 + random.IntN(finalityLag))
		f.awaitBlocks(1 + random.Uint64N(3))
	}
	reorgAndGrow()
	f.reorg(1 + random.IntN(finalityLag))
	if round%4 == 3 {
		f.signal(node, syscall.SIGSTOP)
		defer f.signal(node, syscall.SIGCONT)
		reorgAndGrow()
		f.awaitBlocks(10) // longer than a client's patience
		return
	}
	f.kill(node)
	reorgAndGrow()
	if round%4 == 2 { // all but its identity, which is the others' bootstrap address
		f.check(os.RemoveAll(filepath.Join(f.nodes[node].Datadir, "blocks")))
		f.check(os.RemoveAll(filepath.Join(f.nodes[node].Datadir, "state")))
	}
	f.restart(node)
}

func TestBehindNginxAMirrorStaysExactAndNoReaderGoesBackWhileNodesFailAmidReorgs(t *testing.T) {
	f := startFleet(t)
	f.awaitBlocks(finalityLag)
	m := &runningMirror{fleet: f, path: filepath.Join(f.dir, "mirror.db"), events: map[api.ChangeType]int{}}
	m.start()
	defer func() { m.stop() }()

	ctx, stopReaders := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopReaders()
	var answers, refusals atomic.Int64
	for range 4 {
		readers.Go(func() { f.readForwards(ctx, &answers, &refusals) })
	}

	random := rand.New(rand.NewPCG(*seed, 0))
	for round := range *rounds {
		f.strike(random, round)
		if round%3 == 2 { // the mirror is away too, while its newest blocks are removed
			m.compare()
			f.reorg(1 + random.IntN(finalityLag))
			f.awaitBlocks(2)
			m.start()
		}
	}
	m.compare()
	t.Logf("events %v, %d reconnections; %d answers, %d refusals", m.events, m.retries, answers.Load(), refusals.Load())
	if m.events[api.Undo] == 0 || m.events[client.Rewind] == 0 || m.retries == 0 || answers.Load() < 10*refusals.Load() {
		t.Error("the run did not reach every case, or too few queries were answered")
	}
}
