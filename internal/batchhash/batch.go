// Package batchhash computes the SHA-256 of many short messages at once.
package batchhash

import "crypto/sha256"

// Batch collects messages. A digest may be written at any time up to Flush.
// The zero Batch is ready for use.
type Batch struct{}

// Add queues a message, and keeps no reference to it.
func (b *Batch) Add(digest *[32]byte, message []byte) { *digest = sha256.Sum256(message) }

// AddPair queues the 65 bytes of a domain and two hashes.
func (b *Batch) AddPair(digest *[32]byte, domain byte, left, right *[32]byte) {
	message := [65]byte{domain}
	copy(message[1:], left[:])
	copy(message[33:], right[:])
	*digest = sha256.Sum256(message[:])
}

// Flush writes every digest that is still owed.
func (b *Batch) Flush() {}
