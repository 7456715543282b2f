package faultfs

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/durable"
)

// maxCopies bounds the older copies that a Vandal keeps of each file.
const maxCopies = 8

// Vandal does to whole files what operators, backups and disks do: it deletes,
// truncates, swaps and overwrites them, and brings back older copies. The same
// files and the same seed give the same harm.
type Vandal struct {
	Dirs   []string
	copies map[string][][]byte // by path, oldest first
}

// Harm is one thing that a Vandal has done.
type Harm struct {
	What   string
	Before map[string][]byte // the files that it changed, by path
}

// Remember takes a copy of every file, for a later Strike to bring back.
func (v *Vandal) Remember(fs vfs.FS) error {
	files, err := v.read(fs)
	if v.copies == nil {
		v.copies = map[string][][]byte{}
	}
	for name, data := range files {
		copies := v.copies[name]
		if len(copies) == 0 || !slices.Equal(copies[len(copies)-1], data) {
			v.copies[name] = append(copies[max(0, len(copies)+1-maxCopies):], data)
		}
	}
	return err
}

// Strike harms one or two files, durably. If a process has them open, inPlace
// decides whether it sees that, or goes on with files that have lost their names.
func (v *Vandal) Strike(fs vfs.FS, inPlace bool, r *rand.Rand) (Harm, error) {
	files, err := v.read(fs)
	if err != nil || len(files) == 0 {
		return Harm{}, err
	}
	what, after := v.plan(files, r)
	harm := Harm{What: what, Before: map[string][]byte{}}
	for _, name := range slices.Sorted(maps.Keys(after)) {
		old, exists := files[name]
		harm.Before[name] = old
		switch data := after[name]; {
		case data == nil:
			err = fs.Remove(name)
		case inPlace && exists:
			err = overwrite(fs, name, append(slices.Clip(data), make([]byte, max(0, len(old)-len(data)))...))
		default:
			err = replace(fs, name, data)
		}
		if err = errors.Join(err, durable.SyncDir(fs, fs.PathDir(name))); err != nil {
			return harm, err
		}
	}
	return harm, nil
}

// plan draws a harm, and returns the new contents of files, with nil for none.
func (v *Vandal) plan(files map[string][]byte, r *rand.Rand) (string, map[string][]byte) {
	name, other := draw(files, r), draw(files, r)
	data := files[name]
	at := r.IntN(len(data) + 1)
	switch r.IntN(7) {
	case 0:
		return "delete " + name, map[string][]byte{name: nil}
	case 1:
		return fmt.Sprintf("truncate %s to %d", name, at), map[string][]byte{name: data[:at]}
	case 2:
		return fmt.Sprintf("swap %s and %s", name, other), map[string][]byte{name: files[other], other: data}
	case 3:
		from := r.IntN(len(files[other]) + 1)
		if r.IntN(2) == 0 {
			from = min(at, len(files[other])) // the right place in the wrong file
		}
		data = slices.Clone(data)
		count := copy(data[at:min(len(data), at+512<<r.IntN(4))], files[other][from:])
		return fmt.Sprintf("misplace %d bytes of %s at %d of %s", count, other, at, name), map[string][]byte{name: data}
	case 4:
		data = slices.Clone(data)
		clear(data[at:min(len(data), at+512<<r.IntN(4))])
		return fmt.Sprintf("lose a write at %d of %s", at, name), map[string][]byte{name: data}
	}
	if len(v.copies) == 0 {
		return "delete " + name, map[string][]byte{name: nil}
	}
	name = draw(v.copies, r)
	copies := v.copies[name]
	return "restore an older " + name, map[string][]byte{name: copies[r.IntN(len(copies))]}
}

// draw chooses a kind of file and then a file, often the newest. Otherwise the few
// that say what the rest mean would hardly ever be hit.
func draw[T any](files map[string]T, r *rand.Rand) string {
	kinds := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		kind := strings.TrimLeft(path.Base(name), "0123456789abcdef")
		kinds[kind] = append(kinds[kind], name)
	}
	names := kinds[slices.Sorted(maps.Keys(kinds))[r.IntN(len(kinds))]]
	if r.IntN(3) == 0 {
		return names[len(names)-1]
	}
	return names[r.IntN(len(names))]
}

// read returns every file but the locks, by path. None is nil.
func (v *Vandal) read(fs vfs.FS) (map[string][]byte, error) {
	files := map[string][]byte{}
	for names := slices.Clone(v.Dirs); len(names) > 0; names = names[1:] {
		name := names[0]
		info, err := fs.Stat(name)
		switch {
		case errors.Is(err, os.ErrNotExist) || fs.PathBase(name) == "LOCK":
			continue
		case err != nil:
			return nil, err
		case info.IsDir():
			inside, err := fs.List(name)
			if err != nil {
				return nil, err
			}
			for _, child := range inside {
				names = append(names, fs.PathJoin(name, child))
			}
			continue
		}
		f, err := fs.Open(name)
		if err != nil {
			return nil, err
		}
		files[name], err = io.ReadAll(f)
		if err = errors.Join(err, f.Close()); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func replace(fs vfs.FS, name string, data []byte) error {
	if err := fs.MkdirAll(fs.PathDir(name), 0o755); err != nil {
		return err
	}
	f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(slices.Clone(data)) // a file in memory may scramble what it is given
	return errors.Join(err, f.Sync(), f.Close())
}

func overwrite(fs vfs.FS, name string, data []byte) error {
	f, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(slices.Clone(data), 0)
	return errors.Join(err, f.Sync(), f.Close())
}
