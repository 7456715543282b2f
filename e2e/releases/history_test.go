package releases

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// signedKeys is how many keys testdata/sign writes to.
const signedKeys = 1000

func keyOf(i int) chain.Bytes { return fmt.Append(nil, "key", i) }

// history records what was signed and what was answered.
type history struct {
	mu      sync.Mutex
	signed  []*chain.Block
	answers map[string][]answer // by node, in order
}

type answer struct {
	api.Answer
	keys []chain.Bytes
}

// recordBlocks reads a signer's output to its end.
func (h *history) recordBlocks(from io.Reader) error {
	for lines := json.NewDecoder(from); lines.More(); {
		var packed chain.Bytes
		if err := lines.Decode(&packed); err != nil {
			return err
		}
		block, err := api.UnpackBlock(packed)
		if err != nil {
			return err
		}
		h.mu.Lock()
		h.signed = append(h.signed, block)
		h.mu.Unlock()
	}
	return nil
}

func (h *history) lastSigned() chain.Ref {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.signed[len(h.signed)-1].Header.Ref()
}

func (h *history) query(ctx context.Context, m *member, keys ...chain.Bytes) error {
	a, err := m.State(ctx, api.Query{Keys: keys, Proof: true})
	if err == nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.answers[m.name] = append(h.answers[m.name], answer{a, keys})
	}
	return err
}

// keepQuerying ignores refusals, and a node that is down.
func (h *history) keepQuerying(ctx context.Context, m *member) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		_ = h.query(ctx, m, keyOf(rand.N(10)), keyOf(rand.N(signedKeys)))
	}
}

// judge checks that each block outweighs all before it, so that none is a rival by mistake, that
// each answer is right for the block that it names, and that no node goes back to a worse block.
func (h *history) judge(t *testing.T) (answers int) {
	headers, writes := map[chain.Hash]*chain.Header{}, map[chain.Hash]map[string][]byte{}
	for i, b := range h.signed {
		headers[b.Header.Hash()], writes[b.Header.Hash()] = b.Header, StateAfter(h.signed[i:i+1])
		if i > 0 && b.Header.Weight <= h.signed[i-1].Header.Weight {
			t.Fatalf("block %s does not outweigh %s, which was signed before it", b.Header.Ref(), h.signed[i-1].Header.Ref())
		}
	}
	valueAt := func(at *chain.Header, key string) []byte {
		for ; at != nil; at = headers[at.Parent] {
			if value, written := writes[at.Hash()][key]; written {
				return value
			}
		}
		return nil
	}
	for name, all := range h.answers {
		for i, a := range all {
			at := headers[a.Hash]
			if at == nil || at.Height != a.Height || len(a.Values) != len(a.keys) {
				t.Fatalf("%s answered %d keys at block %d (%s), which fits no query and signed block", name, len(a.Values), a.Height, a.Hash)
			}
			if i > 0 && headers[all[i-1].Hash].Beats(at) {
				t.Fatalf("%s answered at %s after the better %s", name, at.Ref(), headers[all[i-1].Hash].Ref())
			}
			for k, key := range a.keys {
				want, got := valueAt(at, string(key)), a.Values[k]
				if (got == nil) != (want == nil) || (got != nil && !bytes.Equal(*got, want)) {
					t.Fatalf("%s gave a wrong value of %q at %s", name, string(key), at.Ref())
				}
				check(t, proof.Verify(at.StateRoot, key, want, a.Proofs[k]))
			}
		}
		answers += len(all)
	}
	return answers
}
