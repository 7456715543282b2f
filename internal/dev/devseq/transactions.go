package devseq

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

// SendTransaction is the development sequencer's tessel_sendTransaction, made of its dev_put.
// It executes nothing, so it stores each transaction in the state, under its SHA-256.
func SendTransaction(put jsonrpc.Method) jsonrpc.Method {
	return jsonrpc.Typed(func(ctx context.Context, p api.Transaction) (bool, error) {
		_, err := put(ctx, fmt.Appendf(nil, `{"key":"0x%x","value":"0x%x"}`, sha256.Sum256(p.Transaction), []byte(p.Transaction)))
		return true, err
	})
}
