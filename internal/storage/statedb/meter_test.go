package statedb_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// meter is the real file system without syncs. It counts what a store reads and
// writes, and looks at the heap as that adds up.
type meter struct {
	vfs.FS

	mu         sync.Mutex
	files      map[*meteredFile]bool
	bytes      int64
	nextSample int64
	peakHeap   int64 // zero until sampled
}

const (
	// operationBytes is what a read or a write counts for besides its bytes.
	operationBytes = 256
	sampleBytes    = 12 << 20
)

func newMeter() *meter { return &meter{FS: vfs.Default, files: map[*meteredFile]bool{}} }

func liveHeap() int64 {
	runtime.GC()
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// measure returns the bytes that a call moves, and the most memory that it was
// seen to hold beyond what is still held afterwards.
func (m *meter) measure(call func()) (bytes, heapBytes int64) {
	m.bytes, m.nextSample, m.peakHeap = 0, sampleBytes, 0
	call()
	if m.peakHeap > 0 {
		heapBytes = m.peakHeap - liveHeap()
	}
	return m.bytes, heapBytes
}

func (m *meter) count(bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bytes += int64(bytes + operationBytes)
	if m.bytes >= m.nextSample {
		m.peakHeap = max(m.peakHeap, liveHeap())
		m.nextSample = m.bytes + max(sampleBytes, m.bytes/4)
	}
}

// kill closes every file, as the end of a process does.
func (m *meter) kill() {
	for f := range m.files {
		_ = f.Close()
	}
}

func (m *meter) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	f := &meteredFile{file, m}
	m.files[f] = true
	return f, nil
}

func (m *meter) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return m.wrap(m.FS.Create(name, c))
}

func (m *meter) Open(name string, o ...vfs.OpenOption) (vfs.File, error) {
	return m.wrap(m.FS.Open(name, o...))
}

func (m *meter) OpenDir(name string) (vfs.File, error) { return m.wrap(m.FS.OpenDir(name)) }

type meteredFile struct {
	vfs.File
	meter *meter
}

func (f *meteredFile) Sync() error                { return nil }
func (f *meteredFile) SyncData() error            { return nil }
func (f *meteredFile) SyncTo(int64) (bool, error) { return false, nil }

func (f *meteredFile) ReadAt(b []byte, offset int64) (int, error) {
	f.meter.count(len(b))
	return f.File.ReadAt(b, offset)
}

func (f *meteredFile) Write(b []byte) (int, error) {
	f.meter.count(len(b))
	return f.File.Write(b)
}

func (f *meteredFile) WriteAt(b []byte, offset int64) (int, error) {
	f.meter.count(len(b))
	return f.File.WriteAt(b, offset)
}

func (f *meteredFile) Close() error {
	f.meter.mu.Lock()
	delete(f.meter.files, f)
	f.meter.mu.Unlock()
	return f.File.Close()
}

// saboteur damages the files of a directory. It writes in place, so a store
// that has them open sees that too.
type saboteur struct {
	*rand.Rand
	kinds  mix
	dir    string
	copies []fileCopy
}

type fileCopy struct {
	path string
	data []byte
}

// pick reads a file, half of the time the newest of its kind.
func (s *saboteur) pick() (fileCopy, error) {
	pattern := []string{"*", "*.extents", "*.values", "*.history", "manifest"}[s.IntN(5)]
	paths, err := filepath.Glob(filepath.Join(s.dir, pattern))
	if len(paths) == 0 || err != nil {
		return fileCopy{path: filepath.Join(s.dir, "manifest.new")}, err
	}
	path := paths[len(paths)-1-s.IntN(2)*s.IntN(len(paths))]
	data, err := os.ReadFile(path)
	return fileCopy{path, data}, err
}

// backUp keeps a copy of some file, to be restored later.
func (s *saboteur) backUp() error {
	file, err := s.pick()
	s.copies = append(s.copies[max(len(s.copies)-2, 0):], file)
	return err
}

func (f fileCopy) write() error { return os.WriteFile(f.path, f.data, 0o644) }

const damageKinds = 9

// strike does one kind of damage, and describes it.
func (s *saboteur) strike() (string, error) {
	const sectorBytes = 512
	file, err := s.pick()
	other, otherErr := s.pick()
	if err := errors.Join(err, otherErr); err != nil {
		return "", err
	}
	name, at := filepath.Base(file.path), s.IntN(len(file.data)+1)
	if len(s.copies) > 0 && s.IntN(2) == 0 {
		other = s.copies[s.IntN(len(s.copies))]
	}
	switch kind := s.kinds.draw(s.Rand); {
	case kind < 3 || len(file.data) == 0:
		return "delete " + name, os.RemoveAll(file.path)
	case kind == 3:
		return fmt.Sprintf("truncate %s to %d", name, at), os.Truncate(file.path, int64(at))
	case kind == 4 && len(s.copies) > 0:
		older := s.copies[s.IntN(len(s.copies))]
		return "restore an older " + filepath.Base(older.path), older.write()
	case kind <= 5:
		file.data, other.data = other.data, file.data
		return fmt.Sprintf("swap %s and %s", name, filepath.Base(other.path)), errors.Join(file.write(), other.write())
	case kind <= 7:
		at -= at % sectorBytes
		from := []int{at, s.IntN(len(other.data)+1) / sectorBytes * sectorBytes}[s.IntN(2)]
		sectors := other.data[min(from, len(other.data)):]
		copy(file.data[at:], sectors[:min(len(sectors), sectorBytes<<s.IntN(12))])
		return fmt.Sprintf("write byte %d on of %s at %d of %s", from, filepath.Base(other.path), at, name), file.write()
	}
	file.data[at%len(file.data)] ^= 1 << s.IntN(8)
	return fmt.Sprintf("flip a bit at %d of %s", at, name), file.write()
}
