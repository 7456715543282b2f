package rpc

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

// deepChain takes long over each read, as a node does far below its head in a stall of finality.
type deepChain struct {
	Chain
	takes time.Duration
}

func (c deepChain) State(_ stages.Selector, keys [][]byte, _ bool) (stages.Answer, error) {
	time.Sleep(c.takes)
	return stages.Answer{Header: new(chain.Header), Values: keys, Proofs: [][]byte{make([]byte, chain.MaxValueBytes)}}, nil
}

func (c deepChain) Keep(*chain.Header, stages.Selector) (func([][]byte, bool) (stages.Answer, error), func()) {
	return func(keys [][]byte, prove bool) (stages.Answer, error) { return c.State(stages.Selector{}, keys, prove) }, func() {}
}

// fastChain has finalized a later block by the time that any is asked for by its height.
type fastChain struct{ deepChain }

func (c fastChain) State(at stages.Selector, keys [][]byte, prove bool) (stages.Answer, error) {
	if at.Height != nil {
		return stages.Answer{}, stages.ErrPruned
	}
	return c.deepChain.State(at, keys, prove)
}

func TestFinalityThatMovesDoesNotMakeAQueryBeginAgain(t *testing.T) {
	s := &Server{node: Node{Chain: fastChain{}}}
	found, err := s.readInSteps(t.Context(), api.Query{Block: api.BlockID{Finalized: true}}, make([][]byte, 100), valuesPerStep, &answerMemory{reserved: maxAnswerBytes})
	if err != nil || len(found.Values) != 100 {
		t.Errorf("it read %d values: %v", len(found.Values), err)
	}
}

func TestOneKeyIsProvedHoweverLongThatTakes(t *testing.T) {
	const budget = 400 * time.Millisecond
	s := &Server{node: Node{Chain: deepChain{takes: 2 * budget}}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer jsonrpc.Serve(listener, jsonrpc.Config{Methods: jsonrpc.Methods{"tessel_getState": jsonrpc.Typed(s.getState)}, Workers: 1, Timeout: budget}).Close()
	c := client.New("http://" + listener.Addr().String())
	defer c.Close()
	ask := func(keys ...chain.Bytes) error {
		var answer api.Answer
		return c.Call(t.Context(), "tessel_getState", api.Query{Keys: keys, Block: api.BlockID{Finalized: true}, Proof: true}, &answer)
	}
	if err := ask(chain.Bytes("a"), chain.Bytes("b")); !errors.Is(err, api.ErrLimit) {
		t.Errorf("two keys were not over the budget: %v", err)
	}
	if err := ask(chain.Bytes("a")); err != nil {
		t.Error(err)
	}
}

// damagedChain waits for a patch when it is asked for the key "lost".
type damagedChain struct {
	Chain
	waiting, patched chan struct{}
}

func (c damagedChain) State(at stages.Selector, keys [][]byte, _ bool) (stages.Answer, error) {
	if string(keys[0]) == "lost" {
		at.Idle(func() {
			close(c.waiting)
			<-c.patched
		})
	}
	return stages.Answer{Header: new(chain.Header), Values: keys}, nil
}

func TestACallerWhoWaitsForALostKeyLeavesTheWorkerToOthers(t *testing.T) {
	damaged := damagedChain{waiting: make(chan struct{}), patched: make(chan struct{})}
	s := &Server{node: Node{Chain: damaged}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer jsonrpc.Serve(listener, jsonrpc.Config{Methods: jsonrpc.Methods{"tessel_getState": jsonrpc.Typed(s.getState)}, Workers: 1, Timeout: time.Minute}).Close()
	ask := func(key string) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		c := client.New("http://" + listener.Addr().String())
		defer c.Close()
		return c.Call(ctx, "tessel_getState", api.Query{Keys: []chain.Bytes{chain.Bytes(key)}, Block: api.Finalized}, new(api.Answer))
	}
	lost := make(chan error)
	go func() { lost <- ask("lost") }()
	<-damaged.waiting
	err = ask("sound")
	close(damaged.patched)
	if err := errors.Join(err, <-lost); err != nil {
		t.Error(err)
	}
}
