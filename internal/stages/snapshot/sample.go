package snapshot

import (
	"errors"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// Sample is what peers have delivered of a recent final state, for a node that asked only to
// see how fast that would come. Every chunk was proved.
type Sample struct {
	Bytes int
	Share float64 // of the whole state, from 0 to 1
	// Unkept says that the chunks of BeginEarly can no longer be kept.
	Unkept bool
	Took   time.Duration // until all of it had come, or the sample was ended
}

// sample is one that is being taken.
type sample struct {
	Sample
	began     time.Time
	minHeight uint64
	missing   []proof.Prefix
	answered  bool
	keepAbove uint64 // unless zero, chunks above this height are kept; see BeginEarly
	unsaved   unsaved
}

// BeginSample has the state asked for at a final height or later, though none is imported. A
// snapshot gets no chunks meanwhile.
func (s *Syncer) BeginSample(minHeight uint64) {
	s.sample = &sample{began: s.loop.Now(), minHeight: minHeight, missing: []proof.Prefix{{}}}
}

// BeginEarly is BeginSample for a node that has a state, and will skip the block above a height unless that comes.
// The chunks are kept beside the state, as long as they fit, with any that are there already, and the skip goes on with them.
func (s *Syncer) BeginEarly(minHeight, above uint64) {
	s.BeginSample(minHeight)
	s.sample.keepAbove = above
	if aside, begun := s.state.Aside(); begun {
		s.sample.missing = aside.Missing
	}
}

// addToSample takes a chunk that has been proved.
func (s *Syncer) addToSample(chunk *statedb.Verified, done func(error)) {
	p := s.sample
	if err := p.take(chunk.Chunk, s.loop.Now()); err != nil || p.keepAbove == 0 || p.Unkept || chunk.Height <= p.keepAbove {
		done(err)
		return
	}
	var err error
	s.loop.Do(machine.Apply, importCost(len(chunk.Entries)), func() { err = s.state.ImportBeside(chunk) }, func() {
		if errors.Is(err, storage.ErrNoRoom) || errors.Is(err, statedb.ErrCorrupt) { // which says nothing of the state in use
			p.Unkept = true
		} else if s.loop.Succeeded(err) {
			s.saveSoon(&p.unsaved)
		}
		done(nil)
	})
}

// BeginProbe is BeginSample for a 65,536th of the state, only to learn whether any peer has one.
func (s *Syncer) BeginProbe() {
	s.BeginSample(max(s.saver.FinalRun().Last, 1))
	s.sample.missing = []proof.Prefix{{Len: 16}}
}

// ProbeIsAnswered reports that a chunk of that has been proved.
func (s *Syncer) ProbeIsAnswered() bool { return s.sample != nil && s.sample.answered }

// EndSample stops the asking, and says what has come.
func (s *Syncer) EndSample() Sample {
	taken := s.Sampled()
	s.sample = nil
	return taken
}

// Sampled says what has come so far.
func (s *Syncer) Sampled() Sample {
	p := s.sample
	if p == nil {
		return Sample{}
	}
	if len(p.missing) > 0 {
		p.Took = s.loop.Now().Sub(p.began)
	}
	p.Share = storage.ShareWithout(p.missing)
	return p.Sample
}

// take counts a chunk that has been proved, unless it is old or brings nothing new.
func (p *sample) take(chunk *proof.Chunk, now time.Time) error {
	if chunk.Height+slackBlocks < p.minHeight || !overlaps(p.missing, chunk.Prefix) {
		return errChunkUnwanted
	}
	p.missing, p.Took = statedb.Without(p.missing, chunk.Prefix), now.Sub(p.began)
	p.Bytes, p.answered = p.Bytes+len(chunk.Entries), true
	return nil
}

func overlaps(prefixes []proof.Prefix, part proof.Prefix) bool {
	return slices.ContainsFunc(prefixes, func(p proof.Prefix) bool { return p.Covers(part) || part.Covers(p) })
}
