package peerset

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

func TestAPrivateAddressThatAPublicListenerObservesIsNotTheNodesOwn(t *testing.T) {
	r := newRig(t)
	balanced := r.crowd(1, 1, near)[0]
	balanced.sees = netip.MustParseAddrPort("10.0.0.7:4000")
	r.boot(Config{}, balanced)
	r.run(30 * time.Second)
	if ip := r.Status().Observed; ip.IsValid() || len(r.asked) > 0 || !r.has(balanced) {
		t.Errorf("it takes itself to be at %v, and has asked for %d dial-backs", ip, len(r.asked))
	}
}

func TestStrangersBehindABalancerAreNotTakenForPrivatePeers(t *testing.T) {
	inside := netip.MustParseAddrPort("10.1.0.2:7400")
	r := newRig(t)
	r.boot(Config{Advertise: home})
	secret := r.crowd(1, 1, near)[0]
	secret.At = netip.MustParseAddrPort("10.9.9.9:7400")
	for i, x := range r.crowd(2, 2, near) {
		x.At, x.knows = netip.AddrPortFrom(netip.MustParseAddr("10.1.0.1"), uint16(5000+i)), []*remote{secret}
		dialled := []netip.AddrPort{home, inside}[i] // the second lies
		r.Received(r.connect(x, false), &wire.Hello{Network: testNetwork, Nonce: 1, Purpose: wire.ForRandom, ListenPort: 7400, Observed: dialled})
		r.run(time.Minute)
	}
	if len(r.dialled) > 0 || r.known() > 0 || len(r.table.peers) != 2 {
		t.Errorf("it has dialled %v, and knows %d addresses", r.dialled, r.known())
	}
	r.Received(r.connect(secret, false), &wire.Hello{Network: testNetwork, Nonce: 1, Purpose: wire.ForRandom, ListenPort: 7400, Observed: inside})
	if r.run(time.Second); r.known() != 1 {
		t.Error("a true neighbour is not remembered")
	}
}
