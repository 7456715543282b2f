package group

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// maxInbound bounds the unfinished handshakes, and so the descriptors that strangers can hold.
	maxInbound = 512
	// helloTime is the least that a connection is given. Half of maxInbound can be accepted in
	// that time, which empties the kernel's usual queue of 4,096 well within dialTimeout.
	helloTime = 50 * time.Millisecond
)

// handshakes is a listener that makes room for new connections by closing some whose handshakes are unfinished.
type handshakes struct {
	net.Listener

	mu      sync.Mutex
	pending []*inbound              // oldest first
	proven  map[string]netip.Prefix // whence each member last came, by ID
}

// inbound is a connection from Accept.
type inbound struct {
	net.Conn
	from    netip.Prefix
	at      time.Time
	greeted bool // its ClientHello has come; the listener's mutex guards this
}

func (h *handshakes) Accept() (net.Conn, error) {
	conn, err := h.Listener.Accept()
	if err != nil {
		return nil, err
	}
	ip := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	in := &inbound{Conn: conn}
	in.from, _ = ip.Prefix(min(ip.BitLen(), 64)) // one host may have a whole /64
	for wait := h.admit(in); wait > 0; wait = h.admit(in) {
		time.Sleep(wait)
	}
	return in, nil
}

// admit notes a connection, or says how long it must wait for room.
func (h *handshakes) admit(in *inbound) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.pending) == maxInbound {
		older := h.pending[:maxInbound/2]
		if wait := helloTime - time.Since(older[len(older)-1].at); wait > 0 {
			return wait
		}
		for _, closed := range h.byPromise(older)[:len(older)/2] {
			closed.Close()
			h.remove(closed)
		}
	}
	in.at, h.pending = time.Now(), append(h.pending, in)
	return 0
}

// byPromise puts first those from where no member has come, then the silent, then those of the address that has most, then the oldest.
func (h *handshakes) byPromise(among []*inbound) []*inbound {
	counts, members := map[netip.Prefix]int{}, map[netip.Prefix]int{}
	for _, in := range among {
		counts[in.from]++
	}
	for _, from := range h.proven {
		members[from] = 2
	}
	promise := func(in *inbound) int {
		if in.greeted {
			return members[in.from] + 1
		}
		return members[in.from]
	}
	return slices.SortedStableFunc(slices.Values(among), func(a, b *inbound) int { return cmp.Or(promise(a)-promise(b), counts[b.from]-counts[a.from]) })
}

func (h *handshakes) remove(in *inbound) {
	if i := slices.Index(h.pending, in); i >= 0 {
		h.pending = slices.Delete(h.pending, i, i+1)
	}
}

func (h *handshakes) greet(in *inbound) {
	h.mu.Lock()
	defer h.mu.Unlock()
	in.greeted = true
}

// end takes the ID of the member that a handshake has proved, which is empty if it has failed.
func (h *handshakes) end(in *inbound, id string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.remove(in); id != "" {
		h.proven[id] = in.from
	}
}
