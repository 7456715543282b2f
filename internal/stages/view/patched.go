package view

import (
	"errors"
	"time"

	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// maxAwaitingPatch readers wait at a time. Others are refused at once, since each patch has them all read again.
const maxAwaitingPatch = 16

// patched repeats a read that meets damage to the state after each patch, within the reader's timeout.
func (v *View) patched(idle func(wait func()), read func() error) error {
	var deadline <-chan time.Time
	for {
		patches := v.latest.Load().Patches
		err := read()
		if !errors.Is(err, statedb.ErrCorrupt) {
			return err
		}
		var came bool
		if wait := func() { came = v.awaitPatch(err, patches, &deadline) }; idle != nil {
			idle(wait)
		} else {
			wait()
		}
		if !came {
			return err
		}
	}
}

// awaitPatch reports whether there has been one since so many.
func (v *View) awaitPatch(damage error, patches uint64, deadline *<-chan time.Time) bool {
	v.damage.Store(&damage)
	defer v.awaitingPatch.Add(-1)
	if v.awaitingPatch.Add(1) > maxAwaitingPatch || v.config.Timeout == nil {
		return false
	}
	if *deadline == nil {
		*deadline = v.config.Timeout()
	}
	if v.config.Wake != nil {
		v.config.Wake()
	}
	for {
		p := v.latest.Load()
		if patchable, _ := v.state.Patchable(); !p.Patching || !p.HasState || !patchable {
			return false
		}
		select {
		case <-*deadline:
			return false
		default:
		}
		if p.Patches != patches {
			return true
		}
		if !v.awaitNext(p, deadline) {
			return false
		}
	}
}
