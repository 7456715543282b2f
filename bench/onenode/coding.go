package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
)

// codingCommand times the steps of a block's way that a node does not report.
// Each follows a pause, as at the tip, where it takes longer than in a loop.
type codingCommand struct {
	Blocks int `default:"15"`
}

func (c *codingCommand) Run() error {
	alone, err := node.Start(seams.With(node.Config{Genesis: network.Genesis, DataDir: "/data", Submit: "127.0.0.1:0",
		Listen: "/ip4/127.0.0.1/udp/0/quic-v1", AllowNet: []netip.Prefix{loopback}}, seams.Seams{FS: vfs.NewMem()}))
	if err != nil {
		return err
	}
	defer alone.Close()
	timed := func(times *[]time.Duration, f func()) {
		time.Sleep(referenceInterval / 10)
		start := time.Now()
		f()
		*times = append(*times, time.Since(start))
	}
	var handing, encoding, decoding []time.Duration
	rpc, workload := client.New(alone.SubmitURL()), refchain.New(1, refchain.Reference)
	for range c.Blocks {
		// A hand-over ends before the root is checked, so any root will do.
		draft := seal.Draft{Parent: network.Genesis.Block().Header}
		draft.Body, draft.Diff = workload.Next(refchain.Full)
		b, err := seal.Sequencer{Key: network.SequencerKey}.Seal(draft)
		if err != nil {
			return err
		}
		var encodeErr, decodeErr error
		timed(&handing, func() { err = b.SubmitTo(context.Background(), rpc) })
		timed(&encoding, func() {
			for _, s := range b.Segments {
				_, err := segment.Decode(s.Encode()) // which works out its chunks, as the sequencer's node does
				encodeErr = errors.Join(encodeErr, err)
			}
		})
		received := receive(b.Segments)
		timed(&decoding, func() { decodeErr = rebuild(b.Header, received) })
		if err := errors.Join(err, encodeErr, decodeErr); err != nil {
			return err
		}
	}
	fmt.Printf("coding hand_over=%s encode=%s decode=%s\n", quantiles(handing), quantiles(encoding), quantiles(decoding))
	return nil
}

// receive picks at random just enough encoded chunks of each segment.
func receive(segments []*segment.Segment) [][][]byte {
	received := make([][][]byte, len(segments))
	for i, s := range segments {
		for _, stripe := range rand.Perm(segment.Chunks)[:segment.Needed] {
			received[i] = append(received[i], s.Chunk(stripe).Encode())
		}
	}
	return received
}

// rebuild checks the chunks' proofs, and makes the block of them.
func rebuild(h *chain.Header, received [][][]byte) error {
	var segments []*segment.Segment
	for _, chunks := range received {
		var held [segment.Chunks]*segment.Chunk
		var manifest *segment.Manifest
		for _, encoded := range chunks {
			c, err := segment.DecodeChunk(encoded)
			if err != nil {
				return err
			}
			held[c.Stripe()], manifest = c, c.Manifest
		}
		s, err := segment.Rebuild(manifest, &held)
		if err != nil {
			return err
		}
		segments = append(segments, s)
	}
	_, err := segment.Assemble(h, segments)
	return err
}
