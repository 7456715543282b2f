package blockstore

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// Ending a segment takes about eight fsyncs, and pruning one far longer. Commits wait for only two of those,
// one at a time: the old segment's last batch, and the head record. The rest is done while they go to the new segment.
// A start after a crash in between finds the former manifest, and replays both.

const manifestName = "MANIFEST"

// manifest is a checkpoint: the index on disk covers every segment below Next.
type manifest struct {
	Next     segment
	Active   bool // Next had been created
	Sealed   []summary
	Kept     map[segment]keptExtent
	Pages    map[uint64]uint64 // the generation of each
	Progress Progress
	// Retired are deleted just after this is saved. A start deletes no other segment, which somebody must have put back.
	Retired []segment `json:",omitempty"`
}

// roll starts a new active segment, and makes a checkpoint of all before it. The caller holds the lock for upkeep.
func (s *Store) roll(retired []segment) error {
	next, err := s.nextSegment()
	if err != nil {
		return err
	}
	var c checkpoint
	err = s.write(func() error {
		err := s.seal()
		if err == nil {
			s.active = next
			c = s.checkpoint(retired)
		}
		return err
	})
	if err != nil {
		next.file.Close() // nothing was written to it
		return err
	}
	if err := s.save(c); err != nil {
		return err
	}
	return s.write(func() error {
		if s.active.size > 0 {
			return nil // a commit has named the new segment
		}
		return s.writeRecord()
	})
}

func (s *Store) nextSegment() (*appender, error) {
	s.last++
	return s.logs.createSegment(s.last)
}

// seal ends the active segment.
func (s *Store) seal() error {
	active, unused := s.active, s.active.size == 0
	// A last batch that holds only the progress shows that those before it
	// are whole, and lets that be found again without the manifest.
	if err := s.append(nil, s.progress.Load()); err != nil {
		return err
	}
	if unused {
		s.unused = append(s.unused, active.segment)
	} else {
		sealed := append(slices.Clip(*s.sealed.Load()), s.tally.summary(active.segment))
		s.sealed.Store(&sealed)
	}
	s.active, s.tally = nil, tally{}
	return active.file.Close()
}

// checkpoint is the index and its manifest as they were between two commits.
type checkpoint struct {
	manifest
	changed []pageCopy
}

// checkpoint takes one that leaves out the retired segments, and writes nothing. The active segment, if there is one, must be empty.
func (s *Store) checkpoint(retired []segment) (c checkpoint) {
	c.Sealed = slices.DeleteFunc(slices.Clone(*s.sealed.Load()), func(m summary) bool { return slices.Contains(retired, m.Segment) })
	c.Next, c.Kept, c.Progress, c.Retired = s.last+1, maps.Clone(s.keptFiles), s.Progress(), slices.Concat(retired, s.unused)
	if s.active != nil {
		c.Next, c.Active = s.active.segment, true
	}
	c.changed, c.Pages = s.index.copyChanged(s.last)
	return c
}

// save writes a checkpoint, and then deletes the segments that it has retired.
func (s *Store) save(c checkpoint) error {
	if err := s.index.write(c.changed); err != nil {
		return err
	}
	data, err := json.Marshal(c.manifest)
	if err != nil {
		return err
	}
	d := s.logs.dir
	if err := inOrder(d.sync, func() error { return d.replaceChecked(manifestName, data) }, d.sync); err != nil {
		return err
	}
	s.sealed.Store(&c.Sealed)
	for seg, extent := range s.keptFiles {
		if s.kept == nil || seg != s.kept.segment {
			s.keptPages.Store(seg, extent.Pages)
		}
	}
	s.unused = nil
	for _, seg := range c.Retired {
		if err := s.logs.remove(seg); err != nil {
			return err
		}
	}
	return nil
}

// reportUnsealed is for a crash that came after a commit to a new segment, and before its checkpoint. Neither the manifest
// nor the head record then has the length of the segment before, but that must end as seal leaves it.
func (s *Store) reportUnsealed(m manifest, segments []segment, end place) error {
	segments = slices.DeleteFunc(slices.Clone(segments), func(seg segment) bool { return seg&keptBit != 0 })
	i := slices.Index(segments, m.Next)
	if !m.Active || i < 0 || slices.Index(segments, end.segment) != i+1 {
		return nil
	}
	before, last := kindCommit, record{kind: kindCommit}
	whole, err := s.logs.scan(m.Next, func(r record, _ bool) error {
		before, last = last.kind, r
		return nil
	})
	if err != nil || !whole {
		return err
	}
	size, err := s.logs.size(m.Next)
	if err == nil && (before != kindCommit || last.kind != kindCommit || last.place.end() != size) {
		s.report(fmt.Errorf("%s is cut short or %w: it lacks its last batch", s.logs.join(m.Next.name()), ErrDamaged))
	}
	return err
}
