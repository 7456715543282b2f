package p2p

import (
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"golang.org/x/sys/unix"

	"github.com/tessel-network/tessel/wire"
)

// Of two writes of these sizes, a lossy socket never receives the first, however often it is repeated.
const lostBytes, laterBytes = 3000, 9000

func makeLossy(t *testing.T, socket syscall.Conn) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: lostBytes, Jf: 2},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: lostBytes + 1000, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
	if err != nil {
		t.Fatal(err)
	}
}

// Arrived is the only sign of life that the peer set has while an answer is under way.
func TestWhatComesBehindALostTCPSegmentIsASignOfLife(t *testing.T) {
	a, b := start(t, Config{NoUDP: true}), start(t, Config{NoUDP: true})
	toB, toA := connect(a, b)
	send := func(bytes int) (arrived int64) {
		a.Call(func() { a.Send(toB, &note{stream: wire.Bulk, Data: make([]byte, bytes)}) })
		time.Sleep(300 * time.Millisecond)
		b.Call(func() { arrived = b.Arrived(toA, wire.Bulk) })
		return arrived
	}
	send(1)
	b.await("the first note", func() bool { return len(b.notes) == 1 })
	var socket syscall.Conn
	b.Call(func() { socket = b.conns[toA].yamux.Conn.(securedSocket).socket })
	makeLossy(t, socket)
	if before, after := send(lostBytes), send(laterBytes); after == before {
		t.Errorf("%d bytes have reached the kernel, and the peer seems silent", laterBytes)
	}
	b.Call(func() {
		if toA.UnorderedAt.IsZero() {
			t.Error("the peer set is not told of the loss")
		}
	})
}

// yamux gets nothing until the lost segment comes, so a pipe stands for what it reads, on a false clock.
func TestWhatComesBehindALostTCPSegmentBreaksASilence(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	sender, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	receiver, err := l.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	send := func(bytes int) {
		sender.Write(make([]byte, bytes))
		unix.Nanosleep(&unix.Timespec{Nsec: int64(100 * time.Millisecond)}, nil) // by the true clock, for the kernel
	}
	makeLossy(t, receiver)
	send(1)
	send(lostBytes)
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		go io.Copy(io.Discard, far)
		secured := struct {
			net.Conn
			network.ConnSecurity
		}{Conn: near}
		c, err := yamuxMuxer{newMemoryBudget(0)}.NewConn(securedSocket{secured, receiver}, false, &network.NullScope{})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		time.Sleep(idleTimeout / 2)
		send(laterBytes)
		if time.Sleep(idleTimeout * 3 / 4); c.IsClosed() {
			t.Errorf("it was ended as silent within %v of receiving %d bytes", idleTimeout*3/4, laterBytes)
		}
	})
}
