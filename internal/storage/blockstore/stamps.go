package blockstore

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/durable"
)

// No file's bytes can show that it is the latest of its kind, since a copy has the same. But a copy
// cannot keep a file's change time. So every record of the Tip names the change time of a small file,
// and that file is written again before any later record counts. A record is then the latest
// exactly if its file is untouched, wherever the record is found. Times are only ever compared for
// equality, so no clock need be right.
//
// There are two such files, which take turns. The one that a new record names was written before,
// and the other is written afterwards. So a power cut at any moment leaves a record that holds.

// Stamp stands for the contents and change time of one of those files. Zero never holds.
type Stamp uint64

// StampPaths are where the store in a directory has those files.
func StampPaths(dir string) [2]string {
	return [2]string{beside(dir, ".stamp0"), beside(dir, ".stamp1")}
}

const (
	stampBytes = 8 // random, or another node that wrote in the same tick would have the same stamp
	// tickTries, a millisecond apart, outlast several ticks of the coarsest clock that Linux dates files by.
	tickTries = 50
)

// stampFiles owns the two files.
type stampFiles struct {
	dir    // the one above the store's
	paths  [2]string
	stamps [2]Stamp
	named  int  // by the latest record
	stale  bool // the other may be named by an earlier one
	frozen bool // this file system does not move change times, or only in coarse steps
}

func newStampFiles(o Options) stampFiles {
	paths := StampPaths(o.Dir)
	return stampFiles{dir: dir{fs: o.FS, path: o.FS.PathDir(paths[0])}, paths: paths}
}

// stampOf is zero if the time is too coarse to tell two writes apart, as on FAT or HFS+.
func stampOf(data []byte, changed time.Time) Stamp {
	if len(data) != stampBytes || changed.Nanosecond()%int(10*time.Millisecond) == 0 {
		return 0
	}
	return Stamp(binary.BigEndian.Uint64(data) ^ uint64(changed.UnixNano()))
}

// load reads the files as the start finds them. That one is lost or has changed is no damage: any copy looks so.
func (f *stampFiles) load() error {
	for i, path := range f.paths {
		data, err := f.read(f.fs.PathBase(path))
		var changed time.Time
		if err == nil {
			changed, err = durable.ChangeTime(f.fs, path)
		}
		if errors.Is(err, syscall.EIO) || (err == nil && len(data) != stampBytes) {
			data, err = nil, f.fs.RemoveAll(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		f.stamps[i] = stampOf(data, changed)
	}
	return nil
}

// holds reports whether no record has counted since one with a stamp was written.
func (f *stampFiles) holds(s Stamp) bool { return s != 0 && (s == f.stamps[0] || s == f.stamps[1]) }

// begin returns the stamp for the first record of a start, given that of the record which it has found.
func (f *stampFiles) begin(found Stamp) (Stamp, error) {
	if f.holds(found) && found == f.stamps[1] {
		f.named = 1
	}
	if err := f.touch(1 - f.named); err != nil {
		return 0, err
	}
	return f.next(), nil
}

// next returns the stamp for a new record. Call retire once that is durable.
func (f *stampFiles) next() Stamp {
	f.named, f.stale = 1-f.named, true
	return f.stamps[f.named]
}

// retire ends the proof of every earlier record.
func (f *stampFiles) retire() error {
	if !f.stale {
		return nil
	}
	f.stale = false
	return f.touch(1 - f.named)
}

// touch durably gives a file a change time that it has never had.
func (f *stampFiles) touch(i int) error {
	_, err := f.fs.Stat(f.paths[i])
	isNew := err != nil
	file, err := f.fs.OpenReadWrite(f.paths[i], vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.stamps[i], err = f.rewrite(file)
	if err == nil {
		err = file.Sync() // SyncData may leave the time unsaved
	}
	if err = errors.Join(err, file.Close()); err != nil || !isNew {
		return err
	}
	return f.sync()
}

// rewrite writes until the change time has moved, and is not round. A copy that is put back later then has a later one still.
func (f *stampFiles) rewrite(file vfs.File) (Stamp, error) {
	before, err := durable.ChangeTimeOf(file)
	if err != nil {
		return 0, err
	}
	var data [stampBytes]byte
	_, _ = rand.Read(data[:]) // never fails
	for try := 1; ; try++ {
		written := data // which the file may overwrite
		if _, err := file.WriteAt(written[:], 0); err != nil {
			return 0, err
		}
		changed, err := durable.ChangeTimeOf(file)
		stamp := stampOf(data[:], changed)
		switch {
		case err != nil || f.frozen:
			return 0, err
		case stamp != 0 && !changed.Equal(before):
			return stamp, nil
		}
		f.frozen = try == tickTries
		time.Sleep(time.Millisecond)
	}
}

// lastChange is the latest change time of some files. Those that cannot be asked are left out.
func lastChange(files vfs.FS, paths ...string) (last time.Time) {
	for _, path := range paths {
		if changed, err := durable.ChangeTime(files, path); err == nil && changed.After(last) {
			last = changed
		}
	}
	return last
}

// lastWritten is when the last commit was made at the latest, as far as the files that it wrote can
// show. Whoever has changed or deleted one of them since has left a later time, on that or its directory.
func (s *Store) lastWritten(segments []segment) time.Time {
	paths := append([]string{s.tail.path, s.tail.join(s.tail.name), s.logs.path, s.logs.join(manifestName)}, s.stamps.paths[:]...)
	if len(segments) > 0 {
		paths = append(paths, s.logs.join(segments[len(segments)-1].name()))
	}
	return lastChange(s.logs.fs, paths...)
}

// restamp notes in the progress whether it is the latest and whether the clock has gone back, and gives it a new stamp.
func (s *Store) restamp(lastWritten time.Time) (err error) {
	p := s.Progress()
	if !s.stamps.holds(p.Stamp) {
		p.Doubt |= Unproven
	}
	if p.Stamp, err = s.stamps.begin(p.Stamp); err != nil {
		return err
	}
	if now := lastChange(s.logs.fs, s.stamps.paths[s.stamps.named]); lastWritten.After(now) {
		p.ClockWasMs = max(p.ClockWasMs, lastWritten.UnixMilli()+1)
	}
	s.progress.Store(&p)
	return nil
}
