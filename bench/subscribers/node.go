package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/bench/rig"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/seal"
)

var network = refchain.NewNetwork(1)

// node is a process with no peer, to which the benchmark is the signer.
type node struct {
	*options
	dir    string
	cmd    *exec.Cmd
	signer *client.Client
	head   *block
}

func (n *node) rpcAddress() string { return fmt.Sprintf("127.0.0.1:%d", n.Port) }

func (n *node) start(ctx context.Context) error {
	genesisFile, submit := filepath.Join(n.dir, "genesis.json"), fmt.Sprintf("127.0.0.1:%d", n.Port+1)
	genesis, err := json.Marshal(network.Genesis)
	if err := errors.Join(err, os.WriteFile(genesisFile, genesis, 0o644)); err != nil {
		return err
	}
	n.cmd = rig.Child(n.Command[0], slices.Concat(n.Command[1:], []string{
		"node", "--genesis", genesisFile, "--datadir", n.dir, "--rpc", n.rpcAddress(), "--submit", submit, "--memory", n.Memory, "--history", "all",
		"--listen", fmt.Sprintf("/ip4/127.0.0.1/udp/%d/quic-v1", n.Port+2), "--allow-net", "127.0.0.0/8", "--log-level", "error",
	})...)
	n.signer = client.New(submit)
	if err := n.cmd.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return n.await(ctx, func(api.Status) bool { return true })
}

func (n *node) kill() { _, _ = n.cmd.Process.Kill(), n.cmd.Wait() }

func (n *node) cpu() time.Duration     { return rig.CPU(n.cmd.Process.Pid) }
func (n *node) peakResidentBytes() int { return rig.PeakResidentBytes(n.cmd.Process.Pid) }

func (n *node) await(ctx context.Context, done func(api.Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	for ; ; time.Sleep(2 * time.Millisecond) {
		if status, err := n.signer.Status(ctx); ctx.Err() != nil || err == nil && done(status) {
			return ctx.Err()
		}
	}
}

// extend signs and submits blocks, and waits until the node answers at the last.
func (n *node) extend(ctx context.Context, blocks []*block) error {
	for i, b := range blocks {
		draft := seal.Draft{Parent: network.Genesis.Block().Header, Body: chain.NewBody(nil, b.diff), Diff: b.diff, StateRoot: b.root, AddWeight: b.weight, Uncoded: true}
		if b.parent != nil {
			draft.Parent = b.parent.header
		}
		if i == len(blocks)-1 {
			if err := n.await(ctx, func(s api.Status) bool { draft.Challenge = s.Challenge; return true }); err != nil {
				return err
			}
		}
		sealed, err := seal.Sequencer{Key: network.SequencerKey}.Seal(draft)
		if err == nil {
			err = n.signer.SubmitBlock(ctx, &chain.Block{Header: sealed.Header, Body: draft.Body, Diff: b.diff})
		}
		if err != nil {
			return err
		}
		b.header, b.diff, n.head = sealed.Header, nil, b
	}
	err := n.await(ctx, func(s api.Status) bool { return s.Head == n.head.header.Ref() && s.State == api.Live })
	n.head.headAt = time.Now()
	return err
}

func (n *node) extendAtIntervals(ctx context.Context, blocks []*block) (err error) {
	ticks := time.Tick(n.Interval)
	for i := 0; i < len(blocks) && err == nil; i++ {
		<-ticks
		err = n.extend(ctx, blocks[i:i+1])
	}
	return err
}

// probeEvery so long a query is due, and is timed from then.
const probeEvery = 2 * time.Millisecond

// probe asks for keys until stop is called, which words the result.
func (n *node) probe(ctx context.Context, w workload) (stop func() string) {
	probing, cancel := context.WithCancel(ctx)
	var (
		all    sync.WaitGroup
		mu     sync.Mutex
		times  []time.Duration
		failed int
	)
	node, random := client.New(n.rpcAddress()), rand.New(rand.NewPCG(n.Seed, 1))
	all.Go(func() {
		for due := time.Now(); probing.Err() == nil; due = due.Add(probeEvery) {
			time.Sleep(time.Until(due))
			due, query := due, api.Query{Keys: []chain.Bytes{w.popularKey(random)}}
			all.Go(func() {
				_, err := node.State(ctx, query)
				mu.Lock()
				defer mu.Unlock()
				if times = append(times, time.Since(due)); err != nil {
					failed++
				}
			})
		}
	})
	return func() string {
		cancel()
		all.Wait()
		node.Close()
		return fmt.Sprintf("queries=%d failed=%d query_ms=%s", len(times), failed, quantiles(times))
	}
}

// profile takes one, if that was asked for.
func (n *node) profile(ctx context.Context) <-chan error {
	done := make(chan error, 1)
	if n.Profile == "" {
		close(done)
		return done
	}
	admin := http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(n.dir, "admin.sock"))
	}}}
	go func() {
		reply, err := admin.Get("http://localhost/debug/pprof/profile?seconds=5")
		if err == nil {
			defer reply.Body.Close()
			profile, readErr := io.ReadAll(reply.Body)
			err = errors.Join(readErr, os.WriteFile(n.Profile, profile, 0o644))
		}
		done <- err
	}()
	return done
}
