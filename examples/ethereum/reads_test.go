package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/engineapi"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

// wallet puts a proxy in front of the present follower, and connects to it.
func (p *provider) wallet() *ethclient.Client { return p.dial(p.startProxy()) }

func (p *provider) startProxy() (url string) {
	proxy, err := engineapi.NewProxy(engineapi.ProxyConfig{Node: p.follower.Node, HTTP: p.toHTTP.url, WebSocket: p.geth.WSEndpoint(), Ready: p.follower.Ready, Admit: p.follower.Admit, Epoch: p.follower.Epoch, Head: p.follower.Head})
	p.check(err)
	url, err = p.serve(0, proxy)
	p.check(err)
	return url
}

// awaitHead waits until a wallet is answered from the leader's head.
func (p *provider) awaitHead(wallet *ethclient.Client) {
	p.Helper()
	p.await("the leader's head", func() error {
		got, err := wallet.HeaderByNumber(p.Context(), nil)
		if want := p.engine().chain.CurrentBlock(); err == nil && got.Hash() != want.Hash() {
			return fmt.Errorf("a wallet gets block %d, %s; want %d, %s", got.Number, got.Hash(), want.Number, want.Hash())
		}
		return err
	})
}

func (p *provider) expectRefusal(wallet *ethclient.Client) {
	p.Helper()
	number, err := wallet.BlockNumber(p.Context())
	if refusal, ok := errors.AsType[rpc.HTTPError](err); !ok || refusal.StatusCode != http.StatusServiceUnavailable {
		p.Errorf("a wallet got block %d, %v; want a refusal", number, err)
	}
}

// saveState restarts geth cleanly. The function that it returns stops geth as a crash does: with all its blocks, but the state of now.
func (p *provider) saveState() (crash func()) {
	p.check(p.stopGeth())
	states := filepath.Join(p.dir, "geth/geth/triedb/merkle.journal")
	saved, err := os.ReadFile(states)
	p.check(err)
	p.startGeth("geth", p.ethereum)
	return func() { p.check(errors.Join(p.stopGeth(), os.WriteFile(states, saved, 0o600))) }
}

func TestWalletsGetNothingOfABranchThatWasLeftWhileGethHadCrashed(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	wallet := p.wallet()
	p.advance(2)
	p.awaitHead(wallet)
	crash := p.saveState()
	p.advance(4)
	removed := p.send(&payee, 1, nil)
	p.awaitHead(wallet)
	crash()
	p.reorgAndDrop(4)
	p.awaitTip()
	p.startGeth("geth", p.ethereum)
	p.awaitHead(wallet)
	if receipt, err := wallet.TransactionReceipt(t.Context(), removed.TxHash); err == nil {
		t.Errorf("a payment that is on no chain has a receipt in block %d", receipt.BlockNumber)
	}
	if _, err := wallet.HeaderByNumber(t.Context(), removed.BlockNumber); !errors.Is(err, ethereum.NotFound) {
		t.Errorf("asking for a block above the head: %v", err)
	}
}

func TestWhileTheNodeIsDownWalletsGetItsLastHeadOrNothing(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	wallet := p.wallet()
	p.advance(2)
	p.awaitHead(wallet)
	p.await("readiness", p.follower.Ready)
	p.toNode.target.Store(nobody)
	p.await("the follower to miss the node", func() error {
		if p.follower.Ready() == nil {
			return errors.New("it is ready")
		}
		return nil
	})
	p.awaitHead(wallet)
	p.check(p.stopGeth())
	p.expectRefusal(wallet)
	p.startGeth("geth", p.ethereum)
	p.awaitHead(wallet)
	p.startGeth("empty", p.ethereum) // with no moment at which nothing answers
	p.expectRefusal(wallet)
}

func TestWalletsGetTheLastHeadThoughGethHasStoppedBeforeTheNode(t *testing.T) {
	p := newArchiveProvider(t)
	wallet := p.wallet()
	p.advance(2)
	p.awaitHead(wallet)
	// The step that follows a reorg ends with one more fork choice, and reads are rightly refused if that gets no answer.
	// A further block comes in a later step, which makes none after the one that the wallet sees.
	p.advance(1)
	p.awaitHead(wallet)
	p.await("readiness", p.follower.Ready)
	p.mu.Lock()
	p.log.Reset()
	p.mu.Unlock()
	p.check(p.stopGeth())
	p.awaitComplaint("cannot follow the node")
	p.toNode.target.Store(nobody)
	p.startGeth("geth", p.ethereum)
	p.awaitHead(wallet)
}

// intercept lets a function answer the calls to a port, but for those for which it returns nil.
func (p *provider) intercept(port *steadyPort, answer func(method string) any) {
	behind, _ := url.Parse(port.target.Load().(string))
	front, err := p.serve(0, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call struct {
			ID     json.RawMessage
			Method string
		}
		_ = json.Unmarshal(body, &call) // a WebSocket has none
		if result := answer(call.Method); result != nil {
			_ = json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": result})
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, r)
	}))
	p.check(err)
	port.target.Store(front)
}

// A geth that has stalled carries such a choice out later, and would repeat logs when it is then told its former head.
func TestNoFilterOutlastsAChoiceOfHeadThatGethHasNotAnswered(t *testing.T) {
	p := newArchiveProvider(t)
	wallet := p.wallet()
	p.advance(1)
	var filter string
	p.await("a filter", func() error { return wallet.Client().Call(&filter, "eth_newFilter", struct{}{}) })
	var cut atomic.Bool
	p.intercept(p.toEngine, func(method string) any {
		if strings.HasPrefix(method, "engine_forkchoiceUpdated") && !cut.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		return nil
	})
	p.advance(1)
	p.awaitHead(wallet)
	if err := wallet.Client().Call(nil, "eth_getFilterChanges", filter); err == nil {
		t.Error("the filter goes on")
	}
}

// The node has been on a shorter branch, and has left it again between giving its status and giving its blocks.
func TestGethDoesNotGoBackForAReorgThatTheNodeHasTakenBack(t *testing.T) {
	p := newArchiveProvider(t)
	p.stallFinality()
	p.advance(2)
	p.send(&payee, 1, nil)
	p.awaitBalance(1)
	left := p.nodes[0].Status()
	p.reorgAndDrop(1)
	p.advance(3)
	p.awaitBalance(0)
	heads := make(chan *types.Header, 16)
	_, err := p.dial(p.geth.WSEndpoint()).SubscribeNewHead(t.Context(), heads)
	p.check(err)

	var statuses atomic.Int32
	p.intercept(p.toNode, func(method string) any {
		if method == "tessel_status" && statuses.Add(1) == 1 {
			return left
		}
		return nil
	})
	p.await("two more steps", func() error {
		if statuses.Load() < 3 {
			return errors.New("the follower has not asked again")
		}
		return nil
	})
	if len(heads) > 0 {
		t.Errorf("geth has announced block %d again", (<-heads).Number)
	}
}

func TestWalletsAreRefusedWhileTheNodeIsSyncing(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	wallet := p.wallet()
	p.advance(2)
	p.awaitHead(wallet)
	unproved, err := p.startNode("unproved", node.Config{RPC: loopback + ":0"})
	p.check(err)
	p.toNode.target.Store(unproved.RPCURL())
	p.await("the follower to hear from that node", func() error { // a busy machine can make it silent for a while
		if err := p.follower.Ready(); !errors.Is(err, api.ErrNotLive) {
			return fmt.Errorf("it says %v", err)
		}
		return nil
	})
	p.expectRefusal(wallet)
	p.await("a block that proves the node's head", func() error {
		p.advance(1)
		time.Sleep(100 * time.Millisecond) // only to make fewer blocks
		return p.follower.Ready()
	})
	p.awaitHead(wallet)
}

func TestGethFollowsAReorgToAHeavierBlockThatCarriesAnAncestorOfItsHead(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	wallet := p.wallet()
	p.advance(2)
	p.send(&payee, 1, nil)
	p.awaitHead(wallet)
	p.dropLastBlock()
	p.awaitHead(wallet)
	p.awaitBalance(0)
}

// dropLastBlock replaces the last two blocks by one that carries the same Ethereum block as the first of them.
func (p *provider) dropLastBlock() {
	p.order(func(leader *rollup, ctx context.Context) error {
		same := leader.engine.chain.GetBlockByHash(leader.engine.chain.CurrentBlock().ParentHash)
		if err := leader.unwind(ctx, 2); err != nil {
			return err
		}
		return leader.publish(ctx, func() (*types.Block, error) {
			_, err := leader.engine.chain.InsertChain(types.Blocks{same})
			return same, err
		})
	})
}

func TestNoFilterOrSubscriptionGetsALogAgainWhenGethGoesBackToItsBlock(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	url := p.startProxy()
	wallet, subscriber := p.dial(url), p.dial(strings.Replace(url, "http", "ws", 1))
	p.advance(1)
	p.awaitHead(wallet)
	pushed := make(chan types.Log)
	subscription, err := subscriber.SubscribeFilterLogs(t.Context(), ethereum.FilterQuery{}, pushed)
	p.check(err)
	var filter string
	var polled []types.Log
	poll := func() error { return wallet.Client().Call(&polled, "eth_getFilterChanges", filter) }
	filterOneLog := func() {
		p.await("a filter", func() error { return wallet.Client().Call(&filter, "eth_newFilter", struct{}{}) })
		p.send(nil, 0, program.New().Push(0).Push(0).Op(vm.LOG0).Bytes())
		p.await("the log", func() error {
			if err := poll(); err != nil || len(polled) != 1 {
				return fmt.Errorf("the filter has %d, %v", len(polled), err)
			}
			return nil
		})
	}
	filterOneLog()
	<-pushed
	p.advance(1)
	p.awaitHead(wallet)
	p.dropLastBlock()
	p.awaitHead(wallet)
	select {
	case <-pushed:
		t.Error("the subscription got the log twice")
	case <-subscription.Err():
	}
	if err := poll(); err == nil {
		t.Errorf("the filter goes on, with %d logs", len(polled))
	}
	filterOneLog()
}

func TestWalletsReadTheFinalStateThoughItIsBelowThoseInMemory(t *testing.T) {
	p := newArchiveProvider(t)
	wallet := p.wallet()
	p.stallFinality()
	p.send(&payee, 1, nil)
	p.awaitHead(wallet)
	p.advance(statesInMemory + 5)
	p.awaitHead(wallet)
	p.await("a final balance", func() error {
		var balance string
		err := wallet.Client().Call(&balance, "eth_getBalance", payee, "finalized")
		if err == nil && balance != "0x0" {
			t.Errorf("the final balance is %s", balance)
		}
		return err
	})
}

func TestWalletsReadTheFinalStateAsSoonAsANewGethHasCaughtUp(t *testing.T) {
	readsTheFinalStateOfANewGeth(newArchiveProvider(t))
}

func TestWalletsReadTheFinalStateOfAGethThatPrunes(t *testing.T) {
	testmark.KnownBug(t, "B1097")
	readsTheFinalStateOfANewGeth(newProvider(newRig(t, developmentGenesis())))
}

func readsTheFinalStateOfANewGeth(p *provider) {
	p.stallFinality()
	p.advance(statesInMemory + 5)
	p.startGeth("empty", p.ethereum)
	wallet := p.wallet()
	p.awaitHead(wallet)
	p.check(wallet.Client().Call(nil, "eth_getBalance", payee, "finalized"))
}

func TestWalletsAreRefusedWhileGethStallsInAChoiceOfHead(t *testing.T) {
	testmark.Slow(t)
	p := newArchiveProvider(t)
	wallet := p.wallet()
	p.advance(1)
	p.awaitHead(wallet)
	stalled, stall := context.WithCancel(t.Context())
	resumed, resume := context.WithTimeout(t.Context(), 20*time.Second) // before the follower would give the call up
	defer resume()
	p.intercept(p.toEngine, func(method string) any {
		if strings.HasPrefix(method, "engine_forkchoiceUpdated") {
			stall()
			<-resumed.Done()
		}
		return nil
	})
	p.advance(1)
	<-stalled.Done()
	for range 5 { // of which only the first may wait
		p.expectRefusal(wallet)
	}
	if p.follower.Ready() == nil || resumed.Err() != nil {
		t.Error("the refusals did not come during the stall")
	}
	resume()
	p.awaitHead(wallet)
}
