package jsonrpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestUnreadRepliesHoldBoundedMemoryAndGiveWayToOthers(t *testing.T) {
	f := serveWith(t, Config{MemoryBytes: LeastMemoryBytes})
	size := f.server.memory.replies.size
	huge := rawPost("", "["+strings.Repeat(repeat(1<<20)+",", 9)+repeat(1)+"]")
	for range 12 { // more than the whole pool
		_, _ = io.WriteString(f.connectFrom(2), huge)
	}
	f.await("the replies to pile up", func() bool { return f.server.Usage().Bytes > size/2 })
	for _, host := range []byte{1, 2} {
		if _, reply := f.exchange(f.connectFrom(host), rawPost("", repeat(1000))); !strings.Contains(reply, "result") {
			t.Errorf("a small query from host %d got %.200s", host, reply)
		}
	}
	if _, reply := f.exchange(f.connectFrom(1), huge); strings.Contains(reply, "error") {
		t.Errorf("another host's large query got %.200s", reply)
	}
	if usage := f.server.Usage(); usage.Bytes > size {
		t.Errorf("%+v", usage)
	}
}

func TestACallerThatHoldsItsShareOfTheMemoryIsToldSoAndLeavesRoomForOthers(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	f := cramped(t)
	f.server.timeout = time.Second
	greedy := f.ask(1, "work", fmt.Sprintf(`{"n":%d}`, crampedBytes-crampedBytes/othersShare))
	f.await("the work to begin", func() bool { return f.server.Usage().Bytes > 0 })
	if _, reply := f.exchange(f.connectFrom(1), rawPost("", repeat(1<<20))); !strings.Contains(reply, "too much memory") {
		t.Errorf("its large query got %.200s", reply)
	}
	if _, reply := f.exchange(f.connectFrom(2), rawPost("", repeat(1<<20))); !strings.Contains(reply, "result") {
		t.Errorf("another host's got %.200s", reply)
	}
	close(f.news)
	if _, reply := f.exchange(greedy, ""); !strings.Contains(reply, "result") {
		t.Errorf("the work in progress got %.200s", reply)
	}
	f.await("all memory to be given back", func() bool { return f.server.Usage().Bytes == 0 })
}

// subscribeFrom has a new WebSocket keep some bytes.
func (f fixture) subscribeFrom(host byte, bytes int) *websocket.Conn {
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return f.connectFrom(host), nil }}
	ws, _, err := websocket.Dial(f.Context(), f.url, &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { ws.CloseNow() })
	f.hear(ws, call("sub", fmt.Sprintf(`{"n":%d}`, bytes)), `"result":1`)
	return ws
}

func TestSubscriptionsNeitherKeepAQueryFromMemoryNorAreClosedForIt(t *testing.T) {
	f := serve(t)
	hoarder := f.subscribeFrom(1, budgetBytes)
	if _, reply := f.exchange(f.connectFrom(1), rawPost("", repeat(1<<20))); !strings.Contains(reply, "result") {
		t.Fatalf("a large query got %.200s", reply)
	}
	f.subscribeFrom(1, FreeBytes)
	f.hear(hoarder, call("repeat", "null"), `"result"`)
}

func TestOfSubscribersOnlyOneThatHoldsMoreThanOthersMakesRoomForANewOneAndIsToldWhy(t *testing.T) {
	t.Parallel()
	f := serve(t)
	size := f.server.memory.subscriptions.size
	modest, hoarder := f.subscribeFrom(2, size/5), f.subscribeFrom(3, size*3/4)
	f.subscribeFrom(4, size/5)
	f.hearCutOff(hoarder, "others needed the memory")
	f.hear(modest, call("repeat", "null"), `"result"`)
}

// waitForEver adds a method that holds n bytes and waits, and returns a count of those that wait.
func (f fixture) waitForEver() func() int {
	f.server.methods["wait"] = Typed(func(ctx context.Context, p size) (bool, error) {
		if err := Reserve(ctx, p.N); err != nil {
			return false, err
		}
		return true, Wait(ctx, make(chan struct{}))
	})
	return func() int {
		f.server.scheduler.mu.Lock()
		defer f.server.scheduler.mu.Unlock()
		return len(f.server.scheduler.sleeping)
	}
}

func TestAWaitingRequestThatGivesWayIsToldWhy(t *testing.T) {
	f := serve(t)
	waiting, waiter := f.waitForEver(), f.connectFrom(1)
	_, _ = io.WriteString(waiter, rawPost("", call("wait", `{"n":50300000}`)))
	f.await("it to wait", func() bool { return waiting() == 1 })
	if _, reply := f.exchange(f.connectFrom(1), rawPost("", repeat(1<<20))); !strings.Contains(reply, "result") {
		t.Fatalf("a large query got %.200s", reply)
	}
	if reply, _ := io.ReadAll(waiter); !strings.Contains(string(reply), "others needed the memory") {
		t.Errorf("the waiter got %q", reply)
	}
}

func TestAWaitEndsWhenItsCallerHangsUpThoughNothingWakesIt(t *testing.T) {
	f := serve(t)
	waiting, waiter := f.waitForEver(), f.connectFrom(1)
	_, _ = io.WriteString(waiter, rawPost("", call("wait", `{"n":1000000}`)))
	f.await("it to wait", func() bool { return waiting() == 1 })
	waiter.Close()
	f.await("its memory to be given back", func() bool { return f.server.Usage().Bytes == 0 })
}

func TestStalledUploadsOfManyAddressesGiveWayToOneThatHoldsMore(t *testing.T) {
	f := serveWith(t, Config{MemoryBytes: LeastMemoryBytes})
	proxied := f.dial()
	f.hear(proxied, call("sub", `{"n":1000000}`), `"result":1`)
	upload := rawPost("", strings.Repeat(" ", 200_000))
	for host := range byte(30) {
		_, _ = io.WriteString(f.connectFrom(2+host), upload[:len(upload)-1])
	}
	f.await("the uploads to stall", func() bool { return f.server.Usage().Bytes > 8_400_000 })
	if _, reply := f.exchange(f.connectFrom(1), rawPost("", repeat(1<<20)+strings.Repeat(" ", 1<<20))); !strings.Contains(reply, "result") {
		t.Errorf("a large query got %.200s", reply)
	}
	f.hear(proxied, call("repeat", "null"), `"result"`)
}

// What the honest address holds most of is its query. Closing its subscriber would free next to nothing.
func TestAQueryDisplacesHoardersAndNotAModestSubscriberAtItsOwnAddress(t *testing.T) {
	f := serveWith(t, Config{MemoryBytes: LeastMemoryBytes})
	waiting, modest := f.waitForEver(), f.dial()
	f.hear(modest, call("sub", `{"n":20000}`), `"result":1`)
	for host := range 30 {
		_, _ = io.WriteString(f.connectFrom(byte(2+host)), rawPost("", call("wait", `{"n":270000}`)))
		f.await("it to wait", func() bool { return waiting() == host+1 })
	}
	if _, reply := f.exchange(f.connectFrom(1), rawPost("", repeat(1<<20))); !strings.Contains(reply, "result") {
		t.Errorf("a large query got %.200s", reply)
	}
	f.hear(modest, call("repeat", "null"), `"result"`)
}

func TestOrdinaryCallsAndWhatIsSentInPiecesNeedNoMemory(t *testing.T) {
	f := serve(t)
	for _, p := range []*pool{f.server.memory.requests, f.server.memory.subscriptions, f.server.memory.replies} {
		(&reservation{pool: p}).resize(p.size)
	}
	ws := f.dial()
	f.hear(ws, call("sub", `{"n":8000}`), `"result":1`)
	f.hear(ws, padded(2000), `"result"`)
	f.hear(ws, repeat(8000), `"result"`)
	f.hear(ws, "["+strings.Repeat(repeat(8000)+",", 10)+call("count", `{"n":500000}`)+"]", `,499999]}]`)
	f.news <- &numbers{count: 500_000}
	f.hear(ws, "", `,499999]}}`)
}

// The task waits for its caller for a tenth of stalledAfter at a time, in which some bytes cross.
func TestOnlyAReservationThatIsInTheWayAndMakesTooLittleProgressEnds(t *testing.T) {
	const reserved = 800_000
	for name, c := range map[string]struct {
		bytes        int
		wanted, ends bool
	}{
		"enough progress": {reserved / progressShare / 9, true, false},
		"too little":      {reserved / progressShare / 12, true, true},
		"none":            {0, true, true},
		"nobody waits":    {0, false, false},
	} {
		holder := bareConn(t)
		synctest.Test(t, func(*testing.T) {
			holder.task.reply.resize(reserved)
			if c.wanted {
				(&reservation{pool: holder.task.reply.pool}).ask(budgetBytes)
			}
			for range 100 {
				resume := holder.task.idle()
				time.Sleep(stalledAfter / 10)
				resume()
				holder.task.stall.moved += c.bytes + 1
			}
		})
		if ended := holder.ctx.Err() != nil; ended != c.ends {
			t.Errorf("%s: it has ended: %t", name, ended)
		}
	}
}
