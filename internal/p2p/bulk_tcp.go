package p2p

import (
	"net"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/internal/governor"
)

// fairBytesPerSecond keeps a download over TCP alive beside traffic that never yields.
const fairBytesPerSecond = 512 << 10

// yielding is a bulk lane over TCP with BBR, written to no faster than a governor allows.
type yielding struct {
	laneStream
	conn     *conn
	socket   syscall.RawConn
	governor *governor.Governor
}

func (c *conn) yield(s laneStream, socket *countedConn) laneStream {
	raw, err := socket.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return s
	}
	y := &yielding{laneStream: s, conn: c, socket: raw}
	y.governor = governor.New(time.Now(), y.path())
	return y
}

func (y *yielding) path() (p governor.Path) {
	y.socket.Control(func(fd uintptr) { p = measurePath(int(fd)) })
	p.Fair = int(fairBytesPerSecond * max(p.RTT, time.Millisecond).Seconds())
	return p
}

// Write cuts b up, because on a slow link one large piece would be a queue itself.
func (y *yielding) Write(b []byte) (n int, err error) {
	for n < len(b) && err == nil {
		now := time.Now()
		y.governor.Observe(now, y.path())
		size, wait := y.governor.Allowance(now, &y.conn.network.live)
		if size == 0 {
			time.Sleep(max(wait, paceTick))
			err = y.conn.ctx.Err()
			continue
		}
		size, err = y.laneStream.Write(b[n:min(n+size, len(b))])
		y.governor.Spend(size)
		n += size
	}
	return n, err
}
