package sequencer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// checkPeriod is how often a member makes sure that its node still has what it was handed.
const checkPeriod = 500 * time.Millisecond

// errWithheld is no fault of the member's.
var errWithheld = errors.New("a majority of the group has restarted or is silent, so the node is handed no block until a leader has checked the journal against the network")

// publisher is the goroutine that hands a member's node each committed block, whoever leads and whatever the
// caller is doing. It reads only the journal, so no other block can leave the group.
//
// A journal that is in doubt may end with a deposed leader's rivals of confirmed blocks. Only takeOver can tell,
// so a leader's publisher waits for that, and a standby's until the group is current.
type publisher struct {
	s      *Sequencer    // of which it uses only what is safe beside the caller's goroutine
	handed chain.Ref     // the last block that the node has taken; zero after an error
	woken  chan struct{} // holds one call to look again

	mu      sync.Mutex
	own     map[chain.Ref]*Proposal // whose blocks have segments, which spread faster
	vouched journal.Position        // an end of the journal that may be published even in doubt
	last    delivery
	changed chan struct{}
}

// delivery is the outcome of handing over the journal up to some entry.
type delivery struct {
	count uint64 // as in journal.Position
	err   error
}

func (p *publisher) run(ctx context.Context) {
	for ticks, check := time.Tick(checkPeriod), false; ; {
		// The group must be current on both sides of this read. An entry that makes it so may
		// also leave this tip, and one that commits once it no longer is may be a rival.
		current := p.s.cfg.Group.Current()
		now := p.s.journal.State()
		current = current && p.s.cfg.Group.Current()
		if current {
			p.vouch(now.End)
		}
		if now.Base != nil {
			d := p.deliver(ctx, now, current, false)
			if errors.Is(d.err, chain.ErrInvalid) || (d.err == nil && check) {
				d = p.deliver(ctx, now, current, true)
			}
			d.count = now.End.Count
			p.report(d)
		}
		select {
		case <-ctx.Done():
			return
		case <-now.Changed:
			check = false
		case <-p.woken:
			check = false
		case <-ticks:
			check = true
		}
	}
}

// deliver hands over the blocks since the last. If there is no such path, or if check is set, it asks the node what it lacks.
func (p *publisher) deliver(ctx context.Context, now journal.State, current, check bool) (d delivery) {
	tip := now.Base
	base, path := p.s.journal.Path(p.handed, tip.Ref())
	follows := base == p.handed
	p.handed = chain.Ref{}
	inDoubt := (len(path) > 0 || !follows) && !current
	if check || !follows || inDoubt {
		status, err := p.s.cfg.Node.Status(ctx)
		if err == nil && (!follows || !keepsUp(status, tip)) {
			path, err = p.s.pathFromNode(ctx, status, tip)
		}
		if err == nil && inDoubt && p.s.isRival(status.Best, api.TipOf(tip)) {
			// A majority may have lost that block, and have committed a deposed leader's in its place.
			if path, err = p.s.pathFromNode(ctx, status, tip); len(path) > 0 {
				err = fmt.Errorf("%w: it knows of block %s, which beats the group's block %s", ErrNodeBehind, status.Best.Ref(), tip.Ref())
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

func (p *publisher) vouch(end journal.Position) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.vouched = end
}

func (p *publisher) isVouched(now journal.State) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.vouched == now.End || p.own[now.Base.Ref()] != nil
}

// release is await, for an end of the journal that a leader has checked.
func (p *publisher) release(ctx context.Context, end journal.Position) delivery {
	p.vouch(end)
	return p.awaitThat(ctx, func(d delivery) bool {
		if d.count != end.Count || d.err != errWithheld {
			return d.count >= end.Count
		}
		p.vouch(end) // again, in case the publisher has since vouched for an end that it read earlier
		select {
		case p.woken <- struct{}{}:
		default:
		}
		return false
	})
}

// failure is the error of the latest delivery, unless that was only withheld.
func (p *publisher) failure() error {
	if d, _ := p.latest(); d.err != errWithheld {
		return d.err
	}
	return nil
}

func (p *publisher) submit(ctx context.Context, ref chain.Ref, whole bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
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
	if lead, _ := p.s.cfg.Group.Lead(); own == nil && lead.Elected {
		// Its signer may have died before it was published. If the key fails, the block still goes whole.
		sealed.Segments, _ = seal.Sequencer{Key: promptKey{p.s.cfg.keyAt(ref.Height), ctx}}.Segments(sealed.Block)
	}
	return streamed.submit(ctx, p.s.cfg.Node, sealed)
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
	return p.awaitThat(ctx, func(d delivery) bool { return d.count >= end.Count })
}

func (p *publisher) awaitThat(ctx context.Context, wanted func(delivery) bool) delivery {
	for {
		d, changed := p.latest()
		if wanted(d) {
			return d
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return delivery{err: ctx.Err()}
		}
	}
}
