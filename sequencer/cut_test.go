package sequencer_test

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// The second byte of a node's address says at which of two sites it is.
const home, away = 21, 22

// twoSites is real nodes, with a link between the sites that can be cut. The signer's node is at home.
type twoSites struct {
	*restartRig
	cut        atomic.Bool
	nodes      int
	key        cuttingKey
	genesis    *chain.Genesis // of what is started from now on
	peerConfig node.Config    // of the node that was started last, unless that is the signer's
}

// cuttingKey can cut the link in the instant when it signs.
type cuttingKey struct {
	crypto.Signer
	cuts atomic.Pointer[atomic.Bool]
}

func (k *cuttingKey) Sign(r io.Reader, digest []byte, o crypto.SignerOpts) ([]byte, error) {
	if cut := k.cuts.Swap(nil); cut != nil {
		cut.Store(true)
	}
	return k.Signer.Sign(r, digest, o)
}

type siteSocket struct {
	net.PacketConn
	site byte
	cut  *atomic.Bool
}

func (s siteSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	if s.cut.Load() && to.(*net.UDPAddr).IP.To4()[1] != s.site {
		return len(b), nil
	}
	return s.PacketConn.WriteTo(b, to)
}

func newTwoSites(t *testing.T) *twoSites {
	t.Parallel()
	return &twoSites{restartRig: &restartRig{T: t}, key: cuttingKey{Signer: network.SequencerKey}, genesis: network.Genesis}
}

func (r *twoSites) start(site byte, cfg node.Config) *node.Node {
	r.nodes++
	cfg.Genesis, cfg.DataDir, cfg.NoTCP = r.genesis, r.TempDir(), true
	cfg.Listen, cfg.AllowNet = fmt.Sprintf("/ip4/127.%d.%d.1/udp/%d/quic-v1", site, r.nodes, testport.Reserve(r)), []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	if cfg.Submit == "" {
		r.peerConfig = cfg
	}
	n, err := node.Start(seams.With(cfg, seams.Seams{Policies: seams.NoSlice, ListenUDP: func(at netip.AddrPort) (net.PacketConn, error) {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
		return siteSocket{socket, site, &r.cut}, err
	}}))
	r.must(err)
	r.Cleanup(func() { n.Close() })
	return n
}

// addressesOfNew starts a node at each of some sites.
func (r *twoSites) addressesOfNew(sites ...byte) (addresses []string) {
	for _, site := range sites {
		r.peer = r.start(site, node.Config{})
		addresses = append(addresses, r.peer.Addresses()[0])
	}
	return addresses
}

func (r *twoSites) startOwn(cfg node.Config) {
	cfg.Submit = testport.Address(r)
	r.own, r.submit = r.start(home, cfg), client.New(cfg.Submit)
	r.Cleanup(r.submit.Close)
}

func (r *twoSites) await(what string, holds func(api.Status) bool) {
	r.Helper()
	if !r.within(time.Minute, func() bool { return holds(r.own.Status()) }) {
		r.Fatalf("gave up waiting for %s: %+v", what, r.own.Status())
	}
}

func (r *twoSites) open(ctx context.Context) (err error) {
	r.signer, err = sequencer.Open(ctx, sequencer.Config{Genesis: r.genesis, Key: &r.key, Node: r.submit, Journal: r.TempDir()})
	if err == nil {
		r.Cleanup(func() { r.signer.Close() })
	}
	return err
}

// begin has a signer make a block, and leaves it idle for as long as between two blocks.
func (r *twoSites) begin(cfg node.Config) {
	r.startOwn(cfg)
	r.await("its peers", func(s api.Status) bool { return !s.Settling })
	r.must(r.open(r.Context()))
	_, err := r.seal(100)
	r.must(err)
	time.Sleep(2 * time.Second)
}

func (r *twoSites) sealWithin(d time.Duration) (*seal.Sealed, error) {
	ctx, cancel := context.WithTimeout(r.Context(), d)
	defer cancel()
	return r.signer.Begin(ctx, time.Time{}).Seal(ctx)
}

func (r *twoSites) wantNothingSigned(within time.Duration) error {
	r.Helper()
	sealed, err := r.sealWithin(within)
	if sealed != nil {
		r.Fatalf("it signed block %s, of which a standby beyond the cut cannot know: %v", sealed.Header.Ref(), err)
	}
	return err
}

func TestALoneSignerStopsOnceItsNodeHasNoticedACut(t *testing.T) {
	testmark.Slow(t)
	for _, pinned := range []bool{false, true} {
		t.Run(fmt.Sprint("pinned=", pinned), func(t *testing.T) {
			r := newTwoSites(t)
			cfg := node.Config{Bootstrap: r.addressesOfNew(away)}
			if pinned {
				cfg = node.Config{Pinned: cfg.Bootstrap, Hidden: true}
			}
			r.begin(cfg)
			r.cut.Store(true)
			r.await("the node to notice", func(s api.Status) bool { return s.Settling })
			r.wantNothingSigned(time.Second)
		})
	}
}

func TestASignerThatIsCutOffWithOneOfTwoPinsWaitsForTheOther(t *testing.T) {
	testmark.Long(t)
	r := newTwoSites(t)
	r.begin(node.Config{Pinned: r.addressesOfNew(home, away), Hidden: true})
	r.cut.Store(true)
	r.await("the node to notice", func(s api.Status) bool { return s.Settling })
	if err := r.wantNothingSigned(time.Minute); !errors.Is(err, sequencer.ErrNodeBehind) {
		t.Error("it failed with", err)
	}
	r.cut.Store(false)
	r.await("the other pin", func(s api.Status) bool { return !s.Settling })
	_, err := r.seal(100)
	r.must(err)
}

func TestASignerDoesNotOpenOnTheWordOfOneOfTwoPins(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	r.cut.Store(true)
	r.startOwn(node.Config{Pinned: r.addressesOfNew(home, away), Hidden: true})
	r.await("the first pin", func(s api.Status) bool { return !s.Isolated })
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if r.open(ctx) == nil {
		t.Error("it opened before the second pin was heard")
	}
}

// The blocks come faster than a peer may be pinged.
func TestASignerWithTwoOfThreePinsGoesOn(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	pins := r.addressesOfNew(home, home, away)
	r.begin(node.Config{Pinned: append(pins, pins[2]), Hidden: true}) // a peer that is pinned twice counts once
	r.cut.Store(true)
	for range 60 {
		_, err := r.seal(100)
		r.must(err)
	}
}

// These are the two cases of B866. With no other signer, what it confirms beyond a cut is the chain.
func TestALoneSignerLosesNoBlockThatItSignsBeyondACut(t *testing.T) {
	testmark.Slow(t)
	for name, sites := range map[string][]byte{"with most of its pins": {home, home, away}, "in the instant of signing": {away}} {
		t.Run(name, func(t *testing.T) {
			r := newTwoSites(t)
			r.begin(node.Config{Pinned: r.addressesOfNew(sites...), Hidden: true})
			r.cut.Store(len(sites) > 1)
			r.key.cuts.Store(&r.cut)
			beyond, err := r.seal(100)
			r.must(err)
			r.cut.Store(false)
			next, err := r.seal(100)
			r.must(err)
			r.until("the far pin to follow", r.bothAtTheTip)
			if next.Header.ParentRef() != beyond.Header.Ref() {
				t.Errorf("block %s was replaced", beyond.Header.Ref())
			}
		})
	}
}
