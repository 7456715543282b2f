package state

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/durable"
)

const (
	// segmentsPerLog keeps the open files few and the space that waits for a
	// whole segment to empty under 2%.
	segmentsPerLog = 64
)

// log is one address space of records, kept as segment files that are named
// for their first offset. It grows at one end and is trimmed at the other.
type log struct {
	fs              vfs.FS
	dir, suffix     string
	minSegmentBytes uint64
	saved           savedPages // nil except in Remains

	segments atomic.Pointer[[]*segment] // by offset; replaced, never changed
	end      atomic.Uint64
	closed   atomic.Bool
	metEIO   atomic.Bool // in a read

	mu     sync.Mutex // orders appends, and changes to segments
	open   *segment   // takes the appends; never one from before a restart
	failed error
}

type segment struct {
	start  uint64
	salt   salt
	file   vfs.File
	size   atomic.Uint64
	synced uint64 // belongs to whoever calls sync
	// borrowed says that the file's only name is in RemainsDir; see graft.go.
	borrowed atomic.Bool
}

// segmentRef is what a checkpoint knows of a segment.
type segmentRef struct {
	start, size uint64
	salt        salt
}

// openLog opens the segments that a checkpoint lists. It changes nothing on disk.
// Only the checkpoint of an import may list borrowed ones.
func openLog(fs vfs.FS, dir, suffix string, listed []segmentRef, end, minSegmentBytes uint64, mayBorrow bool) (*log, error) {
	l := &log{fs: fs, dir: dir, suffix: suffix, minSegmentBytes: minSegmentBytes}
	l.segments.Store(new([]*segment))
	l.end.Store(max(end, 1))
	for _, r := range listed {
		if err := l.reopen(r, mayBorrow); err != nil {
			return nil, errors.Join(err, l.close())
		}
	}
	return l, nil
}

// removeUnlisted removes the segments that were written after the checkpoint,
// or that it no longer needs.
func (l *log) removeUnlisted() error {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		start, ours := segmentStart(name, l.suffix)
		if !ours {
			continue
		}
		if s := l.segmentAt(start); s != nil && s.start == start {
			continue
		}
		if err := l.fs.Remove(l.path(start)); err != nil {
			return err
		}
	}
	return nil
}

func segmentStart(name, suffix string) (start uint64, ok bool) {
	digits, ok := strings.CutSuffix(name, suffix)
	start, err := strconv.ParseUint(digits, 16, 64)
	return start, ok && err == nil && len(digits) == 16
}

// between lists the segments that hold the records from one offset up to another.
func (l *log) between(from, to uint64) (listed []segmentRef) {
	for _, s := range *l.segments.Load() {
		end := min(s.start+s.size.Load(), to)
		if end > max(s.start, from) {
			listed = append(listed, segmentRef{s.start, end - s.start, s.salt})
		}
	}
	return listed
}

func (l *log) path(start uint64) string {
	return l.fs.PathJoin(l.dir, segmentName(start, l.suffix))
}

func (l *log) borrowedPath(start uint64) string {
	return l.fs.PathJoin(l.dir, RemainsDir, segmentName(start, l.suffix))
}

func (l *log) pathOf(s *segment) string {
	if s.borrowed.Load() {
		return l.borrowedPath(s.start)
	}
	return l.path(s.start)
}

func segmentName(start uint64, suffix string) string { return fmt.Sprintf("%016x%s", start, suffix) }

func (l *log) reopen(r segmentRef, mayBorrow bool) error {
	file, err := l.fs.Open(l.path(r.start))
	borrowed := mayBorrow && errors.Is(err, os.ErrNotExist)
	if borrowed {
		file, err = l.fs.Open(l.borrowedPath(r.start))
	}
	if errors.Is(err, os.ErrNotExist) {
		return corrupt("%s is missing", l.path(r.start))
	}
	if err != nil {
		return err
	}
	s := l.add(r.start, r.salt, file)
	s.borrowed.Store(borrowed)
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if uint64(info.Size()) < r.size {
		return corrupt("%s has %d bytes of the %d that were saved", l.pathOf(s), info.Size(), r.size)
	}
	// Whatever follows was written after the checkpoint, and is never read.
	s.synced = r.size
	s.size.Store(r.size)
	return nil
}

func (l *log) add(start uint64, salt salt, file vfs.File) *segment {
	s := newSegment(start, salt, file)
	all := append(slices.Clone(*l.segments.Load()), s)
	l.segments.Store(&all)
	return s
}

func newSegment(start uint64, salt salt, file vfs.File) *segment {
	// The kernel's own read-ahead takes neighbouring buckets for a scan.
	vfs.RandomReadsOption.Apply(file)
	return &segment{start: start, salt: salt, file: file}
}

var errNotShared = errors.New("the log has records of its own where the other's are")

// adopt gives the segments of another log, which end at an offset, names in this one.
func (l *log) adopt(other *log, end uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := slices.Clone(*l.segments.Load())
	for _, s := range all {
		if o := other.segmentAt(s.start); s.start < end && (o == nil || o.salt != s.salt) {
			return errNotShared
		}
	}
	l.end.Store(max(l.end.Load(), end))
	for _, r := range other.between(0, end) {
		i, known := slices.BinarySearchFunc(all, r.start, func(s *segment, start uint64) int { return cmp.Compare(s.start, start) })
		if known {
			continue
		}
		s, err := l.link(other, r)
		if err != nil {
			return err
		}
		all = slices.Insert(slices.Clip(all), i, s)
		published := all
		l.segments.Store(&published)
	}
	return nil
}

// link opens another log's segment under a name in this one, or else borrows it. A file that was cut short counts as that long.
func (l *log) link(other *log, r segmentRef) (*segment, error) {
	path := l.path(r.start)
	err := l.fs.Link(other.path(r.start), path)
	borrowed := err != nil
	if borrowed {
		path = l.borrowedPath(r.start)
		if path != other.path(r.start) {
			return nil, err
		}
	}
	file, err := l.fs.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s := newSegment(r.start, r.salt, file)
	s.borrowed.Store(borrowed)
	s.synced = min(r.size, uint64(info.Size()))
	s.size.Store(s.synced)
	return s, nil
}

// takeBorrowed durably moves the borrowed segments into the log's own directory.
// It must not overlap with restoreNames or trim.
func (l *log) takeBorrowed() error {
	moved := false
	for _, s := range *l.segments.Load() {
		if !s.borrowed.Load() {
			continue
		}
		// One that has been deleted meanwhile is left to restoreNames.
		if err := l.fs.Rename(l.borrowedPath(s.start), l.path(s.start)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return writeFailed(err)
		}
		s.borrowed.Store(false)
		moved = true
	}
	if !moved {
		return nil
	}
	return durable.SyncDir(l.fs, l.dir)
}

// skipTo has the next segment begin beyond an offset.
func (l *log) skipTo(offset uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.end.Load() < offset {
		l.open = nil
		l.end.Store(offset)
	}
}

// append writes records, without syncing, and returns the offset of the first.
// After one failure the file's length is unknown, so every later append fails.
func (l *log) append(r *records) (base uint64, err error) {
	if len(r.b) == 0 {
		return 0, nil
	}
	if r.largest > maxRecordBytes {
		return 0, fmt.Errorf("a record of %d bytes could not be read back from the state; this is a bug, and the disk is sound", r.largest)
	}
	r.sum()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failed == nil {
		l.failed = l.makeRoom()
	}
	if l.failed != nil {
		return 0, l.failed
	}
	base = l.end.Load()
	if base+uint64(len(r.b)) > l.maxOffset() {
		return 0, fmt.Errorf("the %s files in %s have used up their offsets; the disk is sound: remove that directory to have the state built again", l.suffix, l.dir)
	}
	r.place(l.open.salt, base)
	if _, err := l.open.file.Write(r.b); err != nil {
		l.failed = writeFailed(err)
		return 0, l.failed
	}
	l.open.size.Add(uint64(len(r.b)))
	l.end.Add(uint64(len(r.b)))
	return base, nil
}

// maxOffset is the highest that an address or a link can hold.
func (l *log) maxOffset() uint64 {
	if l.suffix == undoSuffix {
		return link(math.MaxUint64).offset()
	}
	return address(math.MaxUint64).offset()
}

func (l *log) makeRoom() error {
	end := l.end.Load()
	if l.open != nil && l.open.size.Load() < max(l.minSegmentBytes, (end-(*l.segments.Load())[0].start)/segmentsPerLog) {
		return nil
	}
	start := (end>>epochBits + 1) << epochBits
	file, err := l.fs.Create(l.path(start), vfs.WriteCategoryUnspecified)
	if err != nil {
		return writeFailed(err)
	}
	l.open = l.add(start, newSalt(), file)
	l.end.Store(start)
	return nil
}

// read returns the contents of a record, once they have passed their checksum.
func (l *log) read(a address, space *scratch) ([]byte, error) {
	offset := a.offset()
	record, salt, err := l.readAt(offset, space.take(a.sizeHint()))
	if err == nil && len(record) >= frameBytes && recordSize(record) > len(record) && plausible(recordSize(record)) {
		record, salt, err = l.readAt(offset, space.take(recordSize(record)))
	}
	if err != nil && !isShortRead(err) {
		return nil, err
	}
	body, intact := salt.contentsOf(record, offset)
	if !intact {
		return nil, l.badRecord(offset, err)
	}
	return body, nil
}

func (l *log) badRecord(offset uint64, readErr error) error {
	s := l.segmentAt(offset)
	if s == nil {
		return corrupt("no %s file in %s holds offset %016x", l.suffix, l.dir, offset)
	}
	return badRecordAt(l.pathOf(s), offset-s.start, readErr)
}

// readBytes fills as much of b as one segment can, and returns that segment's salt.
func (l *log) readBytes(offset uint64, b []byte) ([]byte, salt, error) {
	b, salt, err := l.readAt(offset, b)
	if isShortRead(err) {
		err = nil
	}
	return b, salt, err
}

// readAt is readBytes, but also returns the error that cut a read short.
func (l *log) readAt(offset uint64, b []byte) ([]byte, salt, error) {
	s := l.segmentAt(offset)
	if s == nil && l.closed.Load() {
		return nil, 0, errClosed
	}
	if s == nil {
		return nil, 0, nil
	}
	// The tail that a crash left in the file may reach into the next segment's offsets.
	left := max(int64(s.size.Load())-int64(offset-s.start), 0)
	n, err := s.file.ReadAt(b[:min(int64(len(b)), left)], int64(offset-s.start))
	if err != nil && !isShortRead(err) {
		return nil, 0, fmt.Errorf("reading the state: %w", err)
	}
	if errors.Is(err, syscall.EIO) {
		l.metEIO.Store(true)
	}
	return b[:n], s.salt, err
}

// verify checks the records from an offset on, about so many bytes of them, and
// returns the offset of the next.
func (l *log) verify(offset uint64, bytes int) (next uint64, err error) {
	space := spaces.Get().(*scratch)
	defer spaces.Put(space)
	space.reset()
	ahead := l.between(offset, math.MaxUint64)
	if len(ahead) == 0 {
		return math.MaxUint64, nil
	}
	offset = max(offset, ahead[0].start)
	data, salt, err := l.readBytes(offset, space.take(bytes))
	if err != nil {
		return offset, err
	}
	next = offset
	for {
		body, intact := salt.contentsOf(data[next-offset:], next)
		if !intact {
			break
		}
		next += uint64(frameBytes + len(body))
	}
	if next > offset {
		return next, nil
	}
	// The first record is damaged, or longer than what was read.
	body, err := l.read(addressOf(offset, frameBytes), space)
	return offset + uint64(frameBytes+len(body)), err
}

// isShortRead says whether an error of reading means only that the bytes are not
// there. EIO is a bad sector, or damage that the file system itself has noticed.
func isShortRead(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EIO)
}

func (l *log) prefetch(offset uint64, size int) {
	if s := l.segmentAt(offset); s != nil {
		_ = s.file.Prefetch(int64(offset-s.start), int64(size)) // only a hint
	}
}

func (l *log) segmentAt(offset uint64) *segment {
	all := *l.segments.Load()
	if i := sort.Search(len(all), func(i int) bool { return all[i].start > offset }); i > 0 {
		return all[i-1]
	}
	return nil
}

// sync makes every append so far durable, but for the directory's entries.
// Calls of sync, writeBack and trim must not overlap.
func (l *log) sync() error {
	for _, s := range *l.segments.Load() {
		if size := s.size.Load(); size > s.synced {
			if err := s.file.SyncData(); err != nil {
				return err
			}
			s.synced = size
		}
	}
	return nil
}

// restoreNames writes again, from their open files, the synced segments that have been
// deleted or replaced by shorter files, and lists them. A sync succeeds on those too, but
// a restart would not find them. It must not overlap with sync or trim.
func (l *log) restoreNames() (restored []string, _ error) {
	for _, s := range *l.segments.Load() {
		path := l.path(s.start)
		info, err := l.fs.Stat(l.pathOf(s))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return restored, err
		}
		if err == nil && uint64(info.Size()) >= s.synced {
			continue
		}
		l.mu.Lock()
		if l.open == s {
			l.open = nil // reads go on from the old file, but appends would miss the copy
		}
		l.mu.Unlock()
		file, err := durable.Restore(l.fs, path, s.file, int64(s.size.Load()))
		if errors.Is(err, io.EOF) {
			return restored, corrupt("%s has been cut short", path)
		} else if err != nil {
			return restored, err
		}
		s.borrowed.Store(false)
		restored = append(restored, path)
		if err := file.Close(); err != nil {
			return restored, err
		}
	}
	return restored, nil
}

// writeBack has the kernel start writing unsynced bytes. Left to pile up until a
// checkpoint, they would hold up the fsync of some block.
func (l *log) writeBack() error {
	for _, s := range *l.segments.Load() {
		if size := s.size.Load(); size > s.synced {
			if _, err := s.file.SyncTo(int64(size)); err != nil {
				return err
			}
		}
	}
	return nil
}

// trim removes the segments that lie wholly below an offset, except the last.
func (l *log) trim(floor uint64) (err error) {
	l.mu.Lock()
	all, n := *l.segments.Load(), 0
	for n+1 < len(all) && all[n+1].start <= floor {
		n++
	}
	kept := slices.Clone(all[n:])
	l.segments.Store(&kept)
	l.mu.Unlock()
	for _, s := range all[:n] {
		err = errors.Join(err, s.file.Close(), l.fs.RemoveAll(l.path(s.start)))
	}
	return err
}

func (l *log) diskBytes() (total int64) {
	for _, s := range *l.segments.Load() {
		total += int64(s.size.Load())
	}
	return total
}

func (l *log) close() (err error) {
	l.closed.Store(true)
	for _, s := range *l.segments.Swap(new([]*segment)) {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

func writeFailed(err error) error {
	return fmt.Errorf("writing the state: %w; nothing is lost: free space or check the disk, then restart", err)
}
