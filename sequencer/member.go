package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/sequencer/journal"
)

const (
	// retryPeriod is how often a standby looks at its node and its engine when the journal is still.
	retryPeriod = 250 * time.Millisecond
	// takeOverTime is how long a member that is elected has to catch up before it passes the lead on.
	// If no member can build, the lead goes round once in that time.
	takeOverTime = 2 * time.Second
	// stepTime is how long a leader may wait for its engine, its key or its state before it loses the lead.
	stepTime = 8 * time.Second
)

// member is a Sequencer's part in a group. It is a standby, whose state follows the journal, until
// takeOver succeeds. It is then the leader (leader.go), whose state runs ahead, until anything fails.
//
// Nothing here decides safety. Whatever a member believes, its entry is committed only if it follows the last one.
type member struct {
	*Sequencer
	log       journal.Log
	publisher *publisher

	ctx        context.Context // ends with Close
	cancel     context.CancelFunc
	running    sync.WaitGroup
	forgetting sync.Mutex // is held while forget runs, and guards saveErr
	saveErr    error

	stepBegan atomic.Pointer[time.Time] // nil between steps
	lastTry   atomic.Pointer[try]

	reign     atomic.Pointer[reign] // nil for a standby
	reigns    atomic.Uint64         // how many have begun
	end       journal.Position      // that the next entry follows
	pending   []*Proposal           // in order; those that have succeeded are dropped
	doubted   *Proposal             // the lowest whose outcome the caller may not know
	unfit     error                 // why the lead is to be passed on
	passedAt  time.Time
	complaint time.Time // when a failure was last logged
}

// try is how an attempt to follow or to lead has ended.
type try struct {
	at  time.Time
	err error
}

// reign is a time as the leader.
type reign struct {
	term    uint64
	heardAt time.Time // when it began, or the node last had contact with its peers
}

func startMember(s *Sequencer) *member {
	s.cfg.Node = promptNode{s.cfg.Node}
	m := &member{Sequencer: s, log: s.cfg.Group}
	m.publisher = &publisher{s: s, own: map[chain.Ref]*Proposal{}, changed: make(chan struct{})}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.noteTry(nil)
	m.log.ShowObstacle(m.obstacle)
	m.running.Go(func() { m.publisher.run(m.ctx) })
	m.running.Go(m.passUnusedLead)
	return m
}

func (m *member) stop() {
	m.cancel()
	m.log.ShowObstacle(nil) // first, since a disk that hangs may hold up the rest
	m.running.Wait()
}

// passUnusedLead keeps the chain from waiting for a member that is elected while it is far
// behind, or while its caller is not in Lead, and for a leader that hangs.
func (m *member) passUnusedLead() {
	for {
		lead, changed := m.log.Lead()
		reigns, wasStandby := m.reigns.Load(), m.reign.Load() == nil
		select {
		case <-m.ctx.Done():
			return
		case <-changed:
		case <-time.After(takeOverTime):
			stayedStandby := wasStandby && m.reigns.Load() == reigns
			if r := m.reign.Load(); lead.Mine && (m.hangs() || (r == nil && stayedStandby) || (r != nil && r.term != lead.Term)) {
				_ = m.log.PassLead(m.ctx) // it is tried again
			}
		}
	}
}

// beginStep times a wait that no context can be relied on to end. m may be nil.
func (m *member) beginStep() (end func()) {
	if m == nil {
		return func() {}
	}
	m.stepBegan.Store(new(time.Now()))
	return func() { m.stepBegan.Store(nil) }
}

func (m *member) hangs() bool {
	began := m.stepBegan.Load()
	return began != nil && time.Since(*began) >= stepTime
}

func (m *member) noteTry(err error) { m.lastTry.Store(&try{time.Now(), err}) }

// obstacle is why this member could not build now. Any goroutine may call it.
func (m *member) obstacle() error {
	last := m.lastTry.Load()
	lead, _ := m.log.Lead()
	switch {
	case m.ctx.Err() != nil:
		return errors.New("its sequencer is closed")
	case !lead.Mine && time.Since(last.at) > stepTime:
		return fmt.Errorf("for %s its state or its engine has been catching up or hanging, or Lead has not been called", time.Since(last.at).Round(time.Second))
	}
	d, _ := m.publisher.latest()
	return cmp.Or(last.err, d.err)
}

// lead is Sequencer.Lead.
func (m *member) lead(ctx context.Context) error {
	if m.goOn(ctx) {
		m.noteTry(nil)
		return m.failed
	}
	if err := m.stepDown(ctx); err != nil {
		return err
	}
	for {
		lead, elected := m.log.Lead()
		now := m.journal.State()
		err := m.unfit
		m.unfit = nil
		if err == nil && lead.Mine {
			if err = m.takeOver(ctx, now); err == nil {
				m.noteTry(nil)
				m.reign.Store(&reign{lead.Term, time.Now()})
				m.reigns.Add(1)
				m.cfg.Log.Info("leading the group of signers", "term", lead.Term, "head", m.head.Ref())
				return m.failed
			}
		} else if err == nil {
			err = m.standBy(ctx, now.Tip)
		}
		if ctx.Err() == nil {
			if m.noteTry(err); err != nil {
				m.decline(ctx, lead, err)
			}
		}
		if stopped := cmp.Or(m.failed, m.log.Err()); stopped != nil {
			return stopped
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-elected:
		case <-now.Changed:
		case <-time.After(retryPeriod):
		}
	}
}

// decline says why this member cannot build, and passes on the lead if it has that.
func (m *member) decline(ctx context.Context, lead journal.Lead, reason error) {
	if lead.Mine && time.Since(m.passedAt) >= takeOverTime {
		reason = errors.Join(reason, m.log.PassLead(ctx))
		m.passedAt = time.Now()
	}
	if time.Since(m.complaint) >= settleTime {
		m.complaint = time.Now()
		m.cfg.Log.Warn("this signer cannot build", "elected", lead.Mine, "reason", reason)
	}
}

// standBy follows the journal, which needs no node as long as the state keeps up.
func (m *member) standBy(ctx context.Context, tip *chain.Header) error {
	status, nodeErr := m.cfg.Node.Status(ctx)
	if nodeErr == nil && m.isObsolete(tip, status) {
		tip, nodeErr = m.nodeHeader(ctx, status.Head)
	}
	if tip == nil {
		return nodeErr
	}
	return errors.Join(nodeErr, m.moveTo(ctx, tip, status))
}

// isObsolete reports whether a journal is empty, or ends at a block that finality has passed or ruled out.
func (m *member) isObsolete(tip *chain.Header, status api.Status) bool {
	return tip == nil || m.journal.Excludes(tip.Ref(), status.Finalized)
}

// moveTo brings the state and the engine to a block. The status is zero if the node is down.
func (m *member) moveTo(ctx context.Context, tip *chain.Header, status api.Status) error {
	if err := m.follow(ctx, m.routeTo(tip, m.state.Head()), status.Finalized.Height); err != nil {
		if m.failed == nil {
			m.fail(m.state.Flush()) // which tells a state that has failed for good from one that only lacks blocks
		}
		return err
	}
	m.noteFinalized(status.Finalized)
	return m.settle(ctx, tip)
}

// fail ends Lead for good, unless an error of the state is nil.
func (m *member) fail(err error) {
	if err != nil {
		m.failed = fmt.Errorf("%w; the sequencer must be opened again", err)
	}
}

// settle gives the engine the blocks up to a committed one, and only then forgets those that are final.
func (m *member) settle(ctx context.Context, tip *chain.Header) error {
	if err := m.driveEngine(ctx, tip); err != nil {
		return err
	}
	m.callerFinal = max(m.callerFinal, min(m.sharedFinal, tip.Height))
	m.finalizeState()
	if m.forgetting.TryLock() {
		m.fail(m.saveErr)
		store, final := m.state, m.callerFinal
		m.running.Go(func() { m.forget(store, final) })
	}
	return nil
}

// forget saves the state if it must, and then drops the final blocks. That can outlast many blocks, so none waits for it.
func (m *member) forget(store *statedb.Store, final uint64) {
	defer m.forgetting.Unlock()
	if final > store.Durable().Height {
		m.saveErr = store.Flush()
	}
	if m.saveErr == nil {
		m.journal.Forget(final)
	}
}

// takeOver makes a member that has been elected ready to build.
func (m *member) takeOver(ctx context.Context, now journal.State) error {
	m.end = now.End
	status, err := m.cfg.Node.Status(ctx)
	if err != nil {
		return err
	}
	tip := now.Tip
	if m.isObsolete(tip, status) || m.isOvertaken(ctx, tip, status) {
		if tip, err = m.adoptNodeHead(ctx, status); err != nil {
			return err
		}
	}
	d := m.publisher.await(ctx, m.end)
	if d.invalid != nil && m.cfg.AllowRivals {
		m.cfg.Log.Warn("giving up an invalid block and its descendants", "block", d.invalid.Ref(), "reason", d.err)
		if err := m.giveUp(ctx, d.invalid); err != nil {
			return err
		}
		return m.takeOver(ctx, m.journal.State())
	}
	if err := cmp.Or(m.checkRivals(status, tip, api.TipOf(tip)), d.err, m.checkKey(tip.Height+1)); err != nil {
		return err
	}
	return m.moveTo(ctx, tip, status)
}

// isOvertaken reports whether the node's chain goes on from the tip with blocks that the journal has never
// had. A signer outside the group has made those, or every member's disk is old.
func (m *member) isOvertaken(ctx context.Context, tip *chain.Header, status api.Status) bool {
	if status.Head.Height <= tip.Height || m.isOwn(status.Head) {
		return false
	}
	_, err := m.nodeHeader(ctx, tip.Ref())
	return err == nil
}

// adoptNodeHead commits the group to its node's chain. The journal cannot vouch for that, so the node
// must be as fit as a lone signer's.
func (m *member) adoptNodeHead(ctx context.Context, status api.Status) (*chain.Header, error) {
	if status.State == api.Unwinding {
		return nil, fmt.Errorf("%w: it is %s", ErrNodeBehind, status.Reason)
	}
	head, err := m.nodeHeader(ctx, status.Head)
	if err == nil {
		err = m.judge(status, head, api.TipOf(head))
	}
	if err == nil {
		err = m.commit(journal.Entry{MoveTo: head})
	}
	return head, err
}
