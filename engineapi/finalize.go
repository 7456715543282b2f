package engineapi

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/seal"
)

// ErrMismatch means that the parent chain has settled on a block that Tessel's chain does not carry.
var ErrMismatch = errors.New("the chain is not the one that has settled, so nothing more is certified")

// depositType is that of the first transaction in each block of the OP Stack.
const depositType = 0x7e

var errOtherRequests = errors.New("its execution requests are not those that its header names")

// Finalizer certifies what an execution client that derives from the parent chain calls finalized. Set its fields, and call Run.
type Finalizer struct {
	Genesis *chain.Genesis
	Source  *rpc.Client
	Node    *client.Client // of a --submit port
	Watcher seal.Watcher
	// Trail, unless it is zero, takes the block so far below the source's head for finalized. It gives a chain with no
	// parent chain some finality, without which signers keep every block. It is off because no settlement backs that
	// finality. See journal/a-signer-to-deploy.md.
	Trail uint64
	Log   *slog.Logger

	failure   atomic.Pointer[error]
	certified atomic.Uint64
}

// Run returns when ctx ends, or with ErrMismatch if there is no Trail. It logs any other failure, and tries again.
func (f *Finalizer) Run(ctx context.Context) error {
	for warnedAt := (time.Time{}); ctx.Err() == nil; sleep(ctx, checkPeriod) {
		err := f.step(ctx)
		if f.failure.Store(&err); errors.Is(err, ErrMismatch) && f.Trail == 0 { // a client that only follows may have yet to see a reorg
			return err
		} else if err != nil && ctx.Err() == nil && time.Since(warnedAt) >= logPeriod {
			warnedAt = time.Now()
			f.Log.Warn("finality waits", "error", err)
		}
	}
	return nil
}

// Ready is the failure of the last try, if it had one.
func (f *Finalizer) Ready() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return errors.New("the watcher is starting")
}

// Certified is the height that the node last knew to be final.
func (f *Finalizer) Certified() uint64 { return f.certified.Load() }

func (f *Finalizer) step(ctx context.Context) error {
	settled, err := f.settled(ctx)
	if err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	node, err := f.Node.Status(asking)
	if err != nil {
		return fmt.Errorf("asking the node for its status: %w", err)
	} else if f.certified.Store(node.Certified.Height); !isProved(node) { // it may be on a branch that the signers have left
		return fmt.Errorf("the node has not caught up: %s", node.Reason)
	} else if node.Rules == 0 && !ed25519.PublicKey(f.Genesis.FinalityKey).Equal(f.Watcher.Key.Public()) { // Certify checks only a record's
		return fmt.Errorf("the watcher lacks the finality key %#x", []byte(f.Genesis.FinalityKey))
	} else if settled.number == 0 {
		return nil
	}
	tip, err := fetchBlock(ctx, f.Node, api.AtHash(node.Head.Hash))
	if err != nil {
		return err
	} else if settled.number > tip.number {
		return fmt.Errorf("the source has finalized Ethereum block %d, and the node has only %d", settled.number, tip.number)
	}
	height := node.Head.Height - min(tip.number-settled.number, node.Head.Height)
	if height <= node.Base.Height || height < node.Finalized.Height {
		return nil
	}
	header, err := f.Node.Header(asking, api.AtHeight(height))
	if err != nil {
		return err
	} else if err := f.checkDownTo(ctx, header.Ref(), settled, node.Finalized); err != nil || header.Height <= node.Certified.Height {
		return err
	}
	certifying, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := f.Watcher.Certify(certifying, f.Node, header.Ref()); err != nil {
		return err
	}
	f.Log.Info("certified a block", "block", header.Ref(), "ethereum", settled.number)
	return nil
}

// settled is zero until the source has finalized a block.
func (f *Finalizer) settled(ctx context.Context) (ref, error) {
	source := Engine{rpc: f.Source}
	head, err := source.blockAt(ctx, rpc.LatestBlockNumber) // since an error for the other tag may mean only that there is none yet
	if err != nil {
		return ref{}, err
	} else if f.Trail == 0 {
		return source.blockIfAny(ctx, rpc.FinalizedBlockNumber)
	}
	return source.blockAt(ctx, rpc.BlockNumber(head.number-min(head.number, f.Trail)))
}

// checkDownTo checks all that a certificate would make final. An Ethereum block's hash vouches for its ancestors, but not for what Tessel's carry.
func (f *Finalizer) checkDownTo(ctx context.Context, at chain.Ref, want ref, final chain.Ref) error {
	for {
		fetching, cancel := context.WithTimeout(ctx, callTimeout)
		carrier, err := f.Node.Block(fetching, api.AtHash(at.Hash))
		if cancel(); err != nil {
			return fmt.Errorf("asking the node for block %s: %w", at, err)
		}
		items := itemsOf(carrier)
		carried, err := decodeBlock(items)
		if err == nil {
			err = checkWhole(items)
		}
		if err != nil {
			return fmt.Errorf("%w: block %s carries no whole Ethereum block: %w", ErrMismatch, at, err)
		} else if carried.ref != want {
			return fmt.Errorf("%w: the source's Ethereum block %d is %s, and block %s carries %d, %s", ErrMismatch, want.number, want.hash, at, carried.number, carried.hash)
		} else if at.Height <= final.Height+1 {
			return nil
		}
		at, want = carrier.Header.ParentRef(), ref{want.number - 1, carried.parent}
	}
}

// checkWhole compares a body's lists with the hashes in its Ethereum header. Those leave out empty items, which a client refuses.
// The OP Stack has no withdrawals, and gives their hash another use.
func checkWhole(items body) error {
	var parts struct {
		Header       *types.Header
		Transactions []rlp.RawValue
		Uncles       []rlp.RawValue
		Withdrawals  types.Withdrawals `rlp:"optional"`
	}
	if err := rlp.DecodeBytes(items[0], &parts); err != nil {
		return err
	}
	transactions, _, err := unwrap(parts.Transactions)
	var requests [][]byte
	for _, item := range items[1:] {
		requests = append(requests, item)
	}
	isOPStack := len(transactions) > 0 && bytes.HasPrefix(transactions[0], []byte{depositType})
	switch h := parts.Header; {
	case err != nil:
		return err
	case slices.ContainsFunc(transactions, func(raw []byte) bool { return len(raw) == 0 }), types.DeriveSha(rawList(transactions), trie.NewStackTrie(nil)) != h.TxHash:
		return errors.New("its transactions are not those that its header names")
	case (len(parts.Withdrawals) > 0 || (h.WithdrawalsHash != nil && !isOPStack)) && (h.WithdrawalsHash == nil || types.DeriveSha(parts.Withdrawals, trie.NewStackTrie(nil)) != *h.WithdrawalsHash):
		return errors.New("its withdrawals are not those that its header names")
	case h.RequestsHash != nil && (types.CalcRequestsHash(requests) != *h.RequestsHash || slices.ContainsFunc(requests, func(request []byte) bool { return len(request) < 2 })):
		return errOtherRequests
	}
	return nil
}

// rawList is transactions of any type, for types.DeriveSha.
type rawList [][]byte

func (l rawList) Len() int                           { return len(l) }
func (l rawList) EncodeIndex(i int, w *bytes.Buffer) { w.Write(l[i]) }
