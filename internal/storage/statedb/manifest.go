package statedb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

const (
	format      = 8
	draftSuffix = ".new"
	magic       = "Tessel state manifest\n"
)

var manifestNames = [...]string{"manifest", "manifest.spare"}

// manifest names all that a durable version needs. Its file is a fixed line, the file's size in 4 bytes, a line
// of JSON, the top of the tree as encode writes it, and a checksum. It is also appended to the page log.
type manifest struct {
	Format   int
	Sequence uint64
	Genesis  chain.Hash
	position
	Files     [logCount][]span
	Ends      floors
	Summaries []summary
	Copies    []valueCopy `json:",omitempty"` // a release that knows none finds the values damaged

	tree []byte // empty in a new state
	file []byte
}

type directory struct {
	fs  vfs.FS
	dir string
}

func (d directory) path(name string) string { return d.fs.PathJoin(d.dir, name) }

// IsOwnFile reports whether a name in a state's directory is one of this package's.
func IsOwnFile(name string) bool {
	return name == spillName || slices.Contains(manifestNames[:], name) || IsLogName(name, suffixes[:]...)
}

// IsLogName reports whether a name is an address, in 16 hexadecimal digits, and one of some suffixes.
func IsLogName(name string, suffixes ...string) bool {
	suffix := filepath.Ext(name)
	start, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 16, 64)
	return err == nil && name == fileName(start, suffix) && slices.Contains(suffixes, suffix)
}

// IsByproduct reports whether a crash may have left a name, on the way to one of this package's.
func IsByproduct(name string) bool {
	suffix := filepath.Ext(name)
	return (suffix == draftSuffix || suffix == foundSuffix) && IsOwnFile(strings.TrimSuffix(name, suffix))
}

// Reset empties the state in a directory that is not open.
func Reset(fs vfs.FS, dir string) error {
	if err := durable.MakeDir(fs, dir); err != nil {
		return err
	}
	// Open takes a manifest without a tree for a new state, and removes the logs.
	d, m := directory{fs, dir}, &manifest{Format: format}
	for _, name := range manifestNames {
		if old, err := d.readManifest(name); err == nil {
			m.Sequence = max(m.Sequence, old.Sequence+1)
		}
	}
	if err := m.encode(); err != nil {
		return err
	}
	return d.writeManifests(m, false)
}

// encode sets file.
func (m *manifest) encode() error {
	header, err := json.Marshal(m)
	m.file = slices.Concat([]byte(magic), make([]byte, 4), header, []byte("\n"), m.tree)
	binary.BigEndian.PutUint32(m.file[len(magic):], uint32(len(m.file)+crc32.Size))
	m.file = binary.BigEndian.AppendUint32(m.file, checksum(m.file))
	return err
}

// decodeManifest reads the manifest at the start of some bytes.
func decodeManifest(data []byte, path string) (*manifest, error) {
	const start = len(magic) + 4
	end := 0
	if len(data) >= start {
		end = int(binary.BigEndian.Uint32(data[len(magic):])) - crc32.Size
	}
	if end < start || end > len(data)-crc32.Size || checksum(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, path)
	}
	header, tree, _ := bytes.Cut(data[start:end], []byte("\n"))
	m := &manifest{tree: tree, file: data[:end+crc32.Size]}
	if err := json.Unmarshal(header, m); err != nil || m.Format != format {
		return nil, fmt.Errorf("%s: %w", path, ErrFormat)
	}
	return m, nil
}

// maxOverlap bounds the threads that wait for syncs.
const maxOverlap = 16

// writeManifests replaces both copies, once their drafts and whatever else they need have been synced. A crash
// leaves each whole. With overlap it takes as long as two syncs.
func (d directory) writeManifests(m *manifest, overlap bool, syncs ...func() error) error {
	write := func(f vfs.File) error {
		if _, err := f.WriteAt(m.file, 0); err != nil {
			return err
		}
		return f.Sync()
	}
	for _, name := range manifestNames {
		syncs = append(syncs, func() error {
			f, err := d.fs.Create(d.path(name+draftSuffix), vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			return errors.Join(write(f), f.Close())
		})
	}
	var all errgroup.Group
	all.SetLimit(maxOverlap)
	for _, sync := range syncs {
		if overlap {
			all.Go(sync)
		} else if err := sync(); err != nil {
			return err
		}
	}
	if err := all.Wait(); err != nil {
		return err
	}
	for _, name := range manifestNames {
		err := d.fs.Rename(d.path(name+draftSuffix), d.path(name))
		if errors.Is(err, os.ErrNotExist) { // something has deleted the draft
			err = durable.Replace(d.fs, d.path(name+draftSuffix), d.path(name), write)
		}
		if err != nil {
			return err
		}
	}
	return durable.SyncDir(d.fs, d.dir)
}

func (d directory) readManifest(name string) (*manifest, error) {
	data, err := d.readFile(name)
	if err != nil {
		return nil, readError(d.path(name), err)
	}
	return decodeManifest(data, d.path(name))
}

// loggedManifest finds the last manifest in the page log or its mirror, or returns nil.
func (d directory) loggedManifest(genesis chain.Hash, names []string) *manifest {
	for _, name := range slices.Backward(names) {
		if suffix := filepath.Ext(name); suffix != suffixes[pageLog] && suffix != suffixes[mirrorLog] {
			continue
		}
		if m := d.lastManifestIn(name, genesis); m != nil {
			return m
		}
	}
	return nil
}

const (
	// searchBytes of a log are read at a time, since a file may have gigabytes.
	searchBytes = 1 << 20
	// maxManifestBytes is far above any real one. It bounds what a damaged size can make the search read.
	maxManifestBytes = 256 << 20
)

func (d directory) lastManifestIn(name string, genesis chain.Hash) *manifest {
	f, err := d.fs.Open(d.path(name))
	if err != nil {
		return nil
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil
	}
	read := func(at, size int64) []byte {
		data := make([]byte, min(size, info.Size()-at))
		n, _ := f.ReadAt(data, at) // what came before an error may have it
		return data[:n]
	}
	const headerBytes = len(magic) + 4
	for start := info.Size() / searchBytes * searchBytes; start >= 0; start -= searchBytes {
		for data := read(start, int64(searchBytes+headerBytes)); len(data) >= headerBytes; {
			at := bytes.LastIndex(data[:len(data)-4], []byte(magic))
			if at < 0 {
				break
			}
			size := min(binary.BigEndian.Uint32(data[at+len(magic):]), maxManifestBytes)
			if m, err := decodeManifest(read(start+int64(at), int64(size)), name); err == nil && m.Genesis == genesis {
				return m
			}
			data = data[:at+headerBytes-1]
		}
	}
	return nil
}

func (d directory) readFile(name string) ([]byte, error) {
	f, err := d.fs.Open(d.path(name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// chooseManifest returns the better copy, and what was wrong with the other. Of two sound ones that differ,
// one may be stale or another node's, so it takes the later only if that has files and misses none. Otherwise it
// takes the one that keeps more files, since those that it does not list are removed.
func (d directory) chooseManifest(genesis chain.Hash, names []string) (best *manifest, same bool, damage, err error) {
	var sound []*manifest
	var errs []error
	for _, name := range manifestNames {
		m, err := d.readManifest(name)
		if err == nil && m.Genesis != genesis && len(m.tree) > 0 {
			err = fmt.Errorf("%s: %w", d.path(name), ErrOtherChain)
		}
		switch {
		case err == nil:
			sound = append(sound, m)
		case errors.Is(err, ErrCorrupt):
			errs = append(errs, err)
		case errors.Is(err, ErrOtherChain):
			errs = slices.Insert(errs, 0, err)
		default:
			return nil, false, nil, err
		}
	}
	if len(sound) == 0 {
		if m := d.loggedManifest(genesis, names); m != nil {
			return m, false, errors.Join(errs...), nil
		}
		return nil, false, nil, errs[0]
	}
	lost := func(m *manifest) (n int) {
		for _, name := range m.fileNames() {
			if _, ok := slices.BinarySearch(names, name); !ok {
				n++
			}
		}
		return n
	}
	kept := func(m *manifest) int { return len(m.fileNames()) - lost(m) }
	slices.SortStableFunc(sound, func(a, b *manifest) int { return cmp.Compare(b.Sequence, a.Sequence) })
	if best = sound[0]; lost(best) > 0 || kept(best) == 0 {
		best = slices.MinFunc(sound, func(a, b *manifest) int { return cmp.Or(kept(b)-kept(a), lost(a)-lost(b)) })
	}
	return best, len(errs) == 0 && bytes.Equal(sound[0].file, sound[1].file), errors.Join(errs...), nil
}

func (m *manifest) fileNames() (names []string) {
	for i, spans := range m.Files {
		for _, s := range spans {
			names = append(names, fileName(s.Start, suffixes[i]))
		}
	}
	return names
}

// list makes a new state if there is none, and returns the names in the directory in order.
func (d directory) list() ([]string, error) {
	// After a crash without a power cut, the manifest in view may be one whose name is not yet durable.
	if err := errors.Join(durable.MakeDir(d.fs, d.dir), durable.SyncDir(d.fs, d.dir)); err != nil {
		return nil, err
	}
	names, err := d.fs.List(d.dir)
	slices.Sort(names)
	switch {
	case err != nil || slices.ContainsFunc(names, IsOwnFile):
		return names, err
	case slices.Contains(names, "checkpoint"): // of format 6 or earlier; see package migrate
		return nil, fmt.Errorf("%s: %w", d.dir, ErrFormat)
	}
	return names, Reset(d.fs, d.dir)
}
