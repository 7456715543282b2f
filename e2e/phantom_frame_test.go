package e2e

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	"github.com/multiformats/go-multistream"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// A node's one honest peer has dialled it, over a path that carries a block in about a second.
// One stranger, which never says hello, keeps the node from getting any block: it connects
// twice every 250 ms, and sends twelve bytes each time.
func TestAStrangerCannotKeepANodeFromItsOneHonestPeer(t *testing.T) {
	testmark.Long(t)
	const blocks, period = 6, 20 * time.Second
	n := startDevnet(t, "--nodes", "1", "--interval", "1s", "--block-bytes", "1000000", "--finality-lag", "100")
	honest := newPlace(t, n.Genesis)
	first := launch(t, honest.args("--bootstrap", n.Bootstrap[0])...)
	awaitStatus(t, honest.Client, "some blocks", liveAt(blocks))
	check(t, n.sequencer.Call(t.Context(), "dev_pause", map[string]any{}, nil))
	first.Stop(syscall.SIGTERM)

	victim := newPlace(t, n.Genesis)
	args := victim.args()
	args[len(args)-1] = "127.255.0.1/32" // it can dial nobody, as if all the others were behind NAT
	launch(t, args...)
	status := awaitStatus(t, victim.Client, "the victim", func(s api.Status) bool { return len(s.Addresses) > 0 })
	address, err := p2p.ParseAddress(t.Context(), status.Addresses[0])
	check(t, err)

	ctx, stopStranger := context.WithTimeout(t.Context(), period)
	defer stopStranger()
	var stranger sync.WaitGroup
	stranger.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
			phantomFrames(ctx, address)
		}
	})
	_, slow := p2p.Multiaddrs(wire.Address{ID: address.ID, At: phantomSlowPath(t, address.At, 1_000_000)})
	launch(t, honest.args("--no-udp", "--hidden", "--pin", slow)...)
	stranger.Wait()

	during, err := victim.Status(t.Context())
	check(t, err)
	calm := time.Now()
	awaitStatus(t, victim.Client, "the blocks", func(s api.Status) bool { return s.Head.Height >= blocks })
	if during.Head.Height < blocks {
		t.Errorf("after %v beside the stranger its head was %d; without the stranger it reached %d in %v",
			period, during.Head.Height, blocks, time.Since(calm).Round(time.Second))
	}
}

// phantomFrames sends, on each of two connections, the header of a yamux frame of 64 MiB for no stream.
func phantomFrames(ctx context.Context, to wire.Address) {
	var conns []net.Conn
	for range 2 {
		socket, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext(ctx, "tcp", to.At.String())
		if err != nil {
			return
		}
		defer socket.Close()
		socket.SetDeadline(time.Now().Add(time.Second))
		key, _, _ := crypto.GenerateEd25519Key(nil)
		security, _ := noise.New(noise.ID, key, []upgrader.StreamMuxer{{ID: "/yamux/1.0.0"}})
		if multistream.SelectProtoOrFail(noise.ID, socket) != nil {
			return
		}
		secured, err := security.SecureOutbound(ctx, socket, p2p.LibP2PID(to.ID))
		if err != nil {
			return
		}
		conns = append(conns, secured)
	}
	time.Sleep(10 * time.Millisecond)
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(make([]byte, 4), 99), 64<<20-1)
	for _, c := range conns {
		c.Write(header)
	}
	time.Sleep(10 * time.Millisecond)
}

// phantomSlowPath forwards TCP to an endpoint, at so many bytes a second.
func phantomSlowPath(t *testing.T, to netip.AddrPort, rate int) netip.AddrPort {
	listener, err := net.Listen("tcp", "127.0.0.3:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			from, err := listener.Accept()
			if err != nil {
				return
			}
			onward, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 77, 0, 1)}}).Dial("tcp", to.String())
			if err != nil {
				from.Close()
				continue
			}
			go func() { io.Copy(from, onward); from.Close() }()
			go func() {
				defer onward.Close()
				for buffer := make([]byte, 16<<10); ; {
					n, err := from.Read(buffer)
					if _, failed := onward.Write(buffer[:n]); err != nil || failed != nil {
						return
					}
					time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
				}
			}()
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}
