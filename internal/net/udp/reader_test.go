package udp

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/tessel-network/tessel/internal/util/alarm"
)

// startReader reads the sockets until the test ends.
func startReader(t *testing.T, take func([]ipv4.Message), timer func(*Reader), sockets ...Socket) *Reader {
	r, err := NewReader()
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range sockets {
		r.Add(s, take, func() bool { return false })
	}
	return runReader(t, r, timer)
}

func runReader(t *testing.T, r *Reader, timer func(*Reader)) *Reader {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		r.Run(func() { timer(r) })
	}()
	t.Cleanup(func() {
		r.Close()
		<-ended
	})
	return r
}

// A packet that came between a look at its socket and the wait would be left there, and this would hang.
func TestOneReaderTakesEveryPacketOfTwoSockets(t *testing.T) {
	from, to := testUDP(t, "127.0.0.1"), []Socket{testUDP(t, "127.0.0.1"), testUDP(t, "127.0.0.1")}
	read := make(chan uint32, 4*BatchPackets)
	startReader(t, func(batch []ipv4.Message) {
		for _, m := range batch {
			if m.Addr.String() != from.LocalAddr().String() {
				t.Errorf("a packet from %v", m.Addr)
			}
			read <- binary.BigEndian.Uint32(m.Buffers[0][:m.N])
		}
	}, nil, to...)
	for round := range 300 {
		if round == 250 {
			to[0].Close() // which must not silence the other
			to = to[1:]
		}
		unread := map[uint32]bool{}
		for i := range uint32(1 + round%(3*BatchPackets)) {
			unread[i] = true
			if _, err := from.WriteTo(binary.BigEndian.AppendUint32(nil, i), to[int(i)/(1+round%50)%len(to)].LocalAddr()); err != nil {
				t.Fatal(err)
			}
		}
		for len(unread) > 0 {
			i := <-read
			if !unread[i] {
				t.Fatalf("round %d: packet %d was not awaited", round, i)
			}
			delete(unread, i)
		}
		time.Sleep(time.Duration(round%4) * readTick)
	}
}

func TestNeitherPacketsNorTheTimerShutOutTheOther(t *testing.T) {
	s := testUDP(t, "127.0.0.1")
	taken, fired := make(chan struct{}), make(chan struct{})
	tell := func(c chan struct{}) {
		select {
		case c <- struct{}{}:
		default:
		}
	}
	send := func() { _, _ = s.WriteTo([]byte{1}, s.LocalAddr()) }
	for range BatchPackets {
		send()
	}
	// Each packet is replaced, and the timer is due again at once.
	r := startReader(t, func(batch []ipv4.Message) {
		for range batch {
			send()
		}
		tell(taken)
	}, func(r *Reader) {
		r.SetTimer(0)
		tell(fired)
	}, s)
	r.SetTimer(0)
	for range 10 {
		<-taken
		<-fired
	}
}

func TestTheTimerFiresOnceAndNotEarly(t *testing.T) {
	fired := make(chan time.Duration)
	r := startReader(t, nil, func(*Reader) { fired <- alarm.Now() })
	for i := range time.Duration(50) {
		r.SetTimer(alarm.Now() + time.Hour)
		due := alarm.Now() + i*readTick/10
		r.SetTimer(due)
		if at := <-fired; at < due {
			t.Fatalf("it fired %v early", due-at)
		}
	}
}

func TestASocketWhoseTakerIsFullWaitsAndHoldsUpNothing(t *testing.T) {
	r, err := NewReader()
	if err != nil {
		t.Fatal(err)
	}
	flooded, other := testUDP(t, "127.0.0.1"), testUDP(t, "127.0.0.1")
	var full atomic.Bool
	full.Store(true)
	events := make(chan string, 3)
	r.Add(flooded, func([]ipv4.Message) { events <- "flooded" }, full.Load)
	r.Add(other, func([]ipv4.Message) { events <- "other" }, func() bool { return false })
	runReader(t, r, func(*Reader) { events <- "timer" })
	expect := func(want string) {
		if got := <-events; got != want {
			t.Fatalf("%s came before %s", got, want)
		}
	}
	_, _ = other.WriteTo([]byte{1}, flooded.LocalAddr())
	_, _ = flooded.WriteTo([]byte{1}, other.LocalAddr())
	expect("other")
	r.SetTimer(0)
	expect("timer")
	full.Store(false) // which wakes nobody
	expect("flooded")
}
