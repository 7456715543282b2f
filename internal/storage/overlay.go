package storage

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// overlay shows some files and directories of a disk, and keeps every change to them in memory.
// Opening a store recovers it, which repairs or empties what is damaged. On an overlay it
// does that just as the node would, and the damage is still on the disk afterwards.
//
// Each file of the disk is a small one in memory that names it, and so can be renamed,
// linked, replaced and removed. The stores never write to a file that they have not created.
type overlay struct {
	*vfs.MemFS
	disk     vfs.FS
	paths    []string
	stateDir string
	mark     []byte // begins the files that name one of the disk's; random, so that no other does
}

// maxPathBytes is the longest path that Linux takes.
const maxPathBytes = 4096

// Overlay shows the files of a block store and its state, once the store has been opened on it. No change reaches the disk.
func Overlay(disk vfs.FS, blocksDir, stateDir string) vfs.FS {
	paths := append([]string{blocksDir, stateDir}, blockstore.PathsBeside(blocksDir)...)
	return &overlay{MemFS: vfs.NewMem(), disk: disk, paths: paths, stateDir: stateDir, mark: []byte(rand.Text())}
}

// Lock takes the node's own lock on the disk. Only then do the files appear, as no node can change them.
func (o *overlay) Lock(name string) (io.Closer, error) {
	lock, err := durable.Lock(readersDisk{o.disk}, name, o.stateDir)
	if errors.Is(err, fs.ErrNotExist) { // a node would have made the directory
		lock, err = durable.LockDirs(o.disk, o.stateDir)
	}
	if err != nil {
		return nil, err
	}
	for _, path := range o.paths {
		if err := o.show(path); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	return lock, nil
}

// readersDisk can also lock a file that cannot be written. That still excludes a node that has the same files under another mount.
type readersDisk struct{ vfs.FS }

func (d readersDisk) Lock(name string) (io.Closer, error) {
	lock, err := d.FS.Lock(name)
	if _, unopened := errors.AsType[*fs.PathError](err); !unopened || !errors.Is(err, syscall.EROFS) && !errors.Is(err, fs.ErrPermission) {
		return lock, err
	}
	f, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(f.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (o *overlay) show(path string) error {
	info, err := o.disk.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.IsDir():
		f, err := o.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = f.Write(append(bytes.Clone(o.mark), path...))
		return errors.Join(err, f.Close())
	}
	names, err := o.disk.List(path)
	err = errors.Join(err, o.MkdirAll(path, 0o755))
	for _, name := range names {
		if name == "lost+found" {
			continue // the directory is the top of a volume, and only root can read this
		}
		err = errors.Join(err, o.show(o.disk.PathJoin(path, name)))
	}
	return err
}

// find says where a file's contents are.
func (o *overlay) find(name string) (vfs.FS, string) {
	f, err := o.MemFS.Open(name)
	if err != nil {
		return o.MemFS, name
	}
	defer f.Close()
	start := make([]byte, len(o.mark)+maxPathBytes)
	n, _ := f.ReadAt(start, 0) // it is shorter, or a directory
	if path, onDisk := bytes.CutPrefix(start[:n], o.mark); onDisk {
		return o.disk, string(path)
	}
	return o.MemFS, name
}

func (o *overlay) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	files, path := o.find(name)
	return files.Open(path, options...)
}

func (o *overlay) Stat(name string) (vfs.FileInfo, error) {
	files, path := o.find(name)
	return files.Stat(path)
}
