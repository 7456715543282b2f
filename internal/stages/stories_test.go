package stages_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// saga is a deep reorg, into whose single steps come certificates, more rivals, power cuts and damage.
type saga struct {
	*node
	dice    *rand.Rand
	length  int
	events  []string
	tips    []*block
	invalid map[*block]bool

	final    *block
	offered  *block // the highest certificate that the node has
	reached  *block // the best head that it has shown, and that may still stand
	reported uint64 // the finalized height that it last answered with
}

func (s *saga) say(format string, args ...any) {
	s.events = append(s.events, fmt.Sprintf(format, args...))
}

func onOneChain(a, b *block) bool {
	height := min(a.Header.Height, b.Header.Height)
	return a.at(height) == b.at(height)
}

func (s *saga) check() {
	status := s.Status()
	head := s.world.blocks[status.Head.Ref()]
	switch {
	case status.Mode == stages.Halted:
		s.t.Fatalf("it has halted: %s", status.Reason)
	case s.final.at(status.Finalized.Height).ref() != status.Finalized.Ref():
		s.t.Fatalf("%s is said to be final", status.Finalized.Ref())
	case status.Mode != stages.Live:
		if head.Header.Beats(s.reached.Header) {
			s.reached = head
		}
	case status.Finalized.Height < s.reported && !s.damaged:
		s.t.Fatalf("the finalized block fell from %d to %d", s.reported, status.Finalized.Height)
	case s.invalid[head] || (head.Header.Height >= s.offered.Header.Height && !onOneChain(head, s.offered)):
		s.t.Fatalf("it answers at %s", head.ref())
	case onOneChain(s.reached, s.final) && s.reached.Header.Beats(head.Header):
		s.t.Fatalf("it answers at %s, after %s", head.ref(), s.reached.ref())
	default:
		s.reported = status.Finalized.Height
		if onOneChain(head, s.final) || !onOneChain(s.reached, s.final) {
			s.reached = head
		}
	}
}

func (s *saga) anyTip() *block { return s.tips[s.dice.IntN(len(s.tips))] }

// signRival offers a chain that is the heaviest yet, from its middle or only at its tip. One in five is invalid.
func (s *saga) signRival() {
	from := s.anyTip()
	lowest := min(s.final.Header.Height, from.Header.Height)
	fork := from.at(lowest + uint64(s.dice.IntN(int(from.Header.Height-lowest+1))))
	count, invalidAt := 1+s.dice.IntN(s.length+5-min(int(fork.Header.Height), s.length)), -1
	if s.dice.IntN(5) == 0 {
		invalidAt = s.dice.IntN(count)
	}
	winsAt := []int{count - 1, count / 2}[s.dice.IntN(2)]
	var heaviest uint64
	for _, tip := range s.tips {
		heaviest = max(heaviest, tip.Header.Weight)
	}
	b := fork
	for i := range count {
		changes := []func(*chain.Fields){everyTwoSeconds}
		if i == winsAt {
			changes = append(changes, heavier(heaviest+1-min(heaviest, b.Header.Weight)))
		}
		if i == invalidAt {
			changes = append(changes, wrongRoot)
		}
		if i == invalidAt && !s.invalid[b] {
			s.tips = append(s.tips, b)
		}
		b = s.world.grow(b, 1, changes...)
		s.invalid[b] = i == invalidAt || s.invalid[b.parent]
	}
	s.tips = append(s.tips, b)
	s.say("a rival from %s to %s", fork.ref(), b.ref())
	s.OfferHeaders(b.Header)
}

func (s *saga) signCertificate() {
	b := s.anyTip()
	if b.at(s.final.Header.Height) != s.final || b == s.final {
		return
	}
	if b = b.at(s.final.Header.Height + 1 + uint64(s.dice.IntN(int(b.Header.Height-s.final.Header.Height)))); !s.invalid[b] {
		s.say("a certificate for %s", b.ref())
		s.final, s.offered = b, b
		s.OfferCertificate(b.certificate())
	}
}

func (s *saga) restart() {
	s.say("a power cut")
	s.headers = 0 // the best chain may well be shorter afterwards
	s.cutPower()
	s.rng, s.offered, s.reported = s.dice, s.world.blocks[s.Certificate().Block], 0
	s.Listen(stages.Listener{Changed: s.check})
	if s.dice.IntN(2) == 0 {
		s.OfferHeaders(s.anyTip().Header)
	}
}

func (s *saga) damage() {
	b := s.anyTip()
	b = b.at(1 + uint64(s.dice.IntN(int(b.Header.Height))))
	part := s.dice.IntN(4)
	s.say("damage to part %d of %s", part, b.ref())
	if parts := [][]byte{b.Header.Encode(), b.Diff.Bytes(), b.Body.Bytes()}; part < len(parts) {
		s.spoil("blocks", parts[part])
		return
	}
	for _, value := range b.state {
		if len(value) > 12 { // shorter ones could be in any record
			s.spoil("state", value)
		}
	}
}

// creep runs or ends a few jobs, or answers a few requests.
func (s *saga) creep(steps int) {
	for range steps {
		switch {
		case s.dice.IntN(8) < 2:
			s.serveSome()
		case s.step() || s.serveSome():
		case s.stuck != [machine.Queues]bool{}:
			clear(s.stuck[:])
		default:
			s.now = s.now.Add(500 * time.Millisecond)
		}
	}
}

func (s *saga) best() *block {
	best := s.final
	for _, b := range s.tips {
		if !s.invalid[b] && b.at(s.final.Header.Height) == s.final && b.Header.Beats(best.Header) {
			best = b
		}
	}
	return best
}

// end has the honest peer offer its best, until the node is there.
func (s *saga) end() {
	clear(s.stuck[:])
	s.creep(s.dice.IntN(300))
	best := s.best()
	for range 40 {
		s.OfferCertificate(s.final.certificate())
		s.offered = s.final
		s.OfferHeaders(best.Header)
		for range 3 {
			for i := 0; i < 300 && s.serveSome(); i++ {
				s.pass(0)
			}
			s.pass(5 * time.Second)
		}
		if status := s.Status(); status.Mode == stages.Live && status.Head.Ref() == best.ref() && status.Finalized.Ref() == s.final.ref() {
			break
		}
	}
	switch status := s.Status(); {
	case s.fatal != nil:
		s.t.Fatal(s.fatal)
	case !s.damaged && status.Counters.Damaged > 0:
		s.t.Fatal("a sound disk is said to be damaged")
	case !s.damaged:
		s.wantChain(best, s.final.Header.Height)
	case !status.Snapshot: // the peer has no state to give
		s.wantHead(best)
	}
}

func tellStory(t *testing.T, length int, damage bool, seed uint64) {
	w, dice := newWorld(), rand.New(rand.NewPCG(seed, 77))
	w.transactionBytes = 32
	tip := w.grow(w.genesis, length, everyTwoSeconds)
	n := start(t, w, stages.Config{WindowHeaders: 16, UnfinalHeaders: 8, History: uint64(dice.IntN(2) * 3), AllowStaleStart: true})
	n.push(tip.at(4).after(0)...)
	n.certify(tip.at(4))
	n.pour(tip.after(4))
	if dice.IntN(2) == 0 {
		flush(n)
	}
	s := &saga{node: n, dice: dice, length: length, tips: []*block{tip}, invalid: map[*block]bool{}, final: tip.at(4), offered: tip.at(4), reached: tip}
	defer func() {
		if t.Failed() {
			t.Logf("after %q", s.events)
		}
	}()
	s.rng = dice
	s.Listen(stages.Listener{Changed: s.check})
	s.signRival()
	if dice.IntN(3) == 0 {
		s.creep(dice.IntN(150))
	} else {
		for i := 0; i < 40*length && len(s.queues[machine.Apply]) == 0; i++ {
			s.creep(1)
		}
	}
	events := []func(){s.signCertificate, s.signCertificate, s.signCertificate, s.signCertificate, s.signRival, s.signRival, s.restart, s.restart}
	if damage {
		events = append(events, s.damage, s.damage, s.damage)
	}
	for range 1 + dice.IntN(5) {
		if dice.IntN(2) == 0 {
			queue := dice.IntN(int(machine.Queues))
			s.stuck[queue] = !s.stuck[queue]
		}
		s.creep(dice.IntN(1 << dice.IntN(8)))
		events[dice.IntN(len(events))]()
	}
	s.end()
}

// A start holds all the headers of the shorter chain in memory, and not those of the longer.
func tellStories(t *testing.T, from, to uint64) {
	for _, length := range []int{40, 110} {
		for _, damage := range []bool{false, true} {
			for seed := from; seed < to; seed++ {
				t.Run(fmt.Sprintf("%d/%v/%d", length, damage, seed), func(t *testing.T) {
					t.Parallel()
					tellStory(t, length, damage, seed)
				})
			}
		}
	}
}

func TestStoriesOfADeepReorg(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	tellStories(t, 0, 10)
}

func TestManyStoriesOfADeepReorg(t *testing.T) {
	testmark.Long(t)
	tellStories(t, 10, 500)
}

func TestStoriesOfADeepReorgThatOnceWentWrong(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		length int
		damage bool
		seed   uint64
	}{
		"B300 a losing block is final":           {40, false, 1624},
		"B301 a lost branch fills the window":    {40, false, 2321},
		"B301 its remains lie beyond it":         {40, true, 3812},
		"B301 finality passes a walk":            {110, true, 156},
		"B301 a former head is never refuted":    {40, false, 2801},
		"B302 a former head is refuted wrongly":  {110, true, 1446},
		"B302 a former head leaves the tree":     {40, true, 2273},
		"B302 the rival is ruled out, not it":    {40, false, 1340},
		"B302 a start waits for another rival":   {110, true, 1842},
		"B302 a start waits for a branch":        {110, true, 1028},
		"B302 the saved tip is lower":            {40, false, 2843},
		"B303 a sound disk has lost data":        {40, false, 454},
		"B303 a final block is asked for again":  {40, true, 2314},
		"B303 the root goes down during a start": {40, false, 1890},
		"B1382 a repair marks a loser as final":  {110, true, 491},
	} {
		t.Run(name, func(t *testing.T) { tellStory(t, c.length, c.damage, c.seed) })
	}
}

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
func TestBlocksThatFinalityRulesOutWhileARivalIsFetchedAreNoLongerAskedFor(t *testing.T) {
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
