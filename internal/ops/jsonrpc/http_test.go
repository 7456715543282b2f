package jsonrpc

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

const postLine = "POST / HTTP/1.1\r\n"

func rawPost(headers, body string) string {
	return fmt.Sprintf("%sHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", postLine, headers, len(body), body)
}

func repeat(n int) string { return call("repeat", fmt.Sprintf(`{"n":%d}`, n)) }

// connectFrom dials from 127.0.0.host, and skips the test where only one such address exists.
func (f fixture) connectFrom(host byte) net.Conn {
	if l, ok := f.server.listener.(*polledListener); ok {
		return l.connectFrom(f.T, host)
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	conn, err := dialer.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
	if err != nil && host > 1 {
		f.Skip(err)
	} else if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { conn.Close() })
	return conn
}

// exchange sends bytes, and returns the reply with its body.
func (f fixture) exchange(conn net.Conn, request string) (*http.Response, string) {
	f.Helper()
	_, _ = io.WriteString(conn, request)
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		f.Fatalf("%.100q: %v", request, err)
	}
	body, _ := io.ReadAll(reply.Body)
	return reply, string(body)
}

func TestPipelinedRequestsAreAnsweredInOrderHoweverTheyAreCut(t *testing.T) {
	f := serve(t)
	chunked := fmt.Sprintf("%sHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", postLine, len(repeat(2)), repeat(2))
	requests := rawPost("", repeat(1)) + rawPost("", unanswered) + rawPost("", repeat(1_000_000)) + chunked +
		rawPost("Origin: http://localhost\r\n", repeat(3)) + rawPost("", repeat(4))
	for _, piece := range []int{len(requests), 7} {
		conn := f.connectFrom(1)
		for rest := requests; rest != ""; rest = rest[min(piece, len(rest)):] {
			_, _ = io.WriteString(conn, rest[:min(piece, len(rest))])
		}
		replies := bufio.NewReader(conn)
		for i, want := range []int{1, 0, 1_000_000, 2, 3, 4} {
			reply, err := http.ReadResponse(replies, nil)
			if err != nil {
				t.Fatal(err)
			}
			body, _ := io.ReadAll(reply.Body)
			fromBrowser := reply.Header.Get("Access-Control-Allow-Origin") != ""
			if bytes.Count(body, []byte("x")) != want || reply.StatusCode != http.StatusOK || fromBrowser != (want == 3) {
				t.Fatalf("reply %d: %s %v %.100s", i, reply.Status, reply.Header, body)
			}
		}
	}
}

// A request whose end a proxy might see elsewhere must never be followed by another.
func TestAConnectionEndsAfterARequestThatIsOddOrTheLast(t *testing.T) {
	f := serve(t)
	for request, want := range map[string]int{
		rawPost("Connection: close\r\n", repeat(1)):              http.StatusOK,
		strings.Replace(rawPost("", repeat(1)), "1.1", "1.0", 1): http.StatusOK,
		strings.Replace(rawPost("", repeat(1)), "1.1", "2.0", 1): http.StatusBadRequest,
		rawPost("Transfer-Encoding : chunked\r\n", "{}"):         http.StatusBadRequest,
		rawPost("Transfer-Encoding: gzip\r\n", "{}"):             http.StatusBadRequest,
		rawPost("content-length: 1\r\n", "{}"):                   http.StatusBadRequest,
		rawPost("Host: other\r\n", "{}"):                         http.StatusBadRequest,
		rawPost(strings.Repeat("a: b\r\n", maxHeaders), ""):      http.StatusRequestHeaderFieldsTooLarge,
		postLine + "\r\n": http.StatusBadRequest,
		rawPost("Cookie: "+strings.Repeat("c", maxHeadBytes)+"\r\n", ""): http.StatusRequestHeaderFieldsTooLarge,
	} {
		conn := f.connectFrom(1)
		reply, _ := f.exchange(conn, request+rawPost("", repeat(1)))
		rest, _ := io.ReadAll(conn)
		if reply.StatusCode != want || !reply.Close || len(rest) > 0 {
			t.Errorf("%.100q got %s, then %q", request, reply.Status, rest)
		}
	}
}

func TestARequestThatIsRepeatedIsTreatedAsItWasAtFirst(t *testing.T) {
	f := serve(t)
	conn := f.connectFrom(1)
	for _, request := range []string{
		rawPost("", repeat(1)), rawPost("", repeat(2)), rawPost("", repeat(10)), rawPost("", unanswered),
		rawPost("Origin: http://localhost\r\n", repeat(1)),
		rawPost("Origin: http://example.com\r\n", repeat(1)),
		strings.Replace(rawPost("", repeat(1)), "localhost", "example.com", 1),
		strings.Replace(rawPost("", repeat(1)), "POST /", "POST /other", 1),
	} {
		first, firstBody := f.exchange(conn, request)
		again, body := f.exchange(conn, request)
		first.Header.Del("Date")
		again.Header.Del("Date")
		if first.Status != again.Status || firstBody != body || !reflect.DeepEqual(first.Header, again.Header) {
			t.Errorf("%q got %s %v %s, and then %s %v %s", request, first.Status, first.Header, firstBody, again.Status, again.Header, body)
		}
	}

	// A body that is cut short is not a call, though what came of it would parse.
	padded := rawPost("", repeat(1)+"  ")
	f.exchange(conn, padded)
	_, _ = io.WriteString(conn, strings.TrimSpace(padded))
	_ = conn.(*net.TCPConn).CloseWrite()
	if rest, _ := io.ReadAll(conn); len(rest) > 0 {
		t.Errorf("a truncated request got %q", rest)
	}
}
