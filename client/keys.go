package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// rulesInterval is how often a Verifier asks for the rules record while answers verify.
const rulesInterval = 10 * time.Second

// knownKeys is the best that the Verifiers of one Client have seen of a chain's keys.
type knownKeys struct {
	mu      sync.Mutex
	genesis *chain.Genesis
	final   uint64 // the height of the highest certificate of its finality key
	// floor is the height that a file with no record takes for final. No record makes a key good again that this has retired.
	floor   uint64
	askedAt time.Time
}

// keysID tells apart the chains, and the rules keys, with which one Client may be used.
type keysID struct {
	chain.Network
	rules chain.Hash
}

func (v Verifier) known() *knownKeys {
	known, _ := v.Client.keys.LoadOrStore(keysID{v.Genesis.Network(), v.Genesis.Rules.ID()}, new(knownKeys))
	return known.(*knownKeys)
}

// adopt returns the better of a genesis and the best so far. One that has no record is as its file has it.
func (k *knownKeys) adopt(g *chain.Genesis) *chain.Genesis {
	k.mu.Lock()
	defer k.mu.Unlock()
	if g.Record() == nil {
		k.floor = max(k.floor, g.FinalHeight, max(g.Sequencers[len(g.Sequencers)-1].FromHeight, 1)-1)
	} else if k.genesis == nil || g.Record().ID().Beats(k.genesis.Record().ID()) {
		if !k.hasFinalityKeyOf(g) {
			k.final = 0
		}
		k.genesis = g
	}
	if k.genesis == nil {
		return g
	}
	return k.genesis
}

// hasFinalityKeyOf goes by the founding key until there is a record. The caller holds mu.
func (k *knownKeys) hasFinalityKeyOf(g *chain.Genesis) bool {
	if k.genesis == nil {
		return bytes.Equal(g.FinalityKey, g.CurrentFinalityKey())
	}
	return k.genesis.CurrentFinalityKey().Equal(g.CurrentFinalityKey())
}

// noteFinal takes a certificate that a genesis has verified, or nil. It returns the highest height so far, and the floor.
func (k *knownKeys) noteFinal(g *chain.Genesis, c *chain.Certificate) (final, floor uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if c != nil && k.hasFinalityKeyOf(g) {
		k.final = max(k.final, c.Block.Height)
	}
	return k.final, k.floor
}

func (k *knownKeys) due() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return time.Since(k.askedAt) > rulesInterval
}

// Current asks the node for its rules record, and returns Genesis under the best that has been seen through this
// Client. Give that to a Verifier of another node, or save it, so that no node can lead you back to a revoked key.
func (v Verifier) Current(ctx context.Context) (*chain.Genesis, error) {
	if v.Genesis.Rules == nil {
		return v.Genesis, nil
	}
	known := v.known()
	r, err := v.Client.Rules(ctx)
	g := known.adopt(v.Genesis)
	if err != nil {
		return g, err
	}
	if r != nil {
		if next, err := g.With(r); err == nil {
			g = known.adopt(next)
		} else if !errors.Is(err, chain.ErrOldRecord) {
			return g, fmt.Errorf("%w: %w", ErrUnverified, err)
		}
	}
	known.mu.Lock()
	defer known.mu.Unlock()
	known.askedAt = time.Now()
	return g, nil
}

// underRules reads under the best record, and reads again if the answer fails and the node has a better one.
// A node can always withhold its record, so no failure to get that ends a read.
func underRules[R any](ctx context.Context, v Verifier, read func(Verifier) (R, error)) (R, error) {
	if v.Genesis.Rules == nil {
		return read(v)
	}
	if v.known().due() {
		_, _ = v.Current(ctx)
	}
	v.Genesis = v.known().adopt(v.Genesis)
	result, err := read(v)
	if errors.Is(err, ErrUnverified) {
		if current, _ := v.Current(ctx); current != v.Genesis {
			v.Genesis = current
			return read(v)
		}
	}
	return result, err
}

// checkKeyInUse fails for a block whose key is retired. Under a record that takes a certificate, or the
// record's final height, so that a rotation can be announced ahead. A plain file retires all its keys but the last, for good.
func (v Verifier) checkKeyInUse(ctx context.Context, h *chain.Header, at api.BlockID) error {
	g := v.Genesis
	last := g.Sequencers[len(g.Sequencers)-1].FromHeight
	if h.IsFirst() || g.SequencerKey(h.Height).Equal(g.SequencerKey(last)) {
		return nil
	} else if g.Record() == nil {
		return fmt.Errorf("%w: block %s is signed with a key that the genesis retires by height %d; "+
			"for a block below that, ask by hash, or use the genesis file from before that rotation", ErrUnverified, h.Ref(), last)
	}
	c, err := v.Client.Certificate(ctx)
	if err != nil {
		return fmt.Errorf("fetching the certificate that shows whether the key of block %s is retired: %w", h.Ref(), err)
	}
	if c != nil {
		if err := g.VerifyCertificate(c); err != nil {
			return fmt.Errorf("%w: %w", ErrUnverified, err)
		}
	}
	v.known().noteFinal(g, g.Record().FinalityCertificate())
	final, floor := v.known().noteFinal(g, c)
	if final = max(final, g.FinalHeight); g.KeyRetired(h.Height, max(final, floor)) && !(at.Finalized && h.Height == final) { // a certificate vouches for that one
		return fmt.Errorf("%w: block %s is %w by rules record %d; ask for it by hash", ErrUnverified, h.Ref(), errRetired, g.Record().Number)
	}
	return nil
}

var errRetired = errors.New("signed with a key that has been retired")
