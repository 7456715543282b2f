package jsonrpc

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestAnUploadThatIsClosedLetsGoOfItsMemoryWithoutWaitingForAWorker(t *testing.T) {
	f := serve(t)
	await := func(what string, holds func() bool) {
		t.Helper()
		for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
			if time.Since(began) > 20*time.Second {
				t.Fatal("still waiting for", what)
			}
		}
	}
	socket, err := net.Dial("tcp", f.server.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	const sentBytes = 200_000
	fmt.Fprintf(socket, "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%*s", 2*sentBytes, sentBytes, "")
	await("the upload to be charged", func() bool { return f.server.Usage().Bytes > sentBytes })
	var uploader *conn
	f.server.callers.each(func(c *conn) { uploader = c })

	s := f.server.scheduler
	other := s.light.newLeaf()
	s.acquire(other) // the only worker
	defer s.release(other, 0)
	fmt.Fprint(socket, " ")
	await("the upload to wait for a worker", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return len(s.root.queue) > 0
	})
	uploader.dismiss(errStalled)
	await("the upload to be let go", func() bool { return f.server.Usage().Bytes == 0 })
}

func padded(bytes int) string { return repeat(1) + strings.Repeat(" ", bytes) }

// An embedder may keep the heap over Go's limit.
func TestSteadyUploadsFromOneAddressAreAllAnsweredThoughTheHeapIsOverItsLimit(t *testing.T) {
	testmark.Slow(t)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1))
	f := serveWith(t, Config{MemoryBytes: LeastMemoryBytes})
	query := padded(530_000)
	var uploads sync.WaitGroup
	for range 120 {
		uploads.Go(func() {
			if _, reply := f.post(strings.NewReader(query)); !strings.Contains(reply, "result") {
				t.Errorf("one got %.200s", reply)
			}
		})
		time.Sleep(time.Second / 30)
	}
	uploads.Wait()
}

func TestUploadsLeaveNoGarbageOfTheirSize(t *testing.T) {
	const uploads, size = 50, 900_000
	f := serve(t)
	conn := f.connectFrom(1)
	upload := []byte(rawPost("", "["+call("nothing", `{"key":"`+strings.Repeat("a", size)+`"}`)+"]"))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range uploads {
		_, _ = conn.Write(upload) // the reply will be missing
		f.exchange(conn, "")
	}
	runtime.ReadMemStats(&after)
	if made := after.TotalAlloc - before.TotalAlloc; made > uploads*size/10 {
		t.Errorf("%d uploads of %d bytes allocated %d", uploads, size, made)
	}
}

func TestAWebSocketsMessageReservesByTheLengthInItsFrame(t *testing.T) {
	for _, size := range []int{2, 125, 126, 65_535, 65_536, 100_001} {
		whole, first := frame(finalFrame|textFrame, make([]byte, size)), frame(textFrame, make([]byte, size))
		if size > 100_000 {
			size = -1
		}
		for frame, want := range map[*[]byte]int{&whole: size, &first: -1} {
			if got, err := nextMessageBytes(bufio.NewReader(bytes.NewReader(*frame)), 100_000); got != want || err != nil {
				t.Errorf("%x gave %d, %v", (*frame)[:4], got, err)
			}
		}
	}
}
