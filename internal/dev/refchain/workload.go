// Package refchain makes the reference workload from a seed: the contents of
// blocks, and the queries that clients ask of them. It computes no state roots
// and signs nothing.
//
// Key number i is a function of the seed and i, so a Workload is a few words
// however many keys it has made. It is a plain value: a copy is a snapshot,
// from which Fork grows a rival branch.
package refchain

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/tessel-network/tessel/chain"
)

// KeyBytes is the length of every generated key.
const KeyBytes = 32

const (
	// transactionBytes is the mean length of a generated transaction.
	transactionBytes = 250
	// forkGap is how many key numbers a new branch passes over, so that some
	// keys exist only on the branch that it replaces.
	forkGap = 16
	// zipfRedraws bounds the search for a popular key that the block has not
	// written yet. After it any key will do.
	zipfRedraws = 8
)

// Params describe the writes.
type Params struct {
	CreateShare   float64 // of all writes; those that neither create nor delete overwrite
	DeleteShare   float64
	Skew          float64 // Zipf exponent of overwrites and queries; 0 is uniform
	MinValueBytes int
	MaxValueBytes int
}

// Reference is the mix that published figures use.
var Reference = Params{CreateShare: 0.65, DeleteShare: 0.02, Skew: 0.99, MinValueBytes: 32, MaxValueBytes: 160}

// Workload is a position in a generated chain.
type Workload struct {
	Params
	Seed   uint64
	Branch uint64 // tells rival branches apart
	Height uint64 // of the last block made
	Keys   uint64 // key numbers used so far; deleted keys still count
}

// New returns the workload at genesis.
func New(seed uint64, p Params) Workload { return Workload{Params: p, Seed: seed} }

// Fork returns a workload whose next blocks differ from w's, and from those of
// a fork with any other salt.
func (w Workload) Fork(salt uint64) Workload {
	w.Branch = mix(w.Branch + mix(salt) + 1)
	w.Keys += forkGap
	return w
}

// Key returns key number i.
func (w Workload) Key(i uint64) []byte { return w.appendKey(make([]byte, 0, KeyBytes), i) }

func (w Workload) appendKey(b []byte, i uint64) []byte {
	x := mix(w.Seed) + i
	for range KeyBytes / 8 {
		x = mix(x) // a bijection, so no two numbers share a key
		b = binary.BigEndian.AppendUint64(b, x)
	}
	return b
}

// Payload is the contents of a block, before they are encoded and hashed.
type Payload struct {
	Transactions [][]byte
	Writes       []chain.Write
}

// Encode returns the payload's body and diff.
func (p Payload) Encode() (*chain.Body, *chain.Diff) {
	diff := chain.NewDiff(p.Writes)
	return chain.NewBody(p.Transactions, diff), diff
}

// Next makes the next block's body and diff.
func (w *Workload) Next(s Shape) (*chain.Body, *chain.Diff) { return w.NextPayload(s).Encode() }

// Skip moves on as Next would, in constant time. Copies taken between skips
// can make their blocks in parallel.
func (w *Workload) Skip(s Shape) { w.advance(s) }

// NextPayload is Next for a caller that wants to change the block first.
func (w *Workload) NextPayload(s Shape) Payload {
	p, _ := w.nextPayload(s)
	return p
}

// nextPayload also lists a write, by its index, each time that the draw for an
// overwrite found its key again.
func (w *Workload) nextPayload(s Shape) (_ Payload, repeats []int) {
	old := w.Keys
	p, source := w.advance(s)
	rng := rand.New(source)
	room := chain.MaxPayloadBytes - chain.BodyOverheadBytes
	if p.Bytes > 0 {
		room = max(0, p.Bytes-chain.BodyOverheadBytes)
	}

	out := Payload{Writes: make([]chain.Write, 0, p.Writes)}
	arena := make([]byte, 0, min(room, p.Writes*(KeyBytes+w.MaxValueBytes)))
	taken := make(map[uint64]int, p.overwrites+p.deletes)
	popular := newZipf(old, w.Skew)
	for i := range p.Writes {
		number := old + uint64(i)
		valueBytes := w.MinValueBytes + rng.IntN(w.MaxValueBytes-w.MinValueBytes+1)
		if i >= p.creates+p.overwrites {
			number, _ = untaken(rng, newZipf(old, 0), taken, nil)
			taken[number] = i
			valueBytes = 0
		} else if i >= p.creates {
			number, repeats = untaken(rng, popular, taken, repeats)
			taken[number] = i
		}
		size := chain.WriteOverheadBytes + KeyBytes + valueBytes
		if size+chain.TransactionOverheadBytes > room {
			break
		}
		room -= size
		start := len(arena)
		arena = appendRandom(w.appendKey(arena, number), source, valueBytes)
		write := chain.Write{Key: arena[start : start+KeyBytes : start+KeyBytes]}
		if valueBytes > 0 {
			write.Value = arena[start+KeyBytes : len(arena) : len(arena)]
		}
		out.Writes = append(out.Writes, write)
	}
	if p.Bytes == 0 {
		room = min(room, p.BodyBytes)
	}
	out.Transactions = transactions(source, room)
	return out, repeats
}

// plan is a shape with its writes divided by kind.
type plan struct {
	Shape
	creates, overwrites, deletes int
}

func (w *Workload) advance(s Shape) (plan, *rand.PCG) {
	w.Height++
	source := rand.NewPCG(mix(w.Seed)^w.Branch, mix(w.Height))
	rng := rand.New(source)
	round := func(x float64) int { return int(x + rng.Float64()) } // keeps the mean of small counts
	if s.Bursty {
		factor := burstFactor(w.Seed, w.Height) * (0.5 + rng.Float64())
		s.Writes, s.BodyBytes = round(float64(s.Writes)*factor), round(float64(s.BodyBytes)*factor)
	}
	s.Bytes = min(s.Bytes, chain.MaxPayloadBytes)
	room := chain.MaxPayloadBytes
	if s.Bytes > 0 {
		room = s.Bytes
	}
	s.Writes = min(s.Writes, room/(chain.WriteOverheadBytes+KeyBytes+(w.MinValueBytes+w.MaxValueBytes)/2))

	// A block touches at most half of the old keys, so that a free one is
	// quickly found. A young chain creates instead.
	p := plan{Shape: s}
	touchable := int(min(w.Keys/2, uint64(s.Writes)))
	p.deletes = min(round(float64(s.Writes)*w.DeleteShare), touchable)
	p.overwrites = min(round(float64(s.Writes)*max(0, 1-w.CreateShare-w.DeleteShare)), touchable-p.deletes)
	p.creates = s.Writes - p.overwrites - p.deletes
	w.Keys += uint64(p.creates)
	return p, source
}

// untaken draws a key number that is not in taken. For each draw that hits a taken number,
// it appends that number's entry in taken to repeats.
func untaken(rng *rand.Rand, z zipf, taken map[uint64]int, repeats []int) (uint64, []int) {
	for try := 0; ; try++ {
		if try == zipfRedraws {
			z = newZipf(z.n, 0)
		}
		number := z.draw(rng)
		index, dup := taken[number]
		if !dup {
			return number, repeats
		}
		repeats = append(repeats, index)
	}
}

// transactions returns random transactions that encode to exactly size bytes,
// or none if not even an empty one fits.
func transactions(source *rand.PCG, size int) [][]byte {
	if size < chain.TransactionOverheadBytes {
		return nil
	}
	data := appendRandom(make([]byte, 0, size), source, size)
	out := make([][]byte, 0, size/transactionBytes+1)
	for len(data) > 0 {
		n := transactionBytes/2 + int(source.Uint64()%transactionBytes)
		if n+chain.TransactionOverheadBytes > len(data) {
			n = len(data)
		}
		out, data = append(out, data[chain.TransactionOverheadBytes:n:n]), data[n:]
	}
	return out
}

func appendRandom(b []byte, source *rand.PCG, n int) []byte {
	for ; n >= 8; n -= 8 {
		b = binary.LittleEndian.AppendUint64(b, source.Uint64())
	}
	for x := source.Uint64(); n > 0; n, x = n-1, x>>8 {
		b = append(b, byte(x))
	}
	return b
}

// mix is the SplitMix64 step.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
