package intruder

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// Each of these goes on until the connection ends.

// every sends what next returns, at a pace that keeps the peer within the limit of
// 1,000 messages a second.
func (c *Conn) every(gap time.Duration, next func(id uint64) []wire.Message) {
	ticker := time.NewTicker(gap)
	defer ticker.Stop()
	for id := uint64(1); ; id++ {
		var frames []byte
		for _, m := range next(id) {
			frames = append(frames, Frame(m)...)
		}
		c.Write(wire.Control, frames) // a failure ends the connection too
		select {
		case <-ticker.C:
		case <-c.Done():
			return
		}
	}
}

func randomChunk(id uint64) wire.Message {
	const prefixBits = 2
	return &wire.GetSnapshot{ID: id, Path: rand.Uint64() >> (64 - prefixBits) << (64 - prefixBits), Len: prefixBits}
}

// CancelSnapshots asks for chunks of state, and cancels each as it is being read.
func (c *Conn) CancelSnapshots() {
	c.every(5*time.Millisecond, func(id uint64) []wire.Message {
		return []wire.Message{randomChunk(id), &wire.Cancel{ID: id}}
	})
}

// Download asks for a chunk of state every so often. With Deaf set, it takes none.
func (c *Conn) Download(gap time.Duration) {
	c.every(gap, func(id uint64) []wire.Message { return []wire.Message{randomChunk(id)} })
}

// Scatter asks for nothing of many blocks, which are far apart on disk.
func (c *Conn) Scatter(blocks []chain.Ref) {
	wants := make([]wire.Want, wire.MaxWants)
	for i := range wants {
		wants[i].Block = blocks[rand.N(len(blocks))]
	}
	c.every(250*time.Millisecond, func(id uint64) []wire.Message {
		return []wire.Message{&wire.GetPayloads{ID: id, Wants: wants, Insist: true}}
	})
}

// Chatter sends 900 small requests a second, each of which needs an answer.
func (c *Conn) Chatter() {
	c.every(100*time.Millisecond, func(id uint64) (batch []wire.Message) {
		for range 30 {
			batch = append(batch, &wire.GetHeaders{ID: id, First: 1 << 40, Count: 1}, &wire.GetHolders{ID: id}, &wire.Status{Poll: true})
		}
		return batch
	})
}

// Dangle sends most of the largest answer, and never the rest.
func (c *Conn) Dangle() {
	size := wire.KindPayloads.Spec().MaxBytes
	begun := append(binary.AppendUvarint(nil, uint64(size)), byte(wire.KindPayloads))
	c.Write(wire.Bulk, append(begun, make([]byte, size-2)...))
	<-c.Done()
}

// Requeue takes no answers, so that its requests wait. It then sends and cancels 450
// a second, each of which makes the server look for a peer to serve.
func (c *Conn) Requeue(block chain.Ref) {
	c.Deaf.Store(true)
	c.every(100*time.Millisecond, func(count uint64) (batch []wire.Message) {
		for id := count * 45; id < (count+1)*45; id++ {
			batch = append(batch, &wire.GetPayloads{ID: id, Wants: []wire.Want{{Block: block, Body: true}}}, &wire.Cancel{ID: id - 1})
		}
		return batch
	})
}
