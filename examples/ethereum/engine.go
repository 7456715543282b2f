package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	beacon "github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/catalyst"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/eth/filters"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/ethdb"
	gethnode "github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/engineapi"
)

// engine is go-ethereum, in memory and with no network of its own. It takes transactions
// by its usual JSON-RPC, and builds a block when it is told to.
type engine struct {
	stack   *gethnode.Node
	db      ethdb.Database
	chain   *core.BlockChain
	backend *eth.Ethereum
	own     *rpc.Client                         // which has every namespace
	update  atomic.Pointer[tracing.StateUpdate] // of the last block that was executed
}

// newEngine executes the genesis block. The engine signs eth_sendTransaction with the key.
func newEngine(dir string, genesis *core.Genesis, key *ecdsa.PrivateKey) (_ *engine, err error) {
	e := new(engine)
	e.stack, err = gethnode.New(gethSettings("dev"))
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			e.stack.Close()
		}
	}()

	const tracer = "tessel"
	tracers.LiveDirectory.Register(tracer, func(json.RawMessage) (*tracing.Hooks, error) {
		return &tracing.Hooks{OnStateUpdate: e.update.Store}, nil
	})
	config := ethconfig.Defaults
	config.Genesis = genesis
	config.SyncMode = ethconfig.FullSync
	config.Miner.GasCeil = genesis.GasLimit
	config.TxPool.NoLocals = true // the Requeue does the keeping
	config.VMTrace = tracer
	backend, err := eth.New(e.stack, &config)
	if err != nil {
		return nil, err
	}
	serveLogs(e.stack, backend)
	if err := catalyst.Register(e.stack, backend); err != nil { // for testing_buildBlockV1
		return nil, err
	}
	e.own = e.stack.Attach()
	e.backend, e.db, e.chain = backend, backend.ChainDb(), backend.BlockChain()
	e.chain.SetFinalized(e.chain.Genesis().Header()) // or a standby warns at every block that none is
	return e, e.unlock(filepath.Join(dir, "keystore"), key)
}

// gethSettings keep go-ethereum on this machine, and have it serve one more namespace than wallets need.
func gethSettings(namespace string) *gethnode.Config {
	return &gethnode.Config{
		Name:             "geth",
		HTTPHost:         loopback,
		AuthAddr:         loopback,
		HTTPModules:      []string{"eth", "net", "web3", namespace},
		HTTPVirtualHosts: []string{"localhost"},
		HTTPTimeouts:     rpc.DefaultHTTPTimeouts,
		P2P:              p2p.Config{NoDiscovery: true, NoDial: true},
	}
}

func (e *engine) unlock(dir string, key *ecdsa.PrivateKey) error {
	keys := keystore.NewKeyStore(dir, keystore.LightScryptN, keystore.LightScryptP)
	account, err := keys.ImportECDSA(key, "")
	if err != nil {
		return err
	}
	e.stack.AccountManager().AddBackend(keys)
	return keys.Unlock(account, "")
}

func (e *engine) close() error {
	e.own.Close()
	err := e.stack.Close()
	if errors.Is(err, gethnode.ErrNodeStopped) {
		return nil // it closes itself if it fails to start
	}
	return err
}

// buildNext makes a new head, of the transactions that a reorg has removed if any waits, and otherwise of those that wait.
func (e *engine) buildNext(ctx context.Context, from *engineapi.Requeue) (*types.Block, error) {
	parent := e.chain.CurrentBlock()
	attributes := beacon.PayloadAttributes{Timestamp: max(parent.Time+1, uint64(time.Now().Unix())), Withdrawals: []*types.Withdrawal{}}
	rand.Read(attributes.Random[:])
	number := new(big.Int).Add(parent.Number, common.Big1)
	if e.chain.Config().IsCancun(number, attributes.Timestamp) {
		attributes.BeaconRoot = new(common.Hash)
	}
	if e.chain.Config().IsAmsterdam(number, attributes.Timestamp) {
		attributes.SlotNumber = new(uint64)
	}
	if err := e.backend.TxPool().Sync(); err != nil { // since the last block may be only a moment old
		return nil, err
	}
	built, err := from.Build(ctx, parent.Hash(), attributes, chain.MaxPayloadBytes) // gasLimit leaves room for the diff
	if err != nil {
		return nil, err
	}
	block, err := beacon.ExecutableDataToBlock(*built.ExecutionPayload, nil, attributes.BeaconRoot, built.Requests)
	if err == nil {
		_, err = e.chain.InsertChain(types.Blocks{block})
	}
	return block, err
}

// insert executes a block that another signer's engine has built, as a new head.
func (e *engine) insert(encoded []byte) error {
	block := new(types.Block)
	if err := rlp.DecodeBytes(encoded, block); err != nil {
		return err
	}
	_, err := e.chain.InsertChain(types.Blocks{block})
	return err
}

// rewind makes an ancestor the head. The transactions of blocks that were never committed go back to the pool.
func (e *engine) rewind(number, committed uint64) error {
	head := e.chain.CurrentBlock().Number.Uint64()
	if number == head {
		return nil
	}
	var uncommitted types.Transactions
	for n := committed + 1; n <= head; n++ {
		uncommitted = append(uncommitted, e.chain.GetBlockByNumber(n).Transactions()...)
	}
	pending, queued := e.backend.TxPool().Content()
	for _, part := range []map[common.Address][]*types.Transaction{pending, queued} {
		for _, later := range part { // since the pool is about to see a gap before these, and keep only 64
			uncommitted = append(uncommitted, later...)
		}
	}
	// Only SetHead takes back blocks that go-ethereum has frozen.
	err := errors.Join(e.chain.SetHead(number), e.backend.TxPool().Sync())
	e.chain.SetFinalized(e.chain.Genesis().Header()) // since SetHead may have left none
	e.backend.TxPool().Add(uncommitted, true)        // it may refuse any, as it may drop any
	return err
}

// requests are what a block asks of the beacon chain (EIP-7685). Any sender can cause one, and no execution client
// then takes the block without it. A block does not hold them, so such a block is executed again.
func (e *engine) requests(block *types.Block) ([][]byte, error) {
	if hash := block.RequestsHash(); hash == nil || *hash == types.EmptyRequestsHash {
		return nil, nil
	}
	parent := e.chain.GetHeaderByHash(block.ParentHash())
	state, err := e.chain.StateAt(parent.Root, parent.Number, parent.Time)
	if err != nil {
		return nil, err
	}
	result, err := e.chain.Processor().Process(context.Background(), block, state, nil, nil, vm.Config{}, nil)
	if err != nil {
		return nil, err
	}
	return result.Requests, nil
}

// writes is the diff of the block that was executed last.
func (e *engine) writes(block *types.Block) ([]chain.Write, error) {
	update := e.update.Load()
	if update == nil || update.BlockNumber != block.NumberU64() || update.Root != block.Root() {
		return nil, fmt.Errorf("go-ethereum reported no state update for block %d", block.Number())
	}
	// The genesis state is written under no fork's rules.
	slotsAreHashed := block.NumberU64() == 0 || !e.chain.Config().IsCancun(block.Number(), block.Time())
	return writesOf(update, slotsAreHashed)
}

// serveLogs adds eth_getLogs, filters and subscriptions.
func serveLogs(stack *gethnode.Node, backend *eth.Ethereum) {
	stack.RegisterAPIs([]rpc.API{{Namespace: "eth", Service: filters.NewFilterAPI(filters.NewFilterSystem(backend.APIBackend, filters.Config{}))}})
}
