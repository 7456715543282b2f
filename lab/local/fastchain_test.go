package local

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/signer"
)

func TestRootsThatWereWorkedOutAheadGiveTheSameChain(t *testing.T) {
	s, err := scenario.Parse([]byte(`
warmup: 50ms
blocks: 10
settle: 0s
nodes: [{}]
chain: {interval: 10ms, history: [{blocks: 5, bytes: 2KB}], eras: [{bytes: 50KB}], finality_lag: 3}`))
	if err != nil {
		t.Fatal(err)
	}
	p, zero := s.Plan(1), time.Now().Add(time.Hour)
	if !isFast(p) {
		t.Fatal("19,000 writes a second do not count as fast")
	}
	live, ahead := signer.New(p, new(signer.Tree), zero), signer.New(p, rootsAhead(p), zero)
	for _, each := range []*signer.Signer{live, ahead} {
		for range each.History() {
		}
		for at := range p.Signings() {
			each.Next(at)
		}
	}
	if live.Tip().Height != 20 || live.Tip().Hash() != ahead.Tip().Hash() {
		t.Errorf("the tips are %v and %v", live.Tip().Ref(), ahead.Tip().Ref())
	}
}
