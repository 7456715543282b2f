package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/sequencer/journal"
)

const (
	// checkPeriod is how often a member makes sure that its node still has what it was handed.
	checkPeriod = 500 * time.Millisecond
	// A new leader sends the segments of so many blocks again, unless they are older. The last leader's node may have sent only some.
	resentBlocks = 16
	resentAge    = 5 * time.Second
)

// errWithheld is no fault of the member's.
var errWithheld = errors.New("a majority of the group has restarted or is silent, so the node is handed no block until a leader has checked the journal against the network")

// publisher hands a member's node each committed block. In a larger group it does so whoever leads and whatever the
// caller is doing. It reads only the journal, so no other block can leave the group.
//
// A journal that is in doubt may end with a deposed leader's rivals of confirmed blocks. Only takeOver can tell,
// so a leader's publisher waits for that, and a standby's until the group is current.
type publisher struct {
	s       *Sequencer    // of which it uses only what is safe beside the caller's goroutine
	timeout time.Duration // for each block, unless zero

	turn       chan struct{}    // is a lock for these four, which is held while the node is called
	handed     chain.Ref        // the last block that the node has taken; zero after an error
	vouched    journal.Position // an end of the journal that may be published even in doubt
	resent     *stream          // see resend
	resentTerm uint64           // exceeds the term for which that was started

	busyWith atomic.Uint64 // the journal's count of entries when the delivery that is under way began, or zero

	mu      sync.Mutex
	own     map[chain.Ref]*Proposal // whose blocks have segments, which spread faster
	last    delivery
	changed chan struct{}
}

// delivery is the outcome of handing over the journal up to some entry.
type delivery struct {
	count  uint64    // as in journal.Position
	handed chain.Ref // zero unless it has succeeded
	err    error
}

func (p *publisher) run(ctx context.Context) {
	for ticks, check := time.Tick(checkPeriod), false; ; {
		_, elected := p.s.log.Lead()
		committed := p.s.journal.State().Changed
		p.resend()
		_ = p.publish(ctx, check, journal.Position{}) // see failure
		select {
		case <-ctx.Done():
			return
		case <-committed:
			check = false
		case <-elected:
			check = false
		case <-ticks:
			check = true
		}
	}
}

// stop waits for what the publisher has started.
func (p *publisher) stop() {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	p.resent.stop()
}

// publish hands the node the journal as it is now. Checked, unless it is zero, is an end of that which a leader has checked against the network.
func (p *publisher) publish(ctx context.Context, check bool, checked journal.Position) error {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// The group must be current on both sides of this read. An entry that makes it so may
	// also leave this tip, and one that commits once it no longer is may be a rival.
	current := p.s.log.Current()
	now := p.s.journal.State()
	if current = current && p.s.log.Current(); current {
		checked = now.End
	}
	if p.vouched = cmp.Or(checked, p.vouched); now.Base == nil {
		return nil
	}
	p.busyWith.Store(now.End.Count)
	defer p.busyWith.Store(0)
	d := p.deliver(ctx, now, current, false)
	if errors.Is(d.err, api.ErrRejected) && p.s.journal.Record() != nil && p.s.shareRules(ctx) == nil { // the node may not have known the key
		d = p.deliver(ctx, now, current, false)
	}
	if errors.Is(d.err, chain.ErrInvalid) || (d.err == nil && check) {
		d = p.deliver(ctx, now, current, true)
	}
	d.count, d.handed = now.End.Count, p.handed
	p.report(d)
	return d.err
}

// resend has a member that has just been elected send the segments of the last blocks that its node was handed.
// Otherwise one that the last leader's node had sent in part would hold up all later ones, until nodes fetched it by hash.
func (p *publisher) resend() {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	lead, _ := p.s.log.Lead()
	if !lead.Elected || lead.Term < p.resentTerm || p.handed == (chain.Ref{}) {
		return
	}
	var recent []chain.Ref
	for e, held := p.s.journal.Find(p.handed); held && len(recent) < resentBlocks; e, held = p.s.journal.Find(e.ParentRef()) {
		if time.Since(time.UnixMilli(int64(e.TimeMs))) > resentAge {
			break
		}
		recent = append(recent, e.Ref())
	}
	p.resent.stop()
	p.resentTerm = lead.Term + 1
	ctx, cancel := context.WithTimeout(context.Background(), segmentTimeout) // since later blocks wait for it
	p.resent = p.s.streams.start(ctx, new(stream), func(ctx context.Context) bool {
		defer cancel()
		var signing sync.WaitGroup // all at once, since the first new block waits for the last
		defer signing.Wait()
		signed := make([]chan []*segment.Segment, len(recent))
		for i, ref := range slices.Backward(recent) {
			signed[i] = make(chan []*segment.Segment, 1)
			signing.Go(func() {
				defer close(signed[i])
				if block, _ := p.s.journal.Block(ref); block != nil {
					signed[i] <- p.s.segmentsOf(ctx, block)
				}
			})
		}
		for _, segments := range slices.Backward(signed) {
			p.s.submitSegments(ctx, <-segments)
		}
		return true
	})
}

// deliver hands over the blocks since the last. If there is no such path, or if check is set, it asks the node what it lacks.
func (p *publisher) deliver(ctx context.Context, now journal.State, current, check bool) (d delivery) {
	tip := now.Base
	base, path := p.s.journal.Path(p.handed, tip.Ref())
	follows := base == p.handed
	if !follows {
		if unwoundTo, _ := p.s.journal.Path(tip.Ref(), p.handed); unwoundTo == tip.Ref() {
			path, follows = nil, true
		}
	}
	p.handed = chain.Ref{}
	inDoubt := (len(path) > 0 || !follows) && !current
	if check || !follows || inDoubt {
		status, err := p.s.cfg.Node.Status(ctx)
		if err == nil && (!follows || !keepsUp(status, tip)) {
			path, err = p.s.pathFromNode(ctx, status, tip)
		}
		if best := status.Best.Ref(); err == nil && inDoubt && p.s.mayBeLost(status.Best) {
			// That block may be confirmed, and the journal's a deposed leader's, or signed while the node was down.
			if path, err = p.s.pathFromNode(ctx, status, tip); len(path) > 0 && best != path[0].ParentRef() {
				err = stopBeside(best, fmt.Errorf("%w: it knows of block %s, which the journal lacks, and which the journal's blocks up to %s would replace", ErrNodeBehind, best, tip.Ref()))
			}
		}
		if err != nil {
			return delivery{err: err}
		}
		// The journal may have left this tip for the node's meanwhile, which then passes for its own.
		if moved := p.s.journal.State(); inDoubt && moved.Base != nil && moved.Base.Ref() != tip.Ref() {
			return p.deliver(ctx, moved, current, check)
		}
		if inDoubt && len(path) > 0 && !p.isVouched(now) {
			return delivery{err: errWithheld}
		}
	}
	taken, err := submitBranch(len(path), func(i int, whole bool) error { return p.submit(ctx, path[i].Ref(), whole) })
	if d.err = err; err == nil {
		p.handed = tip.Ref()
	}
	if check || err == nil { // or else the path may begin above the lowest invalid block
		d.err = p.s.noteRefused(func() *chain.Header { return path[taken].Header }, err)
	}
	return d
}

func (p *publisher) isVouched(now journal.State) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.vouched == now.End || p.own[now.Base.Ref()] != nil
}

// failure is the error of the latest delivery, unless that was only withheld.
func (p *publisher) failure() error {
	if d, _ := p.latest(); d.err != errWithheld {
		return p.s.unlessBehind(d.err)
	}
	return nil
}

func (p *publisher) submit(ctx context.Context, ref chain.Ref, whole bool) error {
	if p.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, p.timeout)
		defer cancel()
	}
	p.mu.Lock()
	own := p.own[ref]
	var sealed seal.Sealed
	var streamed *stream
	if own != nil {
		sealed, streamed = *own.blocks[ref.Height-own.Block().Height], own.stream
	}
	p.mu.Unlock()
	if own == nil {
		var err error
		if sealed.Block, err = heldBlock(p.s.journal, ref); err != nil {
			return err
		}
	}
	if whole {
		return p.s.cfg.Node.SubmitBlock(ctx, sealed.Block)
	}
	if lead, _ := p.s.log.Lead(); own == nil && lead.Elected {
		// Its signer may have died before it was published. If the key fails, the block still goes whole.
		sealed.Segments = p.s.segmentsOf(ctx, sealed.Block)
		_ = p.resent.wait(ctx) // which only keeps the order
	}
	return p.s.submitSealed(ctx, sealed, streamed)
}

// overtake hands over a proposal's headers as soon as they are committed, if the publisher is still waiting for
// the node to save an earlier block. Otherwise a slow disk there would add to every block's lag, and could fall ever further behind.
func (p *publisher) overtake(ctx context.Context, proposal *Proposal, end journal.Position) {
	for now := p.s.journal.State(); now.End.Count < end.Count; now = p.s.journal.State() {
		select {
		case <-now.Changed:
		case <-proposal.done:
			return
		}
	}
	if busyWith := p.busyWith.Load(); busyWith == 0 || busyWith >= end.Count || proposal.stream.wait(ctx) != nil || !proposal.stream.submitted {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, b := range proposal.blocks {
		if _, committed := p.s.journal.Find(b.Header.Ref()); committed && p.s.log.Current() {
			_ = p.s.cfg.Node.SubmitHeader(ctx, b.Header) // the publisher comes to it too
		}
	}
}

// expect has a proposal's blocks handed over in segments if they are committed, until withdraw is called.
func (p *publisher) expect(proposal *Proposal) (withdraw func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range proposal.blocks {
		p.own[b.Header.Ref()] = proposal
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		maps.DeleteFunc(p.own, func(_ chain.Ref, other *Proposal) bool { return other == proposal })
	}
}

func (p *publisher) report(d delivery) {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.changed)
	p.last, p.changed = d, make(chan struct{})
}

func (p *publisher) latest() (delivery, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last, p.changed
}

// await returns the latest delivery, once that covers a position.
func (p *publisher) await(ctx context.Context, end journal.Position) delivery {
	for {
		d, changed := p.latest()
		if d.count >= end.Count {
			return d
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return delivery{err: ctx.Err()}
		}
	}
}
