package main

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/catalyst"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/ethdb"
	gethnode "github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/chain"
)

// engine is go-ethereum, in memory and with no network of its own. It takes transactions
// by its usual JSON-RPC, and builds a block when it is told to.
type engine struct {
	stack   *gethnode.Node
	db      ethdb.Database
	chain   *core.BlockChain
	backend *eth.Ethereum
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
	config.TxPool.NoLocals = true // or what a reorg took back would be sent again
	config.VMTrace = tracer
	backend, err := eth.New(e.stack, &config)
	if err != nil {
		return nil, err
	}
	serveLogs(e.stack, backend)
	e.backend, e.db, e.chain = backend, backend.ChainDb(), backend.BlockChain()
	e.chain.SetFinalized(e.chain.Genesis().Header()) // or a standby warns at every block that none is
	return e, e.unlock(filepath.Join(dir, "keystore"), key)
}

// gethSettings keep go-ethereum on this machine, and have it serve one more namespace than wallets need.
func gethSettings(namespace string) *gethnode.Config {
	return &gethnode.Config{
		Name:             "geth",
		HTTPHost:         loopback,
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
	err := e.stack.Close()
	if errors.Is(err, gethnode.ErrNodeStopped) {
		return nil // it closes itself if it fails to start
	}
	return err
}

// accept puts a transaction that a node has forwarded into the pool.
func (e *engine) accept(ctx context.Context, transaction []byte) error {
	own := e.stack.Attach()
	defer own.Close()
	return own.CallContext(ctx, nil, "eth_sendRawTransaction", hexutil.Bytes(transaction))
}

// build executes the transactions that are waiting, as a new head.
func (e *engine) build() (*types.Block, error) {
	// A beacon remembers the time of its last block, and would not know of those that were imported since.
	beacon, err := catalyst.NewSimulatedBeacon(0, common.Address{}, e.backend)
	if err != nil {
		return nil, err
	}
	parent := e.chain.CurrentBlock().Hash()
	block := e.chain.GetBlockByHash(beacon.Commit())
	if block.ParentHash() != parent {
		return nil, errors.New("go-ethereum built no block; its log says why")
	}
	return block, nil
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

// rewind makes an ancestor the head, and drops all transactions that are not in its chain.
func (e *engine) rewind(number uint64) error {
	if number == e.chain.CurrentBlock().Number.Uint64() {
		return nil
	}
	// The beacon calls every 32nd block final, and those up to it are soon frozen. Only SetHead takes them back.
	err := e.chain.SetHead(number)
	e.backend.TxPool().Clear()
	return err
}

// requests are what a block asks of the beacon chain (EIP-7685). Any sender can cause one, and no execution client
// then takes the block without it. The simulated beacon does not return them, so such a block is executed again.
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
