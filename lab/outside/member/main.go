// Command member is one signer of a group, written as a user would from the docs, for group.py.
// It takes one order a line on its standard input, and prints what it does and is told. It judges nothing.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"log/slog"
	random "math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/sequencer/group"
)

// settings are the only argument, in JSON.
type settings struct {
	Name, Genesis, SigningKey, MemberKey, Node, Dir string
	Keys                                            string // a directory
	Members                                         []group.Member
	Stream                                          bool
	IntervalMs, Bytes                               int
}

// order is carried out by a leader, in place of its next block.
type order struct {
	Op string
	N  int
}

type event map[string]any

var own settings

func note(kind string, e event) {
	var now syscall.Timeval // which is right even where time.Now is built to be wrong
	must(0, syscall.Gettimeofday(&now))
	e["e"], e["who"], e["t"] = kind, own.Name, float64(now.Nano())/1e9
	must(0, json.NewEncoder(os.Stdout).Encode(e))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal("the member exits: ", err)
	}
	return value
}

// watchedNode notes each header before it leaves the group.
type watchedNode struct{ *client.Client }

func (n watchedNode) SubmitBlock(ctx context.Context, b *chain.Block) error {
	note("out", event{"header": chain.Bytes(b.Header.Encode())})
	return n.Client.SubmitBlock(ctx, b)
}

func (n watchedNode) SubmitHeader(ctx context.Context, h *chain.Header) error {
	note("out", event{"header": chain.Bytes(h.Encode())})
	return n.Client.SubmitHeader(ctx, h)
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: member SETTINGS")
	}
	must(0, json.Unmarshal([]byte(os.Args[1]), &own))
	log.SetFlags(log.Lmicroseconds)
	ctx, genesis := context.Background(), must(chain.ParseGenesis(must(os.ReadFile(own.Genesis))))
	g := must(group.Open(group.Config{Genesis: genesis, Dir: own.Dir + "/group", Key: must(seal.ReadKey(own.MemberKey)), Members: own.Members}))
	e := openEngine(own.Dir + "/engine")
	s := must(sequencer.Open(ctx, sequencer.Config{Genesis: genesis, Key: must(seal.ReadKey(own.SigningKey)), Node: watchedNode{client.New(own.Node)},
		Keys: seal.KeysIn(own.Keys), Group: g, Engine: e, Log: slog.Default(), Dir: own.Dir + "/state", Stream: own.Stream}))
	orders := make(chan order, 100)
	go func() {
		for lines := json.NewDecoder(os.Stdin); ; {
			var o order
			must(0, lines.Decode(&o))
			orders <- o
		}
	}()
	for {
		must(0, s.Lead(ctx))
		select {
		case o := <-orders:
			obey(ctx, s, e, o)
		default:
			build(ctx, s, e, nil)
		}
	}
}

func obey(ctx context.Context, s *sequencer.Sequencer, e *engine, o order) {
	switch o.Op {
	case "unwind", "unwind-to":
		if o.Op == "unwind-to" {
			o.N = int(e.head.header().Height) - o.N
		}
		if to := e.ancestor(o.N); to != nil {
			id := rand.Text()
			note("unwind", event{"id": id, "to": to.Hash()})
			err := s.Unwind(to)
			note("outcome", outcome(id, err == nil, err))
		}
	case "pass":
		log.Println("passing the lead:", s.PassLead(ctx))
	case "idle":
		for began := time.Now(); time.Since(began) < time.Duration(o.N)*time.Second; time.Sleep(50 * time.Millisecond) {
			must(0, s.Lead(ctx))
		}
	case "fail":
		e.failsUntil = time.Now().Add(time.Duration(o.N) * time.Second)
	case "forbidden": // by the nodes' rule, which this signer does not run
		build(ctx, s, e, pairs{"forbidden": "1"})
	case "forget":
		e.forget(o.N)
	}
}

func build(ctx context.Context, s *sequencer.Sequencer, e *engine, extra pairs) {
	id, interval := rand.Text(), time.Duration(own.IntervalMs)*time.Millisecond
	block := s.Begin(ctx, time.Now().Add(interval))
	writes := e.execute(id, extra)
	note("begin", event{"id": id, "parent": s.Head().Hash(), "writes": writes})
	for key, value := range writes {
		transaction := make([]byte, 1+random.N(own.Bytes/len(writes)))
		rand.Read(transaction)
		must(0, block.Append(transaction, chain.Write{Key: []byte(key), Value: []byte(value)}))
		time.Sleep(interval / time.Duration(len(writes)))
	}
	ended := func(sealed *seal.Sealed, err error) {
		result := outcome(id, sealed != nil, err)
		if sealed != nil {
			result["header"] = chain.Bytes(sealed.Header.Encode())
		}
		note("outcome", result)
	}
	if extra == nil && random.N(50) == 0 {
		note("outcome", event{"id": id, "outcome": "abandoned"}) // by the next Lead
	} else if s.Head().Height/16%2 == 0 {
		ended(block.Seal(ctx))
	} else if p, err := block.Propose(ctx); err != nil {
		ended(nil, err)
	} else {
		go func() { ended(p.Wait(ctx)) }()
	}
}

func outcome(id string, committed bool, err error) event {
	result := event{"id": id, "outcome": "rejected", "error": fmt.Sprint(err)}
	if committed {
		result["outcome"] = "confirmed"
	} else if errors.Is(err, sequencer.ErrUndecided) {
		result["outcome"] = "unknown"
	}
	return result
}
