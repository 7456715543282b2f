package engineapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/group"
	"github.com/tessel-network/tessel/sequencer/journal"
)

const (
	// sourcePeriod is how often a source is asked for its next block.
	sourcePeriod = 20 * time.Millisecond
	// idleLimit is how long a member leads with no block to sign. It cannot tell an idle sequencer from a source that has lost that.
	idleLimit = 15 * time.Second
	// sourceLag is how long a member's source may trail the group by more than readyLag.
	sourceLag = 10 * time.Second
)

// copied remembers what one Tessel block carries, which is mostly the head.
type copied struct {
	carrier chain.Ref
	ref
	finalityAt time.Time    // when the source was last asked for its final block
	idle       journal.Lead // in which the source has had no next block
	idleSince  time.Time
}

// pulse tells a source that follows its sequencer from one that is stuck, perhaps on a longer branch that the sequencer has left.
type pulse struct {
	mu       sync.Mutex
	tip      chain.Ref // the group's
	latest   *uint64   // the number of the source's head
	hasMoved bool      // since the tip last did
}

// note takes the source's head, as it was just after the group's tip was read. Calls that overlap can only make it see a move twice.
func (p *pulse) note(tip chain.Ref, latest uint64) (hasMoved bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hasMoved = (p.hasMoved && tip == p.tip) || (p.latest != nil && *p.latest != latest)
	p.tip, p.latest = tip, &latest
	return p.hasMoved
}

// withSource adds a failure of the source to what keeps a member from building, since a standby's sequencer never calls that.
type withSource struct {
	*group.Group
	signer *Signer
}

func (g withSource) ShowObstacle(ofSequencer func() error) {
	if ofSequencer == nil {
		g.Group.ShowObstacle(nil)
		return
	}
	g.Group.ShowObstacle(func() error { return cmp.Or(ofSequencer(), *cmp.Or(g.signer.ofSource.Load(), new(error))) })
}

// watchSource asks the source for a block that was signed a while ago.
func (s *Signer) watchSource(ctx context.Context) {
	var heights []uint64 // of the group's tip, at each of the last looks
	for source := (Engine{rpc: s.cfg.Source}); ctx.Err() == nil; sleep(ctx, checkPeriod) {
		height := s.groupsTip().Height
		heights = append(heights[max(0, len(heights)-int(sourceLag/checkPeriod)):], height)
		asking, cancel := context.WithTimeout(ctx, promptTimeout)
		latest, _, err := s.askSource(asking, source)
		if cancel(); err == nil && len(heights) > int(sourceLag/checkPeriod) && latest+readyLag < s.numberAt(slices.Min(heights)) {
			err = fmt.Errorf("its source is at Ethereum block %d, and the group has signed %d", latest, s.numberAt(height))
		} else if isRefusal(err) { // as by a rate limit, so it is up
			continue
		}
		s.ofSource.Store(&err)
	}
}

func (s *Signer) groupsTip() chain.Ref {
	if tip := s.member.Journal().State().Base; tip != nil {
		return tip.Ref()
	}
	return s.first
}

// askSource gives the number of the source's head, and whether its branch may replace signed blocks. A lone signer has no other source.
func (s *Signer) askSource(ctx context.Context, source Engine) (latest uint64, mayReplace bool, _ error) {
	var tip chain.Ref
	if s.member != nil {
		tip = s.groupsTip()
	}
	if err := source.call(ctx, (*hexutil.Uint64)(&latest), "eth_blockNumber"); err != nil {
		return 0, false, err
	}
	return latest, s.pulse.note(tip, latest) || s.member == nil, nil
}

// copyStep signs the source's next block, if it has one. It unwinds only for a longer branch that
// has grown since the last block was signed, or for a final block. So a source that is merely behind, or stuck, takes no block back.
func (s *Signer) copyStep(ctx context.Context) (time.Duration, error) {
	source, head := Engine{rpc: s.cfg.Source}, s.sequencer.Head()
	number := s.numberAt(head.Height + 1)
	asking, cancel := context.WithTimeout(ctx, promptTimeout)
	defer cancel()
	latest, mayReplace, err := s.askSource(asking, source)
	if err != nil {
		return 0, err
	} else if latest < number {
		return sourcePeriod, s.awaitSource(ctx, source)
	}
	var encoded hexutil.Bytes
	if err := source.call(asking, &encoded, "debug_getRawBlock", hexutil.Uint64(number)); err != nil {
		return 0, err
	}
	items := body{chain.Bytes(encoded)}
	next, err := decodeBlock(items)
	if err == nil {
		err = checkWhole(items)
	}
	if errors.Is(err, errOtherRequests) {
		return 0, fmt.Errorf("the source's block %d has execution requests (EIP-7685), which no client's JSON-RPC gives", number)
	} else if err != nil {
		return 0, fmt.Errorf("reading the source's block %d: %w", number, err)
	}
	if head.Height > s.first.Height {
		if parent, err := s.carriedBy(ctx, head.Ref()); err != nil {
			return 0, err
		} else if parent.hash != next.parent && !mayReplace {
			return leadPeriod, s.awaitSource(ctx, source)
		} else if parent.hash != next.parent {
			return 0, s.unwindToSource(ctx, source)
		}
	}
	s.copied.idleSince = time.Time{}
	if err := s.seal(ctx, s.sequencer.Begin(ctx, time.Now()), items); err != nil {
		return 0, err
	}
	s.copied.carrier, s.copied.ref = s.sequencer.Head().Ref(), next.ref
	return 0, nil
}

// awaitSource lets another member try its own source, if this one's has long had nothing new.
func (s *Signer) awaitSource(ctx context.Context, source Engine) error {
	if err := s.followFinality(ctx, source); err != nil || s.member == nil {
		return err
	}
	if lead, _ := s.member.Lead(); lead != s.copied.idle || s.copied.idleSince.IsZero() {
		s.copied.idle, s.copied.idleSince = lead, time.Now()
	} else if time.Since(s.copied.idleSince) >= idleLimit {
		s.cfg.Log.Warn("the source has no new block, so another member is to try its own", "for", idleLimit)
		s.copied.idleSince = time.Time{}
		_ = s.sequencer.PassLead(ctx) // if no other can lead, this one goes on
	}
	return nil
}

// followFinality leaves a branch that the source has ruled out, however long that is.
func (s *Signer) followFinality(ctx context.Context, source Engine) error {
	if time.Since(s.copied.finalityAt) < checkPeriod {
		return nil
	}
	s.copied.finalityAt = time.Now()
	final, err := source.blockIfAny(ctx, rpc.FinalizedBlockNumber)
	if isRefusal(err) { // as from a source that has no such tag
		return nil
	} else if err != nil || final.number <= s.numberAt(max(s.first.Height, s.nodeFinal.Load())) {
		return err
	}
	ours, err := fetchBlock(ctx, s.cfg.Node, api.AtHeight(s.heightOf(final.number)))
	if err != nil || ours.ref == final {
		return nil // the node may not have applied it yet
	}
	return s.unwindToSource(ctx, source)
}

func (s *Signer) carriedBy(ctx context.Context, carrier chain.Ref) (ref, error) {
	if s.copied.carrier != carrier {
		b, err := fetchBlock(ctx, s.cfg.Node, api.AtHash(carrier.Hash))
		if err != nil {
			return ref{}, err
		}
		s.copied.carrier, s.copied.ref = carrier, b.ref
	}
	return s.copied.ref, s.check(carrier.Height, s.copied.ref)
}

// unwindToSource goes back to the newest block that the source has too. If it has none, it is of another chain.
func (s *Signer) unwindToSource(ctx context.Context, source Engine) error {
	head, final := s.sequencer.Head(), max(s.first.Height, s.nodeFinal.Load())
	if own, err := s.cfg.Node.Header(ctx, api.AtHeight(head.Height)); err != nil || own.Ref() != head.Ref() {
		return cmp.Or(err, errors.New("the node has yet to apply the signers' last block"))
	}
	child, err := lastThat(final, head.Height, func(height uint64) (bool, error) { // by its parent, since the chain's first block carries none
		ours, err := fetchBlock(ctx, s.cfg.Node, api.AtHeight(height))
		if err != nil {
			return false, err
		}
		theirs, err := source.blockIfAny(ctx, rpc.BlockNumber(ours.number-1))
		return theirs.hash == ours.parent, err
	})
	if err != nil {
		return err
	} else if child == final {
		return errors.New("the source's chain lacks the final block, so it is not followed; check that it is this chain's client")
	}
	to, err := s.cfg.Node.Header(ctx, api.AtHeight(child-1))
	if err != nil {
		return err
	}
	s.cfg.Log.Info("following a reorg of the source", "from", head.Height, "to", to.Height)
	return s.sequencer.Unwind(to)
}
