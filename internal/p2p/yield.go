package p2p

import (
	"cmp"
	"net"
	"sync"
	"syscall"
	"time"
)

// BBR ignores losses and keeps a link's queue full, which starves the QUIC
// connections beside it: a block took 3 s in place of 0.15. So bulk data on TCP
// is held to the rate at which the queue stays nearly empty.
const (
	// queueTarget is the delay that bulk data may add to everything else,
	// or on a long path a twelfth of its round trip.
	queueTarget = 6 * time.Millisecond
	// lossTarget is above what bad paths lose by chance. It stands in for delay
	// where a queue is too short to show any.
	lossTarget = 0.05
	// leastBytesPerSecond keeps a download alive beside traffic that never yields.
	leastBytesPerSecond = 256 << 10
	firstBytesPerSecond = 1 << 20
	// leastReviewGap gives a short path time to show what the last change did.
	leastReviewGap = 20 * time.Millisecond
	epochReviews   = 200
	// eager is the percentage by which the rate grows at most in one review.
	eager = 30

	pieceTime       = 2 * time.Millisecond
	leastPieceBytes = 2800

	// Bulk data waits for wayLinger after each live message, but for no more than
	// maxWay in any wayPeriod, whatever peers make the node send.
	wayLinger = 120 * time.Millisecond
	maxWay    = 400 * time.Millisecond
	wayPeriod = time.Second
)

// path is what the kernel knows of a TCP connection.
type path struct {
	rtt          time.Duration // smoothed
	sent, resent uint64        // bytes, in all
}

// governor finds that rate, by a review in each round trip.
type governor struct {
	bytesPerSecond float64
	calm           int  // reviews in a row that found no queue
	cut            bool // whether the last review lowered the rate
	last           path
	// The empty path is the least smoothed round trip of late. The least single
	// sample would make a jittery link look queued for ever.
	least   [2]time.Duration // in this epoch and the last
	reviews int
}

func (g *governor) review(p path, elapsed time.Duration) {
	sent, resent := float64(p.sent-g.last.sent), float64(p.resent-g.last.resent)
	draining := p.rtt < g.last.rtt || g.cut // a cut shows only in the review after next
	g.last, g.cut = p, false
	if g.reviews%epochReviews == 0 {
		g.least = [2]time.Duration{p.rtt, cmp.Or(g.least[0], p.rtt)}
	}
	g.reviews++
	g.least[0] = min(g.least[0], p.rtt)
	empty := min(g.least[0], g.least[1])
	switch most := empty + max(queueTarget, empty/12); {
	case resent > lossTarget*sent+2*leastPieceBytes:
		g.bytesPerSecond, g.calm = g.bytesPerSecond*0.8, 0
	case p.rtt > most && draining:
	case p.rtt > most:
		g.cut = true
		g.bytesPerSecond, g.calm = g.bytesPerSecond*max(0.7, min(0.95, float64(most)/float64(p.rtt))), 0
	case sent > 0.7*g.bytesPerSecond*elapsed.Seconds(): // a rate that is not used is not proved
		// Gently near where a queue was last met, and faster the longer none is.
		g.calm++
		g.bytesPerSecond *= 1 + float64(min(g.calm, eager))/100
	}
	g.bytesPerSecond = max(g.bytesPerSecond, leastBytesPerSecond)
}

// rightOfWay stops bulk data while a new block leaves this node. A block is
// gone before any governor could notice it.
type rightOfWay struct {
	mu           sync.Mutex
	since, until time.Time
}

func (r *rightOfWay) sending(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.since) >= wayPeriod {
		r.since = now
	}
	if now.Sub(r.since)+wayLinger <= maxWay {
		r.until = now.Add(wayLinger)
	}
}

func (r *rightOfWay) remaining(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.until.Sub(now)
}

// yielding is a lane's stream, written to no faster than its governor allows.
type yielding struct {
	laneStream
	conn   *conn
	socket syscall.RawConn
	governor
	reviewed, next time.Time
}

func (c *conn) yield(s laneStream, socket *countedConn) laneStream {
	raw, err := socket.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return s
	}
	return &yielding{laneStream: s, conn: c, socket: raw, governor: governor{bytesPerSecond: firstBytesPerSecond, calm: eager}}
}

// Write cuts b up, because on a slow link one large piece would be a queue itself.
func (y *yielding) Write(b []byte) (n int, err error) {
	for n < len(b) && err == nil {
		size := min(len(b)-n, max(leastPieceBytes, int(y.bytesPerSecond*pieceTime.Seconds())))
		y.await(size)
		size, err = y.laneStream.Write(b[n : n+size])
		n += size
	}
	return n, err
}

func (y *yielding) await(bytes int) {
	now := time.Now()
	if elapsed := now.Sub(y.reviewed); elapsed >= max(y.last.rtt, leastReviewGap) {
		y.socket.Control(func(fd uintptr) {
			if p, ok := measurePath(int(fd)); ok {
				y.review(p, elapsed)
			}
		})
		y.reviewed = now
	}
	for y.conn.ctx.Err() == nil {
		wait := max(y.next.Sub(now), y.conn.network.live.remaining(now))
		if wait <= 0 {
			break
		}
		time.Sleep(wait) // at most wayLinger
		now = time.Now()
	}
	// Timers are coarse, so a little lateness is made up for.
	late := min(now.Sub(y.next), pieceTime)
	y.next = now.Add(time.Duration(float64(bytes)/y.bytesPerSecond*float64(time.Second)) - late)
}
