package blockstore

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/tessel-network/tessel/chain"
)

func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// recover brings the index up to date with the log. It never writes to an old
// segment, so a power cut during recovery leaves everything as it was.
func (s *Store) recover(genesis chain.Hash, witness string) error {
	names, err := s.logs.fs.List(s.logs.path)
	if err != nil {
		return err
	}
	file, _ := s.logs.read(identityName) // identify will meet any error again
	if stated, ok := decodeIdentity(file); ok && stated.check(genesis) != nil {
		return stated.check(genesis) // before any damage is noted
	}
	if err := s.checkIdentifiable(segmentsIn(names)); err != nil {
		return err
	}
	unread := s.loadUnread(names)
	segments := segmentsIn(names)
	identity, err := s.identify(genesis, segments)
	if err != nil {
		return err
	}
	s.logs.identity, s.logs.salt, s.index.salt = identity.encode(), identity.salt, identity.salt
	m, err := s.readManifest(names)
	if err != nil {
		return err
	}
	if err := s.restoreNames(m, names); err != nil {
		return err
	}
	if names, err = s.logs.fs.List(s.logs.path); err != nil {
		return err
	}
	segments = segmentsIn(names)
	saved, err := s.loadRecord()
	tail, tailErr := s.loadTail()
	if err := errors.Join(err, tailErr); err != nil {
		return err
	}
	head := saved
	if tail != nil && (saved == nil || s.ownEnd(saved).before(s.ownEnd(&tail.headRecord))) {
		head = &tail.headRecord
	}
	indexed, err := s.lastIndexed(names)
	if err != nil {
		return err
	}
	s.adopt(m)
	s.last = max(s.last, s.ownEnd(head).segment, indexed.segment)
	if m.Active && m.Next != s.ownEnd(head).segment && !slices.Contains(segments, m.Next) {
		s.report(fmt.Errorf("%s, the newest segment, is missing: %w", s.logs.join(m.Next.name()), ErrDamaged))
	}
	if err := s.reportUnsealed(m, segments, s.ownEnd(head)); err != nil {
		return err
	}
	for _, seg := range segments {
		s.last = max(s.last, seg&^keptBit)
	}
	var doubtful []record
	var retired []segment
	var sound place    // where the last sound batch that was replayed ends
	var hiding segment // the last of those that could not be read in full
	replayed := m.Next == 0
	for _, seg := range segments {
		_, sealed := findSummary(m.Sealed, seg)
		switch {
		case sealed:
		case seg&keptBit != 0:
			err = s.replayKept(seg, segments)
		case seg < m.Next:
			retired = append(retired, seg) // just before a crash, unless it has been put back
		default:
			replayed = true
			s.unread.Delete(seg) // unless this scan fails too
			var end uint32
			if doubtful, end, err = s.replay(seg, doubtful); end > 0 {
				sound = place{segment: seg, offset: end}
			}
			if s.isUnread(seg) {
				hiding = seg
			}
		}
		if err != nil {
			return err
		}
	}
	if head == nil && hiding != 0 && hiding >= sound.segment { // the latest progress may be there alone, and is about to be replaced
		return cannotRead(s.logs.join(hiding.name()), syscall.EIO)
	}
	lost, err := s.forgetLost()
	if err != nil {
		return err
	}
	if err := s.adoptRecord(saved, tail, survey{m, segments, sound, indexed, witness}); err != nil {
		return err
	}
	returned, err := s.findReturned(m, retired)
	if err != nil {
		return err
	}
	retired = slices.DeleteFunc(retired, func(seg segment) bool { return slices.Contains(returned, seg) || !s.isLeftOver(m, seg) })
	bare, err := s.bareLogs()
	if err != nil {
		return err
	}
	if err := s.endRecovery(replayed, doubtful, lost, append(retired, bare...)); err != nil {
		return err
	}
	return inOrder(func() error { return s.readAgain(append(unread, returned...)) }, s.restoreUncompared)
}

// endRecovery saves the progress and the doubtful records in a new segment, and makes a checkpoint.
func (s *Store) endRecovery(replayed bool, doubtful []record, lost Spans, retired []segment) (err error) {
	progress := s.Progress()
	progress.NoteLost(lost)
	if s.active, err = s.nextSegment(); err != nil {
		return err
	}
	if !replayed && len(lost) == 0 && len(retired) == 0 {
		return inOrder(func() error { return s.save(s.checkpoint(nil)) }, s.writeRecord)
	}
	if err := s.append(doubtful, &progress); err != nil {
		return err
	}
	// The manifest may be an older copy, and the index may have come to depend on them again.
	return s.retire(retired, Retention{})
}

// adopt sets the index and the list of segments to what a manifest says.
func (s *Store) adopt(m manifest) {
	s.index.numbers = slices.Sorted(maps.Keys(m.Pages))
	s.index.generations, s.keptFiles = map[uint64]uint64{}, map[segment]keptExtent{}
	maps.Copy(s.index.generations, m.Pages)
	maps.Copy(s.keptFiles, m.Kept)
	s.last = m.Next
	if !m.Active && m.Next > 0 {
		s.last--
	}
	s.progress.Store(&m.Progress)
	s.sealed.Store(&m.Sealed)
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

// segmentsIn lists segments in the order in which their records count, so that a later copy of a record comes after an earlier
// one that may be damaged, and after an earlier discard. A file of kept records is numbered just after the log that was active
// when it was made. It comes before that log, and so before every commit that its copies may not know of.
func segmentsIn(names []string) (segments []segment) {
	for _, name := range names {
		if seg, ok := parseSegment(name); ok {
			segments = append(segments, seg)
		}
	}
	rank := func(s segment) int64 {
		if s&keptBit != 0 {
			return 2*int64(s&^keptBit-1) - 1
		}
		return 2 * int64(s)
	}
	slices.SortFunc(segments, func(a, b segment) int { return cmp.Compare(rank(a), rank(b)) })
	return segments
}

// replayKept takes in the kept records that the manifest does not cover. After a
// crash they may not be durable, but their source is still there and is preferred.
// If the source is gone, it is the manifest that is stale or lost.
func (s *Store) replayKept(seg segment, present []segment) error {
	extent := s.keptFiles[seg]
	size, err := s.logs.size(seg)
	if err != nil || size <= extent.Scanned {
		return err
	}
	err = s.scanForIndex(seg, func(r record, _ bool) error {
		extent.Pages = extent.Pages.with(r)
		if r.place.offset < extent.Scanned || r.place.end() > size {
			return nil
		}
		if r.kind < kindInvalid {
			slot, err := s.index.slot(r.height, r.id)
			if source := slot.places[r.kind].segment; err != nil || (source != seg && slices.Contains(present, source)) {
				return err
			}
			extent.Needed = r.place.end()
		}
		return s.index.note([]record{r})
	})
	if err != nil {
		return err
	}
	s.keptFiles[seg] = keptExtent{size, extent.Needed, extent.Pages}
	return s.index.flush(s.last + 1) // so that a replay of everything needs little memory
}

// replay takes in a segment that the index does not cover.
//
// Only its last batch can be torn. That batch may also be readable but not
// durable, if the process died before its fsync or the fsync failed; and syncing
// it again would prove nothing. So what is sound in it is added to doubtful, to
// be written afresh. It also says where the last sound batch ends.
func (s *Store) replay(seg segment, doubtful []record) (_ []record, end uint32, _ error) {
	var batch []record
	var count tally
	var beforeLoss *uint32 // where the last batch before any damage ends
	torn := false
	err := s.scanForIndex(seg, func(r record, skipped bool) error {
		if n := len(batch); n > 0 && batch[n-1].kind == kindCommit {
			if torn && beforeLoss == nil {
				beforeLoss = new(count.end)
			}
			count.add(batch)
			if torn {
				s.report(fmt.Errorf("%s has lost records before byte %d: %w", s.logs.join(seg.name()), count.end, ErrDamaged))
			}
			if err := errors.Join(s.index.note(batch), s.readProgress(batch[n-1])); err != nil {
				return err
			}
			batch, torn = batch[:0], false
		}
		batch, torn = append(batch, r), torn || skipped
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	if len(batch) == 0 && s.isUnread(seg) { // its progress would be lost, which no later start could take back
		if size, err := s.logs.size(seg); err != nil || size > badBlockBytes {
			return nil, 0, cannotRead(s.logs.join(seg.name()), cmp.Or(err, error(syscall.EIO)))
		}
	}
	listed := count.summary(seg)
	if beforeLoss != nil { // each start looks beyond the listed length, and so finds a sound copy that is put back
		listed.Bytes = *beforeLoss
	}
	sealed := append(*s.sealed.Load(), listed)
	s.sealed.Store(&sealed)
	if err := s.index.flush(s.last + 1); err != nil { // so that a replay of everything needs little memory
		return nil, 0, err
	}
	doubtful, end, err = s.salvage(batch, torn, doubtful)
	return doubtful, max(count.end, end), err
}

// salvage adds to doubtful what is sound in a last batch. If all is, it also says where that ends.
func (s *Store) salvage(batch []record, torn bool, doubtful []record) (_ []record, end uint32, _ error) {
	var discards []record
	for _, r := range batch {
		var err error
		switch r.data, err = s.logs.data(r); {
		case isUnreadable(err):
			if err := s.noteUnread(r.place.segment); err != nil {
				return nil, 0, err
			}
			torn = true
		case errors.Is(err, ErrDamaged):
			torn = true
		case err != nil:
			return nil, 0, err
		case r.kind == kindDiscard || r.kind == kindPardon:
			discards = append(discards, r)
		case r.kind != kindCommit:
			doubtful = append(doubtful, r)
		case !torn:
			return append(doubtful, discards...), r.place.end(), s.readProgress(r)
		}
	}
	return doubtful, 0, nil
}

func (s *Store) readProgress(commit record) error {
	if commit.place.length == 0 {
		return nil
	}
	data, err := s.logs.data(commit)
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
