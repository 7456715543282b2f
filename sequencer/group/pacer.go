package group

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/tessel-network/tessel/internal/net/udp"
)

const (
	// ipBytes is what IPv6 and UDP add to a datagram.
	ipBytes = 48
	// paceSlack is how far the sending may be ahead of its rate. Timers are no finer.
	paceSlack = time.Millisecond
	// runDatagrams leave in one system call, and take 0.7 ms at the least rate.
	runDatagrams = 16
)

// pacer sends the datagrams to all members. The uplink and each path have a clock, which says when they are free.
// The most urgent burst whose path is free goes next, so none waits for a later one, or for a farther or slower member.
//
// The clocks keep the time at which datagrams were due, and not that at which they left. So a member that has
// waited for a processor makes up for that, as far as it leaves no longer queue than a probe may. See journal/slow-leaders.md.
type pacer struct {
	socket udp.Socket
	queue  chan *sending

	// These belong to run.
	waiting []*sending // the most urgent first
	uplink  time.Time
	paths   map[netip.AddrPort]time.Time
	buffer  []byte
}

// sending is a burst, or its repair, that has yet to leave.
type sending struct {
	*burst
	mbit   int
	since  time.Time
	needs  func(piece int) bool // nil means all
	done   func()
	parcel *parcel // is cut when it begins to leave
	pieces []int   // that are left
}

func newPacer(socket udp.Socket) pacer {
	return pacer{socket: socket, queue: make(chan *sending, maxParcels), paths: map[netip.AddrPort]time.Time{}, buffer: make([]byte, runDatagrams*maxDatagram)}
}

// add reports false if too many wait.
func (p *pacer) add(s *sending) bool {
	s.since = time.Now()
	select {
	case p.queue <- s:
		return true
	default:
		return false
	}
}

// run returns once ctx ends.
func (p *pacer) run(ctx context.Context) {
	for ctx.Err() == nil {
		if len(p.waiting) == 0 || (len(p.queue) > 0 && len(p.waiting) < maxMembers*maxParcels) {
			select {
			case s := <-p.queue:
				p.admit(s)
			case <-ctx.Done():
			}
		} else if s, due := p.next(time.Now()); time.Until(due) > paceSlack {
			time.Sleep(time.Until(due) - paceSlack/2)
		} else {
			p.charge(s, due, p.write(s))
		}
	}
}

func (p *pacer) admit(s *sending) {
	p.waiting = append(p.waiting, s)
	slices.SortStableFunc(p.waiting, func(a, b *sending) int {
		return cmp.Or(cmp.Compare(a.urgency, b.urgency), a.madeAt.Compare(b.madeAt))
	})
}

// next is what to send, and when that is due.
func (p *pacer) next(now time.Time) (first *sending, due time.Time) {
	for _, s := range p.waiting {
		if at := slices.MaxFunc([]time.Time{now.Add(-maxQueueing), p.uplink, p.paths[s.to], s.since}, time.Time.Compare); first == nil || at.Before(due) {
			first, due = s, at
		}
	}
	return first, due
}

// write sends one run of datagrams, and returns its bytes on the link.
func (p *pacer) write(s *sending) int {
	if s.parcel == nil {
		s.parcel = newParcel(s.id, len(s.entry))
		s.parcel.fill(s.entry)
		for i := range s.parcel.pieces() {
			if s.needs == nil || s.needs(i) {
				s.pieces = append(s.pieces, i)
			}
		}
	}
	count, run := min(len(s.pieces), runDatagrams), p.buffer[:0]
	for _, i := range s.pieces[:count] {
		run = run[:len(run)+len(s.parcel.seal(run[len(run):], s.sealer, i))]
	}
	for to := net.UDPAddrFromAddrPort(s.to); count > 0 && !p.socket.Offer(run, len(run)/count, to); {
		time.Sleep(paceSlack / 4) // the socket is full
	}
	s.pieces = s.pieces[count:]
	return len(run) + count*ipBytes
}

func onLink(bytes, mbit int) time.Duration {
	return time.Duration(8*bytes) * time.Microsecond / time.Duration(mbit)
}

// charge moves the clocks on by a run that was due at some time.
func (p *pacer) charge(s *sending, due time.Time, bytes int) {
	p.uplink, p.paths[s.to] = due.Add(onLink(bytes, max(s.uplinkMbit, s.mbit))), due.Add(onLink(bytes, s.mbit))
	if len(s.pieces) == 0 {
		p.waiting = slices.DeleteFunc(p.waiting, func(other *sending) bool { return other == s })
		s.done()
	}
}

// datagrams gives one for each Read, and takes them from a socket in batches.
type datagrams struct {
	socket        udp.Socket
	batch, unread []ipv4.Message
}

func readerOf(socket udp.Socket) io.Reader {
	d := &datagrams{socket: socket, batch: make([]ipv4.Message, runDatagrams)}
	for i := range d.batch {
		d.batch[i].Buffers = [][]byte{make([]byte, maxDatagram)}
	}
	return d
}

func (d *datagrams) Read(p []byte) (int, error) {
	for len(d.unread) == 0 {
		n, err := d.socket.ReadBatch(d.batch, 0)
		if err != nil {
			return 0, err
		}
		d.unread = d.batch[:n]
	}
	next := d.unread[0]
	d.unread = d.unread[1:]
	return copy(p, next.Buffers[0][:next.N]), nil
}
