package datagram

import (
	"math/rand/v2"
	"testing"
)

func TestEachDatagramWithinTheWindowIsAdmittedOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var filter ReplayFilter
	seen, largest := map[uint64]bool{}, int64(0)
	for range 200_000 {
		// Most steps are short, and some go just past the window, either way.
		reach := []int64{3, 100, replayWindow + 200}[random.IntN(100)/49]
		step := []int64{random.Int64N(reach), -random.Int64N(reach), -replayWindow + random.Int64N(100) - 10}[random.IntN(3)]
		seq := uint64(max(largest+step, 1))
		want := !seen[seq] && int64(seq)+replayWindow > largest
		if got := filter.Admit(seq); got != want {
			t.Fatalf("datagram %d after %d: admitted is %v", seq, largest, got)
		}
		seen[seq], largest = true, max(largest, int64(seq))
	}
}
