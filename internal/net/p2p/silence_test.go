package p2p

import (
	"context"
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

// sendOverPipe has yamux send so many bytes to a peer, on a false clock, and says how long the connection lasted.
// The peer hangs up when it returns.
func sendOverPipe(t *testing.T, bytes int, peer func(net.Conn)) (lasted time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		began := time.Now()
		c, err := yamuxMuxer{newMemoryBudget(0)}.NewConn(near, false, &network.NullScope{})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		left := make(chan struct{})
		go func() {
			defer close(left)
			defer far.Close()
			peer(far)
		}()
		s, err := c.OpenStream(context.Background())
		if err != nil {
			t.Fatal(err)
		}
		go s.Write(make([]byte, bytes))
		c.AcceptStream()
		lasted = time.Since(began)
		<-left
	})
	return lasted
}

// The echo of a probe would wait behind the answer, so this peer sends nothing.
func TestATCPPeerThatTakesAnAnswerAtTheLeastPaceIsKept(t *testing.T) {
	lasted := sendOverPipe(t, 4*writePiece, func(c net.Conn) {
		for range 3 * 64 {
			io.CopyN(io.Discard, c, writePiece/64)
			time.Sleep(writeTimeout / 64)
		}
	})
	if lasted != 3*writeTimeout {
		t.Errorf("it was cut off after %v", lasted)
	}
}

func TestATCPPeerThatTakesOnlyProbesIsEnded(t *testing.T) {
	lasted := sendOverPipe(t, 0, func(c net.Conn) { io.Copy(io.Discard, c) })
	if lasted != idleTimeout {
		t.Errorf("it was kept for %v", lasted)
	}
}

func TestAnIdleTCPPeerThatEchoesProbesIsKept(t *testing.T) {
	const ping, ack = 2, 2
	lasted := sendOverPipe(t, 0, func(c net.Conn) {
		c.SetDeadline(time.Now().Add(10 * idleTimeout))
		for frame := make([]byte, yamuxHeaderBytes); ; {
			if _, err := io.ReadFull(c, frame); err != nil {
				return
			} else if frame[1] == ping {
				frame[yamuxFlagsAt] = ack
				c.Write(frame)
			}
		}
	})
	if lasted != 10*idleTimeout {
		t.Errorf("it was cut off after %v", lasted)
	}
}

func TestATCPPeerThatTalksAndNeverReadsIsEnded(t *testing.T) {
	noCredit := []byte{0, 1, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0}
	lasted := sendOverPipe(t, writePiece, func(c net.Conn) {
		for range 100 {
			time.Sleep(7 * time.Second)
			c.Write(noCredit)
		}
	})
	if lasted != maxTCPStall {
		t.Errorf("it was kept for %v", lasted)
	}
}

func TestOverTCPAPieceHasTheTimeThatOthersLeftUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &sendQueue{conn: &conn{session: &session{}}}
		for i, step := range []struct{ has, takes time.Duration }{{60, 0}, {120, 0}, {180, 150}, {90, 90}, {60, 0}} {
			if has := time.Until(l.nextDeadline()); has != step.has*time.Second {
				t.Errorf("piece %d has %v", i, has)
			}
			time.Sleep(step.takes * time.Second)
		}
		for range 100 {
			l.nextDeadline()
		}
		if has := time.Until(l.nextDeadline()); has != 16*time.Minute {
			t.Errorf("after many quick pieces, one has %v", has)
		}
	})
}

func TestBothEndsOfATCPConnectionAskTheKernelWhatHasCrossed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked")
	}
	a, b := start(t, Config{NoUDP: true}), start(t, Config{NoUDP: true})
	connect(a, b)
	for _, h := range []*host{a, b} {
		h.Call(func() {
			for _, c := range h.conns {
				if _, ok := crossedSocket(c.yamux.Conn.(securedSocket).socket); !ok {
					t.Error("the kernel does not say")
				}
			}
		})
	}
}
