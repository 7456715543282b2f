package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/seams"
)

func TestCloseEndsThoughACallInFlightGoesOnToRead(t *testing.T) {
	node, read, closed := make(chan *Node), make(chan error, 1), make(chan error)
	cfg := config(vfs.NewMem())
	seams.Of(&cfg).Methods = jsonrpc.Methods{"test_read": func(context.Context, jsontext.Value) (any, error) {
		n := <-node
		// Go on only once Close has the lock.
		for ; n.reads.TryRLock(); time.Sleep(time.Millisecond) {
			n.reads.RUnlock()
		}
		_, err := n.Block(api.Latest)
		read <- err
		return nil, err
	}}
	n, err := Start(cfg)
	must(t, err)
	caller := client.New(n.RPCURL())
	defer caller.Close()
	go caller.Call(t.Context(), "test_read", nil, nil)
	node <- n
	go func() { closed <- n.Close() }()
	select {
	case err := <-closed:
		must(t, err)
	case <-time.After(time.Minute):
		t.Fatal("Close hangs")
	}
	if err := <-read; !errors.Is(err, ErrStopped) {
		t.Error("the read gave:", err)
	}
}
