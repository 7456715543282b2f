package relay

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/chain"
)

func TestTheLedgerGetsMostOfADiffOnceBeforeItsBlock(t *testing.T) {
	m := newMesh(t, plain)
	writes := make([]chain.Write, 4000)
	for i := range writes {
		writes[i] = chain.Write{Key: fmt.Append(nil, i), Value: make([]byte, 120)}
	}
	m.diff = chain.NewDiff(writes)
	all, diff := m.nodes[1:], m.diff.Bytes()
	m.follow(all, 8)
	for _, n := range all {
		n.foreseen = nil
	}
	m.follow(all, 1)
	early := total(all, func(n *node) (sum int) {
		given := map[int]bool{}
		for _, e := range n.foreseen {
			if given[e.At] || !bytes.HasPrefix(diff[e.At:], e.Bytes) {
				t.Fatalf("the excerpt at %d is false or repeated", e.At)
			}
			given[e.At], sum = true, sum+len(e.Bytes)
		}
		return sum
	})
	if share := float64(early) / float64(len(all)*len(diff)); share < 0.5 {
		t.Errorf("only %.2f of the diff came early", share)
	}
}
