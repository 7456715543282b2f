package seal

import (
	"crypto/ed25519"
	"fmt"

	"github.com/tessel-network/tessel/chain"
)

// Watcher signs finality for blocks that have settled on the parent chain.
//
// Certificates that conflict halt every node that sees both, so a Watcher only
// moves up. That each block descends from the one before is the caller's to
// know, as is carrying Last across a restart.
type Watcher struct {
	Network chain.Network
	Key     ed25519.PrivateKey
	Last    chain.Ref // the highest block declared final so far
}

// Finalize declares a block final. It may be asked for the last one again.
func (w *Watcher) Finalize(block chain.Ref) (*chain.Certificate, error) {
	if block.Height <= w.Last.Height && block != w.Last {
		return nil, fmt.Errorf("not finalizing block %s: block %s is final already", block, w.Last)
	}
	w.Last = block
	return chain.SignCertificate(w.Network, block, w.Key), nil
}
