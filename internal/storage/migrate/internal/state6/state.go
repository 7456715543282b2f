// Package state6 reads format 6 of state/, which release d759740e wrote. It never writes.
//
//	checkpoint        a header, and then the pages that were in memory, parents first
//	checkpoint.spare  the same again, or after a crash the one before
//	N.tree            buckets of entries, their patches, and the other pages
//	N.undo            what each block above finality overwrote
//	damaged/          the same files of a state under repair. An import may have records in those
//
// A page is four levels of the binary tree, and ends in buckets and further pages (tree.go).
// Each bucket heads a list of undo records, newest first (undo.go).
package state6

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// DamagedDir is inside a state's directory while that is under repair.
const DamagedDir = "damaged"

const magic = "tessel/state\x06"

var checkpointNames = []string{"checkpoint", "checkpoint.spare"}

// IsOwnFile reports whether a name is that of a checkpoint or a log. Earlier formats have the same names.
func IsOwnFile(name string) bool {
	return slices.Contains(checkpointNames, name) || statedb.IsLogName(name, ".tree", ".undo")
}

// State is an open checkpoint.
type State struct {
	Genesis    chain.Hash // zero if the state is empty
	ID         uint64     // tells this checkpoint from all others
	Head, Base chain.Ref
	Oldest     uint64            // a final height, to which the undo log leads back
	Importing  *statedb.Progress // nil if the state is whole
	// LiveBytes is the size of the head's buckets, and UndoBytes that of the undo log.
	LiveBytes, UndoBytes int64

	index       undoIndex
	tree, undo  log
	written     uint64    // to both logs, since the state was empty
	checkpoints []segment // with the same bytes
	firstPage   uint64
	mended      map[position]bucket // see Mend
}

// Open reads the better of the two checkpoints. It fails with statedb.ErrCorrupt only if neither
// has a sound header, and with statedb.ErrFormat if either is of another format.
func Open(fs vfs.FS, dir string) (*State, error) {
	var sound []*State
	var damage error
	for _, name := range checkpointNames {
		switch s, err := open(fs, dir, name); {
		case err == nil:
			sound = append(sound, s)
		case isDamage(err):
			damage = errors.Join(damage, err)
		default:
			closeAll(sound)
			return nil, err
		}
	}
	switch {
	case len(sound) == 0 && errors.Is(damage, syscall.EIO): // the error may pass, and all else be sound
		return nil, fmt.Errorf("the checkpoint in %s cannot be read: %w; nothing has been given up for that, and if it is beyond rescue, move it and its spare away", dir, syscall.EIO)
	case len(sound) == 0:
		return nil, damage
	case len(sound) == 1:
		return sound[0], nil
	}
	a, b := sound[0], sound[1]
	if a.ID == b.ID {
		a.checkpoints, b.checkpoints = append(a.checkpoints, b.checkpoints...), nil
	} else if cmp.Or(cmp.Compare(b.misfit(), a.misfit()), cmp.Compare(a.written, b.written)) < 0 {
		a, b = b, a
	}
	b.Close()
	return a, nil
}

func closeAll(states []*State) {
	for _, s := range states {
		s.Close()
	}
}

func open(fs vfs.FS, dir, name string) (_ *State, err error) {
	s := &State{checkpoints: make([]segment, 1)}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	file := &s.checkpoints[0]
	if err := file.open(fs, fs.PathJoin(dir, name)); err != nil {
		return nil, err
	}
	if file.file != nil {
		info, err := file.file.Stat()
		if err != nil {
			return nil, err
		}
		file.size = uint64(info.Size())
	}
	header, err := file.read(0, frameBytes)
	if err != nil {
		return nil, err
	}
	s.firstPage = uint64(frameBytes + len(header))
	header, ok := bytes.CutPrefix(header, []byte(magic))
	if !ok {
		return nil, fmt.Errorf("%s: %w", file.path, statedb.ErrFormat)
	}
	s.decode(header)
	file.salt = salt(s.ID)
	for suffix, l := range map[string]log{".tree": s.tree, ".undo": s.undo} {
		for i := range l {
			name := fmt.Sprintf("%016x%s", l[i].start, suffix)
			if err := l[i].open(fs, fs.PathJoin(dir, name), fs.PathJoin(dir, DamagedDir, name)); err != nil {
				return nil, err
			}
		}
	}
	return s, nil
}

func (s *State) decode(b []byte) {
	s.index, b = decodeUndoIndex(b), b[undoIndexBytes:]
	next := func() (n uint64) {
		n, b = le.Uint64(b), b[8:]
		return n
	}
	s.Head, s.Base.Height = s.index.Block, next()
	b = b[copy(s.Base.Hash[:], b):]
	b = b[copy(s.Genesis[:], b):]
	s.ID, s.Oldest = next(), next()
	next() // the number of buckets
	s.LiveBytes, s.written = int64(next()), next()+next()
	for _, l := range []*log{&s.tree, &s.undo} {
		for range next() {
			*l = append(*l, segment{start: next(), size: next(), salt: salt(next())})
		}
	}
	for _, file := range s.undo {
		s.UndoBytes += int64(file.size)
	}
	if len(b) > 0 {
		s.Importing = &statedb.Progress{Lowest: next(), Highest: next()}
		for ; len(b) > 0; b = b[9:] {
			s.Importing.Missing = append(s.Importing.Missing, proof.Prefix{Bits: le.Uint64(b), Len: b[8]})
		}
	}
}

// misfit ranks a checkpoint that may be stale or another node's, by how many of its files are
// damaged or not its own. One that fits no file comes last, although it may list none.
func (s *State) misfit() (n int) {
	const noneFits = 1 << 30
	logs := slices.Concat(s.tree, s.undo)
	for _, file := range logs {
		if _, err := file.read(file.start, frameBytes); err != nil {
			n++
		}
	}
	if n == len(logs) {
		return noneFits
	}
	if !s.savedPagesAreSound() {
		n++
	}
	return n
}

// IsEmpty reports that the state has neither a block nor a part of a snapshot.
func (s *State) IsEmpty() bool { return s.Head.Height == 0 && s.Importing == nil }

// Close closes the files.
func (s *State) Close() {
	for _, file := range slices.Concat(s.checkpoints, s.tree, s.undo) {
		file.close()
	}
}
