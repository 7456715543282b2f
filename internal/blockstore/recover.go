package blockstore

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"github.com/tessel-network/tessel/chain"
)

const manifestName = "MANIFEST"

// manifest is a checkpoint: the index on disk covers every segment below Next.
type manifest struct {
	Next     segment
	Sealed   []summary
	Pages    []uint64
	Progress Progress
}

// checkpoint seals the active segment and saves the index, leaving out the
// retired segments, which it then deletes.
func (s *Store) checkpoint(retired []segment) error {
	sealed := slices.DeleteFunc(slices.Clone(*s.sealed.Load()), func(m summary) bool { return slices.Contains(retired, m.Segment) })
	active := s.active
	if active.size > 0 {
		// A last batch that holds only the progress shows that those before it
		// are whole, and lets that be found again without the manifest.
		if err := s.append(nil, s.progress.Load()); err != nil {
			return err
		}
		sealed = append(sealed, s.tally.summary(active.segment))
	} else {
		retired = append(retired, active.segment)
	}
	s.active = nil
	if err := active.file.Close(); err != nil {
		return err
	}
	pages, err := s.index.flush()
	if err != nil {
		return err
	}
	data, err := json.Marshal(manifest{s.last + 1, sealed, pages, s.Progress()})
	if err != nil {
		return err
	}
	d := s.logs.dir
	if err := inOrder(d.sync, func() error { return d.replaceChecked(manifestName, data) }, d.sync); err != nil {
		return err
	}
	s.sealed.Store(&sealed)
	for _, seg := range retired {
		if err := s.logs.remove(seg); err != nil {
			return err
		}
	}
	return nil
}

func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// roll is checkpoint, and then a new active segment.
func (s *Store) roll(retired []segment) error {
	return inOrder(func() error { return s.checkpoint(retired) }, s.startSegment)
}

func (s *Store) startSegment() (err error) {
	s.last++
	s.tally = tally{}
	s.active, err = s.logs.createSegment(s.last)
	return err
}

// recover brings the index up to date with the log. It never writes to an old
// segment, so a power cut during recovery leaves everything as it was.
func (s *Store) recover(genesis chain.Hash) error {
	d := s.logs.dir
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	if s.logs.salt, err = d.identify(genesis, names); err != nil {
		return err
	}
	m, err := s.readManifest(names)
	if err != nil {
		return err
	}
	s.index.numbers, s.last = m.Pages, max(m.Next, 1)-1
	s.progress.Store(&m.Progress)
	s.sealed.Store(&m.Sealed)
	var doubtful []record
	replayed := false
	for _, seg := range segmentsIn(names) {
		s.last = max(s.last, seg&^keptBit)
		_, sealed := slices.BinarySearchFunc(m.Sealed, seg, func(m summary, seg segment) int { return cmp.Compare(m.Segment, seg) })
		switch kept := seg&keptBit != 0; {
		case kept && m.Next > 0 || sealed:
		case !kept && seg < m.Next:
			err = s.logs.remove(seg) // retired just before a crash
		default:
			replayed = true
			doubtful, err = s.replay(seg, doubtful)
		}
		if err != nil {
			return err
		}
	}
	if err := s.startSegment(); err != nil || !replayed && m.Next > 0 {
		return err
	}
	if err := s.append(doubtful, s.progress.Load()); err != nil {
		return err
	}
	return s.roll(nil)
}

// readManifest returns the zero manifest if the whole log must be replayed.
func (s *Store) readManifest(names []string) (m manifest, err error) {
	data, err := s.logs.readChecked(manifestName)
	if errors.Is(err, ErrDamaged) {
		if slices.ContainsFunc(names, func(name string) bool { return name == manifestName || strings.HasSuffix(name, ".page") }) {
			s.report(err)
		}
		return m, nil
	} else if err != nil {
		return m, err
	}
	return m, json.Unmarshal(data, &m)
}

// segmentsIn lists segments so that a later copy of a record comes after an
// earlier one that may be damaged.
func segmentsIn(names []string) (segments []segment) {
	for _, name := range names {
		if seg, ok := parseSegment(name); ok {
			segments = append(segments, seg)
		}
	}
	slices.SortFunc(segments, func(a, b segment) int { return cmp.Compare(a^keptBit, b^keptBit) })
	return segments
}

// replay takes in a segment that the index does not cover.
//
// Only its last batch can be torn. That batch may also be readable but not
// durable, if the process died before its fsync or the fsync failed; and syncing
// it again would prove nothing. So what is sound in it is added to doubtful, to
// be written afresh.
func (s *Store) replay(seg segment, doubtful []record) ([]record, error) {
	var batch []record
	var count tally
	torn := false
	err := s.logs.scan(seg, func(r record, skipped bool) error {
		if n := len(batch); n > 0 && batch[n-1].kind == kindCommit {
			count.add(batch)
			if err := errors.Join(s.index.note(batch), s.readProgress(batch[n-1])); err != nil {
				return err
			}
			batch, torn = batch[:0], false
		}
		batch, torn = append(batch, r), torn || skipped
		return nil
	})
	if err != nil {
		return nil, err
	}
	if seg&keptBit != 0 {
		return doubtful, s.index.note(batch) // its source was deleted only once it was durable
	}
	sealed := append(*s.sealed.Load(), count.summary(seg))
	s.sealed.Store(&sealed)
	if _, err := s.index.flush(); err != nil { // so that a replay of everything needs little memory
		return nil, err
	}
	return s.salvage(batch, torn, doubtful)
}

func (s *Store) salvage(batch []record, torn bool, doubtful []record) ([]record, error) {
	var discards []record
	for _, r := range batch {
		var err error
		switch r.data, err = s.logs.data(r.place); {
		case errors.Is(err, ErrDamaged):
			torn = true
		case err != nil:
			return nil, err
		case r.kind == kindDiscard:
			discards = append(discards, r)
		case r.kind != kindCommit:
			doubtful = append(doubtful, r)
		case !torn:
			return append(doubtful, discards...), s.readProgress(r)
		}
	}
	return doubtful, nil
}

func (s *Store) readProgress(commit record) error {
	if commit.place.length == 0 {
		return nil
	}
	data, err := s.logs.data(commit.place)
	if errors.Is(err, ErrDamaged) {
		s.report(err)
		return nil
	} else if err != nil {
		return err
	}
	p := new(Progress)
	if err := json.Unmarshal(data, p); err != nil {
		return err
	}
	s.progress.Store(p)
	return nil
}

// rebuildPage makes a page of the index again, from the segments that can have
// records for it.
func (s *Store) rebuildPage(number uint64, why error) (*page, error) {
	s.report(why)
	names, err := s.logs.fs.List(s.logs.path)
	if err != nil {
		return nil, err
	}
	elsewhere := map[segment]bool{}
	for _, m := range *s.sealed.Load() {
		elsewhere[m.Segment] = number < m.Low/pageHeights || number > m.High/pageHeights
	}
	p := &page{dirty: true}
	for _, seg := range segmentsIn(names) {
		if elsewhere[seg] {
			continue
		}
		// Records count only once the end of their batch has been seen.
		var batch []record
		err := s.logs.scan(seg, func(r record, _ bool) error {
			if r.kind == kindCommit {
				for i := range batch {
					p.note(&batch[i])
				}
				batch = batch[:0]
			} else if r.height/pageHeights == number {
				batch = append(batch, r)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return p, nil
}
