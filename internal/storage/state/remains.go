package state

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/proof"
)

// SetAside gives the files of a damaged state, which is not open, second names in
// another directory, in place of whatever was there. They then outlive a Reset. It
// does nothing unless the checkpoint can be read and is of a whole state.
func SetAside(fs vfs.FS, dir, aside string) error {
	c, _, err := loadCheckpoint(fs, dir)
	if err != nil || c.importing != nil || c.block.Height == 0 {
		return nil
	}
	if err := fs.RemoveAll(aside); err != nil {
		return err
	}
	if err := fs.MkdirAll(aside, 0o755); err != nil {
		return err
	}
	names := []string{checkpointName}
	for _, r := range c.tree {
		names = append(names, segmentName(r.start, treeSuffix))
	}
	for _, r := range c.undo {
		names = append(names, segmentName(r.start, undoSuffix))
	}
	for _, name := range names {
		// A file that is missing, or cannot be linked, is only more damage.
		_ = fs.Link(fs.PathJoin(dir, name), fs.PathJoin(aside, name))
	}
	return errors.Join(durable.SyncDir(fs, aside), durable.SyncDir(fs, dir))
}

// Remains is a damaged state, open only for reading chunks. It never writes, and
// nothing that it returns is to be trusted until it has passed Verify. Any number
// of goroutines may read it.
type Remains struct {
	disk     *disk
	versions *versions
}

// OpenRemains opens what SetAside has kept. It needs only the checkpoint: a file
// that is lost or short fails the chunks that had records there.
func OpenRemains(fs vfs.FS, dir string) (*Remains, error) {
	c, _, err := loadCheckpoint(fs, dir)
	if err != nil {
		return nil, err
	}
	d := &disk{limits: defaultLimits}
	d.tree = openWhatIsLeft(fs, dir, treeSuffix, c.tree)
	d.undo = openWhatIsLeft(fs, dir, undoSuffix, c.undo)
	return &Remains{d, newVersions(c.version)}, nil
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

// Has reports whether the state was on a block's chain, and can find its way back to it.
func (r *Remains) Has(at chain.Ref) bool {
	v, err := openView(r.disk, r.versions, at.Height)
	if err != nil {
		return false
	}
	defer v.Close()
	return v.Block == at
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

// SoundChunks is the leftmost chunk under each prefix, or nil where the block's root does not prove it.
func (r *Remains) SoundChunks(at *chain.Header, prefixes []proof.Prefix, inParallel bool) []*proof.Chunk {
	chunks := make([]*proof.Chunk, len(prefixes))
	var readers sync.WaitGroup
	for i, prefix := range prefixes {
		readers.Go(func() {
			chunk, err := r.Export(at.Height, prefix)
			if err == nil && chunk.Height == at.Height && prefix.Covers(chunk.Prefix) && chunk.Verify(at.StateRoot) == nil {
				chunks[i] = chunk
			}
		})
		if !inParallel {
			readers.Wait()
		}
	}
	readers.Wait()
	return chunks
}

// Close closes the files.
func (r *Remains) Close() error { return errors.Join(r.disk.tree.close(), r.disk.undo.close()) }
