package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"
)

// response is an http.ResponseWriter that keeps what a handler writes until it is sent. It is the framer of its body.
type response struct {
	conn      *conn
	in        *bufio.Reader
	status    int
	header    http.Header // nil until it is asked for
	isJSON    bool
	body      message
	outcome   outcome // of the calls so far
	headOnly  bool
	unchunked bool // its length is stated, or it ends with the connection, as in HTTP/1.0
	last      bool // on this connection
	hijacked  bool
}

func (w *response) Header() http.Header {
	if w.header == nil {
		w.header = http.Header{}
	}
	return w.header
}

func (w *response) WriteHeader(status int) { w.status = status }

func (w *response) Write(b []byte) (int, error) {
	if w.header["Content-Type"] == nil {
		w.Header().Set("Content-Type", http.DetectContentType(b))
	}
	if w.headOnly {
		return len(b), nil
	}
	return w.body.unsent.Write(b)
}

// Hijack sends the response so far, which is the upgrade to a WebSocket.
func (w *response) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	const controlFrameBytes = 256 // the library writes no others
	w.hijacked, w.last = true, false
	*w.body.unsent = bytes.Buffer{}
	if !w.send() {
		return nil, nil, errors.New("the upgrade could not be sent")
	}
	w.conn.restartDeadline(true)
	return w.conn, bufio.NewReadWriter(w.in, bufio.NewWriterSize(w.conn, controlFrameBytes)), nil
}

// send sends the rest, and reports whether the connection can take another request.
func (w *response) send() bool { return w.body.flush(w.conn.ctx, true) == nil && !w.last }

func (*response) claim(context.Context, *task) error { return nil }
func (*response) unclaim(*task)                      {}

func (w *response) offer(p part) (int, error) { return w.conn.offer(p) }

// openFrame states the length of a body that is one frame, and makes chunks of any other.
func (w *response) openFrame(b []byte, length int, first, last bool) []byte {
	if first {
		w.begin()
		if last {
			w.unchunked = true
			return w.appendHead(b, length)
		}
		b = w.appendHead(b, unknownLength)
	}
	if w.unchunked || length == 0 {
		return b
	}
	return append(strconv.AppendInt(b, int64(length), 16), "\r\n"...)
}

func (w *response) closeFrame(b []byte, length int, last bool) []byte {
	if length > 0 && !w.unchunked {
		b = append(b, "\r\n"...)
	}
	if last && !w.unchunked {
		b = append(b, "0\r\n\r\n"...)
	}
	return b
}

// begin settles what the head will say.
func (w *response) begin() {
	c := w.conn
	c.onDismissal(nil)
	c.restartDeadline(false)
	draining := c.server.draining.Load()
	if draining && c.proxied {
		c.server.proxyStays.Store(true)
	}
	if !w.hijacked && (c.interrupted.Load() || (draining && (!c.proxied || c.server.accepting.Err() != nil))) {
		w.last = true
	}
	// A balancer reads only the status. Some clients read no body unless that is 200.
	if c.proxied && w.outcome.belongsElsewhere() {
		w.status, w.outcome.sentElsewhere = http.StatusServiceUnavailable, true
	}
}

// refusal is the whole of a connection's last response.
func refusal(status int, why error) []byte {
	w := response{last: true, body: message{unsent: new(bytes.Buffer)}}
	w.fail(status, why)
	return w.whole()
}

// refusalOfEach is refusal for a request that has been read, so that each call's reply has its id.
func refusalOfEach(request []byte, status int, why error) []byte {
	w := response{status: status, isJSON: true, last: true, body: message{unsent: new(bytes.Buffer)}}
	refuseEach(w.body.unsent, request, why)
	return w.whole()
}

func (w *response) whole() []byte {
	return append(w.appendHead(nil, w.body.unsent.Len()), w.body.unsent.Bytes()...)
}

const unknownLength = -1

func (w *response) appendHead(b []byte, length int) []byte {
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(w.status), 10)
	b = append(append(b, ' '), http.StatusText(w.status)...)
	b = time.Now().UTC().AppendFormat(append(b, "\r\nDate: "...), http.TimeFormat)
	hasBody := w.status >= http.StatusOK && w.status != http.StatusNoContent && w.status != http.StatusNotModified
	if hasBody && !w.headOnly {
		delete(w.header, "Content-Length")
		if length != unknownLength {
			b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), int64(length), 10)
		} else if !w.unchunked {
			b = append(b, "\r\nTransfer-Encoding: chunked"...)
		}
	}
	if w.last {
		b = append(b, "\r\nConnection: close"...)
	}
	if w.status == http.StatusServiceUnavailable || w.status == http.StatusTooManyRequests {
		b = append(b, "\r\nRetry-After: 1"...)
	}
	if w.isJSON {
		b = append(b, "\r\nContent-Type: application/json"...)
	}
	b = append(b, "\r\n"...)
	if w.header != nil {
		rest := bytes.NewBuffer(b)
		_ = w.header.Write(rest) // a buffer takes everything
		b = rest.Bytes()
	}
	return append(b, "\r\n"...)
}
