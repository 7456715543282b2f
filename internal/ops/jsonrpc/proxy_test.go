package jsonrpc

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tessel-network/tessel/api"
)

// serveWith is serve with further settings, and a method that names the caller who is charged for it.
func serveWith(t *testing.T, cfg Config) fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return serveOn(t, listener, cfg)
}

func serveOn(t *testing.T, listener net.Listener, cfg Config) fixture {
	news := make(chan any)
	cfg.Methods, cfg.Workers, cfg.Timeout = testMethods(news), 1, time.Minute
	cfg.Methods["who"] = Typed(func(ctx context.Context, _ None) (string, error) {
		task := taskOf(ctx)
		if who := task.conn.caller; task.light.parent == &who.light && task.heavy.parent == &who.heavy {
			return who.prefix.String(), nil
		}
		return "another pays for its time", nil
	})
	server := Serve(listener, cfg)
	t.Cleanup(server.Close)
	return fixture{t, server, news, "http://" + listener.Addr().String()}
}

var trusted = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("10.0.0.0/8")}

func on(behalf string) string { return "X-Forwarded-For: " + behalf + "\r\n" }

func TestEachRequestOfATrustedProxyIsChargedToItsOwnClient(t *testing.T) {
	f := serveWith(t, Config{TrustedProxies: trusted})
	proxy, stranger := f.connectFrom(1), f.connectFrom(2)
	for headers, want := range map[string]string{
		"":                                   "127.0.0.1/32",
		on("192.0.2.1"):                      "192.0.2.1/32",
		on("192.0.2.66, 192.0.2.1"):          "192.0.2.1/32",
		on("192.0.2.66") + on("192.0.2.1"):   "192.0.2.1/32",
		on("192.0.2.66,192.0.2.1, 10.1.1.1"): "192.0.2.1/32",
		on("192.0.2.66, unknown"):            "127.0.0.1/32",
		on("192.0.2.1:555"):                  "192.0.2.1/32",
		on("::ffff:192.0.2.1"):               "192.0.2.1/32",
		on("[2001:db8::1]:555"):              "2001:db8::/64",
		"Forwarded: for=192.0.2.66\r\n":      "127.0.0.1/32",
	} {
		for range 2 { // the head is then known
			f.exchange(proxy, rawPost(on("192.0.2.99"), repeat(100_000)))
			if _, got := f.exchange(proxy, rawPost(headers, call("who", "null"))); !strings.Contains(got, want) {
				t.Errorf("%q got %s, want %s", headers, got, want)
			}
		}
		if _, got := f.exchange(stranger, rawPost(headers, call("who", "null"))); !strings.Contains(got, "127.0.0.2/32") {
			t.Errorf("a stranger's %q got %s", headers, got)
		}
	}
	proxy.Close()
	stranger.Close()
	f.await("every caller to be forgotten", func() bool {
		f.server.callers.mu.Lock()
		defer f.server.callers.mu.Unlock()
		return len(f.server.callers.callers) == 0 && f.server.memory.usedBytes() == 0
	})
}

func TestOnlyABalancerIsToldByStatusToAskAnotherNodeAndNeverToRepeatAnAct(t *testing.T) {
	f := serveWith(t, Config{TrustedProxies: trusted, Unrepeatable: []string{"who"}})
	refuse := call("refuse", "null")
	for _, c := range []struct {
		host          byte
		headers, body string
		want          int
	}{
		{2, "", refuse, 200},
		{2, on("192.0.2.1"), refuse, 503},
		{1, "", refuse, 503},
		{1, "", "[" + repeat(1) + "," + refuse + "]", 503},
		{1, "", "[" + call("who", "null") + "," + refuse + "]", 200},
	} {
		if reply, body := f.exchange(f.connectFrom(c.host), rawPost(c.headers, c.body)); reply.StatusCode != c.want || !strings.Contains(body, "-32001") {
			t.Errorf("%+v got %s: %s", c, reply.Status, body)
		}
	}
	if reply, _ := f.exchange(f.connectFrom(1), rawPost("", call("break", "null"))); reply.StatusCode != 200 {
		t.Errorf("another error got %s", reply.Status)
	}
}

func TestANodeThatIsNotLiveTakesNoWebSocketFromABalancer(t *testing.T) {
	f := serveWith(t, Config{Unavailable: func() error { return api.ErrNotLive }})
	_, reply, err := websocket.Dial(t.Context(), f.url, &websocket.DialOptions{HTTPHeader: http.Header{forwardedFor: {"192.0.2.1"}}})
	if err == nil || reply.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("it got %v, %v", reply, err)
	}
	f.hear(f.dial(), call("sub", "null"), `"result":1`)
}

func TestADrainingServerAnswersAndSendsAwayAllButProxies(t *testing.T) {
	f := serveWith(t, Config{TrustedProxies: trusted})
	f.server.Drain()
	for host, closes := range map[byte]bool{1: false, 2: true} {
		if reply, body := f.exchange(f.connectFrom(host), rawPost("", repeat(1))); reply.Close != closes || !strings.Contains(body, "result") {
			t.Errorf("host %d got %+v: %s", host, reply, body)
		}
	}
}

func TestAfterADrainAProxysConnectionOutlastsTheListenerAndEndsWithAReply(t *testing.T) {
	f := serveWith(t, Config{TrustedProxies: trusted})
	f.server.proxyGrace = time.Hour
	f.server.Drain()
	conn := f.connectFrom(1)
	f.exchange(conn, rawPost("", repeat(1)))
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		f.server.Close()
	}()
	<-f.server.accepting.Done()
	select {
	case <-closed:
		t.Fatal("the server hung up on a proxy, which may have been writing a request")
	case <-time.After(100 * time.Millisecond):
	}
	if reply, body := f.exchange(conn, rawPost("", repeat(1))); !reply.Close || !strings.Contains(body, "result") {
		t.Fatalf("the proxy got %+v: %s", reply, body)
	}
	<-closed
}
