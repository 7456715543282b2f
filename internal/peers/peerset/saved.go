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
	"github.com/tessel-network/tessel/internal/peers/reputation"
	"github.com/tessel-network/tessel/wire"
)

const (
	saveEvery = 2 * time.Minute
	// saveGap is the least time between saves, so that peers cannot wear the disk.
	saveGap = 5 * time.Second
)

// saver keeps the book, the anchors and the bans across restarts.
type saver struct {
	*base
	table  *table
	judge  *judge
	search *search

	at      time.Time
	urgent  bool           // an anchor or a ban has changed
	anchors []wire.Address // as last saved
	// knewOthers is hasKnownOthers as last saved, or as the save that is under way will have it.
	knewOthers bool

	saving  int           // saves under way
	waiting []func(error) // for the last of them
}

// saved is the stored form, which is followed by its SHA-256.
type saved struct {
	Book    []byte
	Anchors []wire.Address
	Bans    []Ban
	Keys    chain.Hash // under which the bans were given
	// KnewOthers says that the node is not the first of its network, though the book may be empty.
	KnewOthers bool
	LastJoined []wire.Address
}

func (s *saver) hasKnownOthers() bool { return s.knewOthers || s.counters.Joins > 0 }

// hurry has the next save come as soon as saveGap allows.
func (s *saver) hurry() { s.urgent = true }

func (s *saver) tick(now time.Time) {
	// A young book changes fast.
	every := min(max(now.Sub(s.started)/2, saveGap), saveEvery)
	since := now.Sub(s.at)
	routine := since >= every && len(s.table.peers) > 0
	// Defence: peers cannot wear the disk.
	urgent := since >= saveGap && s.urgent
	// Defence: anchors and bans are saved while running.
	if routine || urgent {
		s.save(nil)
	}
}

func (s *saver) save(done func()) {
	now := s.env.Now()
	s.at, s.urgent, s.knewOthers = now, false, s.hasKnownOthers()
	if s.cfg.Store == nil {
		if done != nil {
			s.env.After(0, done)
		}
		return
	}
	state := saved{Book: s.book.Encode(), Anchors: s.chooseAnchors(), Bans: s.judge.bans(now), Keys: s.cfg.Keys, KnewOthers: s.knewOthers, LastJoined: s.table.lastJoined}
	var err error
	store := s.cfg.Store
	s.saving++
	s.env.Do(machine.Job{
		Queue: machine.Chore,
		Cost:  machine.Cost{SavedBytes: len(state.Book), Fsyncs: 1},
		Run:   func() { err = state.writeTo(store) },
	}, func() {
		if err != nil {
			s.log("could not save the address book", "error", err)
		}
		s.finished(err)
		if done != nil {
			done()
		}
	})
}

func (s *saver) finished(err error) {
	s.saving--
	if s.saving > 0 {
		return
	}
	for _, done := range s.waiting {
		done(err)
	}
	s.waiting = nil
}

// afterSaves calls done with the outcome of the last save that is under way, or at once if none is.
func (s *saver) afterSaves(done func(error)) {
	if s.saving == 0 {
		done(nil)
		return
	}
	s.waiting = append(s.waiting, done)
}

// chooseAnchors takes the oldest random peers, those in good standing first.
// A node that is cut off or eclipsed keeps the anchors that it had before.
func (s *saver) chooseAnchors() []wire.Address {
	random := s.table.holders(wire.ForRandom)
	// Defence: an eclipse does not replace the anchors.
	if len(random) == 0 || (s.search.urgent && len(s.anchors) > 0) {
		return s.anchors
	}
	slices.SortStableFunc(random, func(a, b *conn) int {
		return cmp.Compare(cmp.Compare(s.judge.score(b), 0), cmp.Compare(s.judge.score(a), 0))
	})
	s.anchors = nil
	for _, c := range random[:min(len(random), anchorCount)] {
		s.anchors = append(s.anchors, c.dial.to)
	}
	return s.anchors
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

// load restores the book and the bans, and returns the anchors. It carries on without
// a damaged book, which the network can replace.
func (s *saver) load() (anchors []wire.Address) {
	if s.cfg.Store == nil {
		return nil
	}
	var state saved
	err := state.readFrom(s.cfg.Store)
	if err == nil && state.Book != nil {
		err = s.book.Restore(state.Book)
	}
	if err != nil {
		s.cfg.Log.Warn("the saved address book is unusable: starting from the bootstraps", "error", err)
		s.knewOthers = true // it may have said so
		return nil
	}
	s.anchors, s.knewOthers, s.table.lastJoined = state.Anchors, state.KnewOthers, state.LastJoined
	for _, b := range state.Bans {
		// What was a lie under other keys may be the truth under these.
		// Defence: bans for lying end when the keys change.
		if state.Keys == s.cfg.Keys || b.Reason == reputation.ByOperator {
			s.judge.restore(b)
		}
	}
	return state.Anchors
}

// HasKnownOthers reports whether a peer has ever joined or been added, as far as the store tells.
// An inbound peer need not leave an address, and a pin from Add ends with the process.
func (s *Set) HasKnownOthers() bool { return s.saver.hasKnownOthers() }

// SaveKnownOthers saves the book at once if the store has yet to learn of HasKnownOthers.
func (s *Set) SaveKnownOthers() {
	if s.saver.hasKnownOthers() && !s.saver.knewOthers {
		s.saver.save(nil)
	}
}
