package jsonrpc

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"
)

// net/http parses requests and routes them, but http.Server is not used. It reads
// ahead on a second goroutine and blocks in places that we cannot see, so its work
// could not be metered, and it cost as much as the rest of a query.

// serveHTTP answers a connection's requests, one at a time.
func (s *Server) serveHTTP(c *conn) {
	in := bufio.NewReaderSize(c, maxHeadBytes)
	for timeout := transferTimeout; s.serveRequest(c, in, timeout); timeout = idleTimeout {
		if c.task.endMessage(c.ctx) != nil {
			return
		}
		c.asked.Store(in.Buffered() > 0)
		c.onDismissal(refuseRequest)
	}
}

// serveRequest reports whether the connection can take another.
func (s *Server) serveRequest(c *conn, in *bufio.Reader, timeout time.Duration) bool {
	if in.Buffered() > 0 { // a caller that pipelines is after throughput, and can wait
		c.task.demote()
	}
	head, err := awaitHead(c, in, timeout)
	w := &response{conn: c, in: in, body: borrow(), status: http.StatusOK, last: true}
	defer giveBack(w.body)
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
	body, bodyBytes := new(bytes.Buffer), head.bodyBytes
	err := s.readMessage(w.conn, io.LimitReader(w.in, int64(bodyBytes)), bodyBytes, 0, body)
	if err != nil || body.Len() < bodyBytes {
		return w.refuse(err)
	}
	w.last, w.conn.forwarded = false, false
	w.conn.task.beginMessage()
	s.serveCall(w, body.Bytes())
	return w.send()
}

// serveUnknown parses and serves a request whose head is in the buffer.
func (s *Server) serveUnknown(w *response, head []byte) bool {
	c, headBytes := w.conn, len(head)
	kept := ""
	if headBytes <= maxKeptHeadBytes {
		kept = string(head)
	}
	hasLength := namesLength(head)
	r, err := http.ReadRequest(w.in)
	if err != nil || !wellFormed(r) {
		http.Error(w, "this is not a valid HTTP/1 request", http.StatusBadRequest)
		return w.send()
	}
	w.headOnly = r.Method == http.MethodHead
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

	body := new(bytes.Buffer)
	err = s.readBody(c, r, headBytes, body)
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
		s.route(w, r, body.Bytes())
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
	return w.write()
}

func (w *response) fail(status int, err error) {
	w.status, w.isJSON = status, true
	writeReply(w.body, nil, nil, err)
}

var refusalStatus = map[error]int{
	errTooLarge:    http.StatusRequestEntityTooLarge,
	errNoMemory:    http.StatusTooManyRequests,
	errMemoryTaken: http.StatusTooManyRequests,
	errFull:        http.StatusServiceUnavailable,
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

func (s *Server) readBody(c *conn, r *http.Request, headBytes int, into *bytes.Buffer) error {
	if r.ContentLength > int64(s.requestBytes) {
		return errTooLarge
	}
	for _, values := range r.Header {
		headBytes += len(values) * parsedHeaderBytes
	}
	headBytes += len(r.Trailer) * parsedHeaderBytes
	err := c.task.resize(&c.task.held, headBytes)
	if err != nil || r.ContentLength == 0 {
		return err
	}
	if r.ProtoAtLeast(1, 1) && httpguts.HeaderValuesContainsToken(r.Header["Expect"], "100-continue") {
		_, _ = io.WriteString(c, "HTTP/1.1 100 Continue\r\n\r\n") // the read will fail too
	}
	err = s.readMessage(c, r.Body, int(r.ContentLength), 0, into)
	r.Trailer = nil
	return err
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
		err := c.task.holdReply(w.body.Len())
		if err != nil {
			w.body.Reset()
			clear(w.header)
			http.Error(w, err.Error(), http.StatusTooManyRequests)
		}
	}
}

func (s *Server) serveCall(w *response, call []byte) {
	w.isJSON = true
	// A balancer reads only the status. Some clients read no body unless that is 200.
	if s.answer(w.conn.ctx, w.body, call).belongsElsewhere() && w.conn.proxied {
		w.status = http.StatusServiceUnavailable
	}
	if w.body.Len() > 0 {
		w.body.WriteByte('\n')
	}
}

// refuseRequest answers in place of a request that is on its way or at work. A connection that
// is idle between two is closed without a word, as its client expects.
func refuseRequest(c *conn, why error) {
	if c.acting {
		w := &response{conn: c, body: new(bytes.Buffer), last: true}
		w.fail(http.StatusOK, errMayHaveActed) // which no balancer retries
		w.write()
		return
	}
	if why == errFull && c.server.late.putOff(c) {
		return
	}
	// To close with input unread would reset the connection.
	if c.receiveNow(make([]byte, maxHeadBytes), 0) > 0 || c.asked.Load() || c.taken.Load() == 0 {
		w := &response{conn: c, body: new(bytes.Buffer), last: true}
		w.fail(cmp.Or(refusalStatus[why], http.StatusTooManyRequests), why)
		w.write()
	}
}

// response is an http.ResponseWriter that keeps the whole reply until it is sent.
type response struct {
	conn     *conn
	in       *bufio.Reader
	status   int
	header   http.Header // nil until it is asked for
	isJSON   bool
	body     *bytes.Buffer
	headOnly bool
	last     bool // on this connection
	hijacked bool
}

func (w *response) Header() http.Header {
	if w.header == nil {
		w.header = http.Header{}
	}
	return w.header
}

func (w *response) WriteHeader(status int)      { w.status = status }
func (w *response) Write(b []byte) (int, error) { return w.body.Write(b) }

// Hijack sends the response so far, which is the upgrade to a WebSocket.
func (w *response) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	w.hijacked, w.last = true, false
	*w.body = bytes.Buffer{}
	if !w.send() {
		return nil, nil, errors.New("the upgrade could not be sent")
	}
	return w.conn, bufio.NewReadWriter(w.in, bufio.NewWriter(w.conn)), nil
}

// send reports whether the connection can take another request.
func (w *response) send() bool {
	c := w.conn
	c.onDismissal(nil)
	if !w.hijacked && (c.interrupted.Load() || (c.server.draining.Load() && !c.proxied)) {
		w.last = true
	}
	return w.write()
}

func (w *response) write() bool {
	out := borrow()
	defer giveBack(out)
	w.writeHead(out)
	body := w.body.Bytes()
	if w.headOnly {
		body = nil
	}
	if len(body) <= freeBytes { // one system call is worth the copy
		out.Write(body)
		body = nil
	}
	_, err := w.conn.Write(out.Bytes())
	if err == nil && len(body) > 0 {
		_, err = w.conn.Write(body)
	}
	return err == nil && !w.last
}

func (w *response) writeHead(out *bytes.Buffer) {
	head := strconv.AppendInt(append(out.AvailableBuffer(), "HTTP/1.1 "...), int64(w.status), 10)
	head = append(append(head, ' '), http.StatusText(w.status)...)
	head = time.Now().UTC().AppendFormat(append(head, "\r\nDate: "...), http.TimeFormat)
	hasBody := w.status >= http.StatusOK && w.status != http.StatusNoContent && w.status != http.StatusNotModified
	if hasBody && !w.headOnly {
		delete(w.header, "Content-Length")
		head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), int64(w.body.Len()), 10)
	}
	if w.last {
		head = append(head, "\r\nConnection: close"...)
	}
	if w.status == http.StatusServiceUnavailable || w.status == http.StatusTooManyRequests {
		head = append(head, "\r\nRetry-After: 1"...)
	}
	if w.isJSON {
		head = append(head, "\r\nContent-Type: application/json"...)
	} else if w.body.Len() > 0 && w.header["Content-Type"] == nil {
		w.Header().Set("Content-Type", http.DetectContentType(w.body.Bytes()))
	}
	out.Write(append(head, "\r\n"...))
	if w.header != nil {
		_ = w.header.Write(out) // a buffer takes everything
	}
	out.WriteString("\r\n")
}
