package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestOnlyAFewLargeRequestsAreServedAtOnceAndSmallOnesPassThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var entered atomic.Int32
		release := make(chan struct{})
		handler := largeInTurn(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			entered.Add(1)
			<-release
		}))
		for _, bytes := range append(slices.Repeat([]int64{smallBytes + 1, -1}, maxLarge), smallBytes) {
			go handler(httptest.NewRecorder(), &http.Request{ContentLength: bytes, Body: http.NoBody})
			synctest.Wait()
		}
		atFirst := entered.Load()
		close(release)
		if synctest.Wait(); atFirst != maxLarge+1 || entered.Load() != 2*maxLarge+1 {
			t.Errorf("%d were served at once, and %d in the end", atFirst, entered.Load())
		}
	})
}

// pipes is a listener for a fake clock.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return new(net.TCPAddr) }

// call sends so many bytes of a large request's body, and collects the answer until the server hangs up.
func (p pipes) call(bytes int) *atomic.Pointer[string] {
	caller, server := net.Pipe()
	p <- server
	answer := new(atomic.Pointer[string])
	go fmt.Fprintf(caller, "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", 2*smallBytes, strings.Repeat("0", bytes))
	go func() {
		text, _ := io.ReadAll(caller)
		answer.Store(new(string(text)))
	}()
	synctest.Wait()
	return answer
}

func TestSlowCallersHoldUpNoOtherAndTheOldestLosesItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := make(pipes)
		server := newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			read, _ := io.Copy(io.Discard, r.Body)
			fmt.Fprint(w, "read ", read)
		}))
		go server.Serve(listener)
		defer server.Close()
		oldest := listener.call(1)
		for range maxLargeRead {
			listener.call(1)
		}
		if got := listener.call(2 * smallBytes).Load(); got == nil || !strings.HasSuffix(*got, fmt.Sprint("read ", 2*smallBytes)) {
			t.Error("a prompt caller waits, or is refused")
		}
		if got := oldest.Load(); got == nil || !strings.Contains(*got, "-32001") {
			t.Error("the oldest has not been told that its transaction was not taken")
		}
		var silent []net.Conn
		for range maxConnections + 1 {
			caller, server := net.Pipe()
			listener <- server
			silent = append(silent, caller)
		}
		synctest.Wait()
		if _, err := silent[0].Write([]byte("P")); err == nil {
			t.Error("it holds any number of connections")
		}
	})
}
