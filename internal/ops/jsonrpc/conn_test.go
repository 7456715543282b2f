package jsonrpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// bareConn is a connection that no goroutine serves.
func bareConn(t *testing.T) *conn {
	server := &Server{scheduler: newScheduler(1), memory: newPools(budgetBytes)}
	server.callers = newCallerTable(server.scheduler, 1)
	socket, _ := socketPair(t)
	c, err := server.newConn(socket)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// pipedSocket writes to a pipe, whose deadlines follow a fake clock. It takes nothing without a wait.
type pipedSocket struct {
	socketConn
	pipe net.Conn
}

func (s pipedSocket) Write(b []byte) (int, error)         { return s.pipe.Write(b) }
func (s pipedSocket) SetWriteDeadline(at time.Time) error { return s.pipe.SetWriteDeadline(at) }

type fullKernel struct{ syscall.RawConn }

func (fullKernel) Write(func(uintptr) bool) error { return nil }

const largeBytes = 2 << 20

func sendReply(c *conn) {
	w := &response{conn: c, status: http.StatusOK}
	w.body = message{task: &c.task, to: w, unsent: bytes.NewBuffer(make([]byte, largeBytes))}
	w.send()
}

func sendEvent(c *conn) {
	w := &response{conn: c, status: http.StatusSwitchingProtocols}
	w.body = message{task: &c.task, to: w, unsent: new(bytes.Buffer)}
	_, _, _ = w.Hijack()
	sock := &socket{conn: c, sender: make(chan struct{}, 1)}
	_ = sock.notify(c.ctx, new(subscription), "", strings.Repeat("x", largeBytes))
}

// sendTo has a caller read a large message, and returns how long the sending took and whether the connection survived.
func sendTo(t *testing.T, send func(*conn), caller func(io.Reader)) (took time.Duration, survived bool) {
	c := bareConn(t)
	synctest.Test(t, func(*testing.T) {
		near, far := net.Pipe()
		c.socketConn, c.raw = pipedSocket{c.socketConn, near}, fullKernel{}
		c.ctx, c.cancel = context.WithCancel(context.WithoutCancel(c.ctx))
		var sending sync.WaitGroup
		began := time.Now()
		sending.Go(func() {
			defer near.Close()
			send(c)
			took, survived = time.Since(began), c.awaitSent(c.ctx) == nil
		})
		caller(far)
		sending.Wait()
	})
	return took, survived
}

func readEach(interval time.Duration, bytes int64) func(io.Reader) {
	return func(r io.Reader) {
		for err := error(nil); err == nil; time.Sleep(interval) {
			_, err = io.CopyN(io.Discard, r, bytes)
		}
	}
}

func TestALargeReplyCrossesASlowLink(t *testing.T) {
	if took, survived := sendTo(t, sendReply, readEach(time.Second, 4000)); !survived {
		t.Errorf("a caller that read at 32 kbit/s was cut off after %s", took)
	}
}

// A subscriber that is cut off is sent the same event from its start, and so would never pass it.
func TestALargeEventCrossesAnyLink(t *testing.T) {
	const step = 192 << 10 // the room comes in steps, as a kernel makes it
	for _, bytesPerSecond := range []time.Duration{3000, 10} {
		if took, survived := sendTo(t, sendEvent, readEach(step/bytesPerSecond*time.Second, step)); !survived || took < 10*time.Minute {
			t.Errorf("the sending ended after %s, and the connection survived: %t", took, survived)
		}
	}
}

func TestACallerThatDripsOrStopsReadingAReplyHasOnlyAMinute(t *testing.T) {
	for name, caller := range map[string]func(io.Reader){
		"never reads": func(io.Reader) {},
		"stops":       func(r io.Reader) { _, _ = io.CopyN(io.Discard, r, largeBytes/2) },
		"drips":       readEach(time.Second, 2000),
	} {
		if took, survived := sendTo(t, sendReply, caller); survived || took != time.Minute {
			t.Errorf("%s: the sending ended after %s, and the connection survived: %t", name, took, survived)
		}
	}
}
