package freshness

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/tessel-network/tessel/chain"
)

const (
	pairDomain      = "tessel/nonces\x01"
	challengeDomain = "tessel/challenge\x01"
)

// ChallengeOf is what a header carries to cover the nonces under a root, and to name a final block.
func ChallengeOf(root chain.Hash, final chain.Ref) chain.Challenge {
	b := append([]byte(challengeDomain), root[:]...)
	b = append(binary.BigEndian.AppendUint64(b, final.Height), final.Hash[:]...)
	sum := sha256.Sum256(b)
	return chain.Challenge(sum[:])
}

// RootOf follows a path up from a digest.
func RootOf(digest chain.Hash, path []chain.Hash) chain.Hash {
	for _, sibling := range path {
		digest = pair(digest, sibling)
	}
	return digest
}

// pair hashes the lower of two digests first, so that a path needs no directions. A path
// has only to show that the root was computed after the nonce was drawn, and not where that lies.
func pair(a, b chain.Hash) chain.Hash {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	buf := make([]byte, 0, len(pairDomain)+2*sha256.Size)
	return sha256.Sum256(append(append(append(buf, pairDomain...), a[:]...), b[:]...))
}

// tree is the requests that were waiting at one moment.
type tree struct {
	root     chain.Hash
	leaves   []*request
	hops     uint8 // the most that any request has left which no earlier tree holds
	madeAt   time.Time
	headers  uint64 // the new ones that the node had seen by then
	shortest int    // of the paths that have come for it
}

// levels is a Merkle tree from its leaves up. The odd digest of a level moves up unchanged.
type levels [][]chain.Hash

func levelsOf(leaves []*request) levels {
	level := make([]chain.Hash, len(leaves))
	for i, r := range leaves {
		level[i] = r.digest
	}
	all := levels{level}
	for len(level) > 1 {
		above := make([]chain.Hash, 0, (len(level)+1)/2)
		for ; len(level) > 1; level = level[2:] {
			above = append(above, pair(level[0], level[1]))
		}
		level = append(above, level...)
		all = append(all, level)
	}
	return all
}

func (ls levels) root() chain.Hash { return ls[len(ls)-1][0] }

func (ls levels) path(leaf int) (siblings []chain.Hash) {
	for _, level := range ls {
		if leaf^1 < len(level) {
			siblings = append(siblings, level[leaf^1])
		}
		leaf /= 2
	}
	return siblings
}
