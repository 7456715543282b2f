package rpc_test

import (
	"bufio"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The JSON library recurses for each level, so 10 KB of brackets grow the connection's goroutine
// by megabytes of stack. That is charged to nobody, and only halves at each collection.
func TestBugNestedBracketsHoldMegabytesForEachConnection(t *testing.T) {
	testmark.KnownBug(t, "B32")
	const connections = 1000
	// docs/threat-model.md: "96 MiB, and 12,288 connections of 30 to 50 KB each".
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
