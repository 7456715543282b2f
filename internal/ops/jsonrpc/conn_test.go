package jsonrpc

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// pipedSocket writes to a pipe, whose deadlines follow a fake clock.
type pipedSocket struct {
	socketConn
	pipe net.Conn
}

func (s pipedSocket) Write(b []byte) (int, error)         { return s.pipe.Write(b) }
func (s pipedSocket) SetWriteDeadline(at time.Time) error { return s.pipe.SetWriteDeadline(at) }

// flushTo sends a queue to a caller, and returns how long that took and whether the connection survived.
func flushTo(t *testing.T, queue net.Buffers, caller func(io.Reader)) (took time.Duration, survived bool) {
	server := &Server{scheduler: newScheduler(1)}
	server.callers = newCallerTable(server.scheduler, 1, budgetBytes)
	socket, _ := socketPair(t)
	c, err := server.newConn(socket)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(*testing.T) {
		near, far := net.Pipe()
		c.socketConn, c.queue, c.sent = pipedSocket{socket, near}, queue, make(chan struct{})
		for _, b := range queue {
			c.bytes.Add(int64(len(b)))
		}
		began := time.Now()
		go func() {
			defer near.Close()
			c.flush()
			took = time.Since(began)
		}()
		caller(far)
		time.Sleep(time.Hour)
	})
	return took, c.ctx.Err() == nil
}

func readEachSecond(bytes int64) func(io.Reader) {
	return func(r io.Reader) {
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			_, err = io.CopyN(io.Discard, r, bytes)
		}
	}
}

func TestALargeMessageCrossesASlowLink(t *testing.T) {
	if took, survived := flushTo(t, net.Buffers{make([]byte, 2<<20), make([]byte, 100)}, readEachSecond(4000)); !survived {
		t.Errorf("a caller that read at 32 kbit/s was cut off after %s", took)
	}
}

func TestACallerThatDripsOrStopsReadingHasOnlyAMinute(t *testing.T) {
	var small net.Buffers
	for range 1000 {
		small = append(small, make([]byte, 1000))
	}
	for name, c := range map[string]struct {
		queue  net.Buffers
		caller func(io.Reader)
	}{
		"it drips":                    {net.Buffers{make([]byte, 2<<20)}, readEachSecond(2000)},
		"it drips small messages":     {small, readEachSecond(2000)},
		"it stops after a good start": {net.Buffers{make([]byte, 2<<20)}, func(r io.Reader) { io.CopyN(io.Discard, r, 1<<20) }},
	} {
		if took, survived := flushTo(t, c.queue, c.caller); survived || took != time.Minute {
			t.Errorf("%s: the sending ended after %s, and the connection survived: %t", name, took, survived)
		}
	}
}
