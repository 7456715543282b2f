package jsonrpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

const crampedBytes = 12 << 20

// cramped has room for a few blocks, which its method "block" reserves for.
func cramped(t *testing.T) fixture {
	return serveWith(t, Config{BudgetBytes: 3 * crampedBytes}).withBlocks()
}

// crampedOnFakeClock is for tests that count turns. On the real clock, a crowd takes turns while a starved test is still setting it up.
func crampedOnFakeClock(t *testing.T, test func(fixture)) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		f := serveOn(t, newPolledListener(), Config{BudgetBytes: 3 * crampedBytes}).withBlocks()
		defer f.server.dismissAll(true) // or its close would make a block for each that still waits
		test(f)
	})
}

func (f fixture) withBlocks() fixture {
	f.server.methods["block"] = Typed(func(ctx context.Context, _ None) (string, error) {
		if err := Reserve(ctx, 3<<20); err != nil {
			return "", err
		}
		return strings.Repeat("x", 1<<20), nil
	})
	f.server.methods["work"] = Typed(func(ctx context.Context, p size) (any, error) {
		if err := Reserve(ctx, p.N); err != nil {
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
	return f
}

func (f fixture) waiting() int {
	p := f.server.memory.replies
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.queue.waiters)
}

// awaitCrowd returns once each of so many callers waits, holds memory, or has been closed.
func (f fixture) awaitCrowd(size int) {
	f.await("the crowd to arrive", func() bool {
		usage := f.server.Usage()
		return usage.Bytes>>20+int(usage.Evicted)+f.waiting() >= size
	})
}

// ask sends a call, and reads nothing.
func (f fixture) ask(host byte, method, params string) net.Conn {
	c := f.connectFrom(host)
	_, _ = io.WriteString(c, rawPost("", call(method, params)))
	return c
}

// expectBlockAhead fails unless a caller is served while most of a crowd still waits.
func (f fixture) expectBlockAhead(c net.Conn, crowd int) {
	f.Helper()
	if _, reply := f.exchange(c, rawPost("", call("block", "null"))); !strings.Contains(reply, "result") {
		f.Fatalf("it got %.200s", reply)
	}
	if left := f.waiting(); left < crowd/2 {
		f.Errorf("it was served when only %d of %d were left", left, crowd)
	}
}

func TestACrowdThatNeverReadsDoesNotDelayOneWhoComesLater(t *testing.T) {
	testmark.Slow(t)
	for name, spread := range map[string]byte{"at other addresses": 1, "at its own": 0} {
		t.Run(name, func(t *testing.T) {
			crampedOnFakeClock(t, func(f fixture) {
				const crowd = 200
				for i := range byte(crowd) {
					f.ask(1+spread*(1+i), "block", "null")
				}
				f.awaitCrowd(crowd)
				for range 3 {
					f.expectBlockAhead(f.connectFrom(1), crowd)
				}
			})
		})
	}
}

func TestACrowdOnBothSidesDoesNotDelayAnAddressThatHasBeenReading(t *testing.T) {
	crampedOnFakeClock(t, func(f fixture) {
		const half = 100
		known := f.connectFrom(1)
		f.expectBlockAhead(known, 0)
		known.Close()
		for i := range byte(half) {
			f.ask(2+i, "block", "null")
		}
		f.awaitCrowd(half)
		again := f.connectFrom(1)
		_, _ = io.WriteString(again, rawPost("", call("block", "null")))
		for i := range byte(half) {
			f.ask(2+half+i, "block", "null")
		}
		if _, reply := f.exchange(again, ""); !strings.Contains(reply, "result") {
			f.Fatalf("it got %.200s", reply)
		}
		f.awaitCrowd(2 * half)
		if evicted := f.server.Usage().Evicted; evicted > half/2 {
			f.Errorf("%d of the crowd went first", evicted)
		}
	})
}

// Readers and strangers come without end, and the one in the middle gives up and asks again.
func TestEveryAddressIsServedWithinOneRoundThoughItAsksAnew(t *testing.T) {
	q, hosts := newQueue(), 0
	join := func(address netip.Prefix) *waiter {
		w := &waiter{reservation: &reservation{address: address}, granted: make(chan struct{})}
		q.add(w)
		return w
	}
	newHost := func() netip.Prefix {
		hosts++
		return prefixOf(&net.TCPAddr{IP: net.IPv4(127, 0, byte(hosts>>8), byte(hosts))})
	}
	const ahead = 20
	for range ahead {
		join(newHost())
	}
	patient := join(newHost())
	for range int(orders) * (ahead + 1) {
		join(newHost())
		join(newHost()).ofAddress.conduct = prompt
		w := q.next(func(netip.Prefix) bool { return true })
		if w == patient {
			return
		}
		q.serve(w)
		q.remove(patient.reservation)
		patient = join(patient.address)
	}
	t.Error("it was never served")
}

// Such a crowd is always the latest, as one is that has addresses without end, or connects again behind a proxy.
func TestACrowdOfNewcomersDoesNotDelayOneWhoAsksForLess(t *testing.T) {
	q := newQueue()
	join := func(bytes int) {
		q.add(&waiter{reservation: new(reservation), wanted: bytes, granted: make(chan struct{})})
	}
	for range 100 {
		join(1 << 20)
	}
	join(50_000)
	for range orders {
		join(1 << 20)
		w := q.next(func(netip.Prefix) bool { return true })
		if w.wanted == 50_000 {
			return
		}
		q.serve(w)
	}
	t.Error("it was not served")
}

func TestSmallRequestsThatFillAnAddressesShareDoNotStarveALargeOneThere(t *testing.T) {
	const small = crampedBytes / 100
	p := newPool(crampedBytes)
	var crowd []*reservation
	for range 100 {
		crowd = append(crowd, &reservation{pool: p})
		crowd[len(crowd)-1].ask(small)
	}
	large := &reservation{pool: p}
	large.ask(10 * small)
	for _, r := range crowd[:orders] {
		r.resize(0)
		r.ask(small)
	}
	if large.bytes == 0 {
		t.Error("it has lost its turn")
	}
}

// fill has other addresses' work in progress hold so much that a block does not fit.
func (f fixture) fill() {
	for i := range 4 {
		f.ask(byte(2+i), "work", `{"n":2400000}`)
		f.await("the work to begin", func() bool { return f.server.Usage().Bytes > (i+1)*2_300_000 })
	}
}

func TestOneWhoWaitsForMemoryInVainIsToldWhoseDoingThatIs(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	f := cramped(t)
	f.server.timeout = time.Second
	f.ask(9, "work", `{"n":9600000}`)
	f.await("the work to begin", func() bool { return f.server.Usage().Bytes > 0 })
	greedy := f.ask(9, "work", `{"n":7000000}`)
	if _, reply := f.exchange(f.connectFrom(1), rawPost("", call("block", "null"))); !strings.Contains(reply, "other callers hold the memory") {
		t.Errorf("a modest caller got %.200s", reply)
	}
	if _, reply := f.exchange(greedy, ""); !strings.Contains(reply, "this address holds or asks for too much") {
		t.Errorf("a greedy one got %.200s", reply)
	}
	if evicted := f.server.Usage().Evicted; evicted > 0 {
		t.Errorf("%d were closed in the middle of their work", evicted)
	}
	close(f.news)
}

func TestWorkInProgressIsNotClosedForOneWhoWaits(t *testing.T) {
	f := cramped(t)
	f.fill()
	f.ask(8, "work", `{"n":1400000}`)
	f.await("the work to begin", func() bool { return f.server.Usage().Bytes > 10_800_000 })
	f.ask(9, "work", `{"n":1600000}`)
	f.await("it to wait or evict", func() bool { return f.waiting() == 1 || f.server.Usage().Evicted > 0 })
	if f.server.Usage().Evicted > 0 {
		t.Error("one was closed in the middle of its work")
	}
	close(f.news)
}

func TestSmallerRequestsAndRepliesThatReservedNothingCannotKeepTheFirstWaiting(t *testing.T) {
	f := cramped(t)
	f.server.methods["unreserved"] = Typed(func(context.Context, None) (string, error) { return strings.Repeat("x", 500_000), nil })
	f.fill()
	first := f.ask(1, "block", "null")
	f.await("it to be first", func() bool { return f.waiting() == 1 })
	f.ask(10, "work", `{"n":300000}`)
	f.await("the small one to wait", func() bool { return f.waiting() == 2 })
	if _, reply := f.exchange(f.ask(11, "unreserved", "null"), ""); !strings.Contains(reply, "other callers hold the memory") {
		t.Errorf("the one that reserved nothing got %.200s", reply)
	}
	close(f.news)
	if _, reply := f.exchange(first, ""); !strings.Contains(reply, "result") {
		t.Errorf("it got %.200s", reply)
	}
}

func TestAnAddressThatHasItsShareHoldsUpNoOther(t *testing.T) {
	f := cramped(t)
	for range 4 {
		f.ask(1, "work", fmt.Sprintf(`{"n":%d}`, crampedBytes/4))
	}
	f.await("it to wait", func() bool { return f.waiting() == 1 })
	for _, host := range []byte{2, 3} {
		f.expectBlockAhead(f.connectFrom(host), 2)
	}
	close(f.news)
}

func TestThoseWhoHoldAPartAndWaitForMoreDoNotBlockEachOther(t *testing.T) {
	f := cramped(t)
	f.server.methods["twice"] = func(ctx context.Context, params jsontext.Value) (any, error) {
		if _, err := f.server.methods["work"](ctx, params); err != nil {
			return nil, err
		}
		return true, Reserve(ctx, 4_200_000)
	}
	var callers []net.Conn
	for i := range 5 {
		callers = append(callers, f.ask(byte(1+i), "twice", `{"n":2000000}`))
		f.await("the work to begin", func() bool { return f.server.Usage().Bytes > (i+1)*1_900_000 })
	}
	close(f.news)
	for _, c := range callers {
		if _, reply := f.exchange(c, ""); !strings.Contains(reply, "result") {
			t.Errorf("one got %.200s", reply)
		}
	}
}

func TestOneWhoAsksForMoreThanThereIsGetsAllOfItAndThenHoldsUpNobody(t *testing.T) {
	f := cramped(t)
	close(f.news)
	if _, reply := f.exchange(f.ask(1, "work", fmt.Sprintf(`{"n":%d}`, 2*crampedBytes)), ""); !strings.Contains(reply, "result") {
		t.Errorf("it got %.200s", reply)
	}
	for _, host := range []byte{1, 2} {
		f.expectBlockAhead(f.connectFrom(host), 0)
	}
}
