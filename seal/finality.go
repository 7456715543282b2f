package seal

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// Settler is whoever signs the chain's blocks: a *sequencer.Sequencer, or from another process a group.Control.
type Settler interface {
	// Settle succeeds only if the block is on the signer's chain, and the signer has durably bound itself never to
	// build on a chain without it. It may be repeated. An error that matches api.ErrRejected says that nothing was settled.
	Settle(context.Context, chain.Ref) error
}

// SettlerFunc makes a Settler of a function, such as one that tries several members.
type SettlerFunc func(context.Context, chain.Ref) error

// Settle calls f.
func (f SettlerFunc) Settle(ctx context.Context, block chain.Ref) error { return f(ctx, block) }

// ErrNoSettler is the error of Certify on a Watcher without a Settler.
var ErrNoSettler = errors.New("the watcher has no Settler: set that to the *sequencer.Sequencer, or from another process to group.At of its directory")

// Watcher signs finality for blocks that have settled on the parent chain. It is for one goroutine.
//
// A certificate cannot be taken back. One for a hash that is no block stops the chain for good,
// and two that conflict halt every node that sees both. So a Watcher only moves up, and Certify
// asks both a node and the signers before anything is signed.
type Watcher struct {
	Network chain.Network
	Key     crypto.Signer // an Ed25519 key, such as ReadKey's or one in an HSM
	// Keys, if set, lists further keys. Once the node's rules record has another finality key, Certify makes that one of these the Key.
	Keys    func() []crypto.Signer
	Settler Settler // which Certify requires
	// Dir is a directory of the watcher's own, in which each certificate is durably saved before
	// it is returned or submitted. Without one, carrying Last across a restart is the caller's job.
	Dir  string
	FS   vfs.FS    // under Dir; nil means the operating system's
	Last chain.Ref // the highest block declared final so far; each call raises it to the one in Dir

	retired []crypto.PublicKey // that Key has been
	ownLast bool               // Key is known to have signed Last
}

// Certify declares a block final, and returns once a node has saved the certificate. Each call takes these steps:
//
//  1. The node must have the watcher's key. It checks that it is live, and has both this block and Last on its head's chain, in agreement with
//     all that it knows to be final. Signers that came back on old disks could not tell that.
//  2. The signers settle the block, so that no reorg can remove it. A node that is cut off could not tell of one.
//  3. The certificate is signed, saved in Dir, and forced on the node, which has nothing left to judge.
//
// After any error the call may be repeated, for this block or a later one. If the error matches api.ErrOutcomeUnknown,
// the block may be settled, and if it is Last, its certificate may be public. After any other the call has changed nothing.
func (w *Watcher) Certify(ctx context.Context, node WatcherNode, block chain.Ref) error {
	if w.Settler == nil {
		return notFinalizing(block, ErrNoSettler)
	}
	if err := w.followRules(ctx, node); err != nil {
		return w.refused(block, err)
	}
	unlock, err := w.open(func(saved chain.Ref) error { return node.CheckCertifiable(ctx, saved, chain.Ref{}) })
	if err != nil {
		return notFinalizing(block, err)
	}
	defer unlock()
	if err := w.checkMovesUp(block); err != nil {
		return notFinalizing(block, err)
	}
	err = node.CheckCertifiable(ctx, block, w.Last)
	if errors.Is(err, api.ErrRejected) && block != w.Last && w.catchUp(ctx, node) {
		if err = w.checkMovesUp(block); err == nil {
			err = node.CheckCertifiable(ctx, block, w.Last)
		}
	}
	if err != nil {
		return w.refused(block, err)
	}
	if err := w.Settler.Settle(ctx, block); errors.Is(err, api.ErrRejected) {
		return w.refused(block, fmt.Errorf("the signers do not settle it: %w", err))
	} else if err != nil {
		return unfinished(block, "may be settled", err)
	}
	certificate, err := w.sign(block)
	if err != nil {
		return unfinished(block, "is settled", err)
	}
	if err := node.ForceCertificate(ctx, certificate); err != nil {
		return unfinished(block, "is settled, and its certificate may be public", err)
	}
	return nil
}

// followRules goes over to the finality key of the node's rules record. The old key's certificates then count no more, and one may be wrong.
func (w *Watcher) followRules(ctx context.Context, node WatcherNode) error {
	r, err := node.Rules(ctx)
	if err != nil {
		return err
	} else if r == nil {
		return w.checkKey(ctx, node)
	}
	isListed := func(key crypto.Signer) bool { return ed25519.PublicKey(r.FinalityKey).Equal(key.Public()) }
	if isListed(w.Key) {
		return nil
	}
	var keys []crypto.Signer
	if w.Keys != nil {
		keys = w.Keys()
	}
	i := slices.IndexFunc(keys, isListed)
	if i < 0 {
		return fmt.Errorf("rules record %s has the finality key %#x, which the watcher lacks; give it that as Key, or by Keys", r.ID(), r.FinalityKey)
	}
	w.retired, w.Key = append(w.retired, w.Key.Public()), keys[i]
	if c := r.FinalityCertificate(); c != nil && w.ownLast {
		w.Last = c.Block
	}
	return nil
}

// checkKey fails if a node's status names another finality key. Otherwise the watcher would settle blocks that it cannot certify, and so bar every Unwind.
func (w *Watcher) checkKey(ctx context.Context, node WatcherNode) error {
	status, err := statusOf(ctx, node)
	if key := ed25519.PublicKey(status.FinalityKey); len(key) > 0 && !key.Equal(w.Key.Public()) {
		return fmt.Errorf("%w: the node takes certificates of the finality key %#x, which the watcher lacks; give it that as Key", chain.ErrMismatch, status.FinalityKey)
	}
	return err
}

// catchUp raises Last to the node's certificate, and reports whether it has. It does so if Last is from before the node's first state, as with an old Dir,
// so that the node may lack its header. This very key has signed that certificate, so any conflict with Last exists already.
func (w *Watcher) catchUp(ctx context.Context, node WatcherNode) bool {
	if status, err := statusOf(ctx, node); err != nil || w.Last == (chain.Ref{}) || w.Last.Height >= status.Base.Height {
		return false
	}
	c := certificateOf(ctx, node)
	if c == nil || c.Network != w.Network || c.Block.Height <= w.Last.Height || !c.SignedBy(w.Key.Public()) {
		return false
	}
	w.Last, w.ownLast = c.Block, true
	return true
}

// refused is the error of a call that has done nothing, though an earlier one for the same block may have.
func (w *Watcher) refused(block chain.Ref, err error) error {
	if block == w.Last {
		return unfinished(block, "has a certificate that may be public", fmt.Errorf("%w; if the chain has left that block for good, "+
			"only Finalize and ForceCertificate can go on from it, and they halt every node if a rival has been certified", err))
	}
	return notFinalizing(block, err)
}

func unfinished(block chain.Ref, state string, cause error) error {
	if errors.Is(cause, api.ErrRejected) {
		cause = lateRefusal{cause}
	}
	return fmt.Errorf("%w: %w", api.ErrOutcomeUnknown.With("block %s %s, so certify it again", block, state), cause)
}

// lateRefusal matches all that its cause does but api.ErrRejected, by which it would pass for a call that changed nothing.
type lateRefusal struct{ error }

func (r lateRefusal) Is(target error) bool {
	return !errors.Is(target, api.ErrRejected) && errors.Is(r.error, target)
}

// Finalize signs without asking any node or signer, so that the block exists and descends from Last is the caller's
// to know. It is for a branch that has settled on the parent chain though the signers have left it, or while they
// have no majority; hand the result to a node's ForceCertificate. It may be asked for the last block again.
func (w *Watcher) Finalize(block chain.Ref) (*chain.Certificate, error) {
	unlock, err := w.open(func(chain.Ref) error { return errors.New("no node was asked") })
	if err != nil {
		return nil, notFinalizing(block, err)
	}
	defer unlock()
	if err := w.checkMovesUp(block); err != nil {
		return nil, notFinalizing(block, err)
	}
	certificate, err := w.sign(block)
	if err != nil {
		return nil, notFinalizing(block, err)
	}
	return certificate, nil
}

func notFinalizing(block chain.Ref, err error) error {
	return fmt.Errorf("not finalizing block %s: %w", block, err)
}

func (w *Watcher) checkMovesUp(block chain.Ref) error {
	if block.Height <= w.Last.Height && block != w.Last {
		return fmt.Errorf("block %s is final already", w.Last)
	}
	return nil
}

// sign returns a certificate only once it is saved.
func (w *Watcher) sign(block chain.Ref) (*chain.Certificate, error) {
	certificate, err := chain.SignCertificateWith(w.Network, block, w.Key)
	if err != nil {
		return nil, err
	}
	if !certificate.SignedBy(w.Key.Public()) {
		return nil, errors.New("the key did not make a valid Ed25519 signature")
	}
	if err := w.save(certificate); err != nil {
		return nil, fmt.Errorf("saving its certificate in %s: %w", w.Dir, err)
	}
	w.Last, w.ownLast = block, true
	return certificate, nil
}
