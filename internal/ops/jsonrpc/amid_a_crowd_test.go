package jsonrpc

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestACrowdThatNeverReadsOnlyDelaysOneWhoComesAmidIt(t *testing.T) {
	testmark.Slow(t)
	const half = 120
	f := cramped(t)
	f.server.timeout = defaultTimeout // as on --rpc
	for i := range byte(half) {
		f.ask(2+i, "block", "null")
	}
	f.awaitCrowd(half)
	honest := f.ask(1, "block", "null")
	for i := range byte(half) {
		f.ask(2+half+i, "block", "null")
	}
	if _, reply := f.exchange(honest, ""); !strings.Contains(reply, "result") {
		t.Errorf("it got %.200s", reply)
	}
}

func TestTheWaitersOfAnAddressThatHasStalledGetNoMoreTime(t *testing.T) {
	p := newPool(crampedBytes)
	ask := func(address string) *reservation {
		r := &reservation{pool: p, address: netip.MustParsePrefix(address)}
		r.ask(crampedBytes)
		return r
	}
	holder, crowd, honest := ask("127.0.0.2/32"), ask("127.0.0.2/32"), ask("127.0.0.3/32")
	next := &reservation{pool: p}
	next.ask(1)
	holder.note(staller)
	p.queue.serve(p.queue.waiters[len(p.queue.waiters)-1])
	p.set(holder, 0)
	if crowd.advances() || !honest.advances() {
		t.Error("only the caller whose address has not stalled should wait on")
	}
}
