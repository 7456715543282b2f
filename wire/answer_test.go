package wire_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// A server that sends an answer in excerpts compresses it again for each, with whichever compressor is free.
func TestAnAnswerCompressesToTheSameBytesWhateverCameBefore(t *testing.T) {
	compressed := func(seed uint64, size int) []byte {
		r, data := rand.New(rand.NewPCG(seed, 0)), make([]byte, 0, size+64)
		for len(data) < size {
			if from := r.IntN(len(data) + 1); r.IntN(2) == 0 {
				data = append(data, data[from:min(from+32, len(data))]...)
			} else {
				data = append(data, byte(r.IntN(16)), byte(r.IntN(256)), byte(r.IntN(4)), 0)
			}
		}
		answer := &wire.Payloads{ID: 1, Bodies: []*chain.Body{chain.BodyOf(data[:size])}}
		answer.Compress()
		return wire.Append(nil, answer)
	}
	for _, size := range []int{100_000, wire.MaxAnswerBytes} {
		first := compressed(0, size)
		if len(first) > size {
			t.Fatal("it was not compressed")
		}
		for other := range uint64(10) {
			compressed(other, 10_000+100_000*int(other))
			if !bytes.Equal(compressed(0, size), first) {
				t.Fatalf("%d bytes came out differently after %d other answers", size, other+1)
			}
		}
	}
}
