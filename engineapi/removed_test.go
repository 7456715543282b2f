package engineapi

import (
	"context"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// removedMark begins the hash of a removed block. Its number and its branch follow.
const removedMark = 0xff

// leave tells of a reorg that has removed some blocks from above block 0.
func (r *forgetfulRollup) leave(blocks ...[]hexutil.Bytes) {
	r.follower.left.note(ref{uint64(len(blocks)), common.Hash{removedMark, byte(len(blocks)), byte(len(r.removed))}})
	r.removed = append(r.removed, blocks)
}

func (c forgetfulClient) transactionsOf(hash common.Hash) (raws []hexutil.Bytes) {
	c.r.locked(func() { raws = c.r.removed[hash[2]][hash[1]-1] })
	return raws
}

func (c forgetfulClient) GetBlockByHash(hash common.Hash, _ bool) any {
	parent := hash
	if parent[1]--; parent[1] == 0 {
		parent = common.Hash{}
	}
	var hashes []common.Hash
	for _, raw := range c.transactionsOf(hash) {
		hashes = append(hashes, crypto.Keccak256Hash(raw))
	}
	return map[string]any{"parentHash": parent, "transactions": hashes}
}

func (c forgetfulClient) GetRawTransactionByBlockHashAndIndex(hash common.Hash, i hexutil.Uint) hexutil.Bytes {
	c.r.locked(func() { c.r.removedReads++ })
	return c.transactionsOf(hash)[i]
}

func blockOf(raws ...hexutil.Bytes) []hexutil.Bytes { return raws }

func bid(price int64) hexutil.Bytes {
	raw, _ := types.MustSignNewTx(senderKey, types.HomesteadSigner{}, &types.LegacyTx{GasPrice: big.NewInt(price)}).MarshalBinary()
	return raw
}

func TestRemovedBlocksAreReadUntilThoseFromBeforeTheStartAreFinal(t *testing.T) {
	r := newForgetfulRollup(t)
	r.after("a start", func() { r.head, r.nonce = 3, 3 }, 0)
	r.after("a reorg to a final block", func() {
		r.final, r.nonce = 3, 1
		r.leave(blockOf(transfer(0), transfer(1)), nil, blockOf(transfer(2)))
	}, 2)
	r.after("a block with them", func() { r.head, r.nonce = 4, 3 }, 0)
	r.after("a reorg of what another provider has accepted", func() { r.leave(blockOf(transfer(3))) }, 0)
}

func TestThePendingNonceCountsARemovedTransactionAtOnce(t *testing.T) {
	r := newForgetfulRollup(t)
	r.locked(func() { r.leave(blockOf(transfer(0)), blockOf(transfer(1))) })
	var wallets sync.WaitGroup
	for range 4 {
		wallets.Go(func() { r.expectPendingNonce(2) })
	}
	r.after("a reorg", func() {}, 2)
	wallets.Wait()
}

func TestARemovedBlockRevivesNoTransactionThatWasCancelled(t *testing.T) {
	payment, cancellation := bid(50), bid(5) // which need not bid more, since no pool has the payment
	for where, cancel := range map[string]func(*forgetfulRollup){
		"by a wallet":          func(r *forgetfulRollup) { check(t, r.wallet.Call(nil, sendMethod, cancellation)) },
		"in the client's pool": func(r *forgetfulRollup) { r.locked(func() { r.pending = cancellation }) },
		"on a later branch":    func(r *forgetfulRollup) { r.locked(func() { r.leave(nil, blockOf(cancellation)) }) },
	} {
		r := newForgetfulRollup(t)
		r.locked(func() { r.leave(blockOf(payment)) })
		cancel(r)
		check(t, r.round(t.Context(), time.Now()))
		r.after("a cancellation "+where, func() {}, 1)
		if kept := r.ledger.at(slot{sender: crypto.PubkeyToAddress(senderKey.PublicKey)}); kept == nil || kept.hash != crypto.Keccak256Hash(cancellation) {
			t.Errorf("a cancellation %s was not kept", where)
		}
	}
	r := newForgetfulRollup(t)
	r.locked(func() { r.leave(blockOf(payment)) })
	r.after("a cancellation on the new branch", func() { r.nonce, r.noReceipts = 1, true }, 0)
	r.after("another reorg", func() { r.branch, r.nonce = 1, 0 }, 0)
}

func TestRemovedBlocksFillOnlyTheirShareOfTheLedgerAndTheLowestComeFirst(t *testing.T) {
	r := newForgetfulRollup(t)
	roomForTwo := 2*(entryBytes+len(transfer(0))) + entryBytes/2
	r.ledger.keep(&transaction{raw: make([]byte, reclaimBytes-entryBytes-roomForTwo)})
	r.locked(func() { r.leave(blockOf(transfer(0)), blockOf(transfer(1), transfer(2)), blockOf(transfer(3))) })
	if finished, err := r.reclaimer.run(t.Context(), false); !finished || err == nil {
		t.Errorf("the reading has finished: %t, with the warning %v", finished, err)
	}
	r.expectPendingNonce(2)
}

func TestASequencerThatHasTheRemovedTransactionsIsNotFlooded(t *testing.T) {
	r, sent := newForgetfulRollup(t), 0
	r.locked(func() {
		var block []hexutil.Bytes
		for nonce := range uint64(2 * maxNeedless) {
			block, r.pool[nonce] = append(block, transfer(nonce)), true
		}
		r.leave(block)
		r.ownLimit, r.beforeVerdict = len(block), func(uint64) { sent++ }
	})
	check(t, r.round(t.Context(), time.Now()))
	r.locked(func() {
		if sent == 0 || sent > maxNeedless {
			t.Errorf("a round sent %d transactions", sent)
		}
	})
}

func TestARoundDoesNotWaitForAllThatAReorgHasRemovedAndTheNextGoesOn(t *testing.T) {
	testmark.Slow(t)
	r := newForgetfulRollup(t)
	began := time.Now()
	r.after("a reorg of more than the node lets through", func() {
		r.leave(blockOf(transfer(0), transfer(1), transfer(2), transfer(3)))
		r.ownLimit = 3 // of which one is a repeat
	}, 2)
	if took := time.Since(began); took >= callTimeout {
		t.Errorf("the round took %s, in which no wallet's lost transaction was sent", took)
	}
	r.locked(func() { r.ownLimit = maxNeedless })
	check(t, r.round(t.Context(), time.Now()))
	r.locked(func() {
		if len(r.pool) != 4 {
			t.Errorf("after another round the sequencer has %d", len(r.pool))
		}
	})
}

// restart forgets all that a process has in memory.
func (r *forgetfulRollup) restart() {
	r.follower.left.take()
	proxy, err := NewProxy(r.cfg)
	check(r.t, err)
	r.resender = resender{Proxy: proxy}
	r.wallet, err = rpc.Dial(serve(r.t, proxy))
	check(r.t, err)
}

// afterADeepReorg has had no round since that removed a wallet's payment.
func afterADeepReorg(t *testing.T) *forgetfulRollup {
	r := newForgetfulRollup(t)
	r.sendFirst(1)
	r.after("a block", func() { r.head, r.nonce = 2, 1 }, 0)
	r.locked(func() { r.branch, r.nonce, r.poolKeeps = 1, 0, true })
	return r
}

func TestAPaymentOutlivesACleanStopJustAfterADeepReorg(t *testing.T) {
	r := afterADeepReorg(t)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	r.Resend(stopped)
	r.restart()
	r.expectPendingNonce(1)
}

func TestBugAPaymentOutlivesAKillJustAfterADeepReorg(t *testing.T) {
	testmark.KnownBug(t, "B1905")
	r := afterADeepReorg(t)
	r.restart()
	r.expectPendingNonce(1)
}
