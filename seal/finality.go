package seal

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"net/http/httptrace"
	"os"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// WatcherNode is the watcher's own node: a *client.Client, or a *node.Node.
// A wrapper that submits more than once must not return a refusal if another attempt may have arrived.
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
// The call may be repeated after any error. Last is then this block only if its certificate may have been published.
// One that is known to have reached nobody is destroyed, so that a reorg during the call does not bind the watcher.
// To learn that, it gives the node 12 s to answer the submission, even if ctx ends sooner.
func (w *Watcher) Certify(ctx context.Context, node WatcherNode, block chain.Ref) error {
	unlock, kept, err := w.open()
	if err != nil {
		return notFinalizing(block, err)
	}
	defer unlock()
	before := w.Last
	certificate, err := w.signIf(block, func() error { return node.CheckCertifiable(ctx, block, before) })
	if errors.Is(err, api.ErrRejected) && block == before {
		return fmt.Errorf("block %s is certified, and that may have been published, but the node refuses it now; "+
			"if a reorg has removed it, only Finalize and ForceCertificate can go on from there: %w", block, err)
	} else if err != nil {
		return notFinalizing(block, err)
	}
	var dialled, connected atomic.Bool
	err = submitPatiently(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { dialled.Store(true) },
		GotConn: func(httptrace.GotConnInfo) { connected.Store(true) },
	}), node, certificate)
	unsent := err != nil && isBareClient(node) && dialled.Load() && !connected.Load()
	if refusal, ok := errors.AsType[*api.Error](err); (ok && refusal.Data.Unpublished || !ok && unsent) && block != before {
		if err := w.keep(kept); err != nil {
			return fmt.Errorf("destroying the certificate for block %s, which the node has not taken: %w", block, err)
		}
		w.Last = before
		return notFinalizing(block, err)
	} else if err != nil {
		return fmt.Errorf("the certificate for block %s is signed, and must be submitted again: %w", block, err)
	}
	return nil
}

// isBareClient reports whether a node is a *client.Client, which this package may not import.
// Anything else may have published a certificate in a way that no HTTP trace sees.
func isBareClient(node WatcherNode) bool {
	t := reflect.TypeOf(node)
	return t.Kind() == reflect.Pointer && t.Elem().Name() == "Client" && t.Elem().PkgPath() == "github.com/tessel-network/tessel/client"
}

// verdictTime exceeds the 10 s for which a node amid a reorg may wait before it refuses a certificate.
const verdictTime = 12 * time.Second

// submitPatiently lets ctx end a submission only after verdictTime.
func submitPatiently(ctx context.Context, node WatcherNode, c *chain.Certificate) error {
	patient, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	overdue := time.AfterFunc(verdictTime, func() {
		select {
		case <-ctx.Done():
			cancel()
		case <-patient.Done():
		}
	})
	defer overdue.Stop()
	err := node.SubmitCertificate(patient, c)
	if errors.Is(err, context.Canceled) {
		return errors.Join(err, ctx.Err())
	}
	return err
}

// Finalize signs without asking any node, so that the block exists and descends from Last is the caller's
// to know. It is for a branch that has settled though the nodes have left it; hand the result to a node's
// ForceCertificate. It may be asked for the last block again.
func (w *Watcher) Finalize(block chain.Ref) (*chain.Certificate, error) {
	unlock, _, err := w.open()
	if err != nil {
		return nil, notFinalizing(block, err)
	}
	defer unlock()
	certificate, err := w.signIf(block, func() error { return nil })
	if err != nil {
		return nil, notFinalizing(block, err)
	}
	return certificate, nil
}

// The files in a Watcher's Dir.
const (
	lastCertificateFile = "last-certificate"
	watcherLockFile     = "LOCK"
)

func notFinalizing(block chain.Ref, err error) error {
	return fmt.Errorf("not finalizing block %s: %w", block, err)
}

// open takes Dir for one call, and returns the certificate that is kept there, or nil.
func (w *Watcher) open() (unlock func() error, kept *chain.Certificate, _ error) {
	if w.Dir == "" {
		return func() error { return nil }, nil, nil
	}
	lock, err := w.lock()
	if err != nil {
		return nil, nil, err
	}
	if kept, err = w.load(); err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	if kept != nil && kept.Block.Height >= w.Last.Height {
		w.Last = kept.Block
	}
	return lock.Close, kept, nil
}

// signIf checks again after signing, since a key may be slow, and the certificate binds only once it is kept.
func (w *Watcher) signIf(block chain.Ref, check func() error) (*chain.Certificate, error) {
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
	if err := check(); err != nil {
		return nil, err
	}
	if err := w.keep(certificate); err != nil {
		return nil, fmt.Errorf("saving its certificate in %s: %w", w.Dir, err)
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

// load reads the saved certificate, if there is one. The signature serves as the file's checksum.
func (w *Watcher) load() (*chain.Certificate, error) {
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
	if err != nil || saved.Network != w.Network || !saved.SignedBy(w.Key.Public()) {
		return nil, fmt.Errorf("%s is damaged, or is of another chain or key; remove it, and set Last to the last block that this key certified", path)
	}
	return saved, nil
}

// keep durably makes a certificate, or none, the one in Dir.
func (w *Watcher) keep(c *chain.Certificate) (err error) {
	switch path := w.path(lastCertificateFile); {
	case w.Dir == "":
		return nil
	case c == nil:
		err = w.files().Remove(path)
	default:
		err = durable.Replace(w.files(), path+".tmp", path, func(f vfs.File) error {
			_, err := f.Write(c.Encode())
			return errors.Join(err, f.Sync())
		})
	}
	if err != nil {
		return err
	}
	return durable.SyncDir(w.files(), w.Dir)
}
