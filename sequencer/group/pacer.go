package group

import (
	"io"
	"net"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/tessel-network/tessel/internal/net/udp"
)

const (
	// ipBytes is what IPv6 and UDP add to a datagram.
	ipBytes = 48
	// paceSlack is how far the sending may be ahead of its rate, or make up for lost time. Timers are no finer.
	paceSlack = time.Millisecond
	// runDatagrams leave in one system call, and take 0.7 ms at the least rate.
	runDatagrams = 16
)

// pacer spaces the datagrams to all members, as they share an uplink.
type pacer struct {
	socket udp.Socket
	run    []byte    // datagrams of one size, for one member
	free   time.Time // when the link is
}

// write sends some pieces of a burst's parcel, at most runDatagrams.
func (out *pacer) write(of *burst, p *parcel, pieces []int, mbit int) {
	out.run = out.run[:0]
	for _, i := range pieces {
		out.run = out.run[:len(out.run)+len(p.seal(out.run[len(out.run):], of.sealer, i))]
	}
	for to := net.UDPAddrFromAddrPort(of.to); !out.socket.Offer(out.run, len(out.run)/len(pieces), to); {
		time.Sleep(paceSlack / 4) // the socket is full
	}
	onLink := time.Duration(len(out.run)+len(pieces)*ipBytes) * 8 * time.Microsecond / time.Duration(mbit)
	now := time.Now()
	out.free = now.Add(max(out.free.Sub(now), -paceSlack) + onLink)
	if ahead := out.free.Sub(now); ahead > paceSlack {
		time.Sleep(ahead - paceSlack/2)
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
