package feed

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// The keys are of zeros and ones, and about as long as an indexEntry's start, so that
// they are often prefixes of each other, and often differ only beyond it or in padding.
func TestAFilterSelectsWhatAPlainScanWould(t *testing.T) {
	key := rapid.Custom(func(t *rapid.T) chain.Bytes {
		zeros := make([]byte, rapid.SampledFrom([]int{0, 6}).Draw(t, "zeros"))
		return append(zeros, rapid.SliceOfN(rapid.ByteRange(0, 1), 1, 4).Draw(t, "rest")...)
	})
	rapid.Check(t, func(t *rapid.T) {
		given := api.Filter{Keys: rapid.SliceOfN(key, 1, 8).Draw(t, "keys"), Prefixes: rapid.SliceOfN(key, 0, 4).Draw(t, "prefixes")}
		var writes []chain.Write
		var want []chain.Bytes
		for _, k := range rapid.SliceOfNDistinct(key, 0, 30, func(k chain.Bytes) string { return string(k) }).Draw(t, "written") {
			writes = append(writes, chain.Write{Key: k})
			named := slices.ContainsFunc(given.Keys, func(named chain.Bytes) bool { return bytes.Equal(k, named) })
			if named || slices.ContainsFunc(given.Prefixes, func(prefix chain.Bytes) bool { return bytes.HasPrefix(k, prefix) }) {
				want = append(want, k)
			}
		}
		f, err := newFilter(given)
		if err != nil {
			t.Fatal(err)
		}
		skip := rapid.IntRange(0, len(want)).Draw(t, "skip")
		got := f.match(index(chain.NewDiff(writes), false), skip)
		if !slices.EqualFunc(got, want[skip:], func(w api.Write, k chain.Bytes) bool { return bytes.Equal(w.Key, k) }) {
			t.Fatalf("it selected %v, not %v", got, want)
		}
	})
}
