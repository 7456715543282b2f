package engineapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
)

func TestAMovedChainsFirstBlockMakesTheOldChainsLastOneFinal(t *testing.T) {
	wantFinalAtFirstBlock(t, 151, ref{150, common.Hash{1}})
}

func TestTheFirstBlockMakesNothingFinalIfTheNextCarriesEthereumsGenesis(t *testing.T) {
	wantFinalAtFirstBlock(t, 0, ref{})
}

// wantFinalAtFirstBlock takes the number of the Ethereum block that follows the chain's first.
func wantFinalAtFirstBlock(t *testing.T, number int64, last ref) {
	f := justAfterAMove(t, number, last)
	if err := f.finalize(t.Context(), movedAt); err != nil || f.at.final != last {
		t.Errorf("the final block is %v: %v", f.at.final, err)
	}
}

func TestAClientThatIsShortOfAMoveIsToldToStartFromANewerCopy(t *testing.T) {
	for head, short := range map[uint64]bool{150: false, 149: true} {
		f := justAfterAMove(t, 151, ref{head, common.Hash{1}})
		tip := &block{ref: ref{number: 151}}
		tip.carrier.Height = movedAt.Height + 1
		_, err := f.locate(t.Context(), tip, movedAt)
		advice := fmt.Sprintf("needs Ethereum block %d, which is from before this chain; start it from a newer copy", head+1)
		if short != (err != nil) || short && !strings.Contains(err.Error(), advice) {
			t.Errorf("a client at block %d is told: %v", head, err)
		}
	}
}

var movedAt = chain.Ref{Height: 9_000_000, Hash: chain.Hash{2}}

// justAfterAMove follows a node with one Ethereum block, of the given number. That names the client's head as its parent.
func justAfterAMove(t *testing.T, number int64, last ref) *Follower {
	next, _ := rlp.EncodeToBytes([]any{&types.Header{Number: big.NewInt(number), ParentHash: last.hash}, []any{}, []any{}})
	nodeAndClient := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct {
			ID, Params json.RawMessage
			Method     string
		}
		_ = json.NewDecoder(r.Body).Decode(&call)
		var result any = struct{}{}
		if strings.HasPrefix(call.Method, "engine_") {
			result = engine.ForkChoiceResponse{PayloadStatus: engine.PayloadStatusV1{Status: engine.VALID}}
		} else if call.Method == "eth_getBlockByNumber" {
			result = map[string]any{"number": hexutil.Uint64(last.number), "hash": last.hash}
		} else if strings.Contains(string(call.Params), "9000001") {
			result = map[string]any{"transactions": []chain.Bytes{next}}
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": result})
	}))
	t.Cleanup(nodeAndClient.Close)
	e, err := NewEngine(nodeAndClient.URL, [32]byte{})
	if err != nil {
		t.Fatal(err)
	}
	return &Follower{Node: client.New(nodeAndClient.URL), Engine: e, at: &position{version: 3}}
}

func TestACallThatIsGivenUpHasItsConnectionReset(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	e, err := NewEngine("http://"+listener.Addr().String(), [32]byte{})
	if err != nil {
		t.Fatal(err)
	}
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	go func() { _ = e.choose(ctx, 3, ref{}, ref{}) }()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	giveUp()
	if _, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with %v, so what it had not delivered would still come", err)
	}
}
