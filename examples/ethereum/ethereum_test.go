package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
)

// timeout is only there to end a test that has hung.
const timeout = 2 * time.Minute

var payee = common.HexToAddress("0xbeef")

// storer keeps the first word of its calldata in slot 7.
var storer = program.New().Push(0).Op(vm.CALLDATALOAD).Push(7).Op(vm.SSTORE).Bytes()

// rig is a network, seen through go-ethereum's own client library. Blocks are built on demand.
type rig struct {
	*testing.T
	*network
	sequencer *ethclient.Client
	readers   []*ethclient.Client
}

func newRig(t *testing.T, genesis *core.Genesis) *rig {
	n, err := startNetwork(context.Background(), t.TempDir(), genesis, 3, 0, 0)
	r := &rig{T: t, network: n}
	r.check(err)
	t.Cleanup(func() { r.check(n.close()) })
	r.sequencer = r.dial(n.front)
	for _, url := range n.gateways {
		r.readers = append(r.readers, r.dial(url))
	}
	r.advance(2)
	r.await("every node to be live", func() error {
		r.check(r.sequencer.Client().Call(nil, "dev_reorg", 1)) // for a new block, which may cover their nonces
		if i := slices.IndexFunc(r.nodes, func(n *node.Node) bool { return n.Status().State != api.Live }); i >= 0 {
			return errors.New(r.nodes[i].Status().Reason)
		}
		return nil
	})
	r.order(func(leader *rollup, ctx context.Context) error { return leader.unwind(ctx, 1) }) // to the genesis block
	return r
}

// order has the leader do something.
func (r *rig) order(f func(*rollup, context.Context) error) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	leader, err := r.leader(ctx)
	r.check(err)
	r.check(leader.order(ctx, func(ctx context.Context) error { return f(leader, ctx) }))
}

// engine is the leader's.
func (r *rig) engine() *engine {
	leader, err := r.leader(r.Context())
	r.check(err)
	return leader.engine
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) dial(url string) *ethclient.Client {
	c, err := ethclient.Dial(url)
	r.check(err)
	r.Cleanup(c.Close)
	return c
}

func (r *rig) advance(blocks int) {
	r.Helper()
	for range blocks {
		r.order((*rollup).advance)
	}
}

// reorgAndDrop has the signers forget all removed transactions, from now on, so that the new branch has another state.
func (r *rig) reorgAndDrop(depth int) {
	r.Helper()
	for _, signer := range r.signers {
		signer.requeue.Forget(math.MaxUint64)
	}
	r.check(r.sequencer.Client().Call(nil, "dev_reorg", depth))
}

func (r *rig) nonce() uint64 {
	nonce, err := r.sequencer.PendingNonceAt(r.Context(), faucet)
	r.check(err)
	return nonce
}

func (r *rig) submit(data types.TxData) *types.Transaction {
	r.Helper()
	tx := types.MustSignNewTx(faucetKey, types.LatestSigner(r.engine().chain.Config()), data)
	r.check(r.sequencer.SendTransaction(r.Context(), tx))
	return tx
}

// send has the faucet's transaction executed in a block of its own.
func (r *rig) send(to *common.Address, wei int64, data []byte) *types.Receipt {
	r.Helper()
	tx := r.submit(&types.LegacyTx{Nonce: r.nonce(), To: to, Value: big.NewInt(wei), Data: data, Gas: 500_000, GasPrice: big.NewInt(10 * params.GWei)})
	r.advance(1)
	var receipt *types.Receipt
	r.await("the receipt", func() (err error) {
		receipt, err = r.sequencer.TransactionReceipt(r.Context(), tx.Hash())
		return err
	})
	if receipt.Status != types.ReceiptStatusSuccessful {
		r.Fatal("the transaction failed")
	}
	return receipt
}

func (r *rig) await(what string, try func() error) {
	r.Helper()
	deadline := time.Now().Add(timeout)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			r.Fatalf("gave up waiting for %s: %v", what, err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// awaitTip waits until every node is live at the sequencer's head.
func (r *rig) awaitTip() {
	r.Helper()
	var tip chain.Ref
	r.order(func(leader *rollup, ctx context.Context) (err error) {
		tip, err = leader.Head(ctx)
		return err
	})
	for i, n := range r.nodes {
		r.await(fmt.Sprint("node ", i), func() error {
			if s := n.Status(); s.State != api.Live || s.Head != tip {
				return fmt.Errorf("it is %s at %s, and the tip is %s", s.State, s.Head, tip)
			}
			return nil
		})
	}
}

// view is what a client can learn of an account.
type view struct {
	balance string
	nonce   uint64
	code    []byte
	slots   map[common.Hash]common.Hash
}

// expect asks every node about an account. A nil block is the latest.
func (r *rig) expect(address common.Address, block *big.Int, want view) {
	r.Helper()
	for i, c := range r.readers {
		balance, err1 := c.BalanceAt(r.Context(), address, block)
		nonce, err2 := c.NonceAt(r.Context(), address, block)
		code, err3 := c.CodeAt(r.Context(), address, block)
		r.check(errors.Join(err1, err2, err3))
		if balance.String() != want.balance || nonce != want.nonce || !bytes.Equal(code, want.code) {
			r.Errorf("node %d: %s has %s wei, nonce %d and code %x; want %s, %d and %x", i, address, balance, nonce, code, want.balance, want.nonce, want.code)
		}
		for slot, value := range want.slots {
			got, err := c.StorageAt(r.Context(), address, slot, block)
			r.check(err)
			if !bytes.Equal(got, value[:]) {
				r.Errorf("node %d: slot %s of %s is %x, want %s", i, slot, address, got, value)
			}
		}
	}
}

func (r *rig) expectNumber(want uint64) {
	r.Helper()
	for i, c := range append(r.readers, r.sequencer) {
		got, err := c.BlockNumber(r.Context())
		r.check(err)
		if got != want {
			r.Errorf("endpoint %d is at block %d, want %d", i, got, want)
		}
	}
}

func word(n int64) common.Hash { return common.BigToHash(big.NewInt(n)) }

func slot7(value int64) map[common.Hash]common.Hash {
	return map[common.Hash]common.Hash{word(7): word(value)}
}

func (r *rig) deploy(code []byte) common.Address {
	return r.send(nil, 0, program.New().ReturnViaCodeCopy(code).Bytes()).ContractAddress
}

func TestWritesReachEveryNodeAndAReorgTakesThemBack(t *testing.T) {
	r := newRig(t, developmentGenesis())
	r.advance(30)
	r.send(&payee, 42, nil)
	contract := r.deploy(storer)
	r.send(&contract, 0, word(99).Bytes())
	r.awaitTip()
	r.expectNumber(33)
	r.expect(payee, nil, view{balance: "42"})
	r.expect(payee, big.NewInt(30), view{balance: "0"})
	r.expect(payee, big.NewInt(31), view{balance: "42"})
	r.expect(contract, nil, view{"0", 1, storer, slot7(99)})

	r.reorgAndDrop(3)
	r.advance(1) // in which the transactions must not come back
	r.awaitTip()
	r.expectNumber(32)
	r.expect(payee, nil, view{balance: "0"})
	r.expect(contract, nil, view{balance: "0", slots: slot7(0)})
	r.expect(faucet, nil, view{balance: developmentGenesis().Alloc[faucet].Balance.String()})

	// As in README.md, the engine signs this one.
	r.check(r.sequencer.Client().Call(nil, "eth_sendTransaction", map[string]any{"from": faucet, "to": payee, "value": "0x5"}))
	r.advance(1)
	r.awaitTip()
	r.expect(payee, nil, view{balance: "5"})
}

func TestTheChainOutlivesAHandoverAndTheDeathOfItsLeader(t *testing.T) {
	r := newRig(t, developmentGenesis())
	contract, first := r.deploy(storer), r.engine()
	r.check(r.sequencer.Client().Call(nil, "dev_handover"))
	r.advance(1)
	r.send(&contract, 0, word(1).Bytes())
	second := r.engine()

	// This one is executed, and is never committed.
	r.submit(&types.LegacyTx{Nonce: r.nonce(), To: &payee, Value: big.NewInt(1000), Gas: params.TxGas, GasPrice: big.NewInt(10 * params.GWei)})
	r.order(func(leader *rollup, ctx context.Context) error {
		err := leader.crash()
		if leader.advance(ctx) == nil {
			t.Error("a block was confirmed without the group")
		}
		return err
	})
	r.advance(1)
	r.send(&payee, 42, nil)
	r.awaitTip()
	r.expectNumber(5)
	r.expect(contract, nil, view{"0", 1, storer, slot7(1)})
	r.expect(payee, nil, view{balance: "42"})
	if first == second || second == r.engine() {
		t.Error("the lead has not moved twice")
	}
}

func TestALeaderCarriesOnAfterSealHasFailed(t *testing.T) {
	r := newRig(t, developmentGenesis())
	r.order(func(leader *rollup, ctx context.Context) error {
		ended, cancel := context.WithCancel(ctx)
		cancel()
		if leader.advance(ended) == nil {
			t.Error("the block was sealed")
		}
		return nil
	})
	r.advance(1)
	r.send(&payee, 42, nil)
	r.awaitTip()
	r.expectNumber(2)
	r.expect(payee, nil, view{balance: "42"})
}

func TestAFinalBlockIsAnsweredAndCannotBeTakenBack(t *testing.T) {
	r := newRig(t, developmentGenesis())
	r.send(&payee, 1, nil)
	r.send(&payee, 1, nil)
	r.advance(settlementBlocks - 1)
	r.awaitTip()
	for _, n := range r.nodes {
		r.await("finality", func() error {
			if final := n.Status().Finalized; final.Height != heightOf(1) {
				return fmt.Errorf("it is at %s", final)
			}
			return nil
		})
	}
	r.expect(payee, big.NewInt(int64(rpc.FinalizedBlockNumber)), view{balance: "1"})
	if err := r.sequencer.Client().Call(nil, "dev_reorg", settlementBlocks+1); err == nil {
		t.Error("a final block was taken back")
	}
	r.reorgAndDrop(settlementBlocks)
	r.awaitTip()
	r.expect(payee, nil, view{balance: "1"})
}

func TestSlotsAndCodeThatAreClearedLeaveTheState(t *testing.T) {
	genesis := developmentGenesis()
	cancun := uint64(1 << 40) // before it, SELFDESTRUCT deletes an account with its slots
	genesis.Config.CancunTime, genesis.Config.PragueTime, genesis.Config.OsakaTime = &cancun, nil, nil
	doomed, kept := common.HexToAddress("0xdead"), common.HexToAddress("0x5707e")
	genesis.Alloc[doomed] = types.Account{Balance: big.NewInt(3), Code: program.New().Selfdestruct(payee).Bytes(), Storage: slot7(1)}
	genesis.Alloc[kept] = types.Account{Balance: new(big.Int), Code: storer, Storage: slot7(2)}
	r := newRig(t, genesis)
	r.send(&doomed, 0, nil)
	r.send(&kept, 0, word(0).Bytes())
	r.awaitTip()
	r.expect(doomed, common.Big0, view{"3", 0, genesis.Alloc[doomed].Code, slot7(1)})
	r.expect(doomed, nil, view{balance: "0", slots: slot7(0)})
	r.expect(kept, nil, view{"0", 0, storer, slot7(0)})
}

func TestTheGenesisStateIsCarried(t *testing.T) {
	genesis := developmentGenesis()
	genesis.Alloc[payee] = types.Account{Balance: big.NewInt(3), Nonce: 4, Code: storer, Storage: slot7(5)}
	r := newRig(t, genesis)
	r.advance(1)
	r.awaitTip()
	r.expect(payee, nil, view{"3", 4, storer, slot7(5)})
}

func TestABlockFullOfTheCheapestBytesFits(t *testing.T) {
	r := newRig(t, developmentGenesis())
	const calldataBytes = 97_000 // eight such transactions use nearly all of the gas
	for nonce := range uint64(10) {
		r.submit(&types.LegacyTx{Nonce: nonce, To: &payee, Data: make([]byte, calldataBytes), Gas: params.TxGas + 10*calldataBytes, GasPrice: big.NewInt(10 * params.GWei)})
	}
	r.advance(1)
	r.awaitTip()
	carried, err := r.nodes[0].Block(api.Latest)
	r.check(err)
	var block types.Block
	for body := range carried.Body.Transactions() {
		r.check(rlp.DecodeBytes(body, &block))
	}
	if block.Hash() != r.engine().chain.CurrentBlock().Hash() || block.GasUsed() < gasLimit*99/100 {
		t.Errorf("the node holds block %s, which used %d gas", block.Hash(), block.GasUsed())
	}
}

// conformanceFile reads a file of the chain with which go-ethereum tests other clients.
func conformanceFile(t *testing.T, name string) []byte {
	module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/ethereum/go-ethereum").Output()
	if err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(module)), "cmd/devp2p/internal/ethtest/testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestTheConformanceChainEndsInItsHeadState(t *testing.T) {
	var genesis core.Genesis
	var head state.Dump
	if err := errors.Join(json.Unmarshal(conformanceFile(t, "genesis.json"), &genesis), json.Unmarshal(conformanceFile(t, "headstate.json"), &head)); err != nil {
		t.Fatal(err)
	}
	r := newRig(t, &genesis)
	blocks := rlp.NewStream(bytes.NewReader(conformanceFile(t, "chain.rlp")), 0)
	var last *types.Block
	for {
		block := new(types.Block)
		err := blocks.Decode(block)
		if err == io.EOF {
			break
		}
		r.check(err)
		r.order(func(leader *rollup, ctx context.Context) error {
			return leader.publish(ctx, func() (*types.Block, error) {
				_, err := leader.engine.chain.InsertChain(types.Blocks{block})
				return block, err
			})
		})
		last = block
	}
	if last.Root() != common.HexToHash(head.Root) || len(head.Accounts) == 0 {
		t.Fatal("headstate.json is not the state of the chain's last block")
	}
	r.awaitTip()
	r.expectNumber(last.NumberU64())

	whole := map[string][]byte{}
	slots := 0
	for name, a := range head.Accounts {
		address := common.HexToAddress(name)
		want := view{a.Balance, a.Nonce, a.Code, map[common.Hash]common.Hash{}}
		for slot, value := range a.Storage {
			want.slots[slot] = common.HexToHash(value)
			whole[string(slotKey(address, crypto.Keccak256Hash(slot[:])))] = common.FromHex(value)
			slots++
		}
		r.expect(address, nil, want)

		balance, _ := new(big.Int).SetString(a.Balance, 10)
		encoded, err := rlp.EncodeToBytes(account{a.Nonce, balance})
		r.check(err)
		whole[string(accountKey(address))] = encoded
		if len(a.Code) > 0 {
			whole[string(codeKey(address))] = a.Code
		}
	}
	r.expectRoot(proof.Root(whole))
	t.Logf("after %d blocks, %d nodes hold the %d accounts and %d slots of headstate.json, and nothing else", last.Number(), len(r.nodes), len(head.Accounts), slots)
}

// expectRoot shows what no query can: that the nodes hold no other keys.
func (r *rig) expectRoot(want chain.Hash) {
	r.Helper()
	for i, n := range r.nodes {
		header, _, err := n.Get(api.Latest, accountKey(faucet))
		r.check(err)
		if header.StateRoot != want {
			r.Errorf("node %d has the state root %s, want %s", i, header.StateRoot, want)
		}
	}
}

// Once a minute go-ethereum moves the blocks that it calls final to its freezer.
func TestAReorgTakesBackBlocksThatTheEngineHasFrozen(t *testing.T) {
	r := newRig(t, developmentGenesis())
	r.advance(24)
	r.send(&payee, 42, nil)
	r.advance(15)
	r.engine().chain.SetFinalized(r.engine().chain.GetHeaderByNumber(32))
	db := reflect.ValueOf(r.engine().db).Elem().FieldByName("Database").Interface() // inside the node's wrapper
	r.check(db.(interface{ Freeze() error }).Freeze())
	r.reorgAndDrop(20)
	r.advance(1)
	r.awaitTip()
	r.expectNumber(22)
	r.expect(payee, nil, view{balance: "0"})
}

func TestAStorageSlotIsReadAsGoEthereumReadsIt(t *testing.T) {
	genesis := developmentGenesis()
	genesis.Alloc[payee] = types.Account{Balance: big.NewInt(1), Nonce: 1, Storage: map[common.Hash]common.Hash{word(8): word(1), word(10): word(2), word(16): word(3)}}
	r := newRig(t, genesis)
	r.advance(1)
	r.awaitTip()
	for _, slot := range []string{"0x10", "10", "010", "a", "0x", "0b1000", "-1", "0x1_0"} {
		var got, want string
		err := r.readers[0].Client().Call(&got, "eth_getStorageAt", payee, slot, "latest")
		refusal := r.sequencer.Client().Call(&want, "eth_getStorageAt", payee, slot, "latest")
		if got != want || (err == nil) != (refusal == nil) {
			t.Errorf("slot %q: %s, %v; go-ethereum says %s, %v", slot, got, err, want, refusal)
		}
	}
}
