package state

import (
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/proof"
)

// SetAside moves the files of a damaged state, which is not open, to another directory, in place
// of whatever was there. The state must then be Reset. It does nothing unless the checkpoint's
// header is sound and is of a whole state.
func SetAside(fs vfs.FS, dir, aside string) error {
	c, _, err := readHeader(fs, dir)
	if c == nil || c.importing != nil || c.block.Height == 0 {
		return err
	}
	return c.moveFiles(fs, dir, aside)
}

// SetSnapshotAside is SetAside for a damaged snapshot that was never finished. It does not
// replace the remains of a whole state, which can be proved.
func SetSnapshotAside(fs vfs.FS, dir, aside string) error {
	c, _, err := readHeader(fs, dir)
	if c == nil || c.importing == nil {
		return err
	}
	if there, _, err := readHeader(fs, aside); err != nil || (there != nil && there.importing == nil) {
		return err
	}
	return c.moveFiles(fs, dir, aside)
}

// readHeader is a directory's checkpoint without its pages, and their salt. It is nil if it is missing or wrong.
// One that cannot be read is an error, since the files that it lists would be deleted, and may all be sound.
func readHeader(fs vfs.FS, dir string) (*checkpoint, salt, error) {
	r, c, err := openCheckpoint(fs, dir)
	if errors.Is(err, syscall.EIO) {
		path := fs.PathJoin(dir, checkpointName)
		return nil, 0, fmt.Errorf("%s cannot be read: %w; nothing has been given up for that, and if it is beyond rescue, move it away", path, syscall.EIO)
	} else if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrFormat) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	_ = r.file.Close() // it was only read
	return c, r.salt, nil
}

// moveFiles leaves the checkpoint in both directories. So after a crash the state is
// still found damaged, and the move goes on where it had stopped.
func (c *checkpoint) moveFiles(fs vfs.FS, dir, aside string) error {
	_, ours, err := readHeader(fs, dir)
	_, there, asideErr := readHeader(fs, aside)
	if err := errors.Join(err, asideErr); err != nil {
		return err
	}
	if there != ours {
		if err := errors.Join(fs.RemoveAll(aside), fs.MkdirAll(aside, 0o755)); err != nil {
			return err
		}
		if durable.LinkOrCopy(fs, fs.PathJoin(dir, checkpointName), fs.PathJoin(aside, checkpointName)) != nil {
			return fs.RemoveAll(aside) // the disk is full, and needs the room of the segments
		}
		if err := errors.Join(durable.SyncDir(fs, aside), durable.SyncDir(fs, dir)); err != nil {
			return err
		}
	}
	var names []string
	for _, r := range c.tree {
		names = append(names, segmentName(r.start, treeSuffix))
	}
	for _, r := range c.undo {
		names = append(names, segmentName(r.start, undoSuffix))
	}
	for _, name := range names {
		// A link comes first, as not every file system makes a rename between directories atomic.
		from, to := fs.PathJoin(dir, name), fs.PathJoin(aside, name)
		if fs.Link(from, to) != nil {
			_ = fs.Rename(from, to) // a file that is missing is only more damage
		}
	}
	return errors.Join(durable.SyncDir(fs, aside), durable.SyncDir(fs, dir))
}

// Remains is a damaged state, open only for reading chunks. It never writes, and
// nothing that it returns is to be trusted until a signed root has proved it. Any number
// of goroutines may read it.
type Remains struct {
	disk     *disk
	versions *versions
	snapshot *Progress // nil if the state was whole
	// mendingBytes is the memory of a Mender.
	mendingBytes int
}

// OpenRemains opens what SetAside has kept. It needs only the checkpoint's header: a page
// or a file that is lost fails the chunks that had records there.
func OpenRemains(fs vfs.FS, dir string) (*Remains, error) {
	r, c, err := openCheckpoint(fs, dir)
	if err != nil {
		return nil, err
	}
	d := &disk{limits: defaultLimits, mended: map[position][]entry{}}
	d.tree = openWhatIsLeft(fs, dir, treeSuffix, c.tree)
	r.lendPages(c, d.tree)
	d.undo = openWhatIsLeft(fs, dir, undoSuffix, c.undo)
	snapshot := c.importing
	c.importing = nil // so that it can be viewed
	return &Remains{d, newVersions(c.version), snapshot, leastMendingBytes}, nil
}

// OpenRemains gives the remains half of the store's budget, of which an import needs little.
func (s *Store) OpenRemains(dir string) (*Remains, error) {
	r, err := OpenRemains(s.fs, dir)
	if err == nil {
		r.mendingBytes = max(s.memory.bytes/2, leastMendingBytes)
	}
	return r, err
}

func openWhatIsLeft(fs vfs.FS, dir, suffix string, listed []segmentRef) *log {
	l := &log{fs: fs, dir: dir, suffix: suffix}
	l.segments.Store(new([]*segment))
	for _, r := range listed {
		file, err := fs.Open(l.path(r.start))
		if err == nil {
			l.add(r.start, r.salt, file).size.Store(r.size)
		}
	}
	return l
}

// Heights is the range at which the state could be read, were it sound.
func (r *Remains) Heights() (oldest, head uint64) {
	return r.versions.oldest(), r.versions.latest().block.Height
}

// LiveBytes is the size of the state, were it sound.
func (r *Remains) LiveBytes() int64 { return r.versions.latest().liveBytes }

// Base is as for Store.
func (r *Remains) Base() chain.Ref { return r.versions.latest().base }

// Snapshot is how far the state had come, if it was an unfinished snapshot. It has no Heights then.
func (r *Remains) Snapshot() (Progress, bool) {
	if r.snapshot == nil {
		return Progress{}, false
	}
	return *r.snapshot, true
}

// BlockAt is the state's block at a height, if it can find its way back to the top of that block's tree.
func (r *Remains) BlockAt(height uint64) (chain.Ref, bool) {
	v, err := openView(r.disk, r.versions, height)
	if err != nil {
		return chain.Ref{}, false
	}
	defer v.Close()
	w := v.walker()
	defer w.close()
	w.unfold(w.root())
	return v.Block, w.err == nil
}

// Has reports whether the state was on a block's chain, and can find its way back to it.
func (r *Remains) Has(at chain.Ref) bool {
	block, ok := r.BlockAt(at.Height)
	return ok && block == at
}

// Export is View.Export at a height, for a chunk of up to the largest size.
func (r *Remains) Export(height uint64, prefix proof.Prefix) (*proof.Chunk, error) {
	v, err := openView(r.disk, r.versions, height)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	return v.Export(prefix, proof.MaxChunkBytes)
}

// soundChunk is the leftmost chunk under a prefix, or nil unless the block's root proves it.
//
// No root proves an unfinished snapshot, whose parts are of different blocks. Its chunks have only
// passed its own hashes, and stand as of the block, which must be its lowest. FinishImport proves them.
func (r *Remains) soundChunk(at *chain.Header, prefix proof.Prefix) *proof.Chunk {
	if r.snapshot != nil {
		chunk, err := r.Export(Latest, prefix)
		if err != nil {
			return nil
		}
		chunk.Height = at.Height
		return chunk
	}
	chunk, err := r.Export(at.Height, prefix)
	if err == nil && chunk.Height == at.Height && prefix.Covers(chunk.Prefix) && chunk.Verify(at.StateRoot) == nil {
		return chunk
	}
	return nil
}

// SoundChunks is the leftmost chunk under each prefix, or nil where it is damaged.
func (r *Remains) SoundChunks(at *chain.Header, prefixes []proof.Prefix, inParallel bool) []*proof.Chunk {
	chunks := make([]*proof.Chunk, len(prefixes))
	var readers sync.WaitGroup
	for i, prefix := range prefixes {
		readers.Go(func() { chunks[i] = r.soundChunk(at, prefix) })
		if !inParallel {
			readers.Wait()
		}
	}
	readers.Wait()
	return chunks
}

// Close closes the files.
func (r *Remains) Close() error { return errors.Join(r.disk.tree.close(), r.disk.undo.close()) }
