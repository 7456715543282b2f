package sim

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorBytes is the unit in which a power cut keeps or loses writes.
const sectorBytes = 512

// memory is a file system in memory that can lose power. Pebble's own can keep
// a random part of what was not synced, but draws in the order of a map, so the
// same seed would not give the same wreck twice.
//
// Nothing here can fail, so errors are not checked.
type memory struct {
	*vfs.MemFS
	replaced sync.Map // names that have been given to another file
}

func newMemory() *memory { return &memory{MemFS: vfs.NewCrashableMem()} }

func (m *memory) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	m.replacing(name)
	return m.MemFS.Create(name, c)
}

func (m *memory) Rename(from, to string) error {
	m.replacing(to)
	return m.MemFS.Rename(from, to)
}

func (m *memory) Remove(name string) error {
	m.replacing(name)
	return m.MemFS.Remove(name)
}

func (m *memory) replacing(name string) {
	if _, err := m.Stat(name); err == nil {
		m.replaced.Store(name, true)
	}
}

// wreck returns what a power cut would leave, if it kept each unsynced name and
// sector with some chance.
func (m *memory) wreck(keep float64, r *rand.Rand) *memory {
	left := &memory{MemFS: m.CrashClone(vfs.CrashCloneCfg{})}
	if keep == 0 {
		return left
	}
	synced, latest := read(left.MemFS), read(m.MemFS)
	for _, path := range slices.Sorted(maps.Keys(synced)) {
		if _, exists := latest[path]; !exists && r.Float64() < keep {
			left.Remove(path)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(latest)) {
		old, existed := synced[path]
		_, replaced := m.replaced.Load(path)
		switch {
		case existed && bytes.Equal(old, latest[path]):
		case existed && !replaced:
			left.write(path, mix(old, latest[path], keep, r))
		case r.Float64() < keep:
			left.write(path, latest[path]) // how much of it was synced is not known
		}
	}
	return left
}

// mix keeps some of the sectors that were written since a file was synced.
func mix(synced, latest []byte, keep float64, r *rand.Rand) []byte {
	left := slices.Clone(synced)
	for at := 0; at < len(latest); at += sectorBytes {
		if sector := latest[at:min(at+sectorBytes, len(latest))]; r.Float64() < keep {
			left = append(left, make([]byte, max(0, at+len(sector)-len(left)))...)
			copy(left[at:], sector)
		}
	}
	return left
}

// flip inverts some bytes, in files chosen evenly so that small ones are hit too. It returns their paths.
func (m *memory) flip(count int, r *rand.Rand) {
	files := read(m.MemFS)
	paths := slices.Sorted(maps.Keys(files))
	for i := 0; i < count && len(paths) > 0; i++ {
		if path := paths[r.IntN(len(paths))]; len(files[path]) > 0 {
			files[path][r.IntN(len(files[path]))] ^= 0xff
			m.write(path, files[path])
		}
	}
}

// write replaces a file, durably.
func (m *memory) write(path string, data []byte) {
	m.MkdirAll(m.PathDir(path), 0o755)
	f, _ := m.MemFS.Create(path, vfs.WriteCategoryUnspecified)
	f.Write(slices.Clone(data))
	f.Sync()
	f.Close()
	for _, name := range []string{m.PathDir(path), ""} {
		dir, _ := m.OpenDir(name)
		dir.Sync()
		dir.Close()
	}
}

// read returns every file, by path.
func read(fs vfs.FS) map[string][]byte {
	files := make(map[string][]byte)
	for paths, _ := fs.List(""); len(paths) > 0; paths = paths[1:] {
		if info, _ := fs.Stat(paths[0]); info.IsDir() {
			names, _ := fs.List(paths[0])
			for _, name := range names {
				paths = append(paths, fs.PathJoin(paths[0], name))
			}
			continue
		}
		f, _ := fs.Open(paths[0])
		files[paths[0]], _ = io.ReadAll(f)
		f.Close()
	}
	return files
}
