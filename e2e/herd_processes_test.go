package e2e

import (
	"flag"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
	"github.com/tessel-network/tessel/wire"
)

var (
	herdNodes = flag.Int("herd", 90, "how many nodes TestAHerdOfRealNodesIsNotDropped starts")
	herdRate  = flag.Int("herd-rate", 125_000, "the bytes a second that each of them can download")
	herdFor   = flag.Duration("herd-for", 30*time.Second, "for how long they download")
)

// TestAnHonestHerdIsNotDropped with real processes, which fails in most runs but not in all.
// Each is a plain node with default settings. Those of the herd are behind by
// some full blocks, and each has a path of 1 Mbit/s to the one node that holds them.
func TestAHerdOfRealNodesIsNotDropped(t *testing.T) {
	testmark.Long(t)
	const blocks = 30
	n := startDevnet(t, "--nodes", "1", "--interval", "250ms", "--block-bytes", "1048576", "--finality-lag", "100")
	holder := n.newVictimThat(t, liveAt(blocks), func(args ...string) *testproc.Process { return launch(t, args...) })
	check(t, n.sequencer.Call(t.Context(), "dev_pause", map[string]any{}, nil))

	var herd []place
	for i := range *herdNodes {
		_, slow := p2p.Multiaddrs(wire.Address{ID: holder.address.ID, At: herdPath(t, hostIn(1+i, 0), holder.address.At)})
		herd = append(herd, newPlace(t, n.Genesis))
		launch(t, herd[i].args("--no-udp", "--hidden", "--pin", slow)...)
	}
	time.Sleep(*herdFor)

	got, none := uint64(0), 0
	for _, member := range herd {
		status, err := member.Status(t.Context())
		check(t, err)
		if got += status.Head.Height; status.Head.Height == 0 {
			none++
		}
	}
	log, err := os.ReadFile(holder.process.Log)
	check(t, err)
	t.Logf("the herd got %d blocks in all, and %d of its nodes none; the holder takes %.0f MiB", got, none, holder.metric(t, "process_resident_memory_bytes")/(1<<20))
	if drops := strings.Count(string(log), "held the most memory for longest"); drops > 0 {
		t.Errorf("the holder has logged %d drops of honest peers for their memory", drops)
	}
}

// herdPath forwards TCP to an endpoint, from an address, and brings the answers back slowly.
func herdPath(t *testing.T, from netip.Addr, to netip.AddrPort) netip.AddrPort {
	listener, err := net.Listen("tcp", "127.0.0.3:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			member, err := listener.Accept()
			if err != nil {
				return
			}
			holder, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}).Dial("tcp", to.String())
			if err != nil {
				member.Close()
				continue
			}
			holder.(*net.TCPConn).SetReadBuffer(32 << 10)
			go func() { io.Copy(holder, member); holder.Close() }()
			go func() {
				defer member.Close()
				for buffer := make([]byte, 8<<10); ; {
					n, err := holder.Read(buffer)
					if _, failed := member.Write(buffer[:n]); err != nil || failed != nil {
						return
					}
					time.Sleep(time.Duration(n) * time.Second / time.Duration(*herdRate))
				}
			}()
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}
