package state

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// Without the checkpoint no record of the logs can be found or proved, so it is kept twice.
// Both files are replaced before any segment is removed, and a crash between the two
// renames leaves two checkpoints of which either will do.
const (
	spareName   = "checkpoint.spare"
	draftSuffix = ".new"
)

// MendCheckpoint writes the checkpoint again from its spare, or the spare from the checkpoint,
// in a directory that is not open. It returns the damage that it has mended, if there was any.
// If neither file is sound it changes nothing, and Open will say so.
//
// If both are sound but differ, one may be stale or another node's. The one that fits
// the segments better is kept, and of two that fit equally the later.
func MendCheckpoint(fs vfs.FS, dir string) (damage, err error) {
	from, to := checkCheckpoint(fs, dir, checkpointName), checkCheckpoint(fs, dir, spareName)
	if errors.Is(from.err, ErrCorrupt) {
		from, to = to, from
	}
	if from.err != nil || (to.err == nil && to.pages == from.pages) {
		return nil, nil
	}
	if to.err != nil && !errors.Is(to.err, ErrCorrupt) && !errors.Is(to.err, syscall.EIO) {
		return nil, to.err // a lack of permission or of memory says nothing about the file
	}
	if to.err == nil {
		from, to = bestFirst(fs, dir, from, to)
	}
	if from.block.Height > 0 || from.importing != nil { // a crash may leave a new directory with one of the two
		damage = to.err
	}
	return damage, copyDurably(fs, from.path, to.path)
}

// Reached lists the blocks that the checkpoint and its spare name, whatever else is damaged.
// The lower may be on the heavier branch.
func Reached(fs vfs.FS, dir string) (blocks []chain.Ref) {
	for _, name := range []string{checkpointName, spareName} {
		r, c, err := openCheckpointFile(fs, fs.PathJoin(dir, name))
		if err != nil {
			continue
		}
		_ = r.file.Close() // it was only read
		if c.importing == nil && c.block.Height > 0 {
			blocks = append(blocks, c.block)
		}
	}
	return blocks
}

// CheckChain returns ErrOtherChain if a checkpoint in some directories names another genesis, and none names this one.
func CheckChain(fs vfs.FS, genesis chain.Hash, dirs ...string) (other error) {
	for _, dir := range dirs {
		for _, name := range []string{checkpointName, spareName} {
			r, c, err := openCheckpointFile(fs, fs.PathJoin(dir, name))
			if err != nil {
				continue
			}
			_ = r.file.Close() // it was only read
			if c.genesis == genesis {
				return nil
			} else if c.genesis != (chain.Hash{}) {
				other = fmt.Errorf("%s: %w", dir, ErrOtherChain)
			}
		}
	}
	return other
}

// checkedFile is a checkpoint file that has been read to its end.
type checkedFile struct {
	*checkpoint
	path  string
	pages salt // which tells one checkpoint from all others
	err   error
}

// bestFirst orders two sound files. The second gets an error if it fits the segments worse, unless it is empty, as in a Reset.
func bestFirst(fs vfs.FS, dir string, a, b checkedFile) (better, worse checkedFile) {
	x, y := a.misfit(fs, dir, b.checkpoint), b.misfit(fs, dir, a.checkpoint)
	if y < x || (y == x && b.treeEnd+b.undoEnd > a.treeEnd+a.undoEnd) {
		a, b = b, a
	}
	if x != y && len(b.tree)+len(b.undo) > 0 {
		b.err = corrupt("%s is stale or another node's, as it lists files that are not here", b.path)
	}
	return a, b
}

// misfit counts the listed segments that are lacking. It is far higher if none has the listed salt,
// or the checkpoint of a new node, which lists few, would replace that of a damaged state. One is enough,
// or one that the other copy lists too, because files that are shared with a damaged state may begin with damage.
func (c *checkpoint) misfit(fs vfs.FS, dir string, other *checkpoint) int {
	const noneFits = 1 << 30
	treeLacks, treeFits := lookFor(fs, dir, treeSuffix, c.tree, other.tree)
	undoLacks, undoFits := lookFor(fs, dir, undoSuffix, c.undo, other.undo)
	inBoth := func(r segmentRef) bool {
		return slices.ContainsFunc(other.tree, func(o segmentRef) bool { return o.salt == r.salt })
	}
	if treeFits || undoFits || slices.ContainsFunc(c.tree, inBoth) {
		return treeLacks + undoLacks
	}
	return noneFits + treeLacks + undoLacks
}

// lookFor counts the listed segments that are missing or short, or whose file has the different salt
// that the other copy lists for it. It reports whether any begins with a record of its own salt.
func lookFor(fs vfs.FS, dir, suffix string, listed, others []segmentRef) (lacking int, anyFits bool) {
	for _, r := range listed {
		found, fits := probe(fs, dir, suffix, r)
		isTheirs := func(other segmentRef) bool {
			if other.start != r.start || other.salt == r.salt {
				return false
			}
			_, fits := probe(fs, dir, suffix, other)
			return fits
		}
		if !found || (!fits && slices.ContainsFunc(others, isTheirs)) {
			lacking++
		}
		anyFits = anyFits || fits
	}
	return lacking, anyFits
}

// probe reports whether a segment's file is there in full, and whether it begins with a record of its salt.
func probe(fs vfs.FS, dir, suffix string, r segmentRef) (found, fits bool) {
	l, err := openLog(fs, dir, suffix, []segmentRef{r}, 0, 0, true)
	if err != nil {
		return false, false
	}
	_, err = l.read(addressOf(r.start, frameBytes), new(scratch))
	_ = l.close() // it was only read
	return true, err == nil
}

func checkCheckpoint(fs vfs.FS, dir, name string) checkedFile {
	path := fs.PathJoin(dir, name)
	r, c, err := openCheckpointFile(fs, path)
	if err != nil {
		return checkedFile{path: path, err: err}
	}
	defer r.file.Close()
	return checkedFile{c, path, r.salt, r.skipPages(&c.root)}
}

// skipPages checks the saved pages of a subtree, and keeps none.
func (r *checkpointReader) skipPages(at *ref) error {
	if !at.isSaved() {
		return nil
	}
	b, err := r.next()
	p := decodePage(b)
	for i := 0; err == nil && i < len(p); i++ {
		err = r.skipPages(&p[i])
	}
	return err
}

func copyDurably(fs vfs.FS, from, to string) error {
	err := durable.Replace(fs, to+draftSuffix, to, func(draft vfs.File) error {
		source, err := fs.Open(from)
		if err != nil {
			return err
		}
		_, err = io.Copy(draft, source)
		return errors.Join(err, source.Close(), draft.Sync())
	})
	if err != nil {
		return writeFailed(err)
	}
	return durable.SyncDir(fs, fs.PathDir(to))
}
