package sequencer_test

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Each block must follow the one that the caller's own commands leave as the tip.
func TestRecordsUnwindsAndRestartsInAnyOrderGiveUpOnlyTheBlocksThatTheyName(t *testing.T) {
	testmark.Slow(t)
	for seed := range uint64(testmark.Seeds(20)) {
		withRules(t, func(g *fakeGroup, m *fakeMember) {
			random, rules, settled := rand.New(rand.NewPCG(seed, 2)), ruledGenesis(), uint64(0)
			path := []*chain.Header{rules.Block().Header, m.seal(1)}
			var steps []string
			lead := func() {
				for tries := 0; !m.leads(); tries++ {
					if g.elect(m); tries > 30 {
						g.Fatalf("seed %d: after %v it does not lead: %v", seed, steps, g.tryAgain(m))
					}
				}
				if m.Head().Ref() != last(path).Ref() {
					g.Fatalf("seed %d: after %v it is at block %s, and not %s", seed, steps, m.Head().Ref(), last(path).Ref())
				}
			}
			for number := range uint64(60) {
				step := []string{"seal", "seal", "seal", "unwind", "settle", "finalize", "rotate", "force", "restart", "elect"}[random.IntN(10)]
				steps = append(steps, step)
				height := settled + random.Uint64N(uint64(len(path))-settled)
				switch step {
				case "seal":
					for range 1 + random.IntN(4) {
						lead()
						path = append(path, m.seal(1))
					}
				case "unwind":
					lead()
					g.check(m.Unwind(path[height]))
					path = path[:height+1]
				case "settle", "finalize":
					lead()
					g.check(m.Settle(g.Context(), path[height].Ref()))
					if settled = height; step == "finalize" {
						time.Sleep(time.Second)
						for _, m := range g.members {
							m.node.set(func() { m.node.final = path[height].Ref() })
						}
						m.Finalize(height)
					}
				case "rotate", "force":
					lead()
					from, r := max(height+1, 2), rules.NextRecord()
					if step == "rotate" {
						from = uint64(len(path)) + 1 + random.Uint64N(3)
					}
					key := map[bool]ed25519.PrivateKey{true: nextKey, false: network.SequencerKey}[rules.SequencerKey(from).Equal(network.SequencerKey.Public())]
					r.Sequencers = slices.DeleteFunc(r.Sequencers, func(s chain.Sequencer) bool { return s.FromHeight >= from })
					r.Number, r.Sequencers = number+1, append(r.Sequencers, chain.Sequencer{FromHeight: from, PublicKey: refchain.Public(key)})
					r = refchain.SignRecord(r, 1)
					if err := m.SubmitRules(g.Context(), r, step == "force"); errors.Is(err, api.ErrRejected) {
						g.Fatalf("seed %d: after %v: %v", seed, steps, err)
					}
					rules, _ = rules.With(r)
					path = path[:min(int(from), len(path))]
				case "restart":
					time.Sleep(time.Second)
					for _, m := range g.members {
						m.restartUnder(ruledGenesis())
					}
				case "elect":
					m = g.members[random.IntN(len(g.members))]
					g.elect(m)
				}
			}
			lead()
			g.wantNodesAt(m.seal(1))
		})
	}
}
