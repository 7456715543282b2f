// Command user calls the public packages as a user's program would, for the scenarios of packages.py,
// and is the QUIC peer of bad_signer.py.
// It takes one order a line on its standard input, and prints what came of it. It judges nothing.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"sync"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// order has the fields of every kind of order.
type order struct {
	Op    string
	Nodes []string

	Journal, Dir              string
	Stream, Isolated, Abandon bool
	Drafts                    []draft
	Header, Data              chain.Bytes
	Height                    uint64
	Adopt                     chain.Hash

	Filter api.Filter

	Listen, RPC, Forbidden string
	History                uint64
}

type reply map[string]any

var printing sync.Mutex

func say(r reply, err error) {
	printing.Lock()
	defer printing.Unlock()
	if err != nil {
		r["error"] = err.Error()
	}
	if err := json.NewEncoder(os.Stdout).Encode(r); err != nil {
		log.Fatal(err)
	}
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: user signer|reader|embedder|accomplice GENESIS KEY")
	}
	text, err := os.ReadFile(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	genesis, err := chain.ParseGenesis(text)
	if err != nil {
		log.Fatal(err)
	}
	obey := map[string]func(context.Context, order, reply) error{
		"signer":     (&signer{genesis: genesis, keyFile: os.Args[3]}).obey,
		"reader":     reader{genesis}.obey,
		"embedder":   (&embedder{genesis: genesis}).obey,
		"accomplice": accomplice{genesis.Block().Header.Hash(), map[string]*peer{}}.obey,
	}[os.Args[1]]
	for orders := json.NewDecoder(os.Stdin); ; {
		var o order
		if err := orders.Decode(&o); err != nil {
			log.Fatal(err)
		}
		r := reply{"op": o.Op}
		say(r, obey(context.Background(), o, r))
	}
}

func unknown(o order) error { return fmt.Errorf("no such order: %q", o.Op) }

func orNull(values [][]byte) (out []*chain.Bytes) {
	for _, value := range values {
		out = append(out, api.OrNull(value))
	}
	return out
}
