package main

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/tessel-network/tessel/api"
)

// Anybody can call the inbox, and must neither take the signer's memory nor hold a place by being slow.
// A sound caller needs its place for milliseconds, so when none is free, the one that has been held longest is given up.
const (
	maxConnections = 2048
	// readTimeout is for a caller to send a request.
	readTimeout = 30 * time.Second
	// maxHeaderBytes is what nginx passes on.
	maxHeaderBytes = 32 << 10
	// Of the requests of over smallBytes, maxLargeRead are read or wait, and maxLarge are served at once.
	smallBytes, maxLargeRead, maxLarge = 16 << 10, 256, 16
	// largestBytes is a little more than the inbox takes.
	largestBytes = 2*api.MaxTransactionBytes + 2<<10
)

// notTaken lets a node try again, which it would not after an error without a code.
const notTaken = `{"jsonrpc":"2.0","id":null,"error":{"code":-32001,"message":"too many large requests are under way"}}`

// places has so many holders at most. Each has a function that ends it.
type places[Holder comparable] struct {
	mu   sync.Mutex
	most int
	held lru.BasicLRU[Holder, func()]
}

func newPlaces[Holder comparable](most int) *places[Holder] {
	return &places[Holder]{most: most, held: lru.NewBasicLRU[Holder, func()](most + 1)}
}

// take makes a holder the newest.
func (p *places[Holder]) take(holder Holder, end func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held.Add(holder, end); p.held.Len() > p.most {
		_, endOldest, _ := p.held.RemoveOldest()
		endOldest()
	}
}

func (p *places[Holder]) leave(holder Holder) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held.Remove(holder)
}

func newServer(handler http.Handler) *http.Server {
	return &http.Server{Handler: largeInTurn(handler), ConnState: limitConnections(), MaxHeaderBytes: maxHeaderBytes, ReadTimeout: readTimeout, IdleTimeout: 10 * readTimeout}
}

func limitConnections() func(net.Conn, http.ConnState) {
	open := newPlaces[net.Conn](maxConnections)
	return func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			open.leave(conn)
		} else {
			open.take(conn, func() { conn.Close() })
		}
	}
}

func largeInTurn(handler http.Handler) http.HandlerFunc {
	reading, turns := newPlaces[*http.Request](maxLargeRead), make(chan struct{}, maxLarge)
	return func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength >= 0 && r.ContentLength <= smallBytes {
			handler.ServeHTTP(w, r)
			return
		}
		waiting, giveUp := context.WithTimeout(r.Context(), readTimeout)
		defer giveUp()
		reading.take(r, func() {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now()) // fails only if the connection has ended
			giveUp()
		})
		body, err := io.ReadAll(io.LimitReader(r.Body, largestBytes))
		if err == nil {
			select {
			case turns <- struct{}{}:
				defer func() { <-turns }()
			case <-waiting.Done():
			}
		}
		if reading.leave(r); err != nil || waiting.Err() != nil {
			w.Header().Set("Connection", "close")
			http.Error(w, notTaken, http.StatusServiceUnavailable)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		handler.ServeHTTP(w, r)
	}
}
