package sequencer_test

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/sequencer"
)

// lateSocket can lose all that a node sends, or only the datagrams that carry announcements. The
// latter is how it is for a moment after a cut, since QUIC has its own timer for what was lost.
type lateSocket struct {
	net.PacketConn
	*latePin
}

func (s lateSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	const datagramMark = 0x02
	if s.losesAll.Load() || (s.losesDatagrams.Load() && b[0] == datagramMark) {
		return len(b), nil
	}
	return s.PacketConn.WriteTo(b, to)
}

// latePin is a signer that has made one block, and a standby on its node's only pin.
type latePin struct {
	*twoSites
	standby                  *sequencer.Sequencer
	losesAll, losesDatagrams atomic.Bool
}

func newLatePin(t *testing.T) *latePin {
	r := &latePin{twoSites: newTwoSites(t)}
	submit := fmt.Sprint("127.0.0.1:", r.freePort())
	pin, err := node.Start(seams.With(node.Config{
		Genesis: network.Genesis, DataDir: t.TempDir(), NoTCP: true, Submit: submit,
		Listen: "/ip4/127.22.1.1/udp/0/quic-v1", AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
	}, seams.Seams{ListenUDP: func(at netip.AddrPort) (net.PacketConn, error) {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
		return lateSocket{socket, r}, err
	}}))
	r.must(err)
	t.Cleanup(func() { pin.Close() })
	r.peer = pin
	r.begin(node.Config{Pinned: pin.Addresses()[:1], Hidden: true})
	if !r.within(time.Minute, func() bool { return pin.Status().Head.Height == 1 }) {
		t.Fatal("the pin has not got the first block")
	}

	toPin := client.New(submit)
	t.Cleanup(toPin.Close)
	r.standby, err = sequencer.Open(t.Context(), sequencer.Config{
		Genesis: network.Genesis, Key: network.SequencerKey, Node: toPin, Journal: t.TempDir(), AllowRivals: true,
	})
	r.must(err)
	t.Cleanup(func() { r.standby.Close() })
	r.losesDatagrams.Store(true)
	return r
}

func (r *latePin) standbySeals() error {
	_, err := r.standby.Begin(r.Context(), time.Time{}).Seal(r.Context())
	return err
}

func (r *latePin) wantRefusal() {
	r.Helper()
	if err := r.wantNothingSigned(time.Minute); !errors.Is(err, sequencer.ErrNodeBehind) {
		r.Error("it failed with", err)
	}
	if best := r.own.Status().Best; best.Height != 2 {
		r.Errorf("its node's best block is %s, and not the standby's", best.Ref())
	}
}

func TestASignerKnowsOfAPinsBlockWhoseAnnouncementIsLate(t *testing.T) {
	testmark.Slow(t)
	r := newLatePin(t)
	r.must(r.standbySeals())
	r.wantRefusal()
}

// The pin answers before the standby signs, and that answer arrives long afterwards.
func TestASignerDoesNotGoByAnAnswerThatACutHasHeldUp(t *testing.T) {
	testmark.Slow(t)
	r := newLatePin(t)
	r.losesAll.Store(true)
	var standby sync.WaitGroup
	defer standby.Wait()
	standby.Go(func() {
		defer r.losesAll.Store(false)
		time.Sleep(2 * time.Second)
		if err := r.standbySeals(); err != nil {
			t.Error(err)
		}
	})
	r.wantRefusal()
}
