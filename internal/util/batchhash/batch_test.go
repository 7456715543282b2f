package batchhash

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDigestsEqualTheStandardLibrarys(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var b Batch
	for count := range 300 {
		got, want := make([][32]byte, count), make([][32]byte, count)
		for i := range count {
			message := make([]byte, max(random.IntN(210), pairBytes*(i%2)))
			source.Read(message)
			if i%2 == 0 {
				b.Add(&got[i], message)
			} else {
				message = message[:pairBytes]
				b.AddPair(&got[i], message[0], (*[32]byte)(message[1:]), (*[32]byte)(message[33:]))
			}
			want[i] = sha256.Sum256(message)
			clear(message)
		}
		b.Flush()
		if !slices.Equal(got, want) {
			t.Fatalf("a batch of %d has a wrong digest", count)
		}
	}
}

func BenchmarkPairByTheStandardLibrary(b *testing.B) {
	var message [pairBytes]byte
	for b.Loop() {
		sha256.Sum256(message[:])
	}
}

func BenchmarkPair(b *testing.B) {
	var batch Batch
	var digest, left, right [32]byte
	for b.Loop() {
		batch.AddPair(&digest, 1, &left, &right)
	}
}
