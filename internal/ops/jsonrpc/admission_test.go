package jsonrpc

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	testDescriptors = 64
	testPlaces      = testDescriptors - testDescriptors/candidateShare
)

func serveFew(t *testing.T) fixture {
	return serveWith(t, Config{Connections: testDescriptors, RefuseExcess: true, TrustedProxies: trusted})
}

// occupy takes every place with connections that count as being in use, however slow the machine.
func (f fixture) occupy(host byte, headers string) (conns []net.Conn) {
	for range testPlaces {
		conns = append(conns, f.connectFrom(host))
		f.exchange(conns[len(conns)-1], rawPost(headers, repeat(1)))
	}
	f.lastActive(time.Hour)
	return conns
}

func (f fixture) lastActive(fromNow time.Duration) {
	var all []*conn
	f.server.callers.each(func(c *conn) { all = append(all, c) })
	for _, c := range all {
		c.mu.Lock() // its last Write has ended
		c.activeAt.Store(time.Now().Add(fromNow).UnixNano())
		c.mu.Unlock()
	}
}

func (f fixture) expectStatus(conn net.Conn, headers string, want int) {
	f.Helper()
	reply, body := f.exchange(conn, rawPost(headers, repeat(1)))
	clear := reply.Close && reply.Header.Get("Retry-After") != "" && strings.Contains(body, "-32005")
	if reply.StatusCode != want || clear != (want != http.StatusOK) {
		f.Fatalf("got %s %v %s, want %d", reply.Status, reply.Header, body, want)
	}
}

func TestExcessConnectionsAreRefusedClearlyAndThoseInUseAreKept(t *testing.T) {
	f := serveFew(t)
	kept := f.occupy(2, "")
	var excess []net.Conn
	for range 50 { // far more at once than there are spare places
		excess = append(excess, f.connectFrom(2))
	}
	for _, conn := range excess {
		f.expectStatus(conn, "", http.StatusServiceUnavailable)
		conn.Close()
	}
	for _, conn := range kept {
		f.expectStatus(conn, "", http.StatusOK)
	}
	f.await("the count", func() bool { return f.server.Usage() == Usage{Connections: testPlaces, Refused: 50} })
}

func TestACallerThatHasEveryConnectionKeepsNoOtherOut(t *testing.T) {
	f := serveFew(t)
	f.occupy(1, on("192.0.2.66"))
	f.expectStatus(f.connectFrom(1), on("192.0.2.66"), http.StatusServiceUnavailable)
	f.expectStatus(f.connectFrom(1), on("192.0.2.1"), http.StatusOK)
	f.expectStatus(f.connectFrom(3), "", http.StatusOK)
}

func TestIdleAndSilentConnectionsGiveWayToTheirOwnAddress(t *testing.T) {
	f := serveFew(t)
	for range 2 * testPlaces {
		f.connectFrom(2)
	}
	f.expectStatus(f.connectFrom(2), "", http.StatusOK)

	f = serveFew(t)
	f.occupy(2, "")
	f.lastActive(-stalledAfter)
	f.expectStatus(f.connectFrom(2), "", http.StatusOK)
}

func TestExcessSubscribersAreRefusedButShutOutNoPlainCall(t *testing.T) {
	f := serveFew(t)
	for range testPlaces {
		f.hear(f.dial(), call("sub", "null"), `"result":1`)
	}
	f.lastActive(-time.Hour)
	_, reply, err := websocket.Dial(t.Context(), f.url, nil)
	if err == nil || reply.StatusCode != http.StatusServiceUnavailable || f.server.Usage().Evicted > 0 {
		t.Errorf("one more got %v, %v", reply, err)
	}
	f.expectStatus(f.connectFrom(1), "", http.StatusOK)
}

func TestPlainCallsGetTheirShareOfThePlacesFromSubscribers(t *testing.T) {
	f := serveWith(t, Config{Connections: 80, RefuseExcess: true})
	places := f.server.callers.maxConnections
	for range places {
		f.hear(f.dial(), call("sub", "null"), `"result":1`)
	}
	for range places / 8 { // each stays connected
		f.expectStatus(f.connectFrom(1), "", http.StatusOK)
	}
}

func TestIdleConnectionsDoNotUseUpThePlainCallsShare(t *testing.T) {
	f := serveFew(t)
	for range testPlaces {
		f.hear(f.dial(), call("sub", "null"), `"result":1`)
	}
	for range testPlaces {
		f.lastActive(-time.Hour)
		f.expectStatus(f.connectFrom(1), "", http.StatusOK)
	}
}

func TestARequestWhoseConnectionIsDisplacedIsToldSo(t *testing.T) {
	f := serveWith(t, Config{Connections: 1})
	conn := f.connectFrom(2)
	f.exchange(conn, rawPost("", repeat(1)))
	_, _ = io.WriteString(conn, postLine+"Host: localhost\r\nContent-Length: 100000\r\n\r\n"+strings.Repeat(" ", 50_000))
	f.await("the request", func() bool { return f.server.Usage().Bytes > 0 })
	f.connectFrom(3)
	if reply, body := f.exchange(conn, ""); reply.StatusCode != http.StatusTooManyRequests || !strings.Contains(body, "to make room") {
		t.Errorf("it got %s: %s", reply.Status, body)
	}
}

func TestClientsThatComeStraightBackAreRefusedLateButAsClearly(t *testing.T) {
	testmark.Slow(t)
	f := serveFew(t)
	f.server.callers.mu.Lock() // which each new connection takes first
	f.server.late.prompt = tokenbucket.NewLimiter(1e-3, 1)
	f.server.late.prompt.Allow(1)
	f.server.callers.mu.Unlock()
	const room = 20
	f.server.late.room.Store(room)
	f.occupy(2, "")
	began := time.Now()
	var excess []net.Conn
	for range 2 * room {
		excess = append(excess, f.connectFrom(2))
	}
	for _, conn := range excess {
		f.expectStatus(conn, "", http.StatusServiceUnavailable)
	}
	if took := time.Since(began); took < refusalDelay {
		t.Errorf("all were refused in %s", took)
	}
	f.await("the descriptors to be given back", func() bool { return f.server.late.room.Load() == room })
}

func TestIdleConnectionsMakeRoomForANewCallerAndNeverDisplaceAModestOne(t *testing.T) {
	const room = 50
	f := serve(t)
	f.server.callers.mu.Lock()
	f.server.callers.maxConnections = room
	f.server.callers.mu.Unlock()
	oldest := f.connectFrom(1)
	for range 4 * room {
		f.connectFrom(2)
	}
	f.exchange(f.connectFrom(2), rawPost("", repeat(1)))
	f.exchange(oldest, rawPost("", repeat(1)))
	if usage := f.server.Usage(); usage.Connections > room {
		t.Errorf("%+v", usage)
	}
}

func TestASubscriberThatANewConnectionDisplacesIsToldWhy(t *testing.T) {
	f := serve(t)
	f.server.callers.mu.Lock()
	f.server.callers.maxConnections = 1
	f.server.callers.mu.Unlock()
	ws := f.dial()
	f.hear(ws, call("sub", "null"), `"result":1`)
	f.news <- "started"
	f.hear(ws, "", "started")
	f.connectFrom(2)
	f.hearCutOff(ws, "room for a new one")
}

func TestRequestsWhoseBodiesHaveNotComeGiveWayAtOnceToTheirOwnAddress(t *testing.T) {
	f := serveFew(t)
	for _, conn := range f.occupy(2, "") {
		_, _ = io.WriteString(conn, strings.TrimSuffix(rawPost("", "x"), "x"))
	}
	f.await("the requests", func() bool {
		all := true
		f.server.callers.each(func(c *conn) { all = all && c.uploadAt.Load() != 0 })
		return all
	})
	f.lastActive(time.Hour)
	f.expectStatus(f.connectFrom(2), "", http.StatusOK)
}

// A WebSocket has no deadline for reading, so only a newcomer can take such a place back.
func TestSubscribersThatNeverReadGiveWayToNewOnesFromTheirOwnAddress(t *testing.T) {
	testmark.Slow(t)
	f := serveFew(t)
	f.server.methods["large"] = Typed(func(ctx context.Context, _ None) (uint64, error) {
		return Subscribe(ctx, "news", 0, func(context.Context) (any, error) { return &numbers{count: 1 << 20}, nil })
	})
	for range testPlaces {
		f.hear(f.dial(), call("large", "null"), `"result":1`)
	}
	var unread []*conn
	f.server.callers.each(func(c *conn) { unread = append(unread, c) })
	for range testPlaces / 8 { // few enough that every sample has an unread one
		f.await("all to stall", func() bool {
			return !slices.ContainsFunc(unread, func(c *conn) bool { return c.ctx.Err() == nil && !c.stalled(time.Now()) })
		})
		f.hear(f.dial(), call("sub", "null"), `"result":1`)
	}
}

// A stalled connection gives way to any newcomer, and its subscriptions end with it.
func TestASmallCallOnAWebSocketIsNotStalledAsSoonAsItBegins(t *testing.T) {
	testmark.Slow(t)
	for bytes, grace := range map[int]time.Duration{100: stalledAfter, smallRequestBytes + 2: 0} {
		f := serve(t)
		ws := f.dial()
		f.hear(ws, call("sub", `{"n":1000000}`), `"result":1`)
		var c *conn
		f.server.callers.each(func(only *conn) { c = only })
		began := time.Now()
		message, err := ws.Writer(t.Context(), websocket.MessageText)
		if err == nil {
			_, err = io.WriteString(message, strings.Repeat(" ", bytes))
		}
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = ws.Ping(t.Context()) }() // which sends what is buffered, and is never answered
		f.await("the unfinished call to stall", func() bool { return c.stalled(time.Now()) })
		if early := c.stalled(began.Add(stalledAfter - 1)); grace > 0 && early {
			t.Errorf("a call of %d bytes had no grace", bytes)
		}
		if grace == 0 {
			f.await("a large call to lose its grace", func() bool { return c.stalled(began) })
		}
	}
}

func TestACandidateThatHasLostItsPlaceIsNotAdmitted(t *testing.T) {
	f := serveFew(t)
	f.occupy(2, "")
	defer f.connectFrom(2).Close()
	f.await("the candidate", func() bool { return f.server.Usage().Connections > testPlaces })
	f.server.callers.mu.Lock()
	candidate := f.server.callers.candidates[0]
	f.server.callers.evict(candidate)
	f.server.callers.mu.Unlock()
	if f.server.callers.admit(candidate, false) {
		t.Error("it was admitted between its eviction and its closing")
	}
}
