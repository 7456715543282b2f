// Command sign is a rollup's signer, written to the docs of d759740e and built on the packages of either version:
//
//	sign URL DIR
//
// Until SIGTERM it streams five blocks a second, replaces two in every ten, and finalizes 20 behind the head.
// It prints each block that it has signed as a JSON string.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

const (
	interval    = 200 * time.Millisecond
	finalityLag = 20
	keys        = 1000
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Minute) // in case the test has died
	defer cancel()
	stopped, stop := signal.NotifyContext(ctx, syscall.SIGTERM)
	defer stop()
	network, node := refchain.NewNetwork(1), client.New(os.Args[1])
	watcher := seal.Watcher{Network: network.Genesis.Network(), Key: network.FinalityKey}
	s, err := sequencer.Open(ctx, sequencer.Config{
		Genesis: network.Genesis, Key: network.SequencerKey, Node: node, Dir: os.Args[2] + "/state", Journal: os.Args[2] + "/journal", Stream: true,
	})
	check(err)

	headers := []*chain.Header{s.Head()}
	for sinceReorg := 0; stopped.Err() == nil; {
		heaviest := s.Head().Weight
		if sinceReorg == 10 {
			headers, sinceReorg = headers[:len(headers)-2], 0
			check(s.Unwind(headers[len(headers)-1]))
		}
		sealed, err := sealBlock(ctx, s, heaviest+1)
		for sealed == nil && stopped.Err() == nil {
			log.Print(err)
			sealed, err = sealBlock(ctx, s, heaviest+1)
		}
		if sealed == nil {
			break
		}
		check(json.NewEncoder(os.Stdout).Encode(chain.Bytes(api.PackBlock(sealed.Block))))
		headers = append(headers, sealed.Header)
		if err != nil {
			log.Print(err) // the node is being upgraded
			continue
		}
		sinceReorg++
		if i := len(headers) - 1 - finalityLag; i > 0 && sinceReorg == 5 {
			certificate, err := watcher.Finalize(headers[i].Ref())
			check(err)
			if node.SubmitCertificate(ctx, certificate) == nil {
				s.Finalize(headers[i].Height)
			}
		}
	}
	check(s.Close())
}

func sealBlock(ctx context.Context, s *sequencer.Sequencer, weight uint64) (*seal.Sealed, error) {
	due := time.Now().Add(interval)
	b := s.Begin(ctx, due)
	b.AddWeight = weight - s.Head().Weight
	for i := range 200 {
		w := chain.Write{Key: fmt.Append(nil, "key", rand.N(1+rand.N(keys)))} // low keys are busier
		for range i % 5 * 16 {                                                // one write in five is a delete
			w.Value = fmt.Appendf(w.Value, "%08x", rand.Uint32())
		}
		check(b.Append(fmt.Append(nil, "transaction", i), w))
	}
	time.Sleep(time.Until(due))
	return b.Seal(ctx)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
