package netem

import (
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

func TestAPipeSendsAtItsRateAndDropsWhatOverfillsItsQueue(t *testing.T) {
	var p pipe
	var last int64
	passed := 0
	for range 1000 {
		if at, ok := p.pass(0, 1250, 10, 50*time.Millisecond); ok {
			passed, last = passed+1, at
		}
	}
	if passed != 51 || last != int64(51*time.Millisecond) {
		t.Fatalf("%d packets of 1 ms passed a 50 ms queue, the last at %v", passed, time.Duration(last))
	}
}

func TestLossesHaveTheShareAndTheBurstLengthAskedFor(t *testing.T) {
	for _, c := range []struct {
		path   Path
		length float64
	}{{Path{Loss: 0.02}, 1.02}, {Path{BurstLoss: 0.02, BurstLength: 8}, 8}} {
		f, rng := flow{path: c.path}, rand.New(rand.NewPCG(1, 2))
		lost, bursts, lostLast := 0.0, 0.0, false
		const n = 1_000_000
		for i := range n {
			_, ok := f.travel(int64(i), MTU, 0, rng)
			if !ok {
				lost++
				if !lostLast {
					bursts++
				}
			}
			lostLast = !ok
		}
		if math.Abs(lost/n/0.02-1) > 0.1 || math.Abs(lost/bursts/c.length-1) > 0.1 {
			t.Errorf("%+v lost %.4f in bursts of %.2f", c.path, lost/n, lost/bursts)
		}
	}
}

func TestOnlyReorderingChangesTheOrder(t *testing.T) {
	overtaken := func(p Path) (n int) {
		f, rng, last := flow{path: p}, rand.New(rand.NewPCG(1, 2)), int64(0)
		for i := range int64(10_000) {
			at, _ := f.travel(i*1000, MTU, 0, rng)
			if at < last {
				n++
			}
			last = at
		}
		return n
	}
	if n := overtaken(Path{Jitter: 5 * time.Millisecond}); n != 0 {
		t.Errorf("jitter reordered %d packets", n)
	}
	if n := overtaken(Path{Reorder: 0.01, ReorderDelay: time.Millisecond}); n < 70 || n > 130 {
		t.Errorf("1%% reordering moved %d packets of 10,000", n)
	}
}

type testNetwork struct {
	link  Link
	paths *sync.Map // of Path, by address
}

func (n *testNetwork) Link() Link { return n.link }

func (n *testNetwork) Path(to netip.AddrPort) (Path, bool) {
	found, _ := n.paths.Load(to)
	p, ok := found.(Path)
	return p, ok
}

func pair(t *testing.T, path Path, links ...Link) (a, b *Conn) {
	var conns []*Conn
	paths := new(sync.Map)
	for i, link := range links {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, 9, byte(1 + i)}), 9)
		c, err := Listen(Config{Addr: addr, Carrier: netip.MustParseAddrPort("127.0.0.1:0"), CarrierMTU: MaxCarrierMTU, Network: &testNetwork{link, paths}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		c.SetReadDeadline(time.Now().Add(time.Minute))
		path.Carrier = c.carrier.LocalAddr().(*net.UDPAddr).AddrPort()
		paths.Store(addr, path)
		conns = append(conns, c)
	}
	return conns[0], conns[1]
}

func TestPacketsArriveInOrderAndNoSoonerThanPathAndDownlinkAllow(t *testing.T) {
	for _, sameClock := range []bool{true, false} {
		a, b := pair(t, Path{Delay: 30 * time.Millisecond, SameClock: sameClock}, Link{}, Link{DownMbit: 10, Queue: time.Second})
		start, buf := time.Now(), make([]byte, 1250-HeaderBytes)
		for i := range 40 {
			buf[0] = byte(i)
			a.WriteTo(buf, b.LocalAddr())
		}
		for i := range 40 {
			n, from, err := b.ReadFrom(buf)
			if err != nil || n != len(buf) || from.String() != a.LocalAddr().String() || buf[0] != byte(i) {
				t.Fatalf("packet %d: got %d bytes of packet %d from %v: %v", i, n, buf[0], from, err)
			}
			if took, least := time.Since(start), time.Duration(30+i)*time.Millisecond; took < least {
				t.Fatalf("packet %d took %v, less than %v", i, took, least)
			}
		}
		in, _ := b.Bytes()
		if _, out := a.Bytes(); in != 40*1250 || out != in {
			t.Fatalf("counted %d bytes out and %d in", out, in)
		}
	}
}

func TestNodesOfASiteShareItsLinkEachWay(t *testing.T) {
	for _, inwards := range []bool{true, false} {
		name, buf := filepath.Join(t.TempDir(), "site"), make([]byte, 1250-HeaderBytes)
		var senders, receivers []*Conn
		for range 2 {
			site, err := OpenSite(name, 10, time.Second)
			if err != nil {
				t.Fatal(err)
			}
			inside, outside := pair(t, Path{SameClock: true}, Link{}, Link{})
			out, _ := inside.cfg.Network.Path(outside.cfg.Addr)
			out.Site = site
			inside.cfg.Network.(*testNetwork).paths.Store(outside.cfg.Addr, out)
			if inwards {
				inside, outside = outside, inside
			}
			senders, receivers = append(senders, inside), append(receivers, outside)
		}
		start := time.Now()
		for i := range 100 {
			senders[i%2].WriteTo(buf, receivers[i%2].LocalAddr())
		}
		var reading sync.WaitGroup
		for _, c := range receivers {
			reading.Go(func() {
				for range 50 {
					if _, _, err := c.ReadFrom(make([]byte, MTU)); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		if reading.Wait(); time.Since(start) < 100*time.Millisecond {
			t.Errorf("inwards %v: 100 packets of 1 ms passed in %v", inwards, time.Since(start))
		}
	}
}

func TestTheCarriersOwnDelaysReorderNothing(t *testing.T) {
	const ms = int64(time.Millisecond)
	from, senders := netip.MustParseAddrPort("127.0.0.1:1"), make(order)
	carry := func(sent, meant, received int64) (at int64) {
		bundle := appendBundle(nil, from, sent, false, []packet{newPacket(meant, from, []byte{1})})
		splitBundle(bundle, received, senders, func(p packet) { at = p.at })
		return at
	}
	slow := carry(100*ms, 150*ms, 1009*ms)
	if quick := carry(108*ms, 151*ms, 1009*ms); quick < slow {
		t.Errorf("a packet arrived at %v, and the one after it at %v", time.Duration(slow), time.Duration(quick))
	}
	heldBack := carry(200*ms, 260*ms, 1101*ms)
	if next := carry(201*ms, 251*ms, 1102*ms); next >= heldBack {
		t.Error("a packet that the path held back was not overtaken")
	}
}

func TestAPacketAboveTheMTUIsDropped(t *testing.T) {
	a, b := pair(t, Path{}, Link{}, Link{})
	a.WriteTo(make([]byte, MTU-HeaderBytes+1), b.LocalAddr())
	a.WriteTo([]byte("small"), b.LocalAddr())
	if n, _, err := b.ReadFrom(make([]byte, 2*MTU)); n != len("small") {
		t.Fatalf("got %d bytes first: %v", n, err)
	}
}

func TestANATAdmitsOnlyReplies(t *testing.T) {
	public, home := pair(t, Path{}, Link{}, Link{NAT: true})
	buf := make([]byte, MTU)
	public.WriteTo([]byte("unasked"), home.LocalAddr())
	home.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	if _, _, err := home.ReadFrom(buf); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a packet came through the NAT unasked: %v", err)
	}
	home.WriteTo([]byte("hello"), public.LocalAddr())
	public.WriteTo([]byte("reply"), home.LocalAddr())
	home.SetReadDeadline(time.Now().Add(time.Minute))
	if _, _, err := home.ReadFrom(buf); err != nil {
		t.Fatal(err)
	}
}
