package udp

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func expect(t *testing.T, at Socket, want []byte) net.Addr {
	t.Helper()
	b := make([]byte, 2000)
	n, from, err := at.ReadFrom(b)
	if err != nil || !bytes.Equal(b[:n], want) {
		t.Fatalf("read %q (%v), want %q", b[:n], err, want)
	}
	return from
}

func TestAPacketThatTheMachineRefusesIsLostButAHandshakeFails(t *testing.T) {
	s := testUDP(t, "127.0.0.1")
	nowhere := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)} // the kernel refuses port 0
	if _, err := s.WriteTo([]byte{0x40}, nowhere); err != nil || !s.Offer([]byte{1, 2}, 1, nowhere) {
		t.Errorf("a packet of a connection was not taken for lost: %v", err)
	}
	if _, err := s.WriteTo([]byte{0xc0}, nowhere); !errors.Is(err, unix.EINVAL) {
		t.Errorf("a packet of a handshake gave %v", err)
	}
	if r := s.Refusals(); r.Count != 2 || r.Last != unix.EINVAL {
		t.Errorf("refusals: %+v", r)
	}
}

func TestWhatCannotBeSegmentedLeavesOneByOne(t *testing.T) {
	from, to := testUDP(t, "127.0.0.1"), testUDP(t, "127.0.0.1")
	if err := from.(*moderatedUDP).setOption(unix.SO_NO_CHECK, 1); err != nil { // segmenting needs checksums
		t.Fatal(err)
	}
	run, at := []byte("one.two.end"), to.LocalAddr().(*net.UDPAddr)
	from.Offer(run, 4, at)
	if _, _, err := from.WriteMsgUDP(run, appendSegmentSize(nil, 4), at); err != nil || from.Refusals().Count != 0 {
		t.Fatal(err, from.Refusals())
	}
	for range 2 {
		for one := range slices.Chunk(run, 4) {
			expect(t, to, one)
		}
	}
}

func TestDatagramsLeaveFromTheAddressThatIsAskedFor(t *testing.T) {
	from, to := testUDP(t, "0.0.0.0"), testUDP(t, "127.0.0.1")
	second := netip.MustParseAddr("127.0.0.2")
	for _, run := range []string{"one.", "one.two."} {
		from.OfferFrom(SourceOf(second), []byte(run), 4, to.LocalAddr().(*net.UDPAddr))
		for one := range slices.Chunk([]byte(run), 4) {
			if sender := expect(t, to, one).(*net.UDPAddr).AddrPort().Addr(); sender != second {
				t.Errorf("%q came from %v", one, sender)
			}
		}
	}
}
