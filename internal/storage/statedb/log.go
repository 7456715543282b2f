package statedb

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/internal/util/outage"
)

// The logs. The tree points into the first three.
const (
	extentLog = iota
	valueLog
	pageLog
	undoLog
	mirrorLog // a copy of the page log, as a lost page would cost fifty times its size
	logCount

	treeLogs = undoLog
)

var suffixes = [logCount]string{".extents", ".values", ".pages", ".history", ".mirror"}

const (
	appendBufferBytes, gatherBytes    = 64 << 10, 2 << 20
	writebackBytes, maxWritebackBytes = 1 << 20, 16 << 20
	// A log has about filesPerLog files, so that all can stay open at any size of state.
	filesPerLog  = 64
	maxFileBytes = 4 << 30
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// pointer names a record in a log. The checksum is here and not in the record, so that a
// stale or misplaced file fails it too.
type pointer struct {
	At        uint64
	Size, Sum uint32
}

func (p pointer) put(b []byte) {
	binary.BigEndian.PutUint64(b, p.At)
	binary.BigEndian.PutUint32(b[8:], p.Size)
	binary.BigEndian.PutUint32(b[12:], p.Sum)
}

const pointerBytes = 16

func pointerIn(b []byte) pointer {
	return pointer{binary.BigEndian.Uint64(b), binary.BigEndian.Uint32(b[8:]), binary.BigEndian.Uint32(b[12:])}
}

// span is the addresses that one file holds.
type span struct {
	Start, End uint64
	// Sample is a few of the file's bytes, by which it is known under another name. An earlier release lists none.
	Sample *pointer `json:",omitempty"`
}

// sampleBytes from the start of a record have a key, or some hashes.
const sampleBytes = 256

// segment is one file of a log.
type segment struct {
	start  uint64
	end    atomic.Uint64 // of what has been written
	synced uint64        // only the checkpointer uses it
	name   string
	file   vfs.File // nil if it is lost
	writer vfs.File // nil unless it was written past the page cache
	// sample is of the last record that has been written, or nil.
	sample atomic.Pointer[pointer]

	writingBack sync.Mutex

	openDirect  sync.Once
	direct      vfs.File // bypasses the page cache; may be nil
	sectorBytes int
}

// log is a sequence of bytes that grows at one end and is dropped from the other. Only a branch leaves gaps in one.
//
// Invariants: no record crosses two files. A record can be read after the next flush. A file
// from an earlier run is never written to. After a failed write or sync nothing more is written.
type log struct {
	fs           vfs.FS
	dir, suffix  string
	minFileBytes uint64
	mirror       *log // has the same bytes at the same addresses; may be nil
	// uncached has new files written past the page cache. A flush then skips to the end of a block.
	uncached atomic.Bool
	// gathers has it write seldom, for when threads stall. Those who append queue behind each write, and are then slow to wake.
	gathers atomic.Bool

	segments atomic.Pointer[[]*segment]
	end      atomic.Uint64
	failed   atomic.Bool // a flush has

	mu      sync.Mutex
	active  *segment
	buffer  []byte
	direct  directWriter // in place of the buffer, if the active file has a writer
	started uint64       // writeback has been started up to here
	sample  pointer      // of the last record that was appended
	err     error
}

func fileName(start uint64, suffix string) string { return fmt.Sprintf("%016x%s", start, suffix) }

func (l *log) nameOf(start uint64) string { return l.fs.PathJoin(l.dir, fileName(start, l.suffix)) }

// open opens the files that a manifest lists. It reports those that are lost or short as damage.
func (l *log) open(spans []span, end uint64) (damage, err error) {
	var segments []*segment
	defer func() { l.segments.Store(&segments) }()
	l.end.Store(end)
	for _, sp := range spans {
		s := &segment{start: sp.Start, synced: sp.End, name: l.nameOf(sp.Start)}
		s.end.Store(sp.End)
		segments = append(segments, s)
		file, err := l.fs.Open(s.name, vfs.RandomReadsOption)
		if err == nil {
			s.file = file
		} else if err = readError(s.name, err); !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
		damage = cmp.Or(damage, err, l.checkName(s))
		if sp.Sample == nil && s.file != nil {
			size := min(sp.End-sp.Start, sampleBytes)
			sp.Sample = readSample(s.file, sp.Start, sp.End-size, uint32(size))
		}
		s.sample.Store(sp.Sample)
	}
	return damage, nil
}

// readSample returns the pointer to some bytes, if a file begins at an address. It is nil if they cannot be read.
func readSample(file vfs.File, start, at uint64, size uint32) *pointer {
	data := make([]byte, size)
	if n, _ := file.ReadAt(data, int64(at-start)); n < len(data) {
		return nil
	}
	return &pointer{at, size, checksum(data)}
}

// checkName notices a file that has been deleted or cut short.
func (l *log) checkName(s *segment) error {
	want := int64(s.end.Load() - s.start)
	info, err := l.fs.Stat(s.name)
	if err == nil && info.Size() < want {
		err = io.ErrUnexpectedEOF
	}
	return readError(s.name, err)
}

// restoreNames writes again, from their open files, those that have been deleted or replaced by shorter ones.
// A sync succeeds on such a file, but a restart would not find it.
func (l *log) restoreNames() (restored []string, err error) {
	for _, s := range *l.segments.Load() {
		if s.file == nil || !errors.Is(l.checkName(s), ErrCorrupt) {
			continue
		}
		l.retire(s)
		size := int64(s.end.Load() - s.start)
		if _, err := s.file.ReadAt(make([]byte, 1), size-1); err != nil {
			continue // the open file is short too, which its readers will report
		}
		file, err := durable.Restore(l.fs, s.name, s.file, size)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return restored, err
		}
		restored = append(restored, s.name)
	}
	return restored, nil
}

// retire ends the appends to a file.
func (l *log) retire(s *segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.active == s {
		l.writeBuffer()
		l.active = nil
	}
}

// acceptLosses takes the files for what is left of them, once nothing points to the rest.
func (l *log) acceptLosses() {
	for _, s := range *l.segments.Load() {
		if s.file == nil {
			s.end.Store(s.start)
		} else if want := s.end.Load(); errors.Is(l.checkName(s), ErrCorrupt) {
			l.retire(s)
			if info, err := s.file.Stat(); err == nil && s.start+uint64(info.Size()) < want {
				s.end.Store(s.start + uint64(info.Size()))
				s.sample.Store(nil)
			}
		}
	}
}

// readError makes an ErrCorrupt of the errors that say that data is gone.
func readError(name string, err error) error {
	err = outage.AsEIO(err)
	for _, loss := range []error{io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist, syscall.EIO} {
		if errors.Is(err, loss) {
			return fmt.Errorf("%w: %s: %w", ErrCorrupt, name, err)
		}
	}
	return err
}

// append returns the address of some bytes. An error is returned by the next flush.
func (l *log) append(data []byte) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(data) == 0 {
		return l.end.Load()
	}
	if l.mirror != nil {
		l.mirror.append(data)
	}
	if l.err == nil && (l.active == nil || l.end.Load()-l.active.start >= l.fileBytes()) {
		l.startFile()
	}
	at := l.end.Add(uint64(len(data))) - uint64(len(data))
	l.put(data)
	sample := data[:min(len(data), sampleBytes)]
	l.sample = pointer{at, uint32(len(sample)), checksum(sample)}
	return at
}

// put adds to the active file, or to its buffer.
func (l *log) put(data []byte) {
	if l.isDirect() {
		l.direct.append(data)
		return
	}
	most := appendBufferBytes
	if l.gathers.Load() {
		most = gatherBytes
	}
	if len(l.buffer)+len(data) > most {
		l.writeBuffer()
	}
	if len(data) > most {
		l.write(data)
	} else {
		l.buffer = append(l.buffer, data...)
	}
}

func (l *log) appendRecord(data []byte) pointer {
	return pointer{l.append(data), uint32(len(data)), checksum(data)}
}

func (l *log) fileBytes() uint64 {
	return min(max(uint64(l.diskBytes())/filesPerLog, l.minFileBytes), maxFileBytes)
}

func (l *log) isDirect() bool { return l.err == nil && l.active != nil && l.active.writer != nil }

func (l *log) startFile() {
	if l.writeBuffer(); l.err != nil {
		return
	}
	at := l.end.Load()
	s := &segment{start: at, synced: at, name: l.nameOf(at)}
	s.end.Store(at)
	file, err := l.fs.Create(s.name, vfs.WriteCategoryUnspecified)
	if err != nil {
		l.err = err
		return
	}
	if l.uncached.Load() {
		bypassCache(file) // or else the same writes go through it
		s.writer = file
		l.direct.begin(file)
		if file, err = l.fs.Open(s.name); err != nil {
			l.err = errors.Join(err, s.writer.Close())
			return
		}
	}
	vfs.RandomReadsOption.Apply(file)
	s.file, l.active, l.started = file, s, at
	segments := append(slices.Clone(*l.segments.Load()), s)
	l.segments.Store(&segments)
}

func (l *log) writeBuffer() {
	if l.isDirect() {
		var size int64
		if size, l.err = l.direct.flush(); l.err == nil {
			l.end.Store(l.active.start + uint64(size))
			l.active.end.Store(l.end.Load())
		}
	}
	l.write(l.buffer)
	l.buffer = l.buffer[:0]
	if l.err == nil && l.active != nil && l.sample.Size > 0 {
		l.active.sample.Store(new(l.sample))
		l.sample = pointer{}
	}
}

func (l *log) write(data []byte) {
	if l.err != nil || len(data) == 0 {
		return
	}
	s := l.active
	if _, l.err = s.file.WriteAt(data, int64(s.end.Load()-s.start)); l.err != nil {
		return
	}
	// A block's own writes can wait for upkeep, or they would be ahead of its fsync on the disk.
	if s.end.Add(uint64(len(data)))-l.started >= maxWritebackBytes {
		l.hurryWriteback()
	}
}

// catchUp has the system write what has gathered in some logs, a little at a time and between blocks. Without this
// a checkpoint would sync a great deal at once, and hold up the blocks. In a hurry the syncs do it, side by side.
func (d *disk) catchUp(kinds ...int) {
	for _, kind := range kinds {
		for !d.precedence.isHurried() && d.logs[kind].writeBackSome(d.precedence.yield()) {
		}
	}
}

// writeBackSome says whether there was any. It waits on a file of its own, since a failure is reported only once
// to each, and the next sync must hear of it.
func (l *log) writeBackSome(wait bool) bool {
	l.mu.Lock()
	s, offset, size := l.nextWriteback(writebackBytes)
	l.mu.Unlock()
	if size == 0 {
		return false
	}
	if file, err := l.fs.Open(s.name); err == nil {
		defer file.Close()
		writeBack(file.Fd(), offset, size, wait)
	}
	return true
}

// nextWriteback takes up to so many of the bytes that are only in the page cache.
func (l *log) nextWriteback(most uint64) (s *segment, offset, size int64) {
	if s = l.active; l.err != nil || s == nil || s.writer != nil || s.file.Fd() == vfs.InvalidFd {
		return nil, 0, 0
	}
	offset, size = int64(l.started-s.start), int64(min(s.end.Load()-l.started, most)&^(writebackBytes-1))
	l.started += uint64(size)
	return s, offset, size
}

// hurryWriteback is for when upkeep is far behind. Even beginning waits on a busy disk, so another goroutine does.
func (l *log) hurryWriteback() {
	s, offset, size := l.nextWriteback(noAddress)
	if size == 0 {
		return
	}
	s.writingBack.Lock()
	fd := s.file.Fd()
	go func() {
		defer s.writingBack.Unlock()
		writeBack(fd, offset, size, false)
	}()
}

func (l *log) flush() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writeBuffer()
	l.failed.Store(l.err != nil)
	return l.err
}

// spans says which files have the bytes between two addresses, which have been flushed.
func (l *log) spans(floor, end uint64) (spans []span) {
	for _, s := range *l.segments.Load() {
		if upTo := min(s.end.Load(), end); upTo > max(s.start, floor) {
			spans = append(spans, span{s.start, upTo, s.sample.Load()})
		}
	}
	return spans
}

// syncs lists the calls that make durable all that has been flushed. They may run side by side.
func (l *log) syncs() (calls []func() error) {
	for _, s := range *l.segments.Load() {
		if end := s.end.Load(); s.synced < end {
			calls = append(calls, func() error {
				s.synced = end // after a failure nothing more is written
				return cmp.Or(s.writer, s.file).SyncData()
			})
		}
	}
	return calls
}

// dropBelow removes the files that end at or below an address, except the last.
func (l *log) dropBelow(floor uint64) error {
	return l.drop(func(s *segment) bool { return s.end.Load() <= floor })
}

// drop removes some files, except the last.
func (l *log) drop(unneeded func(*segment) bool) (err error) {
	l.mu.Lock()
	var kept, dropped []*segment
	all := *l.segments.Load()
	for i, s := range all {
		if i < len(all)-1 && unneeded(s) {
			dropped = append(dropped, s)
		} else {
			kept = append(kept, s)
		}
	}
	l.segments.Store(&kept)
	l.mu.Unlock()
	for _, s := range dropped {
		err = errors.Join(err, s.close())
		if removal := l.fs.Remove(s.name); !errors.Is(removal, fs.ErrNotExist) {
			err = errors.Join(err, removal)
		}
	}
	return err
}

// find returns the file that holds an address.
func (l *log) find(at uint64) (*segment, error) {
	all := *l.segments.Load()
	i := sort.Search(len(all), func(i int) bool { return all[i].start > at }) - 1
	if i < 0 {
		return nil, readError(l.nameOf(at), fs.ErrNotExist)
	}
	if all[i].file == nil {
		return nil, readError(all[i].name, fs.ErrNotExist)
	}
	return all[i], nil
}

func (l *log) checked(p pointer, data []byte) ([]byte, error) {
	if checksum(data) != p.Sum {
		return nil, l.mismatch(p.At)
	}
	return data, nil
}

// mismatch is the error for bytes that are not those that were written.
func (l *log) mismatch(at uint64) error {
	s, err := l.find(at)
	if err != nil {
		return err
	}
	return fmt.Errorf("%w: %s fails its checksum at offset %d", ErrCorrupt, s.name, at-s.start)
}

// start is the lowest address that has not been dropped.
func (l *log) start() uint64 {
	if all := *l.segments.Load(); len(all) > 0 {
		return all[0].start
	}
	return l.end.Load()
}

func (l *log) diskBytes() (bytes int64) {
	all := *l.segments.Load()
	for i, s := range all {
		end := s.end.Load()
		if i == len(all)-1 {
			end = l.end.Load()
		}
		bytes += int64(end - s.start)
	}
	return bytes
}

func (s *segment) close() (err error) {
	s.writingBack.Lock()
	defer s.writingBack.Unlock()
	for _, file := range []vfs.File{s.file, s.writer, s.direct} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
