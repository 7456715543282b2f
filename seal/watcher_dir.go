package seal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// The files in a Watcher's Dir.
const (
	lastCertificateFile = "last-certificate"
	watcherLockFile     = "LOCK"
)

// open takes Dir for one call, and raises Last to the block that is saved there.
func (w *Watcher) open(checkOnChain func(chain.Ref) error) (unlock func() error, _ error) {
	if w.Dir == "" {
		return func() error { return nil }, nil
	}
	lock, err := w.lock()
	if err != nil {
		return nil, err
	}
	saved, err := w.load(checkOnChain)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if saved != nil && saved.Block.Height >= w.Last.Height {
		w.Last, w.ownLast = saved.Block, true
	}
	return lock.Close, nil
}

func (w *Watcher) files() vfs.FS { return cmp.Or(w.FS, vfs.Default) }

func (w *Watcher) path(name string) string { return w.files().PathJoin(w.Dir, name) }

// lock keeps out any other watcher with the same Dir, for one call.
func (w *Watcher) lock() (io.Closer, error) {
	if err := durable.MakeDir(w.files(), w.Dir); err != nil {
		return nil, err
	}
	lock, err := durable.Lock(w.files(), w.path(watcherLockFile))
	if err != nil {
		return nil, fmt.Errorf("locking %s, which nothing but this watcher may use: %w", w.Dir, err)
	}
	return lock, nil
}

// load reads the saved certificate, if there is one. The signature serves as the file's checksum.
// If that does not match, as after a start with the wrong key, the block's hash does: no damage gives another of the chain.
func (w *Watcher) load(checkOnChain func(chain.Ref) error) (*chain.Certificate, error) {
	path := w.path(lastCertificateFile)
	f, err := w.files().Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	encoded, err := io.ReadAll(f)
	if err != nil {
		return nil, err
	}
	saved, err := chain.DecodeCertificate(encoded)
	if err == nil && !saved.SignedBy(w.Key.Public()) && slices.ContainsFunc(w.retired, saved.SignedBy) {
		return nil, nil
	} else if err == nil && (saved.Network != w.Network || !saved.SignedBy(w.Key.Public())) {
		err = checkOnChain(saved.Block)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, or is of another chain or key, and its block is not known to be on the chain (%v); "+
			"remove it, and set Last to the last block that this key certified", path, err)
	}
	return saved, nil
}

// save durably makes a certificate the one in Dir.
func (w *Watcher) save(c *chain.Certificate) error {
	if w.Dir == "" {
		return nil
	}
	path := w.path(lastCertificateFile)
	if err := durable.Replace(w.files(), path+".tmp", path, func(f vfs.File) error {
		_, err := f.Write(c.Encode())
		return errors.Join(err, f.Sync())
	}); err != nil {
		return err
	}
	return durable.SyncDir(w.files(), w.Dir)
}
