package chain

import (
	"bytes"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// A chain has few keys and millions of signatures, so each key is prepared once. That halves the time of crypto/ed25519, and
// with these options accepts exactly the same signatures. A batch would accept more. See journal/joining-at-scale.md.
var (
	verifier          = cache.NewVerifier(cache.NewLRUCache(preparedKeys))
	asStandardLibrary = &ed25519.Options{Verify: ed25519.VerifyOptionsStdLib}
)

const preparedKeys = 16

// signedBy checks a signature, and skips the work if it has passed before.
func signedBy(key *Bytes, hash Hash, signature []byte, passed *atomic.Pointer[Bytes]) bool {
	if known := passed.Load(); known != nil && bytes.Equal(*known, *key) {
		return true
	}
	if !verifier.VerifyWithOptions(ed25519.PublicKey(*key), hash[:], signature, asStandardLibrary) {
		return false
	}
	passed.Store(key)
	return true
}
