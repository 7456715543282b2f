// Package batchhash computes the SHA-256 of many short messages at once.
//
// One hash is a chain of dependent steps, which leaves most of a core idle even
// with the SHA instructions. A state tree has thousands of independent ones, so
// on amd64 this package runs two side by side, or sixteen with AVX-512.
// Elsewhere it calls crypto/sha256.
package batchhash

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	lanes = 16

	// maxBlocks covers typical keys and values. Longer messages go one by one.
	maxBlocks    = 3
	paddingBytes = 1 + 8 // at least: the end mark and the length
	pairBytes    = 1 + 32 + 32
)

// Batch collects messages. A digest may be written at any time up to Flush.
// The zero Batch is ready for use.
type Batch struct {
	byBlocks [maxBlocks]queue
	pairs    queue // all of one length, so padded only once
}

// queue is messages that pad to the same number of blocks.
type queue struct {
	messages [lanes][maxBlocks * sha256.BlockSize]byte
	digests  [lanes]*[32]byte
	n        int
}

// Add queues a message, and keeps no reference to it.
func (b *Batch) Add(digest *[32]byte, message []byte) {
	blocks := (len(message) + paddingBytes + sha256.BlockSize - 1) / sha256.BlockSize
	if !sideBySide || blocks > maxBlocks {
		*digest = sha256.Sum256(message)
		return
	}
	q := &b.byBlocks[blocks-1]
	if sixteenAtOnce {
		copyPadded(&q.messages[q.n], message, blocks)
	} else {
		q.pad(copy(q.messages[q.n][:], message), blocks)
	}
	q.push(digest, blocks)
}

// AddPair queues the 65 bytes of a domain and two hashes.
func (b *Batch) AddPair(digest *[32]byte, domain byte, left, right *[32]byte) {
	q := &b.pairs
	message := &q.messages[q.n]
	message[0], *(*[32]byte)(message[1:]), *(*[32]byte)(message[33:]) = domain, *left, *right
	if !sideBySide {
		*digest = sha256.Sum256(message[:pairBytes])
		return
	}
	if message[pairBytes] == 0 {
		q.pad(pairBytes, 2)
	}
	q.push(digest, 2)
}

// Pair names three places in a list of hashes.
type Pair struct{ Digest, Left, Right uint32 }

// SumPairs is AddPair for many, and then Flush. No pair's digest may be another's half. It copies less.
func (b *Batch) SumPairs(hashes [][32]byte, domain byte, pairs []Pair) {
	for ; sixteenAtOnce && len(pairs) >= lanes; pairs = pairs[lanes:] {
		highest := uint32(0)
		for _, p := range pairs[:lanes] {
			highest = max(highest, p.Digest, p.Left, p.Right)
		}
		_ = hashes[highest]
		sumSixteenPairs(&hashes[0], (*[lanes]Pair)(pairs), uint32(domain))
	}
	for _, p := range pairs {
		b.AddPair(&hashes[p.Digest], domain, &hashes[p.Left], &hashes[p.Right])
	}
	b.Flush()
}

// Flush writes every digest that is still owed.
func (b *Batch) Flush() {
	for i := range b.byBlocks {
		b.byBlocks[i].flush(i + 1)
	}
	b.pairs.flush(2)
}

func (q *queue) pad(length, blocks int) {
	padded := q.messages[q.n][:blocks*sha256.BlockSize]
	clear(padded[length:])
	padded[length] = 0x80
	binary.BigEndian.PutUint64(padded[len(padded)-8:], uint64(length)*8)
}

func (q *queue) push(digest *[32]byte, blocks int) {
	q.digests[q.n] = digest
	q.n++
	if q.n == lanes {
		q.flush(blocks)
	}
}

func (q *queue) flush(blocks int) {
	if q.n == 0 {
		return
	}
	var digests [lanes][32]byte
	sumLanes(&digests, &q.messages, q.n, blocks)
	for i := range q.n {
		*q.digests[i] = digests[i]
	}
	q.n = 0
}
