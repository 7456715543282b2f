package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tessel-network/tessel/chain"
)

func TestWhatTheCompressorMakesNeverHasTooManyBlocks(t *testing.T) {
	chance := rand.New(rand.NewPCG(1, 0))
	for size := 100; size <= MaxAnswerBytes; size += size / 2 {
		for _, oneIn := range []int{1, 4, 30, 1000, MaxAnswerBytes} { // of the bytes is not zero
			content := make([]byte, size)
			for i := 0; i < size; i += 1 + chance.IntN(2*oneIn) {
				content[i] = byte(chance.Uint32())
			}
			m := &Payloads{ID: 1, Diffs: []*chain.Diff{chain.DiffOf(content)}}
			m.Compress()
			if _, err := Decode(Append(nil, m)); err != nil {
				t.Errorf("%d bytes, of which one in %d is not zero: %v", size, oneIn, err)
			}
		}
	}
}

func TestBlocksAreCountedAcrossFrames(t *testing.T) {
	const raw = 0
	emptyFrame := append([]byte{0x28, 0xb5, 0x2f, 0xfd, 1 << 5, 0}, slowFrameHeader(raw, 0, true)...)
	for frames, allowed := range map[int]bool{freeBlocks / 2: true, freeBlocks/2 + 1: false, 10_000: false} {
		if err := checkBlocks(bytes.Repeat(emptyFrame, frames)); (err == nil) != allowed {
			t.Errorf("%d frames of one block: %v", frames, err)
		}
	}
}
