package view

import (
	"errors"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// patchableState fails every read until it has had so many patches.
type patchableState struct {
	storage.State
	needed int
}

func (s *patchableState) Patchable() (patchable, news bool) { return true, false }

func (s *patchableState) Read(chain.Ref, [][]byte, bool, statedb.Waiter) (values, proofs [][]byte, _ error) {
	if s.needed > 0 {
		return nil, nil, statedb.ErrCorrupt
	}
	return [][]byte{{7}}, nil, nil
}

func TestAReaderOfALostKeyWakesTheStagesAndWaitsForPatchesWithinItsTimeout(t *testing.T) {
	for supplied, want := range []error{statedb.ErrCorrupt, statedb.ErrCorrupt, nil} {
		var w *Writer
		state, timeout, patches := &patchableState{needed: 2}, make(chan time.Time, 1), 0
		publish := func() {
			head := new(chain.Header)
			w.Publish(&Picture{Status: Status{Head: head, Finalized: head}, Recent: []*chain.Header{head}, HasState: true, Patching: true, Patches: uint64(patches)})
		}
		w = NewWriter(Config{State: state, Timeout: func() <-chan time.Time { return timeout }, Wake: func() {
			if patches == supplied {
				timeout <- time.Time{}
				return
			}
			patches, state.needed = patches+1, state.needed-1
			publish()
		}})
		publish()
		if values, _, err := w.View().read(chain.Ref{}, nil, false, Selector{}); !errors.Is(err, want) || (err == nil) != (len(values) == 1) {
			t.Errorf("with %d patches it read %v: %v", supplied, values, err)
		}
	}
}

func TestAReaderOfALostKeyGivesUpItsTurnWhileItWaits(t *testing.T) {
	idling, waits := false, 0
	idle := func(wait func()) {
		idling = true
		wait()
		idling = false
	}
	head, expired := new(chain.Header), make(chan time.Time)
	close(expired)
	w := NewWriter(Config{State: &patchableState{needed: 1}, Timeout: func() <-chan time.Time { return expired }, Wake: func() {
		if waits++; !idling {
			t.Error("it waits in its turn")
		}
	}})
	w.Publish(&Picture{Status: Status{Head: head, Finalized: head, Mode: Live}, Recent: []*chain.Header{head}, HasState: true, Patching: true})
	v := w.View()
	_, _, _ = v.read(chain.Ref{}, nil, false, Selector{Idle: idle})
	_, _, _ = v.Chunk(proof.Prefix{}, idle)
	_, _ = Applied{v}.Values(chain.Ref{}, nil, idle)
	if waits != 3 {
		t.Errorf("%d of the readers have waited", waits)
	}
}

func (s *patchableState) Export(chain.Ref, proof.Prefix, int) (*proof.Chunk, error) {
	return nil, statedb.ErrCorrupt
}
