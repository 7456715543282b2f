package engineapi

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/client"
)

// inProcess reaches a server without a socket, which would stop a fake clock.
type inProcess struct{ http.Handler }

func (s inProcess) RoundTrip(request *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	s.ServeHTTP(reply, request)
	return reply.Result(), nil
}

// slowPool takes 110 ms for each transaction.
type slowPool struct {
	forgetfulClient
	taken atomic.Int64
}

func (p *slowPool) SendRawTransaction(hexutil.Bytes) {
	time.Sleep(110 * time.Millisecond)
	p.taken.Add(1)
}

func TestARoundPutsRemovedTransactionsBackIntoTheClientsPoolForThreeSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, geth := &forgetfulRollup{t: t, head: 1}, rpc.NewServer()
		pool := &slowPool{forgetfulClient: forgetfulClient{r}}
		check(t, geth.RegisterName("eth", pool))
		check(t, geth.RegisterName("txpool", pool))
		proxy, err := NewProxy(ProxyConfig{Node: client.New("none://"), HTTP: "http://127.0.0.1", Ready: func() error { return nil }, Reorgs: r.follower.Reorgs, Log: slog.Default()})
		check(t, err)
		r.Proxy, proxy.http.Transport = proxy, inProcess{geth}
		var block []hexutil.Bytes
		for nonce := range uint64(40) {
			block = append(block, transfer(nonce))
		}
		r.leave(block)
		check(t, r.round(t.Context(), time.Now()))
		if taken := pool.taken.Load(); taken != 28 { // the last begins after 2.97 s
			t.Errorf("the pool was given %d transactions, want 28", taken)
		}
	})
}
