package storage

import (
	"sync"

	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// holds are the heights that readers hold. They go over to each store that is opened, so that a scan outlasts the swap of a replay.
type holds struct {
	mu  sync.Mutex
	all map[*hold]struct{}
}

type hold struct {
	height  uint64
	release func() // of the last store that could hold it
}

// Hold implements State.
func (d *OnDisk) Hold(height uint64) (func(), error) {
	d.swap.RLock() // or it could hold a store that is being closed
	defer d.swap.RUnlock()
	release, err := d.Store().Hold(height)
	if err != nil {
		return nil, err
	}
	hs, h := &d.holds, &hold{height, release}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.all == nil {
		hs.all = map[*hold]struct{}{}
	}
	hs.all[h] = struct{}{}
	return func() {
		hs.mu.Lock()
		defer hs.mu.Unlock()
		delete(hs.all, h)
		h.release()
	}, nil
}

// moveTo must come before the store hears of finality. A reader of a height that it lacks finds that out by itself.
func (hs *holds) moveTo(store *statedb.Store) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for h := range hs.all {
		if release, err := store.Hold(h.height); err == nil {
			h.release = release
		}
	}
}
