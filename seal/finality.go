package seal

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// WatcherNode is the watcher's own node: a *client.Client, or a *node.Node.
type WatcherNode interface {
	CheckCertifiable(ctx context.Context, block, previous chain.Ref) error
	SubmitCertificate(context.Context, *chain.Certificate) error
}

// Watcher signs finality for blocks that have settled on the parent chain. It is for one goroutine.
//
// A certificate cannot be taken back. One for a hash that is no block stops the chain for good,
// and two that conflict halt every node that sees both. So a Watcher only moves up, and Certify
// asks a node before anything is signed.
type Watcher struct {
	Network chain.Network
	Key     crypto.Signer // an Ed25519 key, such as ReadKey's or one in an HSM
	// Dir is a directory of the watcher's own, in which each certificate is durably saved before
	// it is returned or submitted. Without one, carrying Last across a restart is the caller's job.
	Dir  string
	FS   vfs.FS    // under Dir; nil means the operating system's
	Last chain.Ref // the highest block declared final so far; each call raises it to the one in Dir
}

// Certify declares a block final, and returns once a node has saved the certificate. It signs only if
// the node finds both this block and Last on its head's chain, in agreement with all that it knows to be final.
//
// After an error, Last is this block only if it was signed. Either way the call may be repeated.
func (w *Watcher) Certify(ctx context.Context, node WatcherNode, block chain.Ref) error {
	certificate, err := w.signIf(block, func() error { return node.CheckCertifiable(ctx, block, w.Last) })
	if err != nil {
		return err
	}
	if err := node.SubmitCertificate(ctx, certificate); err != nil {
		return fmt.Errorf("the certificate for block %s is signed, and must be submitted again: %w", block, err)
	}
	return nil
}

// Finalize signs without asking any node, so that the block exists and descends from Last is the caller's
// to know. It is for a branch that has settled though the nodes have left it; hand the result to a node's
// ForceCertificate. It may be asked for the last block again.
func (w *Watcher) Finalize(block chain.Ref) (*chain.Certificate, error) {
	return w.signIf(block, func() error { return nil })
}

// The files in a Watcher's Dir.
const (
	lastCertificateFile = "last-certificate"
	watcherLockFile     = "LOCK"
)

func (w *Watcher) signIf(block chain.Ref, check func() error) (_ *chain.Certificate, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("not finalizing block %s: %w", block, err)
		}
	}()
	if w.Dir != "" {
		lock, err := w.lock()
		if err != nil {
			return nil, err
		}
		defer lock.Close()
		if err := w.load(); err != nil {
			return nil, err
		}
	}
	if block.Height <= w.Last.Height && block != w.Last {
		return nil, fmt.Errorf("block %s is final already", w.Last)
	}
	if err := check(); err != nil {
		return nil, err
	}
	certificate, err := chain.SignCertificateWith(w.Network, block, w.Key)
	if err != nil {
		return nil, err
	}
	if !certificate.SignedBy(w.Key.Public()) {
		return nil, errors.New("the key did not make a valid Ed25519 signature")
	}
	if w.Dir != "" {
		if err := w.save(certificate); err != nil {
			return nil, fmt.Errorf("saving its certificate in %s: %w", w.Dir, err)
		}
	}
	w.Last = block
	return certificate, nil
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

// load raises Last to the saved certificate's block. The signature serves as the file's checksum.
func (w *Watcher) load() error {
	path := w.path(lastCertificateFile)
	f, err := w.files().Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	encoded, err := io.ReadAll(f)
	if err != nil {
		return err
	}
	saved, err := chain.DecodeCertificate(encoded)
	if err != nil || saved.Network != w.Network || !saved.SignedBy(w.Key.Public()) {
		return fmt.Errorf("%s is damaged, or is of another chain or key; remove it, and set Last to the last block that this key certified", path)
	}
	if saved.Block.Height >= w.Last.Height {
		w.Last = saved.Block
	}
	return nil
}

func (w *Watcher) save(c *chain.Certificate) error {
	path := w.path(lastCertificateFile)
	err := durable.Replace(w.files(), path+".tmp", path, func(f vfs.File) error {
		_, err := f.Write(c.Encode())
		return errors.Join(err, f.Sync())
	})
	if err != nil {
		return err
	}
	return durable.SyncDir(w.files(), w.Dir)
}
