package jsonrpc

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"net/http"
	"time"

	"golang.org/x/net/http/httpguts"
)

// net/http parses requests and routes them, but http.Server is not used. It reads
// ahead on a second goroutine and blocks in places that we cannot see, so its work
// could not be metered, and it cost as much as the rest of a query.

// serveHTTP answers a connection's requests, one at a time.
func (s *Server) serveHTTP(c *conn) {
	in, w := bufio.NewReaderSize(c, maxHeadBytes), new(response)
	for timeout := transferTimeout; s.serveRequest(c, in, w, timeout); timeout = idleTimeout {
		if c.task.endMessage(c.ctx) != nil {
			return
		}
		c.asked.Store(in.Buffered() > 0)
		c.onDismissal(refuseRequest)
	}
}

// serveRequest reports whether the connection can take another.
func (s *Server) serveRequest(c *conn, in *bufio.Reader, w *response, timeout time.Duration) bool {
	if in.Buffered() > 0 { // a caller that pipelines is after throughput, and can wait
		c.task.demote()
	}
	head, err := awaitHead(c, in, timeout)
	*w = response{conn: c, in: in, status: http.StatusOK, last: true}
	w.body = message{task: &c.task, to: w, unsent: borrow()}
	defer func() {
		c.setAnswering(nil)
		giveBack(w.body.unsent)
		*w = response{}
	}()
	if err == bufio.ErrBufferFull || err == errTooLarge {
		http.Error(w, "the request's headers are too long", http.StatusRequestHeaderFieldsTooLarge)
		return w.send()
	}
	if err != nil {
		return false
	}
	if known, ok := c.heads.find(head); ok {
		_, _ = in.Discard(len(head)) // it is all in the buffer
		return s.serveKnown(w, known)
	}
	return s.serveUnknown(w, head)
}

// serveKnown finishes a request whose head has been read, and is one of the connection's knownHeads.
func (s *Server) serveKnown(w *response, head knownHead) bool {
	w.conn.receiveFrom(head.from, false) // it was admitted when the head was learnt
	body, err := s.readKnown(w.conn, w.in, head.bodyBytes)
	if err != nil || len(body) < head.bodyBytes {
		return w.refuse(err)
	}
	w.last, w.conn.forwarded = false, false
	w.conn.task.beginMessage()
	s.serveCall(w, body)
	return w.send()
}

// readKnown leaves a small body that came with its head in the connection's buffer.
func (s *Server) readKnown(c *conn, in *bufio.Reader, size int) ([]byte, error) {
	if size > min(in.Buffered(), smallRequestBytes) {
		return s.readMessage(c, io.LimitReader(in, int64(size)), size, longAgo)
	}
	body, _ := in.Peek(size)
	_, _ = in.Discard(size) // it is all in the buffer
	return body, c.task.reserveToDecode(body, 0)
}

// serveUnknown parses and serves a request whose head is in the buffer.
func (s *Server) serveUnknown(w *response, head []byte) bool {
	c, kept := w.conn, ""
	if len(head) <= maxKeptHeadBytes {
		kept = string(head)
	}
	hasLength := namesLength(head)
	r, err := http.ReadRequest(w.in)
	if err != nil || !wellFormed(r) {
		http.Error(w, "this is not a valid HTTP/1 request", http.StatusBadRequest)
		return w.send()
	}
	w.headOnly, w.unchunked = r.Method == http.MethodHead, !r.ProtoAtLeast(1, 1)
	s.origins.share(w, r)
	from := s.callers.proxies.senderOf(addressOf(c.RemoteAddr()), r.Header)
	if !c.receiveFrom(from, isUpgrade(r)) {
		// A late refusal has no header for a browser, and cannot take in a large body.
		plain := w.header == nil && r.ContentLength >= 0 && r.ContentLength <= maxHeadBytes
		if plain && s.late.putOff(c) {
			c.abort()
			return false
		}
		return w.refuse(errFull)
	}

	body, err := s.readBody(c, r)
	if err != nil {
		return w.refuse(err)
	}
	// A proxy may have gone by the other of two lengths (RFC 9112, section 6.1).
	w.last = isLast(r) || (hasLength && r.TransferEncoding != nil)
	c.forwarded = isForwarded(r)
	c.task.beginMessage()
	if s.origins.admit(w, r) {
		if kept != "" {
			c.heads.learn(kept, r, from)
		}
		s.route(w, r, body)
	}
	return !w.hijacked && w.send()
}

// namesLength reports whether a head has a Content-Length, which http.ReadRequest drops if the body is chunked.
func namesLength(head []byte) bool {
	const name = "Content-Length:"
	for line := range bytes.Lines(head) {
		if bytes.EqualFold(line[:min(len(line), len(name))], []byte(name)) {
			return true
		}
	}
	return false
}

// refuse answers a request whose body has not been read, if the error is one to tell the
// caller of. Like send, it reports whether the connection can take another request.
func (w *response) refuse(err error) bool {
	status, refused := refusalStatus[err]
	if !refused {
		return false
	}
	w.fail(status, err)
	// Such a connection is the likeliest to be displaced, which must not come between the two steps.
	c := w.conn
	c.farewellMu.Lock()
	defer c.farewellMu.Unlock()
	c.farewell = nil
	_, _ = c.Write(w.whole()) // the connection ends either way
	return false
}

func (w *response) fail(status int, err error) {
	w.status, w.isJSON = status, true
	writeError(w.body.unsent, nil, err)
}

var refusalStatus = map[error]int{
	errTooLarge:    http.StatusRequestEntityTooLarge,
	errNoMemory:    http.StatusTooManyRequests,
	errMemoryTaken: http.StatusTooManyRequests,
	errFull:        http.StatusServiceUnavailable,
	errStopping:    http.StatusServiceUnavailable,
}

// awaitHead returns a request's line and headers once they are all in the buffer, so that
// nothing is parsed, and so multiplied in memory, for a caller that then stalls. They
// are valid until the next read.
func awaitHead(c *conn, in *bufio.Reader, timeout time.Duration) ([]byte, error) {
	c.expectWithin(timeout)
	for size, lines := 0, 0; lines <= maxHeaders; {
		held, _ := in.Peek(in.Buffered())
		line, _, whole := bytes.Cut(held[size:], []byte("\n"))
		if !whole {
			_, err := in.Peek(len(held) + 1)
			if err != nil {
				return nil, err
			}
			continue
		}
		size += len(line) + 1
		lines++
		switch {
		case len(line) > 0 && string(line) != "\r":
		case size > len(line)+1:
			return held[:size], nil
		default: // some clients end a body with an empty line (RFC 9112, section 2.2)
			_, _ = in.Discard(size) // it is all in the buffer
			size = 0
		}
	}
	return nil, errTooLarge
}

// wellFormed makes the checks that http.Server adds to http.ReadRequest. A proxy that
// read an odd header differently from us could be made to smuggle a request.
func wellFormed(r *http.Request) bool {
	for name := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return false
		}
	}
	if r.ProtoAtLeast(1, 1) && r.Host == "" {
		return false
	}
	return r.ProtoMajor == 1 && httpguts.ValidHostHeader(r.Host)
}

func (s *Server) readBody(c *conn, r *http.Request) ([]byte, error) {
	if r.ContentLength > int64(s.requestBytes) {
		return nil, errTooLarge
	}
	if r.ContentLength == 0 {
		return nil, nil
	}
	if r.ProtoAtLeast(1, 1) && httpguts.HeaderValuesContainsToken(r.Header["Expect"], "100-continue") {
		_, _ = io.WriteString(c, "HTTP/1.1 100 Continue\r\n\r\n") // the read will fail too
	}
	r.Trailer = nil // thousands may be announced, and then sent
	defer func() { r.Trailer = nil }()
	return s.readMessage(c, r.Body, int(r.ContentLength), longAgo)
}

func (s *Server) route(w *response, r *http.Request, body []byte) {
	c := w.conn
	switch {
	case isCall(r):
		s.serveCall(w, body)
	case isUpgrade(r):
		s.serveWebSocket(w, r)
	default:
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		s.routes.ServeHTTP(w, r.WithContext(c.ctx))
		if !Resize(c.ctx, w.body.unsent.Len()) {
			*w.body.unsent = bytes.Buffer{}
			clear(w.header)
			http.Error(w, errMemoryTaken.Error(), http.StatusTooManyRequests)
		}
	}
}

func (s *Server) serveCall(w *response, call []byte) {
	w.isJSON, w.body.calls = true, w.conn.calls
	w.conn.setAnswering(call)
	s.answer(w.conn.ctx, &w.body, call, &w.outcome)
	if w.body.length() > 0 {
		w.body.unsent.WriteByte('\n')
	}
}

// refuseRequest answers in place of a request that is on its way or at work. A connection that
// is idle between two is closed without a word, as its client expects.
func refuseRequest(c *conn, why error) {
	if c.acting {
		_, _ = c.Write(refusalOfEach(c.answering, http.StatusOK, errMayHaveActed)) // which no balancer retries
		return
	}
	if why == errStopping && c.answering != nil {
		status := http.StatusOK
		if c.proxied {
			status = http.StatusServiceUnavailable
		}
		_, _ = c.Write(refusalOfEach(c.answering, status, why)) // the connection ends either way
		return
	}
	if why == errFull && c.server.late.putOff(c) {
		return
	}
	// To close with input unread would reset the connection.
	if c.receiveNow(make([]byte, maxHeadBytes), 0) > 0 || c.asked.Load() || !c.answered.Load() {
		_, _ = c.Write(refusal(cmp.Or(refusalStatus[why], http.StatusTooManyRequests), why)) // the connection ends either way
	}
}
