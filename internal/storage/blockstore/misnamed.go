package blockstore

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"syscall"
)

const (
	// foundSuffix marks a segment that is on its way back to its name.
	foundSuffix = ".found"
	// displacedSuffix marks a file that had taken the name of a segment in use.
	displacedSuffix = ".displaced"
)

// restoreNames gives back their names to segments that have been swapped or renamed. A
// frame's checksum covers its segment's number, so a file's first frame says which it is.
// If a crash comes between the two renamings, the next call finds the file as any other.
func (s *Store) restoreNames(m manifest, names []string) error {
	absent, err := s.absentSegments(m, names)
	if err != nil || len(absent) == 0 {
		return err
	}
	files, found := s.logs.fs, []segment(nil)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if name == lockName {
			continue // closing it would release the lock
		}
		frame, err := s.logs.firstFrame(name)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(absent, func(seg segment) bool { return s.logs.begins(seg, frame) })
		if i < 0 {
			continue
		}
		seg := absent[i]
		s.report(fmt.Errorf("%s was found as %s, and is being renamed", s.logs.join(seg.name()), name))
		if waiting := seg.name() + foundSuffix; name != waiting {
			if err := files.Rename(s.logs.join(name), s.logs.join(waiting)); err != nil {
				return err
			}
		}
		absent, found = slices.Delete(absent, i, i+1), append(found, seg)
	}
	for _, seg := range found {
		path := s.logs.join(seg.name())
		if err := inOrder(s.logs.sync, func() error { return files.Rename(path+foundSuffix, path) }, s.logs.sync); err != nil {
			return err
		}
	}
	s.logs.closeFiles()
	return nil
}

// absentSegments lists those that have had records, and are not under their names.
// The right length proves nothing, as logs of blocks of one size can have the same.
func (s *Store) absentSegments(m manifest, names []string) (absent []segment, _ error) {
	lengths := map[segment]uint32{}
	for _, seg := range segmentsIn(names) {
		lengths[seg] = 0
	}
	if m.Active {
		lengths[m.Next] = 0
	}
	for _, sealed := range m.Sealed {
		lengths[sealed.Segment] = sealed.Bytes
	}
	for seg, extent := range m.Kept {
		lengths[seg] = extent.Scanned
	}
	for _, seg := range slices.Sorted(maps.Keys(lengths)) {
		size, err := s.logs.size(seg)
		if err != nil {
			return nil, err
		}
		if size == 0 && lengths[seg] == 0 && slices.Contains(names, seg.name()) {
			continue
		}
		frame, err := s.logs.readAt(seg, identityBytes, make([]byte, frameBytes))
		if err != nil && !errors.Is(err, syscall.EIO) {
			return nil, err
		}
		if !s.logs.begins(seg, frame) {
			absent = append(absent, seg)
		}
	}
	return absent, nil
}

// begins reports whether a frame is the first of a segment.
func (l *logs) begins(seg segment, frame []byte) bool {
	_, ok := l.parseFrame(frame, place{segment: seg, offset: identityBytes})
	return ok
}

// firstFrame reads from any file what would be a segment's first frame, or as much as it can.
func (l *logs) firstFrame(name string) ([]byte, error) {
	info, err := l.fs.Stat(l.join(name))
	if err != nil || !info.Mode().IsRegular() {
		return nil, nil // it is no segment, or has just been renamed
	}
	f, err := l.fs.Open(l.join(name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	frame := make([]byte, frameBytes)
	n, err := f.ReadAt(frame, int64(identityBytes))
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		err = nil
	}
	return frame[:n], err
}
