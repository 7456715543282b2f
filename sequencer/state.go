package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/storage/migrate"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/outage"
	"github.com/tessel-network/tessel/internal/util/sysres"
	"github.com/tessel-network/tessel/proof"
)

const (
	// A read that fails is tried again in each rereadPeriod. After badSectorTime it counts as damage, if the
	// disk answers other reads. Building a large state again takes far longer than that.
	rereadPeriod  = time.Second
	badSectorTime = 30 * time.Second
)

// isReadError reports whether the disk has failed a read, which says nothing of what it holds.
func isReadError(err error) bool {
	return errors.Is(err, outage.Err) || (errors.Is(err, statedb.ErrCorrupt) && errors.Is(err, syscall.EIO))
}

// stateOptions puts the state behind a new fence, so that it gives up no file once the disk has dropped out.
func (s *Sequencer) stateOptions() (statedb.Options, *outage.FS) {
	fs, dir := s.cfg.FS, s.cfg.Dir
	if dir == "" {
		fs, dir = vfs.NewMem(), "state"
	}
	fence := outage.Fence(fs, dir)
	return statedb.Options{FS: fence, Dir: dir, Genesis: s.cfg.Genesis.Origin().Header.Ref(), Log: s.cfg.Log,
		MemoryBytes: int(s.memory.least), Grant: s.memory.grant, PageCacheBytes: sysres.PageCacheBytes(s.memory.readSystem().SystemBytes(), s.memory.least)}, fence
}

// loadState is the first opening of the state.
func (s *Sequencer) loadState(ctx context.Context) error {
	if s.cfg.Dir != "" {
		if err := s.takeBackKeptState(); err != nil {
			return err
		}
		o, fence := s.stateOptions()
		damage, err := migrate.Run(ctx, o)
		hasHoles := damage != nil && len(statedb.Reached(o.FS, o.Dir)) == 0
		if err := cmp.Or(err, fence.Met()); err != nil {
			return err
		} else if hasHoles {
			return s.resetState(damage)
		}
	}
	s.stateClosed = true
	err := s.outlastReadErrors(ctx, func() error { return nil })
	if s.isDamage(err) {
		return s.resetState(err)
	}
	return err
}

func (s *Sequencer) openState() error {
	o, fence := s.stateOptions()
	store, err := statedb.Open(o)
	if err != nil {
		return err
	}
	s.state, s.fence, s.stateClosed = store, fence, false
	return fence.Met()
}

// closeState is for a state that has failed. What it does not save is in the journal or at the node.
func (s *Sequencer) closeState() {
	s.member.forgetting.Lock() // so that no save meets a closed state
	defer s.member.forgetting.Unlock()
	s.member.saveErr = nil
	if s.state != nil && !s.stateClosed {
		_ = s.state.Close()
	}
	s.stateClosed, s.sharedFinal = true, 0
}

// outlastReadErrors does some work on the state. While reads fail it opens the state and does the work again, for up to badSectorTime.
func (s *Sequencer) outlastReadErrors(ctx context.Context, work func() error) error {
	for {
		var err error
		if s.stateClosed {
			err = s.openState()
		}
		if err == nil {
			err = work()
			if met := cmp.Or(s.fence.Met(), s.state.Damage()); isReadError(met) {
				err = met
			}
		}
		if !isReadError(err) {
			s.unreadableAt = time.Time{}
			return err
		}
		s.closeState()
		if s.unreadableAt.IsZero() {
			s.cfg.Log.Warn("the state cannot be read, and is kept while that is tried again; check the disk", "error", err)
			s.unreadableAt = time.Now()
		}
		if errors.Is(err, outage.Err) { // which may last for any time, and shows no bad sector
			s.unreadableAt = time.Now()
			return err
		} else if s.isDamage(err) {
			return err
		}
		if ended := pause(ctx, rereadPeriod); ended != nil {
			return fmt.Errorf("%w, while the state could not be read: %v", ended, err)
		}
	}
}

// checkStateAfter tells a state that has failed for good from a key or a node that is down, after an error of the system.
func (s *Sequencer) checkStateAfter(err error) {
	if _, ofSystem := errors.AsType[syscall.Errno](err); ofSystem && !s.stateClosed && !isReadError(err) && !errors.Is(err, statedb.ErrCorrupt) {
		s.fail(s.saveState())
	}
}

// isDamage reports whether an error shows wrong or missing bytes, or a sector that has stayed unreadable.
func (s *Sequencer) isDamage(err error) bool {
	if isReadError(err) {
		return !errors.Is(err, outage.Err) && !s.unreadableAt.IsZero() && time.Since(s.unreadableAt) >= badSectorTime
	}
	return errors.Is(err, statedb.ErrCorrupt)
}

// proofOfLoss is why the state is of no use, after work on it has ended with an error or none. It is nil if nothing shows that.
func (s *Sequencer) proofOfLoss(err error) error {
	switch {
	case errors.Is(err, errLostBranch), s.isDamage(err):
		return err
	case !s.stateClosed && s.isDamage(s.state.Damage()):
		return s.state.Damage()
	}
	return nil
}

// salvageState keeps what is sound in a damaged state as an unfinished fetch, and reports whether that could be done.
// It fails, and gives up nothing, while the node cannot supply the rest but may later.
func (s *Sequencer) salvageState(ctx context.Context, damage error) (bool, error) {
	final, _, err := s.cfg.Node.StateChunk(ctx, proof.Prefix{Len: proof.MaxPrefixBits})
	if err != nil && (errors.Is(err, api.ErrNotLive) || !s.nodeAnswers(ctx)) {
		return false, err
	} else if err != nil || final.Height == 0 { // it has no state to supply
		return false, nil
	}
	if s.stateClosed {
		err = s.openState()
	}
	var sound *statedb.Salvage
	if err == nil {
		sound, err = s.state.Salvage(ctx, min(s.state.Head().Height, final.Height), statedb.Each())
	}
	if err == nil {
		err = sound.Commit()
	}
	if err != nil {
		return false, cmp.Or(ctx.Err(), s.fence.Met())
	}
	s.cfg.Log.Warn("the state is damaged, and what is lost will be fetched from the node; check the disk", "error", damage)
	s.unreadableAt, s.sharedFinal = time.Time{}, 0
	return true, nil
}

// resetState goes over to an empty state, and keeps the old one; see keptstate.go. It takes the proof that the state cannot go on.
func (s *Sequencer) resetState(proof error) (err error) {
	s.cfg.Log.Warn("building the state again, since it is damaged or of a branch that has lost", "reason", proof)
	s.closeState()
	s.unreadableAt = time.Time{}
	if s.cfg.Dir != "" {
		if err = s.keepState(); err == nil {
			err = statedb.Reset(s.cfg.FS, s.cfg.Dir)
		}
	}
	if err == nil {
		err = s.openState()
	}
	if err != nil {
		s.failed = fmt.Errorf("emptying the state: %w; %w", err, ErrMustReopen)
	}
	return s.failed
}
