package state

import (
	"sync"
	"time"
)

// upkeepDelay leaves the cores and the disk to relaying a new block.
const upkeepDelay = 500 * time.Millisecond

// upkeep decides when the cleaner, the checkpointer and the scrub run: on goroutines
// of their own or, if it is inline, within the call that moved the head. Their
// first failure fails every later change.
type upkeep struct {
	inline       bool
	versions     *versions
	cleaner      *cleaner
	checkpointer *checkpointer

	wakeCleaner, wakeSaver chan struct{}
	stopping               chan struct{}
	stopOnce               sync.Once
	running                sync.WaitGroup
}

func (k *upkeep) start(scrub func(stop <-chan struct{})) {
	k.wakeCleaner, k.stopping = make(chan struct{}, 1), make(chan struct{})
	if !k.inline {
		k.running.Go(func() { k.whenWoken(k.wakeCleaner, k.cleanAndWake) })
		k.running.Go(func() { k.whenWoken(k.wakeSaver, k.checkpointer.saveIfDue) })
		k.running.Go(func() { scrub(k.stopping) })
	}
}

func (k *upkeep) stop() {
	k.stopOnce.Do(func() { close(k.stopping) })
	k.running.Wait()
}

func (k *upkeep) whenWoken(wake chan struct{}, work func() error) {
	for {
		select {
		case <-wake:
		case <-k.stopping:
			return
		}
		select {
		case <-time.After(upkeepDelay):
			k.versions.fail(work())
		case <-k.stopping:
			return
		}
	}
}

func wake(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// headMoved sees to what a change of the head has made due.
func (k *upkeep) headMoved() {
	if k.inline {
		k.versions.fail(k.clean())
		k.versions.fail(k.checkpointer.saveIfDue())
		return
	}
	wake(k.wakeCleaner)
	wake(k.wakeSaver)
}

func (k *upkeep) clean() error { return k.cleaner.run(k.stopping) }

func (k *upkeep) cleanAndWake() error {
	defer wake(k.wakeSaver)
	return k.clean()
}
