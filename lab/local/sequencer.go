package local

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/signer"
	"github.com/tessel-network/tessel/seal"
)

const (
	// clockError is the most by which another host's clock may be ahead.
	clockError = 250 * time.Millisecond
	// submitTimeout keeps a paused node from holding up the next block for long.
	submitTimeout = 5 * time.Second
)

// sequencer is this host's copy of the signer. Only the copy on the host of the
// sequencer's node hands anything over; the others feed their checkers.
//
// A block is made a little before its time (see lead), and counts as signed when
// that time comes.
type sequencer struct {
	*signer.Signer
	r *run

	signing  sync.Mutex // for the Signer, once the run has begun
	workload atomic.Pointer[refchain.Workload]
	unsigned atomic.Int64 // the time of the first turn that the checker has not been told of
	target   atomic.Int64 // the node that gets the blocks

	challenges challenges
	taken      int // turns
	warnLate   sync.Once

	queue sync.Mutex
	turns []turn // in order of time

	handedTo    *client.Client // a node that has been handed everything so far
	certificate *chain.Certificate
}

// turn is the signing of a block, or an event of the chain.
type turn struct {
	at   time.Duration
	sign func() signer.Output
}

type release struct {
	signer.Output
	at time.Duration
}

func newSequencer(r *run) *sequencer {
	var roots signer.Roots = new(signer.Tree)
	if isLong(r.plan) {
		r.roots = newStoredRoots(r)
		roots = r.roots
	} else if isFast(r.plan) && r.plan.Signers() == nil {
		roots = rootsAhead(r.plan)
	}
	s := &sequencer{Signer: signer.New(r.plan, roots, r.zero), r: r}
	s.challenges.r = r
	s.target.Store(int64(r.plan.Sequencer))
	for at := range r.plan.Signings() {
		s.turns = append(s.turns, turn{at, func() signer.Output { return s.Next(at) }})
	}
	for _, step := range r.plan.Steps {
		if ofChain(step.Event) && step.Event.Progress == 0 {
			s.schedule(step.Event, step.At)
		}
	}
	return s
}

func ofChain(e *scenario.Event) bool {
	return slices.Contains([]scenario.Action{
		scenario.HaltSequencer, scenario.HaltFinality, scenario.Reorg, scenario.Rotate, scenario.FlipBack, scenario.BadBlock, scenario.BadBranch,
	}, e.Do)
}

func (s *sequencer) schedule(e *scenario.Event, at time.Duration) {
	s.queue.Lock()
	defer s.queue.Unlock()
	s.turns = append(s.turns, turn{at, func() signer.Output { return s.Do(e, at) }})
	if e.For > 0 {
		s.turns = append(s.turns, turn{at + e.For, func() signer.Output { s.Undo(e); return signer.Output{} }})
	}
	slices.SortStableFunc(s.turns, func(a, b turn) int { return int(a.at - b.at) })
}

// due takes the next turn if it is time to prepare it, or else says when it is.
func (s *sequencer) due() (t turn, ok bool) {
	s.queue.Lock()
	defer s.queue.Unlock()
	t.at = s.r.record.End + time.Hour
	if len(s.turns) > 0 {
		t = s.turns[0]
	}
	s.unsigned.Store(int64(t.at))
	ok = t.at-s.lead() <= s.r.now()
	if ok {
		s.turns = s.turns[1:]
	}
	return t, ok
}

// leastLead lets a fast chain keep its pace when one block is slow to make.
const leastLead = time.Second

// lead is how early a block is made: on a slow chain, between two blocks, when the
// hosts are quiet.
func (s *sequencer) lead() time.Duration { return max(s.r.plan.Chain.Interval/2, leastLead) }

func (s *sequencer) open() error { return s.challenges.open() }
func (s *sequencer) close()      { s.challenges.close() }

func (s *sequencer) run(ctx context.Context) {
	s.certificate = s.Certificate()
	releases := make(chan release, len(s.turns))
	var handing sync.WaitGroup
	defer handing.Wait()
	handing.Go(func() { s.handOver(ctx, releases) })
	handing.Go(func() { s.challenges.watch(ctx) })
	for ctx.Err() == nil {
		t, ok := s.due()
		if !ok {
			s.r.sleepUntil(ctx, min(t.at-s.lead(), s.r.now()+s.lead()/2))
			continue
		}
		out := s.take(ctx, t)
		at := max(t.at, s.r.now())
		if late := at - t.at; late > s.lead() {
			s.warnLate.Do(func() {
				s.r.warn("the signer fell %.1f s behind, so the chain was slower than the scenario's", late.Seconds())
			})
		}
		s.note(at, out)
		s.stream(ctx, &handing, out.Early)
		select {
		case releases <- release{out, at}:
		case <-ctx.Done():
		}
	}
}

// catchUp takes the turns that are in the past, for a host that comes back.
func (s *sequencer) catchUp(ctx context.Context) {
	for len(s.turns) > 0 && s.turns[0].at < s.r.now() {
		t, _ := s.due()
		s.note(t.at, s.take(ctx, t))
	}
}

// take signs, and tells the checker, unless the run ends first.
func (s *sequencer) take(ctx context.Context, t turn) signer.Output {
	challenge, err := s.challenges.of(ctx, s.taken, t.at)
	if err != nil {
		return signer.Output{}
	}
	s.taken++
	s.signing.Lock()
	s.Cover(challenge)
	out, at := t.sign(), t.at
	s.workload.Store(new(s.Workload()))
	s.signing.Unlock()
	r, invalid := s.r, false
	for _, b := range out.Blocks {
		invalid = invalid || b.Defective
		if invalid && tooLargeToReplay(r.plan) {
			r.checker.Defective(at, b.Block)
		} else if err := r.checker.Signed(at, b.Block); (err != nil) != invalid {
			r.warn("the checker and the signer disagree on block %s: %v", b.Header.Ref(), err)
		}
	}
	if out.Certificate != nil {
		r.checker.Certified(out.Certificate)
	}
	return out
}

// note records signings, on the one host that hands them over.
func (s *sequencer) note(at time.Duration, out signer.Output) {
	r := s.r
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, b := range out.Blocks {
		if r.byIndex[publisherAt(r.plan, at)] != nil {
			signed := record.BlockOf(b.Header, at)
			signed.Bulk = b.Bulk
			r.record.Blocks = append(r.record.Blocks, signed)
		}
	}
}

// await waits until the checker knows all that any host had signed by the
// sighting. That is at once, unless this host is overloaded.
func (s *sequencer) await(ctx context.Context, seen sighting) bool {
	for len(s.r.Hosts) > 1 && time.Duration(s.unsigned.Load()) <= seen.at+min(clockError, s.lead()/2) {
		if !s.r.sleepUntil(ctx, s.r.now()+pollSigned) {
			return false
		}
	}
	return true
}

func (s *sequencer) query(rng *rand.Rand) api.Query {
	w, mix := s.workload.Load(), s.r.plan.Queries
	if w == nil {
		w = new(refchain.New(s.r.plan.Seed, refchain.Reference))
	}
	key := w.KeyToQuery(rng, mix.Absent)
	return api.Query{Keys: []chain.Bytes{key}, Proof: rng.Float64() < mix.Proofs}
}

func (s *sequencer) handOver(ctx context.Context, releases <-chan release) {
	for {
		var next release
		select {
		case next = <-releases:
		case <-ctx.Done():
			return
		}
		s.target.Store(int64(publisherAt(s.r.plan, next.at)))
		s.prepareTarget(ctx, next.at)
		if !s.r.sleepUntil(ctx, next.at) {
			return
		}
		c := s.prepareTarget(ctx, next.at) // it may have come or gone meanwhile
		if c == nil || s.handedTo != c || s.submit(ctx, c, next.Output) != nil {
			s.handedTo = nil
		}
		if next.Certificate != nil {
			s.certificate = next.Certificate
		}
	}
}

// prepareTarget returns targetClient, having tried to hand that node all that was signed before a time.
func (s *sequencer) prepareTarget(ctx context.Context, before time.Duration) *client.Client {
	c := s.targetClient()
	if c != nil && s.handedTo != c && s.backfill(ctx, c, before) == nil {
		s.handedTo = c
	}
	return c
}

// submit does not count the refusal of a block as a failure: scenarios sign bad ones. It forces
// certificates, since a scenario's finality binds whichever branch the node is on, and however far behind.
func (s *sequencer) submit(ctx context.Context, c *client.Client, out signer.Output) error {
	inTime := func(call func(context.Context) error) (refused bool, err error) {
		ctx, cancel := context.WithTimeout(ctx, submitTimeout)
		defer cancel()
		err = call(ctx)
		_, refused = errors.AsType[*api.Error](err)
		return refused, err
	}
	for _, b := range out.Blocks {
		sealed := seal.Sealed{Block: b.Block, Segments: b.Segments}
		if refused, err := inTime(func(ctx context.Context) error { return sealed.SubmitTo(ctx, c) }); err != nil && !refused {
			return err
		}
	}
	if out.Certificate == nil {
		return nil
	}
	refused, err := inTime(func(ctx context.Context) error { return c.ForceCertificate(ctx, out.Certificate) })
	if refused {
		log.Printf("the publisher refused the certificate for block %s, and will be given it again: %v", out.Certificate.Block, err)
	}
	return err
}

// backfill hands a node what was signed before a time while it was not there.
func (s *sequencer) backfill(ctx context.Context, c *client.Client, before time.Duration) error {
	asking, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	status, err := c.Status(asking)
	if err != nil {
		return err
	}
	out := signer.Output{Certificate: s.certificate}
	s.signing.Lock()
	for _, b := range s.Unheld(func(ref chain.Ref) bool { return ref == status.Head || ref == status.Finalized }) {
		if int64(b.Header.TimeMs) < min(s.r.zero.Add(before).UnixMilli(), time.Now().UnixMilli()) {
			out.Blocks = append(out.Blocks, signer.Signed{Block: b})
		}
	}
	s.signing.Unlock()
	return s.submit(ctx, c, out)
}
