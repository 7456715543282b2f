package main

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/ethclient"
	gethnode "github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

// pivotDepth is how far below its target geth fetches a state.
const pivotDepth = 64

// restartWithPeers gives a provider a new geth that prunes, and that dials only whom it is told to.
func (p *provider) restartWithPeers(name string, mode ethconfig.SyncMode) {
	p.stopFollower()
	p.check(p.stopGeth())
	p.clientSync = mode == ethconfig.SnapSync
	p.changes = append(p.changes, func(stack *gethnode.Config, eth *ethconfig.Config) {
		stack.P2P = p2p.Config{ListenAddr: loopback + ":0", NoDiscovery: true, MaxPeers: 9}
		eth.SyncMode, eth.EthDiscoveryURLs, eth.SnapDiscoveryURLs = mode, nil, nil
	})
	p.startGeth(name, p.ethereum)
	p.startFollower()
}

// newSyncingProvider has no peer yet. Its follower has begun to wait, and peer is at the head of a chain with one payment.
func newSyncingProvider(t *testing.T) (p, peer *provider) {
	return newSyncingProviderAt(t, pivotDepth+20)
}

func newSyncingProviderAt(t *testing.T, blocks int) (p, peer *provider) {
	r := newRig(t, developmentGenesis())
	r.stallFinality()
	p = newProvider(r)
	p.restartWithPeers("new", ethconfig.SnapSync)
	p.stopFollower()
	peer = newProvider(r) // in the directory that the first has left
	peer.restartWithPeers("peer", ethconfig.FullSync)
	r.send(&payee, 1, nil)
	r.advance(blocks)
	peer.awaitBalance(1)
	p.startFollower()
	p.awaitComplaint("sync from its own peers")
	return p, peer
}

// awaitSync makes blocks until a wallet is answered, which must be from the node's chain.
func (p *provider) awaitSync(wallet *ethclient.Client) {
	p.Helper()
	p.await("an answer", func() error {
		got, err := wallet.HeaderByNumber(p.Context(), nil)
		if err != nil {
			p.advance(1)
			time.Sleep(time.Second) // only to make fewer blocks
		} else if chain := p.engine().chain; chain.GetCanonicalHash(got.Number.Uint64()) != got.Hash() || got.Number.Uint64() < pivotDepth {
			p.Fatalf("a wallet got block %d, %s", got.Number, got.Hash())
		}
		return err
	})
}

func TestANewGethSyncsFromItsPeersThroughAReorgAndRestartsAndIsNotReadMeanwhile(t *testing.T) {
	testmark.Slow(t)
	p, peer := newSyncingProvider(t)
	p.expectRefusal(p.wallet())
	p.reorgAndDrop(5)
	p.send(&payee, 2, nil)
	p.restartWithPeers("new", ethconfig.SnapSync)
	wallet := p.wallet()
	p.expectRefusal(wallet)
	p.geth.Server().AddPeer(peer.geth.Server().Self())
	p.awaitSync(wallet)
	if err := wallet.Client().Call(nil, "eth_getBalance", payee, "0x1"); err == nil {
		t.Error("geth has the state of block 1, so it has replayed the chain")
	}
	p.geth.Server().RemovePeer(peer.geth.Server().Self())
	p.send(&payee, 4, nil)
	p.awaitBalance(7)
}

func TestANewGethSyncsToAChainThatWasTooShortForThatWhenItJoined(t *testing.T) {
	testmark.Slow(t)
	p, peer := newSyncingProviderAt(t, 5)
	p.geth.Server().AddPeer(peer.geth.Server().Self())
	p.awaitComplaint("once the chain has over 64 blocks")
	p.advance(pivotDepth)
	p.awaitSync(p.wallet())
	p.awaitBalance(1)
}

func TestNoClientIsSentAfterAHeadThatTheNodeHasNotProved(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	p.advance(3)
	p.awaitBalance(0)
	p.stopFollower()
	unproved, err := p.startNode("unproved", node.Config{RPC: loopback + ":0", AllowStaleStart: true})
	p.check(err)
	p.await("that node", func() error {
		if s := unproved.Status(); s.State != api.Live || s.Head != p.nodes[0].Status().Head {
			return errors.New(s.Reason)
		}
		return nil
	})
	p.toNode.target.Store(unproved.RPCURL())
	p.restartWithPeers("new", ethconfig.SnapSync)
	p.awaitComplaint("has not proved")
}

func TestAGethThatHasSyncedFollowsAReorgBelowTheStateThatItFetched(t *testing.T) {
	testmark.KnownBug(t, "B3930")
	p, peer := newSyncingProvider(t)
	p.geth.Server().AddPeer(peer.geth.Server().Self())
	p.awaitSync(p.wallet())
	p.reorgAndDrop(int(p.engine().chain.CurrentBlock().Number.Uint64()) - 2)
	p.await("geth", func() error {
		if p.hasSaid("delete its data so that it syncs again") {
			t.Fatal("geth cannot follow")
		}
		return p.isAt(rpc.LatestBlockNumber, p.engine().chain.CurrentBlock())
	})
}
