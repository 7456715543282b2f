package sequencer

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/chain"
)

var errEngineHangs = errors.New("the engine was cut short, since it hung while the journal had no room for the blocks that became final")

// watchedEngine is a member's Engine. No block is forgotten during a call, so one that hangs would fill the disk.
// A call is cut short only while other members move finality on, so a group of slow engines still makes a chain.
type watchedEngine struct {
	Engine
	m *member
}

func (e watchedEngine) Apply(ctx context.Context, block *chain.Block, executed bool) error {
	return e.watch(ctx, new(atomic.Bool), func(ctx context.Context) error { return e.Engine.Apply(ctx, block, executed) })
}

func (e watchedEngine) Rewind(ctx context.Context, to chain.Ref) error {
	return e.watch(ctx, new(atomic.Bool), func(ctx context.Context) error { return e.Engine.Rewind(ctx, to) })
}

func (e watchedEngine) Restore(ctx context.Context, head *chain.Header, state iter.Seq2[chain.Write, error]) error {
	var advanced atomic.Bool
	return e.watch(ctx, &advanced, func(ctx context.Context) error {
		return e.Engine.Restore(ctx, head, func(yield func(chain.Write, error) bool) {
			state(func(w chain.Write, err error) bool {
				advanced.Store(true)
				return yield(w, err)
			})
		})
	})
}

// watch ends a call's context if the journal lacks room after a stepTime or more in which finality has advanced, and the call has not.
func (e watchedEngine) watch(ctx context.Context, advanced *atomic.Bool, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func(final uint64) {
		for since := time.Now(); pause(ctx, finalityPeriod) == nil; {
			if now := e.m.othersFinal.Load(); advanced.Swap(false) {
				since, final = time.Now(), now
			} else if time.Since(since) >= stepTime && now > final && e.m.lacksRoom.Load() {
				cancel(errEngineHangs)
			}
		}
	}(e.m.othersFinal.Load())
	err := call(ctx)
	if err != nil && context.Cause(ctx) == errEngineHangs {
		return errEngineHangs
	}
	return err
}
