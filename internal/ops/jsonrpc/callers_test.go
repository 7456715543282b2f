package jsonrpc

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json/jsontext"
)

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

func TestUnreadRepliesHoldBoundedMemoryAndGiveWayToOthers(t *testing.T) {
	f := serve(t)
	huge := rawPost("", "["+strings.Repeat(repeat(1<<20)+",", 9)+repeat(1)+"]")
	for range 12 { // more than the whole budget
		_, _ = io.WriteString(f.connectFrom(2), huge)
	}
	f.await("the replies to pile up", func() bool { return f.server.Usage().Bytes > budgetBytes/4 })
	for _, host := range []byte{1, 2} {
		if _, reply := f.exchange(f.connectFrom(host), rawPost("", repeat(1000))); !strings.Contains(reply, "result") {
			t.Errorf("a small query from host %d got %.200s", host, reply)
		}
	}
	if _, reply := f.exchange(f.connectFrom(1), huge); strings.Contains(reply, "error") {
		t.Errorf("another host's large query got %.200s", reply)
	}
	if usage := f.server.Usage(); usage.Bytes > budgetBytes {
		t.Errorf("%+v", usage)
	}
}

func TestACallerThatHoldsHalfOfTheMemoryIsToldSoAndYieldsToOthers(t *testing.T) {
	f := serve(t)
	f.server.methods["work"] = Typed(func(ctx context.Context, p size) (any, error) {
		if err := Hold(ctx, p.N); err != nil {
			return nil, err
		}
		return Unmetered(func(ctx context.Context, _ jsontext.Value) (any, error) {
			select {
			case <-f.news:
			case <-ctx.Done():
			}
			return true, nil
		})(ctx, nil)
	})
	const nearlyHalf = 50_300_000
	greedy := f.dial()
	f.hear(greedy, call("sub", fmt.Sprintf(`{"n":%d}`, nearlyHalf)), `"result":1`)
	f.hear(greedy, call("sub", `{"n":1000000}`), "too much memory")
	f.hear(greedy, repeat(1<<20), "-32005")
	f.hear(greedy, call("unsub", `{"n":1}`), "true")

	// Work in progress, unlike a subscription, does not give way to the same address.
	if err := greedy.Write(t.Context(), websocket.MessageText, []byte(call("work", fmt.Sprintf(`{"n":%d}`, nearlyHalf)))); err != nil {
		t.Fatal(err)
	}
	f.await("the work to begin", func() bool { return f.server.Usage().Bytes > nearlyHalf-freeBytes })
	if _, reply := f.exchange(f.connectFrom(1), rawPost("", repeat(1<<20))); !strings.Contains(reply, "-32005") {
		t.Errorf("its large query got %.200s", reply)
	}
	if _, reply := f.exchange(f.connectFrom(2), rawPost("", repeat(1<<20))); !strings.Contains(reply, "result") {
		t.Errorf("another host's got %.200s", reply)
	}
	close(f.news)
	greedy.CloseNow()
	f.await("all memory to be given back", func() bool { return f.server.Usage().Bytes == 0 })
}

// parkAllOfAShare has ten subscribers of one address hold as much as that may, the first the least.
func (f fixture) parkAllOfAShare() (subscribers []*websocket.Conn) {
	for i := range 10 {
		ws := f.dial()
		f.hear(ws, call("sub", fmt.Sprintf(`{"n":%d}`, budgetBytes/20-10_000+i*1000)), `"result":1`)
		f.hear(ws, call("repeat", "null"), `"result"`) // by which the subscription has started
		subscribers = append(subscribers, ws)
	}
	return subscribers
}

func TestTheLargestSubscriberGivesWayToAQueryFromItsOwnAddressAndIsToldWhy(t *testing.T) {
	f := serve(t)
	subscribers := f.parkAllOfAShare()
	if _, reply := f.exchange(f.connectFrom(1), rawPost("", repeat(1<<20))); !strings.Contains(reply, "result") {
		t.Fatalf("a large query got %.200s", reply)
	}
	f.hearCutOff(subscribers[9], "others needed the memory")
	for _, ws := range subscribers[:9] {
		f.hear(ws, call("repeat", "null"), `"result"`)
	}
}

func TestSubscribersWithinAQuarterOfTheMemoryAreNotEvictedForIt(t *testing.T) {
	f := serve(t)
	modest := f.dial()
	f.hear(modest, call("sub", fmt.Sprintf(`{"n":%d}`, budgetBytes/5)), `"result":1`)
	f.hear(f.dial(), call("sub", fmt.Sprintf(`{"n":%d}`, budgetBytes/3)), "too much memory")
	f.hear(modest, call("repeat", "null"), `"result"`)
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

// waitForEver adds a method that holds n bytes and waits, and returns a count of those that wait.
func (f fixture) waitForEver() func() int {
	f.server.methods["wait"] = Typed(func(ctx context.Context, p size) (bool, error) {
		if err := Hold(ctx, p.N); err != nil {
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

// Each of the many holds less than the proxy does, so by that alone none would give way to it.
func TestStalledUploadsOfManyAddressesGiveWayToOneThatHoldsMore(t *testing.T) {
	f := serve(t)
	f.server.callers.mu.Lock()
	f.server.callers.maxBytes = 8 << 20
	f.server.callers.mu.Unlock()
	proxied := f.dial()
	f.hear(proxied, call("sub", `{"n":1000000}`), `"result":1`)
	upload := rawPost("", strings.Repeat(" ", 200_000))
	for host := range byte(30) {
		_, _ = io.WriteString(f.connectFrom(2+host), upload[:len(upload)-1])
	}
	f.await("the uploads to stall", func() bool { return f.server.Usage().Bytes > 6_400_000 })
	if _, reply := f.exchange(f.connectFrom(1), rawPost("", repeat(1<<20))); !strings.Contains(reply, "result") {
		t.Errorf("a large query got %.200s", reply)
	}
	f.hear(proxied, call("repeat", "null"), `"result"`)
}

// What the honest address holds most of is its query. Closing its subscriber would free next to nothing.
func TestAQueryDisplacesHoardersAndNotAModestSubscriberAtItsOwnAddress(t *testing.T) {
	f := serve(t)
	f.server.callers.mu.Lock()
	f.server.callers.maxBytes = 8 << 20
	f.server.callers.mu.Unlock()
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

// The connection may hold much for its subscriptions, and is closed for that as soon as it counts as stalled.
func TestASmallCallOnAWebSocketIsNotStalledAsSoonAsItBegins(t *testing.T) {
	for bytes, grace := range map[int]time.Duration{100: stalledAfter, 3000: 0} {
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
