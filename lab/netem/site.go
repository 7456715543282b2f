package netem

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Site is a link that several processes on one machine share. A file that they all map holds its two queues.
//
// A queue takes packets only in the order of time. So an outgoing one is charged when it is written, and
// not when it leaves its own uplink, and the longer of the two waits counts.
type Site struct {
	mbit    float64
	queue   time.Duration
	in, out *atomic.Int64 // as a pipe's freeAt
}

// OpenSite joins the site of a file, or makes it. It stays mapped until the process ends.
func OpenSite(name string, mbit float64, queue time.Duration) (*Site, error) {
	f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	const size = int(unsafe.Sizeof([2]atomic.Int64{}))
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	ways := (*[2]atomic.Int64)(unsafe.Pointer(&mapped[0]))
	return &Site{mbit, queue, &ways[0], &ways[1]}, nil
}

// pass is pipe.pass for one way of the site.
func (s *Site) pass(way *atomic.Int64, at int64, bytes int) (int64, bool) {
	for {
		before := way.Load()
		p := pipe{before}
		if left, ok := p.pass(at, bytes, s.mbit, s.queue); !ok || way.CompareAndSwap(before, p.freeAt) {
			return left, ok
		}
	}
}
