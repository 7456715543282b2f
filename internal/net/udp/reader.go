package udp

import (
	"net"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/tessel-network/tessel/internal/util/alarm"
)

const (
	// PacketBytes and OOBBytes are the most that is read of a packet, and of what the kernel says about it.
	PacketBytes, OOBBytes = 1472, 128
	// BatchPackets is the most that are taken at once.
	BatchPackets = 32
)

// Reader reads sockets and keeps a timer, all on one goroutine. If each had its own, those that are
// due at a tick would wake a thread each, which would then wait for each other's locks.
type Reader struct {
	alarm   *alarm.Alarm
	sockets []input
	watched []syscall.RawConn
	moderator

	mu           sync.Mutex
	timer, pause time.Duration // when the timer is due, and when the sockets are next read if no packet wakes the reader
	awake        bool          // so it will set the alarm itself
}

type input struct {
	Socket
	take func([]ipv4.Message)
	full func() bool
}

// NewReader makes one with no sockets.
func NewReader() (*Reader, error) {
	a, err := alarm.New()
	return &Reader{alarm: a, timer: alarm.Never, pause: alarm.Never}, err
}

// Add has a socket's packets given to take, which must not keep them. Nothing else may read it. It is for use before Run.
// While full says that take would have to wait, they stay in the socket, and hold up neither the others nor the timer.
func (r *Reader) Add(s Socket, take func([]ipv4.Message), full func() bool) {
	if runtime.GOOS != "linux" { // where an alarm cannot watch a socket
		go ReadAlone(s, take)
		return
	}
	raw, _ := s.SyscallConn() // which only returns a field
	r.sockets, r.watched = append(r.sockets, input{s, take, full}), append(r.watched, raw)
}

// ReadAlone gives any socket's packets to take, until it is closed.
func ReadAlone(s net.PacketConn, take func([]ipv4.Message)) {
	read := func(batch []ipv4.Message, _ int) (_ int, err error) {
		batch[0].N, batch[0].Addr, err = s.ReadFrom(batch[0].Buffers[0])
		return 1, err
	}
	if batches, ok := s.(batchReader); ok {
		read = batches.ReadBatch
	}
	for batch := newBatch(); ; {
		n, err := read(batch, 0)
		if err != nil {
			return
		}
		take(batch[:n])
	}
}

func newBatch() []ipv4.Message {
	batch := make([]ipv4.Message, BatchPackets)
	for i := range batch {
		batch[i] = ipv4.Message{Buffers: [][]byte{make([]byte, PacketBytes)}, OOB: make([]byte, OOBBytes)}
	}
	return batch
}

// SetTimer replaces the time, by alarm.Now, at which Run calls its function once.
func (r *Reader) SetTimer(at time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.timer = at
	if !r.awake {
		r.alarm.Set(min(r.timer, r.pause))
	}
}

// Run returns once the reader is closed.
func (r *Reader) Run(timer func()) {
	batch := newBatch()
	// It works within Await, which forgets any wake-up from before its call. So a socket that a read has emptied needs no second one.
	round := func() (again bool) {
		r.mu.Lock()
		r.awake = true
		r.mu.Unlock()
		unread := false
		for _, s := range r.sockets {
			if s.full() {
				unread = true
			} else if n, _ := s.Poll(batch); n > 0 { // a failure is a loss
				r.received(alarm.Now(), n)
				s.take(batch[:n])
				again = again || n == len(batch)
			}
		}
		if r.takeTimer() {
			timer()
		}
		return again || !r.sleep(unread)
	}
	for r.alarm.Await(round) == nil {
	}
}

func (r *Reader) takeTimer() (due bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if due = r.timer <= alarm.Now(); due {
		r.timer = alarm.Never
	}
	return due
}

// sleep arranges the next wake-up, unless the timer is due already.
func (r *Reader) sleep(unread bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := alarm.Now()
	if r.timer <= now {
		return false
	}
	r.awake, r.pause = false, r.pauseUntil(now)
	if unread {
		r.pause = alarm.OnTick(now + 1)
	}
	_ = r.alarm.Watch(r.pause == alarm.Never, r.watched...) // it fails for a socket that has been closed
	r.alarm.Set(min(r.timer, r.pause))
	return true
}

// Close waits for any call of the reader's to end, and leaves the sockets open.
func (r *Reader) Close() error { return r.alarm.Close() }
