package rpc_test

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

// Each connection has buffers and stacks, which no budget counted (B930).
func TestACrowdOfSubscribersFitsInASmallNode(t *testing.T) {
	testmark.Slow(t)
	// The connections have 20 MiB, and their calls 24 more. These calls need none of that.
	const callers, bound = 1500, 44 << 20
	r := start(t, func(c *node.Config) { c.MemoryBytes = 32 << 20 })
	r.step(1)
	before := liveBytes()
	for range callers {
		r.subscribeAndStall()
	}
	held := liveBytes() - before
	for deadline := time.Now().Add(5 * time.Second); held > bound && time.Now().Before(deadline); {
		held = liveBytes() - before // those that were displaced may not have ended yet
	}
	t.Logf("%d callers hold %d KiB", callers, held>>10)
	if held > bound {
		t.Errorf("the bound is %d KiB", bound>>10)
	}
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

// subscribeAndStall opens a WebSocket, subscribes, and then leaves a call unfinished.
func (r *rig) subscribeAndStall() {
	at, err := url.Parse(r.node.RPCURL())
	r.check(err)
	conn, err := net.Dial("tcp", at.Host)
	r.check(err)
	r.Cleanup(func() { conn.Close() })
	write := func(promised int, text string) {
		head := binary.BigEndian.AppendUint16([]byte{0x81, 0xfe}, uint16(promised))
		_, err := fmt.Fprintf(conn, "%s\x00\x00\x00\x00%s", head, text)
		r.check(err)
	}
	_, err = fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n",
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	r.check(err)
	in := bufio.NewReader(conn)
	_, err = http.ReadResponse(in, nil)
	r.check(err)
	write(128, fmt.Sprintf("%-128s", `{"jsonrpc":"2.0","id":1,"method":"tessel_subscribe","params":{"topic":"changes","keys":["0x01"]}}`))
	reply, err := in.ReadString('}')
	r.check(err)
	if !strings.Contains(reply, `"result":1`) {
		r.Fatalf("the subscription got %q", reply)
	}
	write(8000, strings.Repeat(" ", 7000))
}

// The JSON library recurses for each level, so 10 KB of brackets grow the connection's goroutine
// by megabytes of stack. That is charged to nobody, and only halves at each collection.
func TestNestedBracketsLeaveAConnectionNoLargeStack(t *testing.T) {
	const connections = 1000
	// Calls share 96 MiB, and a connection takes 30 to 50 KB.
	const bound = 96<<20 + connections*50_000
	r := start(t)
	r.step(1)
	stacks := func() int {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.StackInuse)
	}
	before, most := stacks(), 0
	brackets := strings.Repeat("[", 9990)
	for range connections {
		conn := r.send(r.node.RPCURL(), "/", len(brackets), brackets)
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		r.check(err)
		reply.Body.Close()
		most = max(most, stacks()-before)
	}
	if most > bound {
		t.Errorf("%d idle connections, after one request of 10 KB each, held %d MB of stack; the bound is %d MB", connections, most/1e6, bound/1_000_000)
	}
}
