package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func rawPost(headers, body string) string {
	return fmt.Sprintf("%sHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", plainStart, headers, len(body), body)
}

func TestAConnectionKeepsItsRequestsInOrderAcrossThePassToNetHTTP(t *testing.T) {
	f := serve(t)
	repeat := func(n int) string { return call("repeat", fmt.Sprintf(`{"n":%d}`, n)) }
	requests := rawPost("", repeat(1)) + rawPost("", `{"jsonrpc":"2.0","method":"repeat"}`) + rawPost("", repeat(20_000)) +
		rawPost("Origin: http://localhost\r\n", repeat(3)) + rawPost("", repeat(4))
	for _, piece := range []int{len(requests), 7} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		for rest := requests; rest != ""; rest = rest[min(piece, len(rest)):] {
			_, _ = io.WriteString(conn, rest[:min(piece, len(rest))])
		}
		replies := bufio.NewReader(conn)
		for i, want := range []int{1, 0, 20_000, 3, 4} {
			reply, err := http.ReadResponse(replies, nil)
			if err != nil {
				t.Fatal(err)
			}
			body, _ := io.ReadAll(reply.Body)
			fromBrowser := reply.Header.Get("Access-Control-Allow-Origin") != ""
			if bytes.Count(body, []byte("x")) != want || reply.StatusCode != http.StatusOK || fromBrowser != (i == 3) {
				t.Fatalf("reply %d: %s %v %.100s", i, reply.Status, reply.Header, body)
			}
		}
	}
}

// queueHeavy sends a call that finds every slot for heavy work taken.
func queueHeavy(t *testing.T) (*Server, net.Conn, chan error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	waits := make(chan error, 2)
	methods := testMethods(new(Topic))
	methods["heavy"] = Typed(func(ctx context.Context, _ None) (bool, error) {
		waits <- nil
		waits <- Heavy(ctx)
		return true, nil
	})
	server := Serve(listener, Config{Methods: methods})
	t.Cleanup(server.Close)
	for range heavySlots {
		server.heavy <- struct{}{}
	}
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_, _ = io.WriteString(conn, rawPost("", call("heavy", "null")))
	<-waits
	return server, conn, waits
}

func TestACallerThatHangsUpLeavesTheQueueForHeavyWork(t *testing.T) {
	_, conn, waits := queueHeavy(t)
	conn.Close()
	select {
	case err := <-waits:
		if err == nil {
			t.Fatal("it was given a slot")
		}
	case <-time.After(10 * time.Second):
		t.Fatal("it still waits, and holds a connection's place")
	}
}

func TestARequestThatFollowsOneInTheQueueIsAnsweredWhole(t *testing.T) {
	server, conn, waits := queueHeavy(t)
	_, _ = io.WriteString(conn, rawPost("", call("repeat", `{"n":3}`)))
	<-server.heavy
	if err := <-waits; err != nil {
		t.Fatal(err)
	}
	replies := bufio.NewReader(conn)
	for _, want := range []string{"true", `"xxx"`} {
		reply, err := http.ReadResponse(replies, nil)
		if err != nil {
			t.Fatal(err)
		}
		if body, _ := io.ReadAll(reply.Body); !bytes.Contains(body, []byte(want)) {
			t.Fatalf("%s: %s", reply.Status, body)
		}
	}
}

// Were the two to disagree on where a request ends, one could be smuggled in another.
func FuzzWhatIsTakenAsPlainMeansTheSameToNetHTTP(f *testing.F) {
	for _, headers := range []string{
		"", "Connection: keep-alive\r\n", "Connection: close\r\n", "content-length: 1\r\n", "Transfer-Encoding: chunked\r\n",
		"Transfer-Encoding : chunked\r\n", "A: b\nOrigin: c\r\n", "A: b\r\n Origin: c\r\n", "oRigin: c\r\n", "Host: evil.example\r\n",
		"Expect: 100-continue\r\n", "\n",
	} {
		f.Add([]byte(rawPost(headers, "{}") + "rest"))
	}
	f.Add([]byte(plainStart + "Host: evil.example\r\nContent-Length: 0\r\n\r\n"))
	policy := originPolicy{loopback: true}
	f.Fuzz(func(t *testing.T, b []byte) {
		head, size, err := parsePlain(b, policy)
		if err != nil || head == 0 || size > len(b) {
			return
		}
		in := bufio.NewReader(bytes.NewReader(b))
		r, err := http.ReadRequest(in)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(r.Body)
		rest, _ := io.ReadAll(in)
		if !bytes.Equal(body, b[head:size]) || !bytes.Equal(rest, b[size:]) || r.Close || !policy.allowsHost(r.Host) ||
			r.Header.Get("Origin")+r.Header.Get("Expect") != "" {
			t.Fatalf("net/http read %+v with body %q", r, body)
		}
	})
}
