package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/sequencer/group"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// maxUnconfirmed bounds the blocks that are signed while the node is down. With NoJournal so many are kept in memory.
const maxUnconfirmed = 64

var errGivenUp = errors.New("the sequencer has given up its head, or has not taken over, so Lead must be called, or it must be opened again")

// alone is the role of the only member of a group. It goes by the same rules as any leader, but has nobody to pass the lead to,
// and a caller that need not call Lead. So it takes over in Open, unless it has StayOpen, and where another would step down it keeps its head and tries again.
type alone struct {
	*member
	solo   *journal.Solo
	socket io.Closer // for commands, or nil
	// unconfirmed counts the last blocks, which the node has not said are saved.
	unconfirmed int
	// retakes says that something has failed under StayOpen. The next Lead then takes over again, which mends or names all that another Open would.
	retakes bool
}

// openSolo opens a lone signer's journal, whose directory is locked.
func (c *Config) openSolo() (*journal.Solo, error) {
	fs, dir := c.FS, c.Journal
	if c.NoJournal {
		fs, dir = vfs.NewMem(), "/"
	}
	j, err := journal.OpenSpoiled(fs, dir, c.Genesis)
	if err == nil {
		if disowned := j.State().Disowned; disowned == nil || disowned.Hash() != c.Overrule {
			err = j.CheckUnspoiled()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("opening the sequencer's journal: %w", err)
	}
	return journal.NewSolo(j), nil
}

// start takes commands first, since one may be what lets it take over.
func (a *alone) start(ctx context.Context) (err error) {
	_ = a.next.locked(func() error { a.next.restart(a.journal); return nil })
	a.log.Obey(commands{a.member})
	if a.cfg.Journal != "" && a.cfg.FS == vfs.Default {
		if a.socket, err = group.ServeAlone(a.cfg.Journal, a.solo); err != nil {
			return err
		}
	}
	if a.cfg.StayOpen {
		return nil
	} else if err := a.getReady(ctx); err != nil {
		return fmt.Errorf("bringing the sequencer's state to its node's head: %w", err)
	}
	return nil
}

// takeBackUnseen takes the last entry's blocks out of the saved state, if the node lacks them. The caller may have
// been told that they failed. Once the node has them, only a state that lacks them makes a later Open pass them to Replayed.
func (a *alone) takeBackUnseen(ctx context.Context) error {
	tip := a.journal.State().Base
	status, err := a.cfg.Node.Status(ctx)
	if err != nil || tip == nil || keepsUp(status, tip) || tip.Height > a.state.Head().Height {
		return behindIfStarting(err)
	}
	err = a.outlastReadErrors(ctx, func() error {
		if err := a.takeBackEntries(1); err != nil {
			return err
		}
		return a.saveState()
	})
	if a.isDamage(err) {
		return a.resetState(err)
	} else if errors.Is(err, errNotAnAncestor) || errors.Is(err, statedb.ErrNotRetained) {
		return nil // the state lacks them, or they have been final and so had not failed
	}
	return err
}

// unwound takes the state's failure to follow an Unwind. That is in the journal, so the next Open carries on from it.
func (a *alone) unwound(failure error) {
	a.failed = fmt.Errorf("the state has not followed an Unwind: %w; %w", failure, ErrMustReopen)
}

// getReady takes over, and waits a few seconds for the node if it must.
func (a *alone) getReady(ctx context.Context) (err error) {
	a.reign.Store(nil)
	a.lastReign, a.unfit, a.retakes = nil, nil, false // so that the journal is in doubt
	var tip *chain.Header
	var status api.Status
	takeOver := func() (err error) {
		if err = a.takeBackUnseen(ctx); err == nil {
			tip, status, err = a.takeOver(ctx, 0)
		}
		return err
	}
	err = a.persist(ctx, ErrNodeBehind, func() error {
		err := takeOver()
		if err != nil {
			if err = a.obeySettings(ctx, err); err == nil {
				err = takeOver()
			}
		}
		return err
	})
	if err == nil {
		err = a.catchUp(ctx, tip, status)
	}
	if errors.Is(err, journal.ErrUnknown) { // the journal takes no more
		a.fail(err)
	} else if a.cfg.StayOpen {
		a.checkStateAfter(err)
	}
	if err = cmp.Or(a.failed, err); err != nil {
		return err
	}
	a.beginReign(0)
	if err = a.checkTip(tip); err != nil { // a command has come meanwhile
		a.reign.Store(nil)
	}
	return err
}

// obeySettings gives the command that the settings have for the block of a Conflict. It returns any other error as it is.
func (a *alone) obeySettings(ctx context.Context, err error) error {
	if stop, ok := errors.AsType[*Conflict](err); ok && stop.Block.Hash != (chain.Hash{}) {
		switch stop.Block.Hash {
		case a.cfg.Overrule:
			return a.Overrule(ctx, stop.Block.Hash)
		case a.cfg.Adopt:
			return a.Adopt(ctx, stop.Block)
		}
	}
	return err
}

func (a *alone) stop() {
	if a.socket != nil {
		_ = a.socket.Close() // the next Open replaces a socket that is left
		a.socket = nil
	}
	a.member.stop()
}

// persist tries again for a few seconds while some error lasts. A node that has found a peer in that time is let settle.
func (a *alone) persist(ctx context.Context, passing error, try func() error) error {
	for began := time.Now(); ; {
		err, limit := try(), patience
		if !a.heardAt.IsZero() {
			limit += settleTime
		}
		if !errors.Is(err, passing) || time.Since(began) > limit {
			return err
		} else if ended := pause(ctx, pollPeriod); ended != nil {
			return errors.Join(err, ended)
		}
	}
}

func (a *alone) lead(ctx context.Context) error {
	var err error
	if !a.reigning() || a.retakes {
		a.engine.disown()
		err = a.getReady(ctx)
	}
	if err == nil {
		err = a.driveEngine(ctx, a.head)
	}
	if a.retakes = a.cfg.StayOpen && err != nil; err == nil {
		a.forgetUnjournalled()
	}
	return err
}

// forgetUnjournalled keeps NoJournal's blocks from filling the memory.
func (a *alone) forgetUnjournalled() {
	if a.cfg.NoJournal && a.unconfirmed == 0 && a.head.Height > maxUnconfirmed && a.HighWater() == a.head.Weight {
		a.journal.Forget(a.head.Height - maxUnconfirmed)
	}
}

func (a *alone) finalize(height uint64) {
	if a.callerFinal = max(a.callerFinal, height); a.needsRecovery() {
		return
	}
	a.finalizeState()
	final := min(a.callerFinal, a.sharedFinal)
	if !a.cfg.NoJournal && final > a.state.Durable().Height {
		a.fail(a.saveState())
	}
	if a.cfg.NoJournal || a.cfg.Dir == "" || final <= a.state.Durable().Height {
		a.journal.Forget(final)
	}
}

// extend returns at most one proposal, which has ended.
func (a *alone) extend(ctx context.Context, b batch) (proposals []*Proposal, err error) {
	if !a.reigning() {
		return nil, errGivenUp
	}
	defer func() { a.retakes = a.cfg.StayOpen && (err != nil || (len(proposals) > 0 && proposals[0].err != nil)) }()
	// A node that is down for a moment does not stop the signing, for nobody sees the blocks until it is back and has been checked.
	status, silent := a.checkNode(ctx)
	if a.unfit != nil {
		return nil, a.unfit
	} else if silent != nil && a.unconfirmed >= maxUnconfirmed {
		return nil, fmt.Errorf("not signing, since the node has yet to take the last %d blocks: %w", a.unconfirmed, silent)
	}
	if err := a.recoverState(ctx, status.Finalized.Height); err != nil {
		return nil, err
	}
	if silent == nil && (a.cfg.NoJournal || a.cfg.Dir == "") {
		a.state.Finalize(a.callerFinal) // no journal vouches for this state, or no Open will find it
	}
	parent := a.head
	sealed, err := a.produce(ctx, status, b)
	if err = a.checkProduced(err); len(sealed) == 0 {
		return nil, errors.Join(err, silent)
	}
	p := a.send(sealed, b.stream, func(end journal.Position) error {
		if silent != nil {
			return silent
		}
		a.solo.Vouch(true)
		defer a.solo.Vouch(false)
		return a.publisher.publish(ctx, false, end)
	})
	if <-p.done; errors.Is(p.err, journal.ErrRejected) && !p.committed { // a command has come between
		a.pending, a.head = nil, parent
		return nil, p.err
	} else if !p.committed { // nothing is known about what is on disk, so only Open can tell which blocks count
		a.failed, a.head = fmt.Errorf("%v; nobody has seen it, and %w", p.err, ErrMustReopen), parent
		return nil, fmt.Errorf("%w; %w", p.err, ErrMustReopen)
	}
	if a.pending, a.unconfirmed = nil, a.unconfirmed+len(sealed); p.err == nil {
		a.unconfirmed = 0
	}
	if a.cfg.Engine == nil { // or else Lead does it
		a.forgetUnjournalled()
	}
	return []*Proposal{p}, err
}

// checkNode hands the node whatever it lacks. If it finds that nothing may be signed it sets unfit, which then stands until
// the node has answered otherwise. An error means that the node did not answer, or did not take a block.
func (a *alone) checkNode(ctx context.Context) (status api.Status, silent error) {
	_ = a.persist(ctx, errNoContact, func() error { // unfit has it
		if status, silent = a.askStatus(ctx); silent != nil {
			return nil
		}
		if a.unfit = a.checkFitness(ctx, status); a.unfit == nil && a.lacksContact(status) {
			a.unfit = errNoContact
		}
		return a.unfit
	})
	if silent != nil || a.unfit != nil || (a.publisher.handed == a.head.Ref() && keepsUp(status, a.head)) {
		return status, silent
	}
	err := a.publisher.publish(ctx, true, a.next.position())
	if err == nil {
		a.unconfirmed = 0
	} else if a.nodeAnswers(ctx) {
		a.unfit = err
	}
	return status, err
}

// checkProduced sees to a state that has failed, as a member does when it next follows.
func (a *alone) checkProduced(err error) error {
	switch {
	case isReadError(err):
		a.closeState()
	case errors.Is(err, statedb.ErrCorrupt) && !a.cfg.StayOpen:
		return fmt.Errorf("%w; close the sequencer and remove %s, which Open builds again", err, a.cfg.Dir)
	default:
		a.checkStateAfter(err)
	}
	return err
}

func (a *alone) needsRecovery() bool {
	return a.head == nil || a.stateClosed || a.fence.Met() != nil || a.state.Head() != a.head.Ref()
}

// recoverState brings the state back to the head, after reads have failed.
func (a *alone) recoverState(ctx context.Context, final uint64) error {
	if !a.needsRecovery() {
		return nil
	}
	head, replayed := a.head, a.cfg.Replayed
	defer func() { a.head, a.cfg.Replayed = head, replayed }()
	a.cfg.Replayed = nil // the caller has all these blocks
	a.closeState()
	return a.follow(ctx, a.routeTo(head, chain.Ref{}), final)
}

func (a *alone) passLead(ctx context.Context) error {
	a.retakes = a.cfg.StayOpen // the caller cannot build
	return a.solo.PassLead(ctx)
}
