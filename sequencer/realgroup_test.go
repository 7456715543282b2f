package sequencer_test

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/sequencer/group"
)

// realGroup is three members on Raft, each with a real node and an embedder's loop. The first is at home, and the others away.
type realGroup struct {
	*twoSites
	members []*realMember

	mu         sync.Mutex
	released   map[uint64]chain.Ref // what Seal has returned, or a node has been handed
	mayReplace uint64               // the height from which blocks may have rivals
	confirmed  []chain.Ref          // the last of each member
}

type realMember struct {
	*group.Group
	node   *node.Node
	client *client.Client
	cfg    sequencer.Config
	engine *mapEngine
	stop   func() // ends its loop, and closes its sequencer
}

// watchedNode tells of each header that leaves the group.
type watchedNode struct {
	*client.Client
	release func(chain.Ref)
}

func (n watchedNode) SubmitBlock(ctx context.Context, b *chain.Block) error {
	n.release(b.Header.Ref())
	return n.Client.SubmitBlock(ctx, b)
}

func (n watchedNode) SubmitHeader(ctx context.Context, h *chain.Header) error {
	n.release(h.Ref())
	return n.Client.SubmitHeader(ctx, h)
}

func (g *realGroup) release(block chain.Ref) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if other, ok := g.released[block.Height]; ok && other != block && block.Height < g.mayReplace {
		g.Errorf("both block %s and block %s have left the group", other, block)
	}
	g.released[block.Height] = block
}

// startGroup returns once the first member leads.
func (r *twoSites) startGroup(atHome, elsewhere node.Config) *realGroup {
	g := &realGroup{twoSites: r, mayReplace: math.MaxUint64, released: map[uint64]chain.Ref{}, confirmed: make([]chain.Ref, 3)}
	var configs []group.Config
	var members []group.Member
	for i, site := range []byte{home, away, away} {
		public, key, _ := ed25519.GenerateKey(nil)
		listen := fmt.Sprintf("127.%d.%d.%d:%d", site, rand.N(256), 2+rand.N(250), testport.Reserve(r))
		members = append(members, group.Member{Key: public, Address: r.gateTo(site, listen)})
		configs = append(configs, group.Config{Genesis: r.genesis, Dir: "member", FS: vfs.NewMem(), Key: key, Listen: listen,
			Timeout: 2 * time.Second, Log: slog.New(slog.NewTextHandler(r.Output(), nil)).With("member", i)})
		cfg := map[byte]node.Config{home: atHome, away: elsewhere}[site]
		cfg.Submit = testport.Address(r)
		m := &realMember{node: r.start(site, cfg), engine: newMapEngine(r.T)}
		if r.genesis.Moved() {
			m.engine.chain[0] = chain.Ref{}
		}
		m.client = client.New(m.node.SubmitURL())
		r.Cleanup(m.client.Close)
		g.members = append(g.members, m)
	}
	for i, m := range g.members {
		configs[i].Members = members
		var err error
		m.Group, err = group.Open(configs[i])
		r.must(err)
		r.Cleanup(func() { m.Close() })
		m.cfg = sequencer.Config{Genesis: r.genesis, Key: network.SequencerKey, Node: watchedNode{m.client, g.release}, Group: m.Group, Stream: i < 2, Log: configs[i].Log}
	}
	g.members[0].cfg.Key = &r.key
	for i := range g.members {
		g.run(i)
	}
	g.until("the group's founding", func() bool { return g.members[0].Init(r.Context()) == nil })
	g.handTo(0)
	return g
}

func (g *realGroup) run(i int) {
	m := g.members[i]
	m.cfg.Engine = m.engine
	s, err := sequencer.Open(g.Context(), m.cfg)
	g.must(err)
	stop := runLoop(g.Context(), s, m.engine, func(b *seal.Sealed) {
		g.release(b.Header.Ref())
		g.mu.Lock()
		defer g.mu.Unlock()
		g.confirmed[i] = b.Header.Ref()
	})
	m.stop = sync.OnceFunc(func() {
		stop()
		s.Close()
	})
	g.Cleanup(m.stop)
}

// gateTo relays connections to an address. While the link is cut, it holds back those from the other site.
func (r *twoSites) gateTo(site byte, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	r.Cleanup(func() { listener.Close() })
	relay := func(from, to net.Conn, crosses bool) {
		defer to.Close()
		buffer := make([]byte, 64<<10)
		for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
			for crosses && r.cut.Load() && r.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			to.Write(buffer[:n])
		}
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			out, err := net.Dial("tcp", address)
			if err != nil {
				in.Close()
				continue
			}
			crosses := in.RemoteAddr().(*net.TCPAddr).IP.To4()[1] != site
			go relay(in, out, crosses)
			go relay(out, in, crosses)
		}
	}()
	return listener.Addr().String()
}

func (r *twoSites) until(what string, holds func() bool) {
	r.Helper()
	if !r.within(2*time.Minute, holds) {
		r.Fatal("gave up waiting for ", what)
	}
}

func (g *realGroup) lastOf(i int) chain.Ref {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.confirmed[i]
}

// handTo returns a block that a member has confirmed since.
func (g *realGroup) handTo(i int) chain.Ref {
	g.Helper()
	m, before := g.members[i], g.lastOf(i)
	g.until("a handover", func() bool {
		if lead, _ := m.Lead(); !lead.Mine {
			status, _ := m.Status(g.Context())
			m.Handover(g.Context(), status.Self)
			time.Sleep(buildTime)
			return false
		}
		return g.lastOf(i) != before
	})
	return g.lastOf(i)
}

// wantNothingLost waits until every member's node has all that ever left the group.
func (g *realGroup) wantNothingLost() {
	g.Helper()
	g.mu.Lock()
	released := maps.Clone(g.released)
	g.mu.Unlock()
	for _, m := range g.members {
		for height, block := range released {
			g.until(fmt.Sprint("block ", block), func() bool {
				h, err := m.client.Header(g.Context(), api.AtHeight(height))
				return err == nil && h.Ref() == block
			})
		}
		g.until("a node to be live", func() bool { return m.node.Status().State == api.Live })
	}
}

func TestAGroupStartsAMovedChainThatOneNodeHasLoaded(t *testing.T) {
	testmark.Slow(t)
	r, file := newTwoSites(t), filepath.Join(t.TempDir(), "state")
	built, err := statefile.Build(t.Context(), strings.NewReader(`{"key": "0x01", "value": "0x02"}`), file, statefile.BuildOptions{})
	r.must(err)
	r.genesis = &chain.Genesis{ChainID: 1, Block0: chain.Block0{Height: 9_000_000, StateRoot: built.Root}, Sequencers: r.genesis.Sequencers, FinalityKey: r.genesis.FinalityKey}
	pins := r.start(home, node.Config{Snapshot: file}).Addresses()[:1]
	g := r.startGroup(node.Config{Pinned: pins}, node.Config{Pinned: pins})
	g.handTo(1)
	g.wantNothingLost()
	if head, values, err := g.members[2].node.Get(api.Latest, []byte{1}); err != nil || head.Height <= 9_000_001 || !bytes.Equal(values[0], []byte{2}) {
		t.Fatal(head, values, err)
	}
}

// These are the two cases of B866.
func TestAGroupLosesNoBlockWhenItsLeaderIsCutOff(t *testing.T) {
	testmark.Slow(t)
	for name, sites := range map[string][]byte{"with most of its pins": {home, home, away}, "in the instant of signing": {away}} {
		t.Run(name, func(t *testing.T) {
			r := newTwoSites(t)
			pins := r.addressesOfNew(sites...)
			g := r.startGroup(node.Config{Pinned: pins, Hidden: true}, node.Config{Pinned: pins[len(pins)-1:], Hidden: true})
			if len(sites) > 1 {
				r.cut.Store(true)
			} else {
				r.key.cuts.Store(&r.cut)
				r.until("a signature", r.cut.Load)
			}
			before := g.lastOf(0).Height
			r.until("the others to go on", func() bool { return max(g.lastOf(1).Height, g.lastOf(2).Height) > before+20 })
			r.cut.Store(false)
			g.handTo(0)
			g.wantNothingLost()
		})
	}
}

// Only the leader's node supplies challenges, and a standby's node gets its headers from its own member.
func TestANodeThatReachesOnlyAStandbysNodeGoesLive(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	pin := r.addressesOfNew(home)
	g := r.startGroup(node.Config{Pinned: pin, Hidden: true}, node.Config{Pinned: pin})
	for leader, standby := range []int{1, 2} {
		g.handTo(leader)
		behind := r.start(away, node.Config{Pinned: g.members[standby].node.Addresses()[:1], Hidden: true})
		r.until("a proof", func() bool { return behind.Status().State == api.Live })
	}
	g.wantNothingLost()
}

// hangingKey answers only when its context ends, once it is hung.
type hangingKey struct {
	crypto.Signer
	ctx  context.Context
	hung atomic.Bool
}

func (k *hangingKey) Sign(r io.Reader, digest []byte, o crypto.SignerOpts) ([]byte, error) {
	if k.hung.Load() {
		<-k.ctx.Done()
	}
	return k.Signer.Sign(r, digest, o)
}

func TestALeaderWhoseKeyHangsIsReplaced(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	key := &hangingKey{Signer: network.SequencerKey, ctx: t.Context()}
	r.key.Signer = key
	cfg := node.Config{Pinned: r.addressesOfNew(home)}
	g := r.startGroup(cfg, cfg)
	key.hung.Store(true)
	g.until("the others to go on", func() bool { return max(g.lastOf(1).Height, g.lastOf(2).Height) > g.lastOf(0).Height })
	g.wantNothingLost()
}

func TestAMemberWithNoStateTakesOverOnAPrunedNode(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	pruned := node.Config{History: 2, Pinned: r.addressesOfNew(home)}
	g := r.startGroup(pruned, pruned)
	m := g.members[1]
	r.until("block 1 to be pruned and forgotten", func() bool {
		time.Sleep(buildTime)
		for _, m := range g.members {
			r.must(m.client.SubmitCertificate(t.Context(), chain.SignCertificate(r.genesis.Network(), m.node.Status().Head, network.FinalityKey)))
		}
		_, err := m.client.Block(t.Context(), api.AtHeight(1))
		base, _ := m.Journal().Path(chain.Ref{}, m.Journal().State().Tip.Ref())
		return errors.Is(err, api.ErrPruned) && base.Height > 0
	})
	m.stop()
	m.engine = newMapEngine(t)
	g.run(1)
	g.handTo(1)
	g.wantNothingLost()
	if m.stop(); m.engine.restored != 1 {
		t.Errorf("the engine was given the state %d times", m.engine.restored)
	}
}

// bannedHeight is a rule under which the first block that any node sees at a height is invalid.
type bannedHeight struct {
	height uint64
	block  atomic.Pointer[chain.Header]
}

func (r *bannedHeight) Check(b *chain.Block) error {
	if b.Header.Height == r.height && (r.block.CompareAndSwap(nil, b.Header) || r.block.Load().Ref() == b.Header.Ref()) {
		return errors.New("it is banned")
	}
	return nil
}

func TestAGroupGivesUpABlockThatRealNodesFindInvalid(t *testing.T) {
	testmark.Slow(t)
	r, rule := newTwoSites(t), &bannedHeight{height: 60}
	cfg := node.Config{Pinned: r.start(home, node.Config{Rule: rule}).Addresses()[:1], Rule: rule}
	g := r.startGroup(cfg, cfg)
	g.mu.Lock()
	g.mayReplace = rule.height
	g.mu.Unlock()
	r.until("the invalid block", func() bool { return rule.block.Load() != nil })
	hash := rule.block.Load().Hash()
	r.until("a status that names it", func() bool {
		status, _ := g.members[2].Status(t.Context())
		return strings.Contains(fmt.Sprint(status), "overrule "+hash.String())
	})
	r.until("the command", func() bool { return g.members[2].Overrule(t.Context(), hash) == nil })
	for _, m := range g.members {
		r.until("the chain to go on", func() bool { return m.node.Status().Head.Height > rule.height+5 })
	}
}
