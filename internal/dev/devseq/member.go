package devseq

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// farewell is how long a member that is told to stop may take to pass on the lead.
const farewell = 3 * time.Second

// idlePeriod is how often a leader that waits for its next block calls Lead, to show that it does not hang.
const idlePeriod = 5 * time.Second

var (
	errNotDue = errors.New("the next block is not due yet")
	// errStandby means that nothing was done.
	errStandby = api.ErrNotLive.With("this signer does not lead its group")
	errDeposed = api.ErrOutcomeUnknown.With("the lead has changed, so the call may or may not take effect")
)

// Member is the development sequencer as one of a group. It signs no finality.
type Member struct {
	group  journal.Log
	log    *slog.Logger
	calls  chan func(context.Context) // which Run makes between blocks
	paused atomic.Bool

	// The rest is Run's.
	s       *Sequencer
	term    uint64
	last    *sequencer.Proposal
	waiting map[uint64][]chan<- error // for the block at a height, which has their puts
	sealing sync.WaitGroup
}

// NewMember returns one whose Methods can be served before it runs.
func NewMember(group journal.Log, log *slog.Logger) *Member {
	return &Member{group: group, log: log, calls: make(chan func(context.Context))}
}

// Run makes a block at each interval while this member leads, until ctx ends. It keeps cfg.Dir.
func (m *Member) Run(ctx context.Context, cfg Config, node Node) error {
	signer, err := sequencer.Open(ctx, sequencer.Config{
		Genesis: cfg.Network.Genesis, Key: cfg.Network.SequencerKey, Keys: cfg.Keys, Node: node,
		Group: m.group, FS: cfg.FS, Dir: cfg.Dir, Stream: cfg.Stream, Log: m.log,
	})
	if err != nil {
		return err
	}
	m.s = &Sequencer{cfg: cfg, node: node, chain: signer}
	for due := time.Now(); ctx.Err() == nil; due = due.Add(cfg.Interval) {
		m.s.abandon()
		if err = signer.Lead(ctx); err != nil {
			break
		}
		m.resume()
		if time.Since(due) > cfg.Interval {
			due = time.Now()
		}
		if err := m.step(ctx, due); err == errNotDue {
			due = due.Add(-cfg.Interval)
		} else if err != nil && ctx.Err() == nil {
			m.log.Warn("a block was not signed", "error", err)
		}
	}
	if ctx.Err() != nil {
		parting, cancel := context.WithTimeout(context.Background(), farewell)
		defer cancel()
		_, err = signer.PassLead(parting), nil // or else the others will miss it
	}
	m.sealing.Wait()
	return errors.Join(err, signer.Close())
}

// resume starts afresh, unless the head is this member's last block and nobody else has led since.
func (m *Member) resume() {
	s, head := m.s, m.s.chain.Head()
	if lead, _ := m.group.Lead(); lead.Term != m.term || s.head().Ref() != head.Ref() {
		for _, waiters := range m.waiting {
			tell(waiters, errDeposed)
		}
		m.term, m.waiting, s.puts = lead.Term, map[uint64][]chan<- error{}, nil
		s.workload = refchain.New(s.cfg.Seed, refchain.Reference).Fork(lead.Term)
		s.workload.Height = head.Height
		s.workload.Keys = uint64(float64(head.Height) * float64(refchain.Sized(s.cfg.BlockBytes).Writes) * s.workload.CreateShare)
	}
	s.trail, s.failed = []*chain.Header{head}, nil
}

func tell(waiters []chan<- error, err error) {
	for _, waiter := range waiters {
		waiter <- err
	}
}

// step serves calls, and streams, until a block is due. It proposes that, and does not wait for the commit.
func (m *Member) step(ctx context.Context, due time.Time) error {
	s, began := m.s, time.Now()
	for isDue := false; !isDue; isDue = time.Until(due) <= 0 {
		if s.cfg.Stream && !m.paused.Load() {
			if err := s.feed(ctx, due); err != nil {
				return err
			}
		}
		if s.open == nil && time.Since(began) > idlePeriod {
			return errNotDue
		}
		select {
		case call := <-m.calls:
			call(ctx)
		case <-time.After(min(time.Until(due), feedPeriod)):
		case <-ctx.Done():
			return nil
		}
	}
	if s.failed != nil || m.paused.Load() {
		return s.failed
	}
	if s.open == nil {
		s.begin(ctx, due)
	}
	block, err := s.complete()
	if err != nil {
		return err
	}
	proposal, err := block.Propose(ctx)
	height := s.head().Height + 1
	waiters := m.waiting[height]
	delete(m.waiting, height)
	if err != nil {
		tell(waiters, errDeposed)
		m.term = 0 // since later puts would come a block early
		return err
	}
	m.last, s.trail = proposal, append(s.trail, s.chain.Head())
	m.sealing.Go(func() {
		sealed, err := proposal.Wait(ctx)
		if err != nil {
			m.log.Warn("a block was not confirmed", "height", height, "hash", proposal.Block().Hash, "committed", sealed != nil, "error", err)
			tell(waiters, errDeposed)
			return
		}
		m.log.Info("confirmed a block", "height", height, "hash", proposal.Block().Hash)
		tell(waiters, nil)
	})
	return nil
}

// asLeader has Run make a call, and waits for the outcome that this sends, at once or later.
func (m *Member) asLeader(ctx context.Context, call func(context.Context, chan<- error)) error {
	lead, changed := m.group.Lead()
	if !lead.Mine {
		return errStandby
	}
	outcome := make(chan error, 1)
	select {
	case m.calls <- func(ctx context.Context) { call(ctx, outcome) }:
	case <-changed:
		return errStandby
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-outcome:
		return err
	case <-changed:
		return errDeposed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// put returns once the block is confirmed, since a put that waits is lost with its leader.
func (m *Member) put(ctx context.Context, p putParams) (any, error) {
	var result putResult
	return &result, m.asLeader(ctx, func(_ context.Context, outcome chan<- error) {
		var err error
		if result.Height, err = m.s.Put(p.Key, p.Value); err != nil {
			outcome <- err
			return
		}
		m.waiting[result.Height] = append(m.waiting[result.Height], outcome)
	})
}

// settled makes a call once the head is confirmed, and returns the head after it.
func (m *Member) settled(ctx context.Context, call func(context.Context) error) (any, error) {
	var head chain.Ref
	return &head, m.asLeader(ctx, func(ctx context.Context, outcome chan<- error) {
		if m.last != nil && m.last.Block() == m.s.head().Ref() {
			if _, err := m.last.Wait(ctx); err != nil {
				m.last = nil
				outcome <- errStandby
				return
			}
		}
		err := call(ctx)
		head = m.s.head().Ref()
		outcome <- err
	})
}

// pause holds for a standby too, in case it comes to lead.
func (m *Member) pause(ctx context.Context, paused bool) (any, error) {
	m.paused.Store(paused)
	return m.settled(ctx, func(context.Context) error { return nil })
}

func (m *Member) reorg(ctx context.Context, p reorgParams) (any, error) {
	return m.settled(ctx, func(ctx context.Context) error {
		s := m.s
		status, err := s.node.Status(ctx)
		if err != nil {
			return err
		}
		s.trail = s.trail[len(s.trail)-1:]
		for uint64(len(s.trail)) <= min(p.Depth, s.cfg.FinalityLag) && s.trail[0].Height > status.Certified.Height {
			parent, err := s.node.Header(ctx, api.AtHash(s.trail[0].ParentRef().Hash))
			if err != nil {
				return err
			}
			s.trail = slices.Insert(s.trail, 0, parent)
		}
		_, err = s.Reorg(ctx, p.Depth)
		return err
	})
}
