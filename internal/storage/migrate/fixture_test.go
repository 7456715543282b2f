package migrate

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/migrate/internal/state6"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/proof"
)

var fixturesFlag = flag.String("fixtures", "testdata/d759740e.zip.zst", "as testdata/regenerate.sh writes them")

var (
	genesis = chain.Ref{Hash: chain.Hash{1}}
	// tiny limits give a fixture several imports, saves and sorted runs.
	tiny = limits{importBytes: 1500, importsASave: 2, sortBytes: 2000}
)

// fixture is a directory that the release wrote, as testdata/write_test.go describes, and its chain.
type fixture struct {
	name  string
	files map[string][]byte
	Saved struct {
		Oldest, Head uint64
		Base         chain.Ref
	}
	Blocks []struct { // from height 1
		Ref  chain.Ref
		Root chain.Hash
		Diff []byte
	}
}

var readFixtures = sync.OnceValues(func() (all []*fixture, _ error) {
	data, err := os.ReadFile(*fixturesFlag)
	if err == nil {
		data, err = zstd.DecodeTo(nil, data)
	}
	if err != nil {
		return nil, err
	}
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	byName := map[string]*fixture{}
	for _, file := range archive.File {
		name, rest, _ := strings.Cut(file.Name, "/")
		if byName[name] == nil {
			byName[name] = &fixture{name: name, files: map[string][]byte{}}
		}
		data, err := fs.ReadFile(archive, file.Name)
		if err == nil && rest == "record.json" {
			err = json.Unmarshal(data, byName[name])
		} else {
			byName[name].files[rest] = data
		}
		if err != nil {
			return nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		all = append(all, byName[name])
	}
	return all, nil
})

// eachFixture runs a test on some fixtures, or on all.
func eachFixture(t *testing.T, test func(*testing.T, *fixture), names ...string) {
	all, err := readFixtures()
	must(t, err)
	found := 0
	for _, f := range all {
		if len(names) == 0 || slices.Contains(names, f.name) {
			found++
			t.Run(f.name, func(t *testing.T) {
				t.Parallel()
				test(t, f)
			})
		}
	}
	if found == 0 || found < len(names) {
		t.Fatalf("there are only %d of the fixtures %v", found, names)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeFiles(t *testing.T, to vfs.FS, root string, files map[string][]byte) {
	for name, data := range files {
		name = path.Join(root, name)
		must(t, durable.MakeDir(to, path.Dir(name)))
		file, err := to.Create(name, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write(bytes.Clone(data))
		must(t, errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(to, path.Dir(name))))
	}
}

func diskOf(t *testing.T, files map[string][]byte) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	writeFiles(t, disk, "", files)
	return disk
}

func readFiles(t *testing.T, from vfs.FS, dir string) map[string][]byte {
	names, err := from.List(dir)
	must(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		name = path.Join(dir, name)
		if info, err := from.Stat(name); err == nil && info.IsDir() {
			maps.Copy(files, readFiles(t, from, name))
			continue
		}
		file, err := from.Open(name)
		must(t, err)
		files[name], err = io.ReadAll(file)
		must(t, errors.Join(err, file.Close()))
	}
	return files
}

func options(disk vfs.FS) statedb.Options {
	return statedb.Options{FS: disk, Dir: "state", Genesis: genesis, MemoryBytes: 1 << 20, Workers: 1, Inline: true}
}

func (f *fixture) block(height uint64) statedb.Block {
	if height == 0 {
		return statedb.Block{Ref: genesis}
	}
	b := f.Blocks[height-1]
	return statedb.Block{Ref: b.Ref, Root: b.Root, Diff: chain.DiffOf(b.Diff)}
}

func (f *fixture) between(after, last uint64) statedb.Blocks {
	var blocks []statedb.Block
	for height := after + 1; height <= last; height++ {
		blocks = append(blocks, f.block(height))
	}
	return statedb.Each(blocks...)
}

// values has nil for a key that has been deleted.
func (f *fixture) values(height uint64) map[string][]byte {
	values := map[string][]byte{}
	for b := range f.between(0, height) {
		for w := range b.Diff.Writes() {
			values[string(w.Key)] = w.Value
		}
	}
	return values
}

func (f *fixture) checkHeight(t *testing.T, s *statedb.Store, height uint64) {
	t.Helper()
	v, err := s.View(height)
	must(t, err)
	defer v.Close()
	if b := f.block(height); v.Block != b.Ref || v.Root != b.Root {
		t.Fatalf("it has %s with root %s, and not %s with %s", v.Block, v.Root, b.Ref, b.Root)
	}
	want := f.values(height)
	for key := range f.values(uint64(len(f.Blocks))) {
		got, err := v.Get([]byte(key))
		if must(t, err); !bytes.Equal(got, want[key]) {
			t.Fatalf("%q is %x at height %d, and not %x", key, got, height, want[key])
		}
	}
}

// checkWhole wants the old state's heights, and reads every key at each step'th, and after unwinding to the lowest.
func (f *fixture) checkWhole(t *testing.T, s *statedb.Store, step uint64) {
	t.Helper()
	if s.Oldest() != f.Saved.Oldest || s.Head() != f.block(f.Saved.Head).Ref || s.Base() != f.Saved.Base {
		t.Fatalf("it has %d to %s on base %s, and had %+v", s.Oldest(), s.Head(), s.Base(), f.Saved)
	}
	for height := f.Saved.Oldest; height < f.Saved.Head; height += step {
		f.checkHeight(t, s, height)
	}
	f.checkHeight(t, s, f.Saved.Head)
	must(t, s.Unwind(f.Saved.Oldest))
	f.checkHeight(t, s, f.Saved.Oldest)
}

// finishImport supplies only the missing parts, as peers would, and returns their share of the state.
func (f *fixture) finishImport(t *testing.T, s *statedb.Store) (share float64) {
	t.Helper()
	p, ok := s.Importing()
	if !ok {
		t.Fatalf("it has %s, and no import", s.Head())
	}
	values := f.values(p.Highest)
	keys := slices.SortedFunc(maps.Keys(values), func(a, b string) int {
		x, y := proof.PathOf([]byte(a)), proof.PathOf([]byte(b))
		return bytes.Compare(x[:], y[:])
	})
	for _, prefix := range p.Missing {
		c := &proof.Chunk{Height: p.Highest, Prefix: prefix}
		for _, key := range keys {
			if path := proof.PathOf([]byte(key)); values[key] != nil && prefix.Holds(&path) {
				c.Entries = proof.AppendEntry(c.Entries, []byte(key), values[key])
			}
		}
		must(t, s.Import(c))
		share += shareBefore(proof.Prefix{Bits: ^uint64(0) >> prefix.Len})
	}
	end := f.block(p.Highest)
	must(t, s.FinishImport(t.Context(), f.between(p.Lowest, p.Highest), end.Ref, end.Root, end.Ref))
	f.checkHeight(t, s, p.Highest)
	return share
}

// checkMigrated wants all that a fixture had, and none of its files but the remains that a replay had yet to pass.
func (f *fixture) checkMigrated(t *testing.T, o statedb.Options, step uint64) {
	t.Helper()
	must(t, Pending(o.FS, o.Dir))
	kept := 0
	for name := range readFiles(t, o.FS, o.Dir) {
		dir, name := path.Split(strings.TrimPrefix(name, o.Dir+"/"))
		if isNew := statedb.IsOwnFile(name) && (dir == "" || dir == "incoming/" && (f.name == "skipping" || f.name == "replaying")); f.name == "replaying" && strings.HasPrefix(dir, keptDir) {
			kept++
		} else if !isNew || state6.IsOwnFile(name) {
			t.Fatalf("it has left %s%s", dir, name)
		}
	}
	if f.name == "replaying" && kept != len(f.files) {
		t.Fatalf("it has kept %d files of %d", kept, len(f.files))
	}
	check := func(dir string, importing bool, missing float64) {
		t.Helper()
		o.Dir = dir
		s, err := statedb.Open(o)
		must(t, err)
		if !importing {
			f.checkWhole(t, s, step)
		} else if share := f.finishImport(t, s); share != missing {
			t.Fatalf("it lacked %v of the state, and not %v", share, missing)
		}
		must(t, errors.Join(s.Damage(), s.Close()))
	}
	switch f.name {
	case "snapshot":
		check(o.Dir, true, 0.5)
	case "sharing", "borrowing":
		check(o.Dir, true, 0)
	case "skipping":
		check(o.Dir, false, 0)
		check(o.Dir+"/incoming", true, 0.5)
	case "replaying":
		check(o.Dir, false, 0)
		check(o.Dir+"/incoming", true, 0)
	default:
		check(o.Dir, false, 0)
	}
}
