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

func TestPairsInAListEqualTheStandardLibrarys(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var b Batch
	for count := range uint32(70) {
		got, domain := make([][32]byte, 2*count), byte(random.Uint32())
		for i := range got {
			source.Read(got[i][:])
		}
		want := slices.Clone(got)
		var pairs []Pair
		for _, i := range random.Perm(int(count)) {
			p := Pair{count + uint32(i), random.Uint32N(count), random.Uint32N(count)}
			pairs, want[p.Digest] = append(pairs, p), sha256.Sum256(slices.Concat([]byte{domain}, got[p.Left][:], got[p.Right][:]))
		}
		if b.SumPairs(got, domain, pairs); !slices.Equal(got, want) {
			t.Fatalf("a list of %d has a wrong digest", count)
		}
	}
}

func BenchmarkSixteenPairsInAList(b *testing.B) {
	var batch Batch
	hashes, pairs := make([][32]byte, 2), slices.Repeat([]Pair{{Digest: 1}}, lanes)
	for b.Loop() {
		batch.SumPairs(hashes, 1, pairs)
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
