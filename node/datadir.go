package node

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// What a data directory holds.
const (
	BlocksDir = "blocks"
	StateDir  = "state"
	keyFile   = "node.key"
	peersFile = "peers"
)

// sizeOf adds up the files under a path. Any that vanishes meanwhile counts for nothing.
func sizeOf(fs vfs.FS, path string) (bytes uint64) {
	info, err := fs.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := fs.List(path)
	for _, name := range names {
		bytes += sizeOf(fs, fs.PathJoin(path, name))
	}
	return bytes
}

// file is a small private file that is replaced whole.
type file struct {
	fs        vfs.FS
	dir, name string
}

func (f file) path() string { return f.fs.PathJoin(f.dir, f.name) }

// Load returns nil if the file does not exist.
func (f file) Load() ([]byte, error) {
	r, err := f.fs.Open(f.path())
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

// Save leaves either the old content or the new, whenever the power is cut.
func (f file) Save(data []byte) error {
	err := durable.Replace(privateFS{f.fs}, f.path()+".new", f.path(), func(w vfs.File) error {
		_, err := w.Write(bytes.Clone(data)) // a vfs.File may scribble on what it is given
		return errors.Join(err, w.Sync())
	})
	if err != nil {
		return err
	}
	return durable.SyncDir(f.fs, f.dir)
}

type privateFS struct{ vfs.FS }

func (fs privateFS) Create(path string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return createPrivate(fs.FS, path)
}

// createPrivate makes a file that only its owner can read. To change the mode afterwards
// is too late on a real disk: whoever has opened the file by then can read what comes.
func createPrivate(fs vfs.FS, path string) (vfs.File, error) {
	const ownerOnly = 0o600
	if fs != vfs.Default {
		w, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err == nil && w.Fd() != vfs.InvalidFd {
			_ = syscall.Fchmod(int(w.Fd()), ownerOnly) // some file systems have no modes
		}
		return w, err
	}
	_ = os.Remove(path) // if one is left, the next step fails
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, ownerOnly)
	if err != nil {
		return nil, err
	}
	return privateFile{f}, nil // opening it again would make another, if it has been deleted
}

// privateFile makes a vfs.File of an os.File.
type privateFile struct{ *os.File }

func (privateFile) Preallocate(_, _ int64) error  { return nil }
func (privateFile) Prefetch(_, _ int64) error     { return nil }
func (f privateFile) SyncData() error             { return f.Sync() }
func (f privateFile) SyncTo(int64) (bool, error)  { return true, f.Sync() }
func (f privateFile) Stat() (vfs.FileInfo, error) { return vfs.Default.Stat(f.Name()) }

// keyIn returns the key that a file's text has, or else a new one.
func keyIn(text []byte) (key ed25519.PrivateKey, found bool) {
	var seed chain.Bytes
	if seed.UnmarshalText(bytes.TrimSpace(text)) == nil && len(seed) == ed25519.SeedSize {
		return ed25519.NewKeyFromSeed(seed), true
	}
	_, key, _ = ed25519.GenerateKey(nil)
	return key, false
}

// loadKey reads the node's identity, and makes one if it is missing or damaged.
func loadKey(f file, log *slog.Logger) (ed25519.PrivateKey, error) {
	text, err := f.Load()
	if err != nil {
		return nil, fmt.Errorf("cannot read the node's identity: %w", err)
	}
	key, saved := keyIn(text)
	if saved {
		return key, nil
	}
	if text != nil {
		kept := f.path() + ".damaged"
		if err := f.fs.Rename(f.path(), kept); err != nil {
			return nil, fmt.Errorf("cannot set aside the node's damaged identity: %w", err)
		}
		log.Error("the node's identity is damaged, so it takes a new one; if others bootstrap from it or pin it, restore the file", "file", f.path(), "kept_as", kept)
	}
	text, _ = chain.Bytes(key.Seed()).MarshalText()
	if err := f.Save(append(text, '\n')); err != nil {
		return nil, fmt.Errorf("cannot save the node's identity: %w", err)
	}
	return key, nil
}
