package engineapi

import (
	"context"
	"errors"
	"log/slog"
	"math/big"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/sequencer/inbox"
)

var senderKey = crypto.ToECDSAUnsafe(common.Hash{1}.Bytes())

// forgetfulRollup has one sender. It is both a sequencer, and an execution client whose pool keeps nothing.
type forgetfulRollup struct {
	t *testing.T
	resender
	wallet *rpc.Client

	mu             sync.Mutex
	pool           map[uint64]bool // the sequencer's, by nonce
	nonce          hexutil.Uint64  // at the head
	branch         byte
	head, final    hexutil.Uint64
	broke          bool         // so both refuse its transactions
	unfunded       bool         // at the client, which is behind
	ownLimit       int          // how many more the proxy may send under its own address
	beforeVerdict  func(uint64) // is given each nonce
	acceptsRepeats bool
	noReceipts     bool                // so other transactions have spent the nonces
	executed       common.Hash         // has a receipt even so
	pending        hexutil.Bytes       // of nonce 0, which the client's pool has after all
	poolKeeps      bool                // so what it is given becomes that
	removed        [][][]hexutil.Bytes // the transactions of the branches that were left, each from block 1
	removedReads   int
	follower       Follower
}

var errBroke = errors.New("insufficient funds")

func newForgetfulRollup(t *testing.T) *forgetfulRollup {
	r, geth := &forgetfulRollup{t: t, pool: map[uint64]bool{}, head: 1, beforeVerdict: func(uint64) {}}, rpc.NewServer()
	err := errors.Join(geth.RegisterName("eth", forgetfulClient{r}), geth.RegisterName("txpool", forgetfulClient{r}))
	check(t, err)
	r.Proxy, err = NewProxy(ProxyConfig{Node: client.New(serve(t, http.HandlerFunc(r.serveNode))), HTTP: serve(t, geth), Ready: func() error { return nil }, Reorgs: r.follower.Reorgs, Log: slog.Default()})
	check(t, err)
	r.wallet, err = rpc.Dial(serve(t, r.Proxy))
	check(t, err)
	return r
}

func (r *forgetfulRollup) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *forgetfulRollup) serveNode(w http.ResponseWriter, request *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	inbox.Handler{Accept: func(_ context.Context, raw []byte) error {
		sent := transaction{raw: raw}
		sent.decode()
		r.beforeVerdict(sent.nonce)
		if request.Header.Get("X-Forwarded-For") == "" {
			if r.ownLimit--; r.ownLimit < 0 {
				return api.ErrLimit
			}
		}
		if r.broke {
			return errBroke
		} else if r.pool[sent.nonce] && !r.acceptsRepeats {
			return errors.New("already known")
		}
		r.pool[sent.nonce] = true
		return nil
	}}.ServeHTTP(w, request)
}

type forgetfulClient struct{ r *forgetfulRollup }

func (c forgetfulClient) Content() any {
	byNonce := map[int]any{}
	if raw := c.GetRawTransactionByHash(common.Hash{}); raw != nil {
		byNonce[0] = map[string]any{"hash": crypto.Keccak256Hash(raw)}
	}
	return map[string]any{"pending": map[common.Address]any{crypto.PubkeyToAddress(senderKey.PublicKey): byNonce}}
}

func (c forgetfulClient) GetRawTransactionByHash(common.Hash) (raw hexutil.Bytes) {
	c.r.locked(func() { raw = c.r.pending })
	return raw
}

func (c forgetfulClient) GetTransactionReceipt(hash common.Hash) (receipt *struct{}) {
	c.r.locked(func() {
		if !c.r.noReceipts || hash == c.r.executed {
			receipt = &struct{}{}
		}
	})
	return receipt
}

func (c forgetfulClient) SendRawTransaction(raw hexutil.Bytes) (err error) {
	c.r.locked(func() {
		if c.r.broke || c.r.unfunded {
			err = errBroke
		} else if c.r.poolKeeps {
			c.r.pending = raw
		}
	})
	return err
}

func (c forgetfulClient) GetTransactionCount(_ common.Address, at string) (nonce hexutil.Uint64) {
	c.r.locked(func() {
		if nonce = c.r.nonce; at == "pending" && c.r.pending != nil {
			nonce = max(nonce, 1)
		}
	})
	return nonce
}

func (c forgetfulClient) GetBlockByNumber(at rpc.BlockNumber, _ bool) (block any) {
	c.r.locked(func() {
		number, named := map[rpc.BlockNumber]hexutil.Uint64{rpc.LatestBlockNumber: c.r.head, rpc.FinalizedBlockNumber: c.r.final}[at]
		if !named {
			number = hexutil.Uint64(at)
		}
		block = map[string]any{"number": number, "hash": common.Hash{c.r.branch, byte(number)}}
	})
	return block
}

func transfer(nonce uint64) hexutil.Bytes {
	raw, _ := types.MustSignNewTx(senderKey, types.LatestSignerForChainID(big.NewInt(7)), &types.LegacyTx{Nonce: nonce}).MarshalBinary()
	return raw
}

func (r *forgetfulRollup) sendFirst(count uint64) {
	for nonce := range count {
		check(r.t, r.wallet.Call(nil, sendMethod, transfer(nonce)))
	}
}

// after has the sequencer lose its pool, makes some other change, and says how many transactions one round then gives it back.
func (r *forgetfulRollup) after(what string, change func(), want int) {
	r.t.Helper()
	r.locked(func() {
		clear(r.pool)
		r.ownLimit = 2 * maxNeedless
		change()
	})
	check(r.t, r.round(r.t.Context(), time.Now().Add(resendPeriod)))
	r.locked(func() {
		if len(r.pool) != want {
			r.t.Errorf("after %s the sequencer has %d transactions, want %d", what, len(r.pool), want)
		}
	})
}

func (r *forgetfulRollup) expectPendingNonce(want hexutil.Uint64) {
	r.t.Helper()
	for _, pending := range []any{"pending", map[string]string{"blockNumber": "pending"}} {
		var got hexutil.Uint64
		if err := r.wallet.Call(&got, nonceMethod, crypto.PubkeyToAddress(senderKey.PublicKey), pending); err != nil || got != want {
			r.t.Errorf("the nonce at %v is %d, %v; want %d", pending, got, err, want)
		}
	}
}

func TestAnAcceptedTransactionIsSentAgainUntilItIsFinalThoughNoPoolHasIt(t *testing.T) {
	r := newForgetfulRollup(t)
	r.sendFirst(3)
	r.after("a failover", func() {}, 3)
	r.after("a block with two", func() { r.head, r.nonce = 2, 2 }, 1)
	r.after("a reorg", func() { r.branch, r.nonce = 1, 0 }, 3)
	r.after("a final block with all", func() { r.head, r.final, r.nonce = 3, 3, 3 }, 0)
	if r.ledger.bytes != 0 {
		t.Errorf("%d bytes are still kept", r.ledger.bytes)
	}
}

func TestThePendingNonceCountsAcceptedTransactionsUnlessTheyCannotBeExecuted(t *testing.T) {
	r := newForgetfulRollup(t)
	r.sendFirst(3)
	r.expectPendingNonce(3)
	r.after("a reorg that takes the funds back", func() { r.broke = true }, 0)
	r.expectPendingNonce(0)
	r.after("the funds have come again", func() { r.broke = false }, 3)
	r.expectPendingNonce(3)
}

func TestASendersWholeBacklogIsSentInOneRoundAndBeforeItsNewTransactions(t *testing.T) {
	const backlog = 2*maxNeedless + 10
	r := newForgetfulRollup(t)
	r.sendFirst(backlog)
	r.after("a handover", func() {
		r.beforeVerdict = func(nonce uint64) {
			if nonce != 1 {
				return
			}
			next := call{Method: sendMethod, Params: encode([]any{transfer(backlog)})}
			if _, err := r.send(t.Context(), next, time.Now().Add(-leaderWait)); err != errRecovering {
				t.Error("a new transaction that could wait no longer got", err)
			}
		}
	}, backlog)
	check(t, r.wallet.Call(nil, sendMethod, transfer(backlog)))
}

func TestAFullLedgerFirstForgetsWhatIsInABlock(t *testing.T) {
	var l ledger
	raw := make([]byte, ledgerBytes/3-entryBytes)
	for nonce := range uint64(5) {
		l.keep(&transaction{slot: slot{nonce: nonce}, raw: raw})
		if nonce == 2 {
			l.spend(l.at(slot{nonce: 2}), l.at(slot{nonce: 2}), 1)
		}
	}
	for nonce, want := range []bool{false, true, false, true, true} {
		if kept := l.at(slot{nonce: uint64(nonce)}) != nil; kept != want {
			t.Errorf("transaction %d is kept: %t", nonce, kept)
		}
	}
}

func TestAReorgRevivesNoTransactionWhoseNonceAnotherHadSpent(t *testing.T) {
	r := newForgetfulRollup(t)
	r.sendFirst(1)
	r.after("a block with its cancellation", func() { r.head, r.nonce, r.noReceipts = 2, 1, true }, 0)
	r.after("a reorg", func() { r.branch, r.nonce = 1, 0 }, 0)
}

func TestATransactionInThePoolReplacesAWalletsOnlyIfItBidsMore(t *testing.T) {
	for inPool, want := range map[int64]int64{1: 5, 50: 50} {
		r := newForgetfulRollup(t)
		check(t, r.wallet.Call(nil, sendMethod, bid(5)))
		r.locked(func() { r.pending = bid(inPool) })
		check(t, r.round(t.Context(), time.Now()))
		r.after("a reorg", func() {}, 1)
		if kept := r.ledger.at(slot{sender: crypto.PubkeyToAddress(senderKey.PublicKey)}); kept.hash != crypto.Keccak256Hash(bid(want)) {
			t.Errorf("with a price of %d in the pool, the one of %d was not kept", inPool, want)
		}
	}
}

func TestThePendingNonceCountsNoDeadTransactionBehindOneThatIsReplaced(t *testing.T) {
	r := newForgetfulRollup(t)
	r.sendFirst(3)
	r.after("a failover", func() {}, 3)
	r.after("a reorg that takes the funds back", func() { r.broke = true }, 0)
	r.locked(func() { r.broke = false }) // for a smaller transfer
	r.sendFirst(1)
	r.expectPendingNonce(1)
}

func TestASequencerThatAcceptsRepeatsGetsAWholeBacklogOnlyOnceBlocksShowALoss(t *testing.T) {
	const backlog = 3 * maxNeedless
	r := newForgetfulRollup(t)
	r.sendFirst(backlog)
	sent := 0
	r.locked(func() { r.acceptsRepeats, r.ownLimit, r.beforeVerdict = true, backlog, func(uint64) { sent++ } })
	for range 2 {
		check(t, r.round(t.Context(), time.Now().Add(resendPeriod)))
	}
	r.locked(func() {
		if sent > 2*maxNeedless {
			t.Errorf("two rounds sent %d transactions, though none was lost", sent)
		}
	})
	const first = maxNeedless - 1 // since one is sent twice
	r.after("a failover", func() {}, first)
	r.after("a block with just those", func() { r.head, r.nonce = 2, first }, backlog-first)
}

func TestATransactionsLifetimeBeginsAgainWhenAReorgRemovesIt(t *testing.T) {
	r := newForgetfulRollup(t)
	r.sendFirst(1)
	r.after("a block", func() { r.head, r.nonce = 2, 1 }, 0)
	r.locked(func() { r.branch, r.nonce = 1, 0 })
	check(t, r.round(t.Context(), time.Now().Add(2*lifetime)))
	r.expectPendingNonce(1)
	check(t, r.round(t.Context(), time.Now().Add(4*lifetime)))
	r.expectPendingNonce(0)
}

func TestThePendingNonceCountsWhatTheSequencerHoldsThoughTheClientRefusesIt(t *testing.T) {
	r := newForgetfulRollup(t)
	r.locked(func() { r.unfunded, r.ownLimit = true, maxNeedless })
	r.sendFirst(2)
	for range 3 {
		check(t, r.round(t.Context(), time.Now().Add(resendPeriod)))
		r.expectPendingNonce(2)
	}
}
