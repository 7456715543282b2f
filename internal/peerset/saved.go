package peerset

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/reputation"
	"github.com/tessel-network/tessel/wire"
)

// saveGap is the least time between saves, so that peers cannot wear the disk.
const saveGap = 5 * time.Second

type saving struct {
	at      time.Time
	urgent  bool           // an anchor or a ban has changed
	anchors []wire.Address // as last saved
}

// saved is the stored form, which is followed by its SHA-256.
type saved struct {
	Book    []byte
	Anchors []wire.Address
	Bans    []Ban
	Keys    chain.Hash // under which the bans were given
}

func (s *Set) saveIfDue(now time.Time) {
	// A young book changes fast.
	every := min(max(now.Sub(s.started)/2, saveGap), saveEvery)
	if since := now.Sub(s.saving.at); since >= every && len(s.peers) > 0 || since >= saveGap && s.saving.urgent {
		s.save(nil)
	}
}

func (s *Set) save(done func()) {
	now := s.env.Now()
	s.saving.at, s.saving.urgent = now, false
	if s.cfg.Store == nil {
		if done != nil {
			s.env.After(0, done)
		}
		return
	}
	state := saved{Book: s.book.Encode(), Anchors: s.chooseAnchors(), Keys: s.cfg.Keys}
	for id, b := range s.memory.Bans(now) {
		state.Bans = append(state.Bans, Ban{id, b.Reason, b.Until})
	}
	var err error
	store := s.cfg.Store
	s.env.Do(machine.Job{
		Queue: machine.Chore,
		Cost:  machine.Cost{SavedBytes: len(state.Book), Fsyncs: 1},
		Run:   func() { err = state.writeTo(store) },
	}, func() {
		if err != nil {
			s.log("could not save the address book", "error", err)
		}
		if done != nil {
			done()
		}
	})
}

// chooseAnchors takes the oldest random peers, those in good standing first.
// A node that is cut off or eclipsed keeps the anchors that it had before.
func (s *Set) chooseAnchors() []wire.Address {
	random := s.holders(wire.ForRandom)
	if len(random) == 0 || s.tip.searching && len(s.saving.anchors) > 0 {
		return s.saving.anchors
	}
	slices.SortStableFunc(random, func(a, b *conn) int {
		return cmp.Compare(cmp.Compare(s.score(b), 0), cmp.Compare(s.score(a), 0))
	})
	s.saving.anchors = nil
	for _, c := range random[:min(len(random), anchorCount)] {
		s.saving.anchors = append(s.saving.anchors, c.dial.to)
	}
	return s.saving.anchors
}

func (state *saved) writeTo(store Store) error {
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(state); err != nil {
		return err
	}
	sum := sha256.Sum256(b.Bytes())
	return store.Save(append(b.Bytes(), sum[:]...))
}

func (state *saved) readFrom(store Store) error {
	data, err := store.Load()
	if err != nil || len(data) == 0 {
		return err
	}
	n := max(len(data)-sha256.Size, 0)
	if sum := sha256.Sum256(data[:n]); !bytes.Equal(sum[:], data[n:]) {
		return errors.New("it fails its checksum")
	}
	return gob.NewDecoder(bytes.NewReader(data[:n])).Decode(state)
}

// load carries on without a damaged book, which the network can replace.
func (s *Set) load() {
	if s.cfg.Store == nil {
		return
	}
	var state saved
	err := state.readFrom(s.cfg.Store)
	if err == nil && state.Book != nil {
		err = s.book.Restore(state.Book)
	}
	if err != nil {
		s.cfg.Log.Warn("the saved address book is unusable: starting from the bootstraps", "error", err)
		return
	}
	s.anchors, s.saving.anchors = state.Anchors, state.Anchors
	for _, b := range state.Bans {
		// What was a lie under other keys may be the truth under these.
		if state.Keys == s.cfg.Keys || b.Reason == reputation.ByOperator {
			s.memory.Restore(b.ID, reputation.Ban{Reason: b.Reason, Until: b.Until})
		}
	}
}
