package engineapi

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/seal"
)

func blockOfTransfers(parent common.Hash, number int64, nonces ...uint64) *types.Block {
	var transactions types.Transactions
	for _, nonce := range nonces {
		transactions = append(transactions, types.NewTx(&types.DynamicFeeTx{Nonce: nonce}), types.NewTx(&types.LegacyTx{Nonce: nonce}))
	}
	header := &types.Header{ParentHash: parent, Number: big.NewInt(number), BaseFee: common.Big1}
	return types.NewBlock(header, &types.Body{Transactions: transactions, Withdrawals: types.Withdrawals{}}, nil, trie.NewStackTrie(nil))
}

func TestNothingIsCertifiedAboveABlockThatDoesNotCarryTheSettledOnesAncestor(t *testing.T) {
	first := blockOfTransfers(common.Hash{}, 1, 0)
	second := blockOfTransfers(first.Hash(), 2, 1)
	for name, c := range map[string]struct {
		below *types.Block
		want  error
	}{
		"its parent":                          {first, nil},
		"a rival of its parent":               {blockOfTransfers(common.Hash{}, 1, 7), ErrMismatch},
		"its parent, with other transactions": {first.WithBody(*second.Body()), ErrMismatch},
		"its parent, with a withdrawal":       {first.WithBody(types.Body{Transactions: first.Transactions(), Withdrawals: types.Withdrawals{{Amount: 1}}}), ErrMismatch},
	} {
		f, top := finalizerOf(t, c.below, second)
		if err := f.checkDownTo(t.Context(), top, ref{2, second.Hash()}, chain.Ref{}); !errors.Is(err, c.want) {
			t.Errorf("above %s: %v", name, err)
		}
	}
}

func TestABodyThatAClientWouldRefuseIsNotWhole(t *testing.T) {
	requests := [][]byte{{1, 7}}
	header := &types.Header{Number: common.Big1, BaseFee: common.Big1, BlobGasUsed: new(uint64), ExcessBlobGas: new(uint64), ParentBeaconRoot: new(common.Hash), RequestsHash: new(types.CalcRequestsHash(requests))}
	block := types.NewBlock(header, &types.Body{Withdrawals: types.Withdrawals{{Amount: 1}}}, nil, trie.NewStackTrie(nil))
	encode := func(transactions [][]byte, withdrawals types.Withdrawals) chain.Bytes {
		encoded, err := rlp.EncodeToBytes([]any{block.Header(), transactions, []any{}, withdrawals})
		check(t, err)
		return encoded
	}
	check(t, checkWhole(body{encode(nil, block.Withdrawals()), requests[0]}))
	for name, items := range map[string]body{
		"an empty request":     {encode(nil, block.Withdrawals()), requests[0], {2}},
		"an empty transaction": {encode([][]byte{{}}, block.Withdrawals()), requests[0]},
		"no withdrawals":       {encode(nil, nil), requests[0]},
	} {
		if checkWhole(items) == nil {
			t.Errorf("one with %s has passed", name)
		}
	}
}

func TestOnlyAnErrorThatSaysSoMeansThatThereIsNoSuchBlock(t *testing.T) {
	for words, isAbsent := range map[string]bool{"finalized block not found": true, "Unknown block": true, "rate limit exceeded": false, "Method not found": false} {
		source, err := Dial(serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Write(replyTo([]byte("1"), nil, ethereumError{Code: -32000, Message: words}))
		})))
		check(t, err)
		if _, err := (&Engine{source}).blockIfAny(t.Context(), rpc.FinalizedBlockNumber); (err == nil) != isAbsent {
			t.Errorf("%q gave %v", words, err)
		}
	}
}

// finalizerOf has a node whose chain carries some blocks, and returns that chain's head.
func finalizerOf(t *testing.T, carried ...*types.Block) (*Finalizer, chain.Ref) {
	public, key, _ := ed25519.GenerateKey(nil)
	genesis := &chain.Genesis{ChainID: 7, Block0: chain.Block0{TimeMs: 1}, FinalityKey: chain.Bytes(public), Sequencers: []chain.Sequencer{{FromHeight: 1, PublicKey: chain.Bytes(public)}}}
	head, blocks := genesis.Block().Header, []*chain.Block{}
	for _, b := range carried {
		encoded, err := rlp.EncodeToBytes(b)
		check(t, err)
		diff := chain.NewDiff(nil)
		body := chain.NewBody([][]byte{encoded}, diff)
		sealed, err := seal.Sequencer{Key: key}.Seal(seal.Draft{Parent: head, Body: body, Diff: diff, Uncoded: true})
		check(t, err)
		head, blocks = sealed.Header, append(blocks, sealed.Block)
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked call
		check(t, json.NewDecoder(r.Body).Decode(&asked))
		for _, b := range blocks {
			if strings.Contains(string(asked.Params), b.Header.Hash().String()) {
				w.Write(replyTo(asked.ID, api.BlockOf(b), nil))
			}
		}
	}))
	t.Cleanup(node.Close)
	return &Finalizer{Node: client.New(node.URL)}, head.Ref()
}
