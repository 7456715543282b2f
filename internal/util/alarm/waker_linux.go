package alarm

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// waker is an epoll set, which Go's poller watches. It holds a timerfd and perhaps a socket.
type waker struct {
	epoll    *os.File
	waits    syscall.RawConn
	timer    int // open for as long as epoll is
	watching bool
}

func (w *waker) open() error {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	blocks := unix.SetNonblock(epoll, true)
	w.epoll = os.NewFile(uintptr(epoll), "alarm")
	w.waits, _ = w.epoll.SyscallConn() // fails only for a nil file
	w.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err == nil {
		err = errors.Join(blocks, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, w.timer, &unix.EpollEvent{Events: unix.EPOLLIN}))
	}
	if err != nil {
		w.Close()
	}
	return os.NewSyscallError("timerfd", err)
}

// Close ends any wait.
func (w *waker) Close() error {
	// Closing epoll waits for its users to leave, and succeeds only once.
	if err := w.epoll.Close(); err != nil {
		return err
	}
	return unix.Close(w.timer)
}

func (w *waker) ringIn(wait time.Duration) {
	const longest = 1 << 30 * time.Second // that a 32-bit system takes
	// Neither call fails unless the alarm is closed.
	_ = w.waits.Control(func(uintptr) {
		_ = unix.TimerfdSettime(w.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(min(wait, longest)))}, nil)
	})
}

// Await calls done, at once and at each wake-up, until that returns true. It fails if the alarm is closed.
func (w *waker) Await(done func() bool) error {
	return w.waits.Read(func(uintptr) bool { return done() })
}

// SetDeadline makes Await fail at a time.
func (w *waker) SetDeadline(t time.Time) error { return w.epoll.SetReadDeadline(t) }

// Watch says whether a packet in a socket is a wake-up too. It is for the goroutine that waits, and always for the same sockets.
func (w *waker) Watch(wanted bool, sockets ...syscall.RawConn) (err error) {
	if wanted == w.watching {
		return nil
	}
	w.watching = wanted
	change := unix.EPOLL_CTL_DEL
	if wanted {
		change = unix.EPOLL_CTL_ADD
	}
	closed := w.waits.Control(func(epoll uintptr) {
		for _, socket := range sockets {
			var failed error
			closed := socket.Control(func(fd uintptr) {
				failed = unix.EpollCtl(int(epoll), change, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN})
			})
			err = errors.Join(err, closed, failed)
		}
	})
	return errors.Join(err, closed)
}
