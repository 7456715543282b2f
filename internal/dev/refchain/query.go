package refchain

import (
	"math"
	"math/rand/v2"
)

// The reference mix of queries.
const (
	absentShare = 0.1
	proofShare  = 0.1
)

// firstAbsentKey starts a range of key numbers that no chain reaches.
const firstAbsentKey = 1 << 63

// Query is one request for one key.
type Query struct {
	Key   []byte
	Proof bool
}

// Query draws a query of the reference mix over the keys made so far.
func (w Workload) Query(rng *rand.Rand) Query {
	return Query{Key: w.KeyToQuery(rng, absentShare), Proof: rng.Float64() < proofShare}
}

// KeyToQuery draws a key made so far or, with some chance, one that never is.
func (w Workload) KeyToQuery(rng *rand.Rand, absent float64) []byte {
	number := firstAbsentKey | rng.Uint64()
	if w.Keys > 0 && rng.Float64() >= absent {
		number = newZipf(w.Keys, w.Skew).draw(rng)
	}
	return w.Key(number)
}

// zipf draws from [0, n), the oldest key most often. It inverts the continuous
// distribution, since rand.Zipf needs an exponent above 1.
type zipf struct {
	n           uint64
	power, span float64
}

func newZipf(n uint64, skew float64) zipf {
	z := zipf{n: n, power: 1 - skew}
	if math.Abs(z.power) < 1e-6 {
		z.power = 1e-6 // as good as the limit, a logarithm
	}
	z.span = math.Pow(float64(n+1), z.power) - 1
	return z
}

func (z zipf) draw(rng *rand.Rand) uint64 {
	rank := math.Pow(1+z.span*rng.Float64(), 1/z.power)
	return min(uint64(max(rank, 1))-1, z.n-1)
}
