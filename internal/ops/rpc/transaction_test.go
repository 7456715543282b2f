package rpc_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/sequencer/inbox"
)

// forwardingTo has a node forward to an inbox.
func forwardingTo(t testing.TB, accept func(context.Context, []byte) error) func(*node.Config) {
	server := httptest.NewServer(inbox.Handler{Accept: accept})
	t.Cleanup(server.Close)
	return func(c *node.Config) { c.Forward = []string{server.URL} }
}

func acceptAll(context.Context, []byte) error { return nil }

func TestTransactionsAreRefusedWithoutForward(t *testing.T) {
	err := start(t).SendTransaction(t.Context(), []byte("tx"))
	if !errors.Is(err, api.ErrNoMethod) || !strings.Contains(err.Error(), "--forward") {
		t.Error(err)
	}
}

func TestASyncingNodePassesOnTheSequencersVerdict(t *testing.T) {
	r := start(t, forwardingTo(t, func(_ context.Context, transaction []byte) error {
		if string(transaction) != "good" {
			return fmt.Errorf("%s is no transaction", transaction)
		}
		return nil
	}))
	r.check(r.SendTransaction(t.Context(), []byte("good")))
	if err := r.SendTransaction(t.Context(), []byte("junk")); !errors.Is(err, api.ErrRejected) || err.Error() != "junk is no transaction" {
		t.Error(err)
	}
}

func TestATransactionIsNotForwardedByASecondNode(t *testing.T) {
	second := start(t, forwardingTo(t, func(context.Context, []byte) error {
		t.Error("it was forwarded twice")
		return nil
	}))
	first := start(t, func(c *node.Config) { c.Forward = []string{second.node.RPCURL()} })
	for range 3 { // on one connection, whose headers repeat
		first.expect(api.ErrNotLive, "tessel_sendTransaction", params{"transaction": "0x01"})
	}
}

// A proxy sends many callers' requests over one connection.
func TestTheMarkOfAForwardedCallDoesNotStayOnItsConnection(t *testing.T) {
	r := start(t, forwardingTo(t, acceptAll))
	for _, marked := range []bool{false, true, false, true} {
		request, err := http.NewRequest(http.MethodPost, r.node.RPCURL(), strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"tessel_sendTransaction","params":{"transaction":"0x01"}}`))
		r.check(err)
		if marked {
			request.Header.Set(api.ForwardedHeader, "1")
		}
		response, err := http.DefaultClient.Do(request)
		r.check(err)
		reply, err := io.ReadAll(response.Body)
		r.check(errors.Join(err, response.Body.Close()))
		if strings.Contains(string(reply), `"result":true`) == marked {
			t.Errorf("marked %t: %s", marked, reply)
		}
	}
}

func TestTransactionsThatAwaitTheirVerdictHoldNoWorker(t *testing.T) {
	var arrived, sent sync.WaitGroup
	const senders = 8
	arrived.Add(senders)
	r := start(t, func(c *node.Config) { c.Cores = 1 }, forwardingTo(t, func(context.Context, []byte) error {
		arrived.Done()
		arrived.Wait()
		return nil
	}))
	for range senders {
		sent.Go(func() { r.expect(nil, "tessel_sendTransaction", params{"transaction": "0x01"}) })
	}
	sent.Wait()
}

func TestANodeThatStopsGivesATransactionItsVerdictAndTellsAWaitingQueryWhy(t *testing.T) {
	testmark.Slow(t)
	arrived, queryEnded := make(chan struct{}), make(chan struct{})
	r := start(t, forwardingTo(t, func(context.Context, []byte) error {
		close(arrived)
		<-queryEnded
		return nil
	}))
	r.step(1)
	var calls sync.WaitGroup
	calls.Go(func() {
		defer close(queryEnded)
		if _, err := r.State(t.Context(), api.Query{Keys: keys("a"), MinHeight: 100, WaitMs: new(uint64(30_000))}); !errors.Is(err, api.ErrNotLive) {
			t.Error("the query got", err)
		}
	})
	r.await("the query to wait", func(api.Status) bool { return running("jsonrpc.Wait") })
	calls.Go(func() {
		if err := r.SendTransaction(t.Context(), []byte("tx")); err != nil {
			t.Error("the transaction got", err)
		}
	})
	<-arrived
	r.node.Drain(0)
	calls.Wait()
}

func TestAFloodOfTransactionsIsRefused(t *testing.T) {
	r := start(t, forwardingTo(t, acceptAll))
	var err error
	for i := 0; i < 200 && err == nil; i++ { // which are a minute's worth
		err = r.SendTransaction(t.Context(), make([]byte, api.MaxTransactionBytes))
	}
	if !errors.Is(err, api.ErrLimit) {
		t.Error("the last was answered with", err)
	}
}
