package statedb

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tessel-network/tessel/chain"
)

// Few keys and values make the runs repeat, replace and leave out the diff's writes in every way.
func TestTheRemainingWritesLeadFromAnyRunsToTheDiff(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	write := func(key int) chain.Write {
		return chain.Write{Key: []byte{byte(key)}, Value: [][]byte{nil, {1}, {2}}[random.IntN(3)]}
	}
	state := func(runs ...[]byte) map[string]string {
		values := map[string]string{}
		for _, run := range runs {
			for w := range chain.WritesOf(run) {
				values[string(w.Key)] = string(w.Value)
			}
		}
		return values
	}
	for range 20_000 {
		var diff []byte
		runs := [][]byte{nil}
		add := func(w chain.Write) { runs[len(runs)-1] = w.Append(runs[len(runs)-1]) }
		for _, key := range random.Perm(5)[random.IntN(3):] {
			w := write(key)
			diff = w.Append(diff)
			if random.IntN(8) > 0 {
				add(w)
			}
			if random.IntN(4) == 0 {
				add(write(random.IntN(5)))
			}
			if random.IntN(3) == 0 {
				runs = append(runs, nil)
			}
		}
		made, want := state(runs...), state(diff)
		rest, ok := remainingWrites(runs, diff)
		if fits := len(state(append(runs, diff)...)) == len(want); ok != fits {
			t.Fatalf("runs %v and diff %v: ok is %t", runs, diff, ok)
		} else if ok && !maps.Equal(state(append(runs, rest)...), want) {
			t.Fatalf("runs %v and then %v do not make %v", runs, rest, diff)
		}
		for key, value := range state(rest) {
			if before, met := made[key]; ok && met && before == value {
				t.Fatalf("runs %v have already made a write of %v", runs, rest)
			}
		}
	}
}
