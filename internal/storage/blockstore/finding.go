package blockstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// findingName is a file that is there only while a recovery is under way. Mending a file also removes
// what showed the loss, and the progress records that loss only at the end. So it is first noted here.
const findingName = "damage-found"

// finding is what recoveries have seen that is not yet in the progress.
type finding struct {
	Damaged bool
	// IndexedSegment and IndexedOffset are where the index ended, if that was beyond the tail.
	IndexedSegment segment
	IndexedOffset  uint32
	// SavedIn is the segment with which the progress takes all this over, once that has been chosen.
	SavedIn segment
}

// findingFile keeps a finding across power cuts.
type findingFile struct {
	dir
	finding
	earlier finding // of a recovery that was cut short
	exists  bool
}

func (f *findingFile) load(names []string) error {
	if f.exists = slices.Contains(names, findingName); !f.exists {
		return nil
	}
	data, err := f.readChecked(findingName)
	if errors.Is(err, ErrDamaged) {
		f.earlier.Damaged, err = true, nil
	} else if err == nil {
		err = json.Unmarshal(data, &f.earlier)
	}
	f.finding = f.earlier
	return err
}

func (f *findingFile) save() error {
	data, _ := json.Marshal(f.finding) // it has only numbers
	f.exists = true
	return inOrder(func() error { return f.replaceChecked(findingName, data) }, f.sync)
}

func (f *findingFile) noteDamage() error {
	if f.Damaged && f.SavedIn == 0 {
		return nil
	}
	f.Damaged, f.SavedIn = true, 0
	return f.save()
}

// reportAndNote is report for damage that a recovery is about to mend. If it fails, nothing may be mended.
func (s *Store) reportAndNote(damage error) error {
	s.report(damage)
	if s.onDamage == nil {
		return nil
	}
	return s.onDamage()
}

// noteIndexed takes where the index ends, before a replay writes its pages again.
// It returns the furthest that the index has been seen to go.
func (f *findingFile) noteIndexed(indexed, tailEnd place, m manifest) (place, error) {
	if noted := (place{segment: f.IndexedSegment, offset: f.IndexedOffset}); !noted.before(indexed, manifest{}) {
		return noted, nil
	}
	if indexed.segment < m.Next || !tailEnd.before(indexed, manifest{}) {
		return indexed, nil
	}
	f.IndexedSegment, f.IndexedOffset = indexed.segment, indexed.offset
	return indexed, f.save()
}

// earlierDamage is what a recovery that was cut short had found and not saved in the progress, or nil.
func (f *findingFile) earlierDamage(m manifest, sound place) error {
	in := f.earlier.SavedIn
	saved := in > 0 && (sound.segment >= in || (m.Active && m.Next >= in))
	if !f.earlier.Damaged || saved {
		return nil
	}
	return fmt.Errorf("the last start found a file in %s to be %w, and was cut short", f.path, ErrDamaged)
}

// handOver runs the steps that save the progress, beginning with a new segment, and then removes the file.
func (f *findingFile) handOver(next segment, steps func() error) error {
	if !f.exists {
		return steps()
	}
	f.SavedIn = next
	return inOrder(f.save, steps, func() error { return f.fs.Remove(f.join(findingName)) }, f.sync)
}
