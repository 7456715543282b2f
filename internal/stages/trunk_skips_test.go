package stages_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// skipSaga is a saga with checkpoints, and a peer that prunes its blocks and has the state.
type skipSaga struct {
	*saga
	sources map[*block]*node
}

// setCheckpoint restarts the node with a checkpoint on any valid chain that finality allows.
func (s *skipSaga) setCheckpoint() {
	b := s.anyTip()
	b = b.at(1 + uint64(s.dice.IntN(int(b.Header.Height))))
	if s.invalid[b] || !onOneChain(b, s.final) || b.Header.Height < s.config.Checkpoint.Height {
		return
	}
	s.say("a checkpoint at %s", b.ref())
	s.config.Checkpoint = b.ref()
	if b.Header.Height > s.final.Header.Height {
		s.final = b
	}
	s.restart()
	if b.Header.Height > s.offered.Header.Height {
		s.offered = b
	}
}

// prune has the peer drop its final blocks, and leaves the node time to give up on them.
func (s *skipSaga) prune() {
	if s.config.Checkpoint.Height == 0 {
		return
	}
	s.firstBlock = s.final.Header.Height + 1
	s.say("the peer prunes below %d", s.firstBlock)
	clear(s.stuck[:])
	s.OfferCertificate(s.final.certificate())
	s.offered = s.final
	for i := 0; i < 200 && !s.Status().Snapshot; i++ {
		s.wait()
	}
}

// outrun has a chain go on, and become final, while the peer keeps none of it.
func (s *skipSaga) outrun() {
	b := s.anyTip()
	if s.invalid[b] || b.at(s.final.Header.Height) != s.final {
		b = s.best()
	}
	count := 1 + s.dice.IntN(30)
	b = s.world.grow(b, count, everyTwoSeconds)
	s.tips, s.final = append(s.tips, b), b.at(b.Header.Height-uint64(s.dice.IntN(count)))
	s.say("the chain goes on to %s, with %s final", b.ref(), s.final.ref())
	s.prune()
}

func (s *skipSaga) wait() {
	for i := 0; i < 300 && s.serveSome(); i++ {
		s.pass(0)
	}
	s.pass(5 * time.Second)
}

// offerChunk hands over a quarter of the state, as it was at the final block.
func (s *skipSaga) offerChunk() {
	minHeight, missing := s.MissingState()
	if len(missing) == 0 || minHeight > s.final.Header.Height {
		return
	}
	if s.sources[s.final] == nil {
		s.sources[s.final] = source(s.t, s.world, s.final)
	}
	prefix := missing[0]
	for prefix.Len < 2 {
		prefix = prefix.Child(0)
	}
	at, chunk := s.sources[s.final].chunk(s.final.Header.Height, prefix)
	s.say("a chunk at %s", at)
	s.OfferChunk(at, chunk, func(error) {})
}

// reach has the peer offer its best chain and its state, until the node is there.
func (s *skipSaga) reach(best *block) {
	for range 1000 {
		s.OfferCertificate(s.final.certificate())
		s.offered = s.final
		s.OfferHeaders(best.Header)
		s.offerChunk()
		s.wait()
		if status := s.Status(); status.Mode == stages.Live && status.Head.Ref() == best.ref() && status.Finalized.Ref() == s.final.ref() {
			break
		}
	}
}

// end has the node reach the peer's head. A peer whose finalized block is its checkpoint may never have had that payload.
// The node must then have the state there and say what it lacks, and the checkpoint that it suggests must do.
func (s *skipSaga) end() {
	clear(s.stuck[:])
	best := s.best()
	s.reach(best)
	if s.firstBlock > s.final.Header.Height && s.suggestsCheckpoint(s.final) {
		s.restartWith(s.final.ref())
		s.reach(best)
	}
	if s.fatal != nil {
		s.t.Fatal(s.fatal)
	}
	if !s.damaged && s.Status().Counters.Damaged > 0 {
		s.t.Fatal("a sound disk is said to be damaged")
	}
	s.wantHead(best)
	if !s.damaged {
		s.wantMode(stages.Live)
	}
}

func tellSkipStory(t *testing.T, length int, unfinal uint64, damage, outrun bool, seed uint64) {
	w, dice := newWorld(), rand.New(rand.NewPCG(seed, 78))
	w.transactionBytes = 32
	tip := w.grow(w.genesis, length, everyTwoSeconds)
	n := start(t, w, stages.Config{WindowHeaders: 16, UnfinalHeaders: unfinal, History: uint64(dice.IntN(2) * 3), AllowStaleStart: true})
	n.push(tip.at(4).after(0)...)
	n.certify(tip.at(4))
	n.pour(tip.after(4))
	if dice.IntN(2) == 0 {
		flush(n)
	}
	s := &skipSaga{
		saga:    &saga{node: n, dice: dice, length: length, tips: []*block{tip}, invalid: map[*block]bool{}, final: tip.at(4), offered: tip.at(4), reached: tip},
		sources: map[*block]*node{},
	}
	defer func() {
		if t.Failed() {
			t.Logf("after %q", s.events)
		}
	}()
	s.rng = dice
	s.Listen(stages.Listener{Changed: s.check})
	s.signRival()
	s.creep(dice.IntN(1 << dice.IntN(9)))
	s.setCheckpoint()
	if dice.IntN(2) == 0 {
		s.prune()
	}
	if outrun {
		s.outrun()
	}
	events := []func(){s.signCertificate, s.signCertificate, s.signRival, s.restart, s.setCheckpoint, s.prune, s.offerChunk, s.offerChunk}
	if damage {
		events = append(events, s.damage, s.damage, s.damage)
	}
	for range 1 + dice.IntN(7) {
		if dice.IntN(3) == 0 {
			queue := dice.IntN(int(machine.Queues))
			s.stuck[queue] = !s.stuck[queue]
		}
		s.creep(dice.IntN(1 << dice.IntN(8)))
		events[dice.IntN(len(events))]()
	}
	s.end()
}

// With the default bound on unfinal headers, which is zero here, there is no trunk.
func tellSkipStories(t *testing.T, from, to uint64) {
	for _, length := range []int{40, 110} {
		for _, unfinal := range []uint64{8, 0} {
			for seed := from; seed < to; seed++ {
				t.Run(fmt.Sprintf("%d/%d/%d", length, unfinal, seed), func(t *testing.T) {
					t.Parallel()
					tellSkipStory(t, length, unfinal, seed&1 != 0, seed&2 != 0, seed)
				})
			}
		}
	}
}

func TestStoriesOfASkip(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	tellSkipStories(t, 0, 8)
}

func TestManyStoriesOfASkip(t *testing.T) {
	testmark.Long(t)
	tellSkipStories(t, 8, 200)
}

// A checkpoint rules out the former head while its payloads are wanted.
func TestBlocksThatFinalityRulesOutAmidAPursuitAreNoLongerAskedFor(t *testing.T) {
	t.Parallel()
	tellSkipStory(t, 110, 8, false, false, 80)
}

// It is refuted before a skip, and its header is read from disk afterwards.
func TestAFormerHeadStaysRefutedWhenItComesIntoTheTree(t *testing.T) {
	t.Parallel()
	tellSkipStory(t, 110, 8, false, true, 1151)
}

// The first checkpoint deletes some of the state's blocks, and the power is cut before that is unwound on disk.
func TestAStateThatANewCheckpointRulesOutShowsNoLoss(t *testing.T) {
	tellSkipStory(t, 110, 0, false, false, 154)
}
