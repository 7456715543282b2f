package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/big"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/ethclient"
	gethnode "github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/engineapi"
	"github.com/tessel-network/tessel/node"
)

// provider is a node, a geth and a follower between them, each of which can be restarted.
type provider struct {
	*rig
	geth             *gethnode.Node
	scheme           string
	reader           *ethclient.Client
	toNode, toEngine *steadyPort
	toHTTP           *steadyPort
	secret           [32]byte // the follower's; geth's is zero
	follower         *engineapi.Follower
	stopFollower     func()
	clientSync       bool
	changes          []func(*gethnode.Config, *ethconfig.Config) // to geth's settings

	mu  sync.Mutex
	log bytes.Buffer
}

// nobody refuses every connection.
const nobody = "http://127.0.0.1:0"

// steadyPort stays while what is behind it moves, as another test could take a port that is let go.
type steadyPort struct {
	url    string
	target atomic.Value
	posts  atomic.Int64
}

func (r *rig) steadyPort() *steadyPort {
	p := new(steadyPort)
	var err error
	p.url, err = r.serve(0, &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			to, _ := url.Parse(p.target.Load().(string))
			request.SetURL(to)
			p.posts.Add(1)
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	})
	r.check(err)
	return p
}

// newProvider has a geth that keeps only its last states. That is the harder one to drive, since it loses those in a crash.
func newProvider(r *rig) *provider { return newProviderWith(r, rawdb.PathScheme) }

// newArchiveProvider has the geth of the guide's commands.
func newArchiveProvider(t *testing.T) *provider {
	expectInGuide(t, "--state.scheme hash --gcmode archive")
	return newProviderWith(newRig(t, developmentGenesis()), rawdb.HashScheme)
}

func newProviderWith(r *rig, scheme string) *provider {
	p := &provider{rig: r, scheme: scheme, toNode: r.steadyPort(), toEngine: r.steadyPort(), toHTTP: r.steadyPort()}
	p.toNode.target.Store(r.nodes[0].RPCURL())
	p.startGeth("geth", r.ethereum)
	p.startFollower()
	return p
}

func (p *provider) startGeth(name string, genesis *core.Genesis) {
	geth, err := startGeth(filepath.Join(p.dir, name), genesis, [32]byte{}, p.scheme, p.changes...)
	p.check(err)
	p.Cleanup(func() { geth.Close() })
	p.geth, p.reader = geth, p.dial(geth.HTTPEndpoint())
	p.toEngine.target.Store(geth.HTTPAuthEndpoint())
	p.toHTTP.target.Store(geth.HTTPEndpoint())
}

// stopGeth sends no more calls to its ports, which another test's geth may get.
func (p *provider) stopGeth() error {
	p.toEngine.target.Store(nobody)
	p.toHTTP.target.Store(nobody)
	return p.geth.Close()
}

func (p *provider) startFollower() {
	engine, err := engineapi.NewEngine(p.toEngine.url, p.secret)
	p.check(err)
	follower := &engineapi.Follower{Node: client.New(p.toNode.url), Engine: engine, ClientSync: p.clientSync, Log: slog.New(slog.NewTextHandler(io.MultiWriter(p, p.Output()), nil))}
	ctx, cancel := context.WithCancel(p.Context())
	var running sync.WaitGroup
	running.Go(func() { follower.Run(ctx) })
	p.follower, p.stopFollower = follower, func() {
		cancel()
		running.Wait()
	}
	p.Cleanup(p.stopFollower)
}

func (p *provider) Write(line []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.log.Write(line)
}

func (p *provider) hasSaid(words string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return strings.Contains(p.log.String(), words)
}

func (p *provider) awaitComplaint(words string) {
	p.Helper()
	p.await("a complaint", func() error {
		if !p.hasSaid(words) || p.follower.Ready() == nil {
			return fmt.Errorf("the follower is ready, or has not said %q", words)
		}
		return nil
	})
}

// isAt fails unless geth's block of some name is the leader's of some number.
func (p *provider) isAt(name rpc.BlockNumber, want *types.Header) error {
	got, err := p.reader.HeaderByNumber(p.Context(), big.NewInt(int64(name)))
	if err == nil && got.Hash() != want.Hash() {
		return fmt.Errorf("its %s block is %d, %s; want %d, %s", name, got.Number, got.Hash(), want.Number, want.Hash())
	}
	return err
}

// awaitBalance waits until geth is at the leader's head, and then reads the payee's balance.
func (p *provider) awaitBalance(want int64) {
	p.Helper()
	p.await("geth", func() error { return p.isAt(rpc.LatestBlockNumber, p.engine().chain.CurrentBlock()) })
	got, err := p.reader.BalanceAt(p.Context(), payee, nil)
	p.check(err)
	if got.Int64() != want {
		p.Errorf("geth says that the payee has %d wei, want %d", got, want)
	}
}

func (p *provider) awaitFinal(number uint64) {
	p.Helper()
	p.await("finality", func() error { return p.isAt(rpc.FinalizedBlockNumber, p.engine().chain.GetHeaderByNumber(number)) })
}

func (r *rig) stallFinality() {
	r.order(func(*rollup, context.Context) error {
		for _, signer := range r.signers {
			signer.watcher.Last.Height = math.MaxUint64
		}
		return nil
	})
}

func TestGethFollowsReorgsAndFinality(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	p.send(&payee, 1, nil)
	p.send(&payee, 2, nil)
	p.advance(2)
	p.awaitBalance(3)
	p.await("readiness", p.follower.Ready)
	p.reorgAndDrop(3) // to a shorter chain
	p.awaitBalance(1)
	p.advance(settlementBlocks)
	p.awaitFinal(2)
}

func TestGethFollowsAReorgDeeperThanItsStatesInMemory(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	p.stallFinality()
	p.send(&payee, 1, nil)
	p.send(&payee, 2, nil)
	p.advance(135)
	p.awaitBalance(3)
	p.reorgAndDrop(136)
	p.awaitBalance(1)
}

func TestGethTakesBlocksOfEachForkAndTheirRequests(t *testing.T) {
	genesis := developmentGenesis()
	// Blocks that are made within a second are dated a second apart, so these are blocks 2, 4 and 6.
	genesis.Timestamp = 1 << 40
	genesis.Config.CancunTime, genesis.Config.PragueTime, genesis.Config.OsakaTime = new(genesis.Timestamp+2), new(genesis.Timestamp+4), new(genesis.Timestamp+6)
	p := newProvider(newRig(t, genesis))
	for range 6 {
		p.send(&payee, 1, nil)
	}
	const keyAndAmountBytes = 56
	p.send(&params.WithdrawalQueueAddress, 1, make([]byte, keyAndAmountBytes))
	if *p.engine().chain.CurrentBlock().RequestsHash == types.EmptyRequestsHash {
		t.Fatal("the block has no request")
	}
	p.check(p.sequencer.Client().Call(nil, "dev_crash")) // so the standbys must have taken it too
	p.advance(1)
	p.awaitBalance(6)
}

func TestFollowingResumesAfterEachSideRestarts(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	p.send(&payee, 1, nil)
	p.send(&payee, 100, nil)
	p.awaitBalance(101)

	t.Log("the follower misses a reorg")
	p.stopFollower()
	p.reorgAndDrop(1)
	p.send(&payee, 1, nil)
	p.startFollower()
	p.awaitBalance(2)

	t.Log("geth stops")
	p.check(p.stopGeth())
	p.send(&payee, 1, nil)
	p.awaitComplaint("execution client")
	states := filepath.Join(p.dir, "geth/geth/triedb/merkle.journal") // which only a clean stop writes
	saved, err := os.ReadFile(states)
	p.check(err)
	p.startGeth("geth", p.ethereum)
	p.awaitBalance(3)

	t.Log("geth crashes, and so keeps its blocks but not their states")
	p.check(errors.Join(p.stopGeth(), os.WriteFile(states, saved, 0o600)))
	p.startGeth("geth", p.ethereum)
	p.awaitBalance(3)
	p.advance(1)
	p.awaitBalance(3)

	t.Log("geth crashes before it has ever saved a state, after which it waits for a snap sync")
	p.check(errors.Join(p.stopGeth(), os.Remove(states)))
	p.startGeth("geth", p.ethereum)
	p.advance(1)
	p.awaitComplaint("stop it cleanly and start it again")
	p.check(p.stopGeth())
	p.startGeth("geth", p.ethereum)
	p.awaitBalance(3)

	t.Log("geth loses its disk")
	p.startGeth("empty", p.ethereum)
	p.awaitBalance(3)
	p.awaitFinal(0)

	t.Log("the node restarts")
	p.toNode.target.Store(nobody)
	p.check(p.nodes[0].Close())
	p.send(&payee, 1, nil)
	again, err := p.startNode("node0", node.Config{RPC: loopback + ":0"})
	p.check(err)
	p.toNode.target.Store(again.RPCURL())
	p.awaitBalance(4)
}

func TestANodeThatIsBehindOrOnAnOldBranchNeverTakesGethBack(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	p.bootstrap = nil
	lonely, err := p.startNode("lonely", node.Config{RPC: loopback + ":0", AllowStaleStart: true})
	p.check(err)
	p.advance(3)
	p.awaitTip()
	lost, err := p.nodes[0].Block(api.Latest)
	p.check(err)
	p.reorgAndDrop(1)
	p.send(&payee, 1, nil)
	p.awaitBalance(1)

	p.stopFollower()
	p.toNode.target.Store(lonely.RPCURL())
	p.startFollower()
	for height := uint64(1); height < lost.Header.Height; height++ {
		block, err := p.nodes[0].Block(api.AtHeight(height))
		p.check(errors.Join(err, lonely.SubmitBlock(t.Context(), block)))
		const callsOfAStep = 10
		enough := p.toEngine.posts.Load() + callsOfAStep
		p.await("the follower to look", func() error {
			if p.toEngine.posts.Load() < enough {
				return errors.New("it has not")
			}
			return nil
		})
	}
	p.check(lonely.SubmitBlock(t.Context(), lost))
	p.await("the node to be live, though unproved", func() error {
		if s := lonely.Status(); s.State != api.Live || s.Head != lost.Header.Ref() {
			return errors.New(s.Reason)
		}
		return nil
	})
	p.awaitComplaint("on another branch")
	p.check(p.isAt(rpc.LatestBlockNumber, p.engine().chain.CurrentBlock()))
}

func TestTheFollowerNamesAWrongSecretAndAWrongGenesis(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	p.advance(1)
	other := developmentGenesis()
	other.Alloc[payee] = types.Account{Balance: common.Big1}
	p.stopFollower()
	p.startGeth("other", other)
	p.startFollower()
	p.awaitComplaint("check its genesis")

	p.stopFollower()
	p.secret[0]++
	p.startFollower()
	p.awaitComplaint("refuses the JWT secret")
}
