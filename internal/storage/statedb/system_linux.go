package statedb

import (
	"cmp"
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startWriteback is only a hint. The next sync reports any failure.
func startWriteback(file vfs.File, offset, size int64) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.SyncFileRange(int(fd), offset, size, unix.SYNC_FILE_RANGE_WRITE)
	}
}

// openDirect returns nil if the file cannot be read past the page cache. Reads must be of whole sectors.
func openDirect(fs vfs.FS, name string) (_ vfs.File, sectorBytes int) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, 0
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		file.Close()
		return nil, 0
	}
	var stat unix.Statx_t
	_ = unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat) // the larger usual size suits either
	return file, cmp.Or(int(max(stat.Dio_offset_align, stat.Dio_mem_align)), 4096)
}

const ringEntries = 128

// ring is as much of io_uring as reading a batch takes. The layouts are those of linux/io_uring.h.
type ring struct {
	fd                     uintptr
	maps                   [2][]byte
	sqTail, cqHead, cqTail *atomic.Uint32
	submissions            []submission
	completions            []completion
}

type ringParameters struct {
	sqEntries, cqEntries, flags uint32
	_                           [7]uint32
	sq                          struct{ _, tail, _, _, _, _, array, _, _, _ uint32 }
	cq                          struct{ head, tail, _, _, _, entries, _, _, _, _ uint32 }
}

type submission struct {
	operation       uint8
	_               [3]uint8
	fd              int32
	offset, address uint64
	size, _         uint32
	tag             uint64
	_               [3]uint64
}

type completion struct {
	tag       uint64
	result, _ int32
}

func newRing() (_ *ring, err error) {
	const cooperativeTaskRun, submissionsOffset = 1 << 8, 0x10000000
	p := ringParameters{flags: cooperativeTaskRun}
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringEntries, uintptr(unsafe.Pointer(&p)), 0)
	if errno != 0 {
		return nil, errno
	}
	r := &ring{fd: fd}
	for i, size := range []uint32{max(p.sq.array+4*p.sqEntries, p.cq.entries+16*p.cqEntries), 64 * p.sqEntries} {
		r.maps[i], err = unix.Mmap(int(fd), int64(i)*submissionsOffset, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			r.close()
			return nil, err
		}
	}
	word := func(at uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&r.maps[0][at])) }
	for i := range p.sqEntries {
		word(p.sq.array + 4*i).Store(i)
	}
	r.sqTail, r.cqHead, r.cqTail = word(p.sq.tail), word(p.cq.head), word(p.cq.tail)
	r.submissions = recordsIn[submission](r.maps[1])
	r.completions = recordsIn[completion](r.maps[0][p.cq.entries:])[:p.cqEntries]
	return r, nil
}

func (r *ring) close() {
	for _, m := range r.maps {
		if m != nil {
			_ = unix.Munmap(m)
		}
	}
	unix.Close(int(r.fd))
}

// readAll marks those of up to ringEntries reads that succeed as done. The caller repeats the others, to learn why.
func (r *ring) readAll(batch []read) {
	const readOperation = 22
	tail := r.sqTail.Load()
	for i := range batch {
		rd := &batch[i]
		r.submissions[(tail+uint32(i))%ringEntries] = submission{
			operation: readOperation, fd: int32(rd.file.Fd()), offset: uint64(rd.offset), tag: uint64(i),
			address: uint64(uintptr(unsafe.Pointer(&rd.into[0]))), size: uint32(len(rd.into)),
		}
	}
	r.sqTail.Add(uint32(len(batch)))
	r.await(batch)
}

// await returns only once the kernel has let go of every buffer.
func (r *ring) await(batch []read) {
	const getEvents = 1
	for unsent, pending := len(batch), len(batch); pending > 0; {
		sent, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.fd, uintptr(unsent), uintptr(pending), getEvents, 0, 0)
		switch errno {
		case 0:
			unsent -= int(sent)
		case unix.EINTR:
		default: // take back what it has not seen
			r.sqTail.Add(-uint32(unsent))
			pending, unsent = pending-unsent, 0
			runtime.Gosched()
		}
		for head := r.cqHead.Load(); head != r.cqTail.Load(); head = r.cqHead.Add(1) {
			c := r.completions[head%uint32(len(r.completions))]
			batch[c.tag].done = int(c.result) >= batch[c.tag].need
			pending--
		}
	}
}
