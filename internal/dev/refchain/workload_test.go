package refchain

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func next(t *testing.T, w *Workload, s Shape) *chain.Block {
	t.Helper()
	body, diff := w.Next(s)
	fields := chain.Fields{BodyHash: body.Hash(), BodyLen: uint32(len(body.Bytes())), DiffHash: diff.Hash(), DiffLen: uint32(len(diff.Bytes()))}
	block := &chain.Block{Header: &chain.Header{Fields: fields}, Body: body, Diff: diff}
	if err := block.Check(); err != nil {
		t.Fatalf("block %d of shape %+v: %v", w.Height, s, err)
	}
	return block
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > want*tolerance {
		t.Errorf("%s is %.4g, want about %.4g", what, got, want)
	}
}

func TestSizedBlocksAreExactAndValid(t *testing.T) {
	bigValues := Reference
	bigValues.MaxValueBytes, bigValues.Skew = chain.MaxValueBytes, 1
	for _, params := range []Params{Reference, bigValues} {
		w := New(1, params)
		for _, size := range []int{40, 41, 150, 200, 2048, 99_999, chain.MaxPayloadBytes, chain.MaxPayloadBytes} {
			if got := next(t, &w, Sized(size)).Header.PayloadBytes(); got != size {
				t.Errorf("asked for %d bytes, got %d", size, got)
			}
		}
	}
	w := New(1, Reference)
	if got := next(t, &w, Full).Diff.Len(); got != 4000 {
		t.Errorf("a full block has %d writes", got)
	}
}

func TestHistoryHasTheReferenceMix(t *testing.T) {
	testmark.Slow(t)
	const blocks = 2000
	w := New(2, Reference)
	seen := map[string]bool{}
	var size, writes, deletes float64
	for range blocks {
		b := next(t, &w, History)
		size += float64(b.Header.PayloadBytes())
		for write := range b.Diff.Writes() {
			writes++
			seen[string(write.Key)] = true
			if write.Value == nil {
				deletes++
			}
		}
	}
	near(t, "bytes a write", size/writes, 77_800.0/400, 0.02)
	near(t, "share of creates", float64(len(seen))/writes, 0.65, 0.02)
	near(t, "share of deletes", deletes/writes, 0.02, 0.05)
	for w.Height < 90_000 {
		w.Skip(History)
	}
	near(t, "creates a block", float64(w.Keys)/90_000, 260, 0.04)
}

func TestSkipLandsWhereNextDoes(t *testing.T) {
	made, skipped := New(3, Reference), New(3, Reference)
	for _, s := range []Shape{NearEmpty, History, Full, History, Sized(2048)} {
		made.Next(s)
		skipped.Skip(s)
	}
	if next(t, &made, History).Body.Hash() != next(t, &skipped, History).Body.Hash() {
		t.Fatal("the blocks differ")
	}
}

func TestForksDifferAndOrphanSomeKeys(t *testing.T) {
	trunk := New(4, Reference)
	trunk.Skip(Full)
	a, b, firstNew := trunk.Fork(1), trunk.Fork(2), string(trunk.Key(trunk.Keys))
	creates := func(block *chain.Block) bool {
		for write := range block.Diff.Writes() {
			if string(write.Key) == firstNew {
				return true
			}
		}
		return false
	}
	onA := next(t, &a, History)
	if onA.Diff.Hash() == next(t, &b, History).Diff.Hash() {
		t.Error("two salts gave the same branch")
	}
	if !creates(next(t, &trunk, History)) || creates(onA) {
		t.Error("the trunk's first new key should exist on the trunk alone")
	}
}

func TestQueriesAreSkewedAndSomeAreAbsent(t *testing.T) {
	const queries = 50_000
	w := New(5, Reference)
	w.Skip(Full)
	number := map[string]uint64{}
	for i := range w.Keys {
		number[string(w.Key(i))] = i
	}
	var absent, proofs, hot float64
	rng := rand.New(rand.NewPCG(1, 2))
	for range queries {
		q := w.Query(rng)
		if i, ok := number[string(q.Key)]; !ok {
			absent++
		} else if i < 63 { // the square root of the key count
			hot++
		}
		if q.Proof {
			proofs++
		}
	}
	for share, want := range map[float64]bool{0: true, 1: false} {
		for range 100 {
			if _, exists := number[string(w.KeyToQuery(rng, share))]; exists != want {
				t.Fatalf("with a share of %v absent, a key's existence is %v", share, exists)
			}
		}
	}
	near(t, "absent share", absent/queries, 0.1, 0.1)
	near(t, "proof share", proofs/queries, 0.1, 0.1)
	near(t, "hot share", hot/queries, 0.45, 0.1)
}

func BenchmarkHistoryBlock(b *testing.B) {
	w := New(1, Reference)
	for b.Loop() {
		w.Next(History)
	}
}

// The development sequencer asks for such a block when puts have taken all its room.
func TestABlockTooSmallForItsOwnOverheadIsEmpty(t *testing.T) {
	w := New(1, Reference)
	if got := next(t, &w, Sized(1)).Header.PayloadBytes(); got != chain.BodyOverheadBytes {
		t.Errorf("it has %d bytes", got)
	}
}

func TestStepsComeToTheSameBlockWithSupersededWritesBesides(t *testing.T) {
	whole := New(1, Reference)
	for range 10 {
		whole.Skip(Full)
	}
	streamed := whole
	want, steps := whole.NextPayload(Full), streamed.NextSteps(Full)
	last, count := map[string][]byte{}, 0
	for i, step := range steps {
		if !bytes.Equal(step.Transaction, want.Transactions[i]) {
			t.Fatalf("transaction %d differs", i)
		}
		for _, w := range step.Writes {
			last[string(w.Key)] = w.Value
			count++
		}
	}
	for _, w := range want.Writes {
		if !bytes.Equal(last[string(w.Key)], w.Value) {
			t.Fatalf("key %x ends with another value", w.Key)
		}
	}
	if streamed != whole || len(steps) != len(want.Transactions) || len(last) != len(want.Writes) || count < len(last)*11/10 {
		t.Fatalf("%d steps make %d writes to %d keys", len(steps), count, len(last))
	}
}
