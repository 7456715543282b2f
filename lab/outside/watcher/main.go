// Command watcher certifies one block, as a user's watcher would from the docs, for group.py. It judges nothing.
// It prints "signing" and waits for a line before its key signs, and then prints what Certify said.
package main

import (
	"bufio"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/group"
)

// settings are the only argument, in JSON.
type settings struct {
	Genesis, Key, Dir, Node, Member string
	Block                           chain.Ref
	Seconds                         int
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal("the watcher exits: ", err)
	}
	return value
}

// heldKey lets the check strike between the settling of a block and its certificate.
type heldKey struct{ crypto.Signer }

func (k heldKey) Sign(r io.Reader, digest []byte, o crypto.SignerOpts) ([]byte, error) {
	fmt.Println("signing")
	must(bufio.NewReader(os.Stdin).ReadString('\n'))
	return k.Signer.Sign(r, digest, o)
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: watcher SETTINGS")
	}
	var own settings
	must(0, json.Unmarshal([]byte(os.Args[1]), &own))
	genesis := must(chain.ParseGenesis(must(os.ReadFile(own.Genesis))))
	watcher := seal.Watcher{Network: genesis.Network(), Key: heldKey{must(seal.ReadKey(own.Key))}, Settler: group.At(own.Member), Dir: own.Dir}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(own.Seconds)*time.Second)
	defer cancel()
	switch err := watcher.Certify(ctx, client.New(own.Node), own.Block); {
	case err == nil:
		fmt.Println("certified")
	case errors.Is(err, api.ErrOutcomeUnknown):
		fmt.Println("unknown:", err)
	default:
		fmt.Println("refused:", err)
	}
}
