package wire

import (
	"testing"

	"github.com/tessel-network/tessel/chain"
)

// The limit cannot be raised, since an earlier version would drop the sender.
func TestTheLargestTipIsWithinItsFirstLimit(t *testing.T) {
	v := newVectorChain()
	tip := &Tip{Pong: Pong{Echo: 1<<64 - 1, ListenPort: 1<<16 - 1}, Certificate: v.certificate}
	tip.Headers = []*chain.Header{v.block.Header, v.block.Header, v.block.Header}
	for range MaxTipKeys {
		tip.Keys = append(tip.Keys, SequencerKey{FromHeight: 1<<64 - 1, Key: [32]byte{1}})
	}
	encoded := Append(nil, tip)
	if _, err := Decode(encoded); err != nil || len(encoded) > 1536 {
		t.Errorf("it has %d bytes: %v", len(encoded), err)
	}
}
