package addrbook

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

var now = time.Unix(1_900_000_000, 0)

func newBook() *Book { return New(nil, rand.New(rand.NewPCG(1, 2))) }

func ip(group, host int) netip.Addr {
	return netip.AddrFrom4([4]byte{byte(11 + group>>8), byte(group), byte(host >> 8), byte(host)})
}

const honest, hostile = 1, 2

// address marks a node's side in the first byte of its id.
func address(side byte, group, host int) wire.Address {
	return wire.Address{ID: wire.PeerID{side, byte(host), byte(host >> 8)}, At: netip.AddrPortFrom(ip(group, host), 7400)}
}

func anyone(wire.Address) bool { return true }

func honestShare(b *Book) float64 {
	n := 0.0
	for range 500 {
		if a, _ := b.Draw(Query{Now: now, MaxRetryWait: time.Minute, Accept: anyone}); a.ID[0] == honest {
			n++
		}
	}
	return n / 500
}

func fillHonest(b *Book, n int, l Lineage) {
	for i := range n {
		b.Heard(address(honest, i, 1), ip(i/64, 1), l)
	}
}

func TestOneSourceCannotFlood(t *testing.T) {
	b := newBook()
	for i := range 10_000 {
		b.Heard(address(hostile, 1000+i, 1), ip(999, i), 2)
	}
	if n, _ := b.Len(); n != MaxPerSource {
		t.Errorf("one subnet put in %d addresses", n)
	}
}

func TestHostileBootstrapsWinOnlyTheirShare(t *testing.T) {
	b := newBook()
	fillHonest(b, 100, 2)
	for i := range 15_000 {
		b.Heard(address(hostile, 1000+i, 1), ip(1000+i/16, 1), Lineage(4+i%2*2))
	}
	if n, _ := b.Len(); n != MaxEntries {
		t.Errorf("the book holds %d", n)
	}
	if share := honestShare(b); share < 0.27 {
		t.Errorf("the honest bootstrap of three wins %.2f of draws", share)
	}
}

func TestAPackedSubnetWeighsAsEight(t *testing.T) {
	b := newBook()
	fillHonest(b, 8, 2)
	for i := range 200 {
		b.Heard(address(hostile, 500, i), ip(600+i, 1), 2)
	}
	if share := honestShare(b); share < 0.42 || share > 0.58 {
		t.Errorf("eight honest nodes win %.2f of draws", share)
	}
}

// onPort is another node at a's host.
func onPort(a wire.Address, n int) wire.Address {
	a.ID[9], a.At = byte(n), netip.AddrPortFrom(a.At.Addr(), uint16(1000+n))
	return a
}

func TestAHostWeighsAsOneHoweverManyPortsItHas(t *testing.T) {
	b := newBook()
	fillHonest(b, 64, 2)
	for i := range 64 * GroupWeight {
		b.Heard(onPort(address(hostile, 500+i%64, 1), i/64), ip(600+i, 1), 2)
	}
	if share := honestShare(b); share < 0.42 {
		t.Errorf("half of the hosts win %.2f of draws", share)
	}
}

func TestCallingFromManyPortsPushesNobodyOutOfABootstrapsBook(t *testing.T) {
	b := newBook()
	for i := range 1000 {
		b.Met(address(honest, i, 1))
	}
	for i := range 400 * MaxPerGroup {
		b.Met(onPort(address(hostile, 2000+i%400, 1), i/400))
	}
	named := 0
	for i := range 20 {
		named += len(slices.DeleteFunc(b.Share(50, ip(5000+i, 1), false, anyone), func(a wire.Address) bool { return a.ID[0] != honest }))
	}
	if named < 630 { // they are 71% of the hosts
		t.Errorf("%d of 1,000 that it names are honest", named)
	}
}

func TestInventedNeighboursDoNotDiluteWhatABootstrapSaid(t *testing.T) {
	b := newBook()
	fillHonest(b, 32, 3)
	for i := range 32 {
		b.Heard(address(hostile, 500+i, 1), ip(0, 1), 3)
	}
	for i := range 32 * (MaxPerGroup - 1) {
		b.Heard(address(hostile, i%32, 2+i/32), ip(1000+i, 1), 2)
	}
	if share := honestShare(b); share < 0.31 { // half of three quarters
		t.Errorf("honest nodes win %.2f of draws", share)
	}
}

func TestASourceOfDeadAddressesLosesItsSay(t *testing.T) {
	b := newBook()
	fillHonest(b, 64, 2)
	for i := range 128 {
		b.Heard(address(hostile, 500+i, 1), ip(999, 1), 2)
	}
	for i := range 16 {
		b.Failed(address(hostile, 500+i, 1))
	}
	if share := honestShare(b); share < 0.75 {
		t.Errorf("honest nodes win %.2f of draws", share)
	}
}

func TestHearsayDisplacesATriedAddressOnlyOnceItHasFailed(t *testing.T) {
	b := newBook()
	fillHonest(b, roomyBelow, 2)
	good := address(honest, 7, 1)
	b.Answered(good)
	crowd := func() {
		for i := range 500 {
			b.Heard(address(hostile, 7, 2+i), ip(1000+i, 1), 4)
		}
	}
	crowd()
	if b.find(good) == nil {
		t.Fatal("a working address was displaced")
	}
	for range 3 {
		b.Failed(good)
	}
	crowd()
	if b.find(good) != nil {
		t.Error("a dead address holds its place")
	}
}

func TestALiarCannotBuryAddressesByNamingThemFirst(t *testing.T) {
	b, liar := newBook(), ip(999, 1)
	for i := range 64 {
		b.Heard(address(honest, i, 1), liar, 2)
		b.Heard(address(hostile, 500+i, 1), liar, 2)
		b.Failed(address(hostile, 500+i, 1))
		b.Heard(address(hostile, 700+i, 1), ip(998, 1), 2)
	}
	fillHonest(b, 64, 2)
	if share := honestShare(b); share < 0.42 {
		t.Errorf("honest nodes win %.2f of draws", share)
	}
}

func TestATriedAddressGivesUpItsPlaceOnlyOnceItHasFailed(t *testing.T) {
	b, newcomer := newBook(), address(hostile, MaxTried, 1)
	fillHonest(b, MaxTried, 2)
	for i := range MaxTried {
		b.Answered(address(honest, i, 1))
	}
	b.Met(newcomer)
	b.Answered(newcomer)
	if b.find(newcomer).standing == tried {
		t.Fatal("it took the place of one that works")
	}
	b.Failed(address(honest, 7, 1))
	b.Answered(newcomer)
	if b.find(newcomer).standing != tried || b.find(address(honest, 7, 1)).standing == tried {
		t.Error("it did not take the place of the one that failed")
	}
}

func TestOnlyFirstHandAddressesAreShared(t *testing.T) {
	b := newBook()
	fillHonest(b, 10, 2)
	tried, met, dead := address(honest, 1, 1), address(honest, 50, 1), address(honest, 51, 1)
	b.Answered(tried)
	b.Met(met)
	b.Met(dead)
	b.Failed(dead)
	if got := b.Share(64, ip(9, 9), false, anyone); len(got) != 2 || !slices.Contains(got, tried) || !slices.Contains(got, met) {
		t.Errorf("shared %v", got)
	}
}

func TestSharingInTurnDoesNotFavourEarlyArrivals(t *testing.T) {
	b, first, named := newBook(), address(honest, 0, 1), 0
	for i := range 1000 {
		b.Met(address(honest, i, 1))
		if slices.Contains(b.Share(64, ip(i, 1), true, anyone), first) {
			named++
		}
	}
	if named > 140 { // a uniform sample names it 240 times
		t.Errorf("the first node was named %d times", named)
	}
}

func TestChangingIdentityDoesNotMultiplyANode(t *testing.T) {
	b, a := newBook(), address(hostile, 1, 1)
	for range 20 {
		a.ID[9]++
		b.Met(a)
	}
	if n, _ := b.Len(); n != 1 {
		t.Errorf("%d entries", n)
	}
}

func TestAnOutageDelaysAddressesButLosesNone(t *testing.T) {
	b := newBook()
	fillHonest(b, 1, 2)
	for range 100 {
		b.Dialling(address(honest, 0, 1), now)
		b.Failed(address(honest, 0, 1))
	}
	_, early := b.Draw(Query{Now: now.Add(time.Second), MaxRetryWait: time.Minute, Accept: anyone})
	_, late := b.Draw(Query{Now: now.Add(time.Minute), MaxRetryWait: time.Minute, Accept: anyone})
	if early || !late {
		t.Errorf("drawn at once: %v; later: %v", early, late)
	}
}

func TestAGroupHoldsOnlyEightTickets(t *testing.T) {
	numbers := map[uint64]bool{}
	for host := range 5000 {
		numbers[Affinity(ip(1, 1), ip(2, host))] = true
		if Affinity(ip(1, 1), ip(2, host)) != Affinity(ip(2, host), ip(1, 1)) {
			t.Fatal("the two sides disagree")
		}
	}
	if len(numbers) != GroupWeight {
		t.Errorf("%d different numbers", len(numbers))
	}
}

func TestGroups(t *testing.T) {
	g, err := ParseGroups(strings.NewReader("# providers\n10.0.0.0/8 big\n10.1.2.0/24 small # nested\n\n2001:db8::/29 big\n"))
	if err != nil {
		t.Fatal(err)
	}
	for addr, want := range map[string]string{
		"10.9.9.9": "big", "10.1.2.3": "small", "2001:db9::1": "big", "8.8.4.4": "8.8.0.0/16",
		"::ffff:8.8.4.4": "8.8.0.0/16", "2002:808:404::1": "8.8.0.0/16", "2a01:4f8:1::1": "2a01:4f8::/32",
	} {
		a := netip.MustParseAddr(addr)
		if g.Name(a) != want || (g.Of(a) == g.Of(netip.MustParseAddr("10.0.0.1"))) != (want == "big") {
			t.Errorf("%s is in %s, not %s", addr, g.Name(a), want)
		}
	}
	if _, err := ParseGroups(strings.NewReader("10.0.0.0/8 a\n10.0.0.0 b")); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("got %v", err)
	}
}

func FuzzRestore(f *testing.F) {
	b := newBook()
	fillHonest(b, 5, 2)
	b.Answered(address(honest, 1, 1))
	f.Add(b.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		b, again := newBook(), newBook()
		if b.Restore(data) != nil {
			return
		}
		if err := again.Restore(b.Encode()); err != nil || !slices.Equal(b.entries, again.entries) || b.tried != again.tried {
			t.Fatalf("the book changed on being saved: %v", err)
		}
		fillHonest(b, 5, 2)
		b.Draw(Query{Now: now, Accept: anyone})
	})
}

func TestAboutHalfOfASampleIsLuckyForTheAsker(t *testing.T) {
	b, asker := newBook(), ip(9999, 1)
	for i := range 4000 {
		b.Met(address(honest, i, 1))
	}
	lucky := slices.DeleteFunc(b.Share(64, asker, false, anyone), func(a wire.Address) bool { return !Lucky(asker, a.At.Addr()) })
	if len(lucky) < 20 || len(lucky) > 44 {
		t.Errorf("%d of 64 are lucky", len(lucky))
	}
}

func TestABootstrapsOwnWordOutweighsGossipAndInboundPeers(t *testing.T) {
	gossip, inboundPeers := newBook(), newBook()
	fillHonest(gossip, 64, 3)
	fillHonest(inboundPeers, 64, 2)
	for i := range 500 {
		gossip.Heard(address(hostile, 1000+i, 1), ip(1000+i, 1), Lineage(3).Onward())
		inboundPeers.Met(address(hostile, 1000+i, 1))
	}
	if a, b := honestShare(gossip), honestShare(inboundPeers); a < 0.68 || b < 0.72 {
		t.Errorf("honest nodes win %.2f of draws against gossip, and %.2f against inbound peers", a, b)
	}
}
