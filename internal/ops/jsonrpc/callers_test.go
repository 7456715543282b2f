package jsonrpc

import (
	"io"
	"strings"
	"testing"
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
	greedy := f.dial()
	const nearlyHalf = `{"n":50300000}`
	f.hear(greedy, call("sub", nearlyHalf), `"result":1`)
	f.hear(greedy, call("sub", `{"n":1000000}`), "too much memory")
	if _, reply := f.exchange(f.connectFrom(1), rawPost("", repeat(1<<20))); !strings.Contains(reply, "-32005") {
		t.Errorf("its large query got %.200s", reply)
	}
	if _, reply := f.exchange(f.connectFrom(2), rawPost("", repeat(1<<20))); !strings.Contains(reply, "result") {
		t.Errorf("another host's got %.200s", reply)
	}
	greedy.CloseNow()
	f.await("all memory to be given back", func() bool { return f.server.Usage().Bytes == 0 })
}
