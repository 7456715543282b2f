package callers

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Loads returns every load. The blocks that they ask for are the head and the
// finalized one, so they are at their worst on full blocks and a long finality lag.
func Loads() []Load {
	oldProofs := post(batch(func(i int) string {
		return call("tessel_getState", `{"block":"finalized","proof":true,"keys":`+keys(4*i, 4)+`}`)
	}))
	blocks := post(batch(func(int) string { return call("tessel_getBlock", `{"block":"finalized"}`) }))
	manyKeys := post(call("tessel_getState", `{"block":"finalized","keys":`+keys(0, 1024)+`}`))
	manyProofs := post(call("tessel_getState", `{"proof":true,"keys":`+keys(0, 1024)+`}`))
	reports := post(batch(func(int) string { return call("tessel_report", `{"history":true}`) }))
	statuses := post(batch(func(int) string { return call("tessel_status", "null") }))
	unknown := post(batch(func(i int) string { return call("tessel_getHeader", fmt.Sprintf(`{"block":"0x%064x"}`, i+1)) }))
	waiting := post(call("tessel_getState", `{"minHeight":1000000000000,"waitMs":30000,"keys":[]}`))
	oneKey := post(call("tessel_getState", `{"proof":true,"keys":`+keys(0, 1)+`}`))
	denseJSON := post(call("tessel_getState", `{"keys":[`+strings.Repeat(`"0x`+strings.Repeat("00", 28)+`",`, 19_000)+`"0x"]}`))
	upload := post(strings.Repeat(" ", 1<<20))
	return []Load{
		{"old-proofs", "batches of proofs at the finalized block", 256, pipeline(nil, oldProofs)},
		{"hang-ups", "the same batches, hanging up at once", 64, sendAndIgnore(oldProofs, 20*time.Millisecond)},
		{"many-keys", "1,024 keys at the finalized block", 256, pipeline(nil, manyKeys)},
		{"blocks", "batches of whole blocks", 64, pipeline(nil, blocks)},
		{"unread-replies", "the same batches, never read", 512, sendAndIgnore(blocks, 5*time.Second)},
		{"unread-proofs", "proofs of 1,024 keys, which must be held until they are read, and never are", 512, sendAndIgnore(manyProofs, 5*time.Second)},
		{"unknown-hashes", "batches of headers that the whole index is searched for", 256, pipeline(nil, unknown)},
		{"waiters", "queries for a height that never comes, which every head wakes", 10_000, sendAndRead(waiting)},
		{"reports", "batches of reports, which take a lock of the monitor's", 256, pipeline(nil, reports)},
		{"statuses", "batches of statuses, which take the policies' lock", 256, pipeline(nil, statuses)},
		{"small-queries", "one key to a request, pipelined", 1000, pipeline(nil, bytes.Repeat(oneKey, 50))},
		{"ordinary-queries", "the same, but each only after the last answer, so that none counts as costly", 1000, askInTurn(oneKey)},
		{"dense-json", "a megabyte with as many values as a request may have", 128, pipeline(nil, denseJSON)},
		{"garbage", "the shortest request that gets a reply, pipelined", 1000, pipeline(nil, bytes.Repeat(post("x"), 100))},
		{"scrapes", "GET /metrics, pipelined", 256, pipeline(nil, bytes.Repeat(get("/metrics", "Accept-Encoding: gzip\r\n"), 50))},
		{"many-headers", "a request with as many headers as it may have, whose body never comes", 4000, sendAndRead(manyHeaders())},
		{"stalled-uploads", "all but the last byte of a megabyte", 512, sendAndRead(upload[:len(upload)-1])},
		{"churn", "connecting and hanging up", 256, sendAndIgnore(nil, 0)},
		{"idle", "more silent connections than a node keeps", 14_000, sendAndRead(nil)},
		{"pings", "WebSocket pings", 256, pipeline(upgrade, bytes.Repeat(frame(opPing, ""), 1000))},
		{"subscriptions", "as many subscriptions to heads as a connection may have", 4000, sendAndRead(subscribe(8, `{"topic":"heads"}`))},
		{"all-changes", "subscriptions to every change", 256, sendAndRead(subscribe(8, `{"topic":"changes"}`))},
		{"unread-changes", "the same, never read", 1000, sendAndIgnore(subscribe(8, `{"topic":"changes"}`), time.Minute)},
	}
}

// Named finds a load.
func Named(name string) (Load, error) {
	all := Loads()
	i := slices.IndexFunc(all, func(l Load) bool { return l.Name == name })
	if i < 0 {
		return Load{}, fmt.Errorf("there is no load named %q", name)
	}
	return all[i], nil
}

func call(method, params string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, method, params)
}

// batch is the largest that a node takes.
func batch(callAt func(i int) string) string {
	calls := make([]string, 100)
	for i := range calls {
		calls[i] = callAt(i)
	}
	return "[" + strings.Join(calls, ",") + "]"
}

// keys are short and absent. A proof of absence needs both neighbours.
func keys(first, count int) string {
	quoted := make([]string, count)
	for i := range quoted {
		quoted[i] = fmt.Sprintf(`"0x%04x"`, first+i)
	}
	return "[" + strings.Join(quoted, ",") + "]"
}

func post(body string) []byte {
	return fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func get(path, headers string) []byte {
	return fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: localhost\r\n%s\r\n", path, headers)
}

func manyHeaders() []byte {
	request := []byte("POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n")
	for i := range 95 {
		request = fmt.Appendf(request, "%070x:\r\n", i)
	}
	return append(request, "\r\n"...)
}

var upgrade = get("/", "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n")

// The opcodes of RFC 6455.
const (
	opText = 0x1
	opPing = 0x9
)

// frame is a final WebSocket frame of under 64 KiB, masked with zeros.
func frame(opcode byte, payload string) []byte {
	const final, masked, twoByteLength = 0x80, 0x80, 126
	head := []byte{final | opcode, masked | byte(len(payload))}
	if len(payload) >= twoByteLength {
		head = binary.BigEndian.AppendUint16([]byte{final | opcode, masked | twoByteLength}, uint16(len(payload)))
	}
	return slices.Concat(head, []byte{0, 0, 0, 0}, []byte(payload))
}

func subscribe(times int, params string) []byte {
	return slices.Concat(upgrade, bytes.Repeat(frame(opText, call("tessel_subscribe", params)), times))
}
