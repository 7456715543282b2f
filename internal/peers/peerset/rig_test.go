package peerset

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// rig is the Env, the Part and the Store of one Set, among scripted remotes.
// It fails the test if the Set breaks the contract of a Part.
type rig struct {
	*Set
	t      testing.TB
	now    time.Time
	rand   *rand.Rand
	timers machine.Timers
	link   machine.Link

	remotes  []*remote
	byPeer   map[*machine.Peer]*remote
	admitted map[*machine.Peer][]wire.Message
	dialled  []wire.Address
	punched  []wire.Address
	expected []wire.Address // holes opened
	asked    []dialRequest
	serving  machine.DialBackPolicy
	stored   []byte
	saves    int
	logged   bytes.Buffer

	height uint64
	halted bool
	lag    time.Duration // of each new head
}

// remote is another node, which answers whatever it is asked after its rtt.
type remote struct {
	wire.Address
	rtt         time.Duration
	silent      bool
	busy        bool // it refuses handshakes
	full        bool
	fullOverUDP bool
	hidden      bool
	retryAt     time.Time // that it names when it is full
	tcp         bool      // it has no UDP
	onlyUDP     bool
	probes      int
	dialsBack   bool  // otherwise it says that it has failed to
	arrived     int64 // bytes of its answers
	weight      uint64
	knows       []*remote // a sample is its answer to GetAddresses
	hints       []*remote // the same for near ones
	friends     []*remote // it introduces one of them whenever it is asked
	sees        netip.AddrPort

	peer  *machine.Peer
	heard []wire.Message
}

func (x *remote) port() uint16 {
	if x.hidden {
		return 0
	}
	return x.At.Port()
}

var (
	testNetwork = chain.Hash{1}
	home        = netip.MustParseAddrPort("9.9.9.9:7400")
)

func newRig(t testing.TB) *rig {
	return &rig{t: t, now: time.Unix(1_900_000_000, 0), rand: rand.New(rand.NewPCG(1, 2)), link: machine.Link{Up: 1e6, Down: 1e6}}
}

// crowd adds n remotes in as many groups, that know each other.
func (r *rig) crowd(n, groups int, rtt time.Duration) []*remote {
	first := len(r.remotes)
	for i := first; i < first+n; i++ {
		group := first + i%groups
		ip := netip.AddrFrom4([4]byte{byte(20 + group>>8), byte(group), byte(i >> 8), byte(i)})
		r.remotes = append(r.remotes, &remote{
			Address: wire.Address{ID: wire.PeerID{byte(i), byte(i >> 8), 1, byte(i >> 16)}, At: netip.AddrPortFrom(ip, 7400)},
			rtt:     rtt, sees: home,
		})
	}
	crowd := slices.Clone(r.remotes[first:])
	for _, x := range crowd {
		x.knows = crowd
	}
	return crowd
}

// boot starts the Set, as after a power cut if one was running.
func (r *rig) boot(cfg Config, bootstraps ...*remote) {
	r.timers, r.dialled = machine.Timers{}, nil
	r.byPeer, r.admitted = make(map[*machine.Peer]*remote), make(map[*machine.Peer][]wire.Message)
	for _, x := range r.remotes {
		x.peer = nil
	}
	cfg.Self, cfg.Network, cfg.ListenPort, cfg.Store = wire.PeerID{31: 1}, testNetwork, home.Port(), r
	cfg.Log = slog.New(slog.NewTextHandler(&r.logged, nil))
	for _, x := range bootstraps {
		cfg.Bootstraps = append(cfg.Bootstraps, x.Address)
	}
	r.Set = New(r, cfg)
	r.Start(part{r})
	r.nextHead()
}

func (r *rig) nextHead() {
	r.After(2*time.Second, r.nextHead)
	if !r.halted {
		r.height++
		r.HeadChanged(&chain.Header{Fields: chain.Fields{Height: r.height, Weight: r.height, TimeMs: uint64(r.now.Add(-r.lag).UnixMilli())}})
	}
}

func (r *rig) run(d time.Duration) { r.timers.Pass(&r.now, d) }

// each runs for d, calling f every second.
func (r *rig) each(d time.Duration, f func()) {
	for range d / time.Second {
		f()
		r.run(time.Second)
	}
}

func (r *rig) connect(x *remote, outbound bool) *machine.Peer {
	return r.attach(x, &machine.Peer{Outbound: outbound})
}

func (r *rig) attach(x *remote, p *machine.Peer) *machine.Peer {
	p.ID, p.Remote, p.TCP = x.ID, x.At, p.TCP || x.tcp
	p.Direct = !p.TCP
	x.peer, r.byPeer[p] = p, x
	r.Connected(p)
	return p
}

// call has x dial the Set and stay, and reports whether it was admitted.
func (r *rig) call(x *remote, purpose wire.Purpose) bool {
	r.Received(r.connect(x, false), &wire.Hello{Network: testNetwork, Nonce: 1, Purpose: purpose, ListenPort: x.port()})
	r.run(x.rtt)
	return r.has(x)
}

func (r *rig) has(x *remote) bool {
	_, ok := r.admitted[x.peer]
	return ok
}

func (r *rig) inSlot(p wire.Purpose) (list []*remote) {
	for _, c := range r.table.holders(p) {
		list = append(list, r.byPeer[c.Peer])
	}
	return list
}

func among(list, of []*remote) (n int) {
	for _, x := range list {
		if slices.Contains(of, x) {
			n++
		}
	}
	return n
}

func (r *rig) Now() time.Time   { return r.now }
func (r *rig) Rand() *rand.Rand { return r.rand }

func (r *rig) After(d time.Duration, f func()) machine.Timer { return r.timers.Set(r.now.Add(d), f) }

func (r *rig) Dial(to wire.Address, done func(*machine.Peer, error)) {
	r.dialled = append(r.dialled, to)
	r.reachOut(to, machine.Peer{Outbound: true}, done)
}

func (r *rig) DialTCP(to wire.Address, done func(*machine.Peer, error)) {
	r.dialled = append(r.dialled, to)
	r.reachOut(to, machine.Peer{Outbound: true, TCP: true}, done)
}

func (r *rig) Probe(p *machine.Peer, done func(bool)) {
	x := r.byPeer[p]
	x.probes++
	r.After(x.rtt, func() { done(!x.silent && !x.tcp && !x.onlyUDP) })
}

func (r *rig) Punch(to wire.Address, _ *machine.Peer, done func(*machine.Peer, error)) {
	r.punched = append(r.punched, to)
	r.reachOut(to, machine.Peer{Outbound: true, Punched: true}, done)
}

// ExpectPunch has the remote punch, if there is one.
func (r *rig) ExpectPunch(from wire.Address, _ *machine.Peer) {
	r.expected = append(r.expected, from)
	for _, x := range r.remotes {
		if x.Address == from && !x.silent {
			r.After(x.rtt, func() {
				if x.peer == nil {
					hello := &wire.Hello{Network: testNetwork, Nonce: 1, Purpose: wire.ForPunch, ListenPort: x.port()}
					r.Received(r.attach(x, &machine.Peer{Punched: true}), hello)
				}
			})
		}
	}
}

type dialRequest struct {
	server *remote
	at     netip.AddrPort
}

func (r *rig) AskDialBack(server *machine.Peer, at netip.AddrPort, done func(machine.DialBack)) {
	x, outcome := r.byPeer[server], machine.DialBackFailed
	if x.dialsBack {
		outcome = machine.DialBackArrived
	}
	r.asked = append(r.asked, dialRequest{x, at})
	r.After(3*x.rtt, func() { done(outcome) })
}

func (r *rig) ServeDialBacks(policy machine.DialBackPolicy) { r.serving = policy }

// dialBack has x ask to be dialled at an endpoint, and reports whether that was granted.
func (r *rig) dialBack(x *remote, at netip.AddrPort) bool {
	if x.peer == nil || !r.serving.MayDialBack(x.peer, at) {
		return false
	}
	to := wire.Address{ID: x.ID, At: at}
	r.dialled = append(r.dialled, to)
	r.serving.DialledBack(to, slices.ContainsFunc(r.remotes, func(x *remote) bool { return x.Address == to && !x.silent }))
	return true
}

func (r *rig) reachOut(to wire.Address, p machine.Peer, done func(*machine.Peer, error)) {
	i := slices.IndexFunc(r.remotes, func(x *remote) bool { return x.Address == to })
	if i < 0 || r.remotes[i].silent {
		r.After(5*time.Second, func() { done(nil, errors.New("no answer")) })
		return
	}
	x := r.remotes[i]
	r.After(min(x.rtt, time.Second), func() {
		if x.peer != nil {
			done(nil, machine.ErrConnected)
		} else if x.busy {
			done(nil, errors.New("too many handshakes"))
		} else {
			done(r.attach(x, &p), nil)
		}
	})
}

func (r *rig) Close(p *machine.Peer) {
	if x := r.byPeer[p]; x != nil {
		delete(r.byPeer, p)
		x.peer = nil
		r.After(0, func() { r.Disconnected(p) })
	}
}

func (r *rig) Send(p *machine.Peer, m wire.Message) {
	x := r.byPeer[p]
	if x == nil {
		return
	}
	x.heard = append(x.heard, m)
	if answer := r.answer(x, m); answer != nil && !x.silent {
		r.After(x.rtt, func() { r.Received(p, answer) })
	}
}

func (r *rig) answer(x *remote, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Ping:
		return &wire.Pong{Echo: m.Nonce, ListenPort: x.port()}
	case *wire.Hello:
		if !x.peer.Outbound {
			return &wire.Pong{Echo: m.Nonce, ListenPort: x.port()}
		}
		if (x.full || (x.fullOverUDP && !x.peer.TCP)) && m.Purpose != wire.ForVisit {
			goodbye := &wire.Goodbye{Reason: wire.ByeFull}
			if m.Starved && !x.retryAt.IsZero() {
				goodbye.RetryMs = uint32(max(x.retryAt.Sub(r.now).Milliseconds(), 1))
			}
			return goodbye
		}
		return &wire.Hello{Network: testNetwork, Nonce: 1, Echo: m.Nonce, ListenPort: x.port(),
			Observed: x.sees, Weight: x.weight, TimeMs: uint64(r.now.Add(x.rtt / 2).UnixMilli())}
	case *wire.GetIntroduction:
		if len(x.friends) > 0 {
			return &wire.Introduction{Listen: m.Listen, Peer: x.friends[r.rand.IntN(len(x.friends))].Address}
		}
	case *wire.GetAddresses:
		pool, answer := x.knows, &wire.Addresses{Near: m.Near}
		if m.Near {
			pool = x.hints
		}
		for _, i := range r.rand.Perm(len(pool))[:min(len(pool), wire.MaxAddresses)] {
			answer.List = append(answer.List, pool[i].Address)
		}
		return answer
	}
	return nil
}

func (r *rig) Push(*machine.Peer, wire.Message, uint64)                   {}
func (r *rig) Allot(*machine.Peer, float64)                               {}
func (r *rig) Link() machine.Link                                         { return r.link }
func (r *rig) Recall(*machine.Peer, wire.Stream, func(wire.Message) bool) {}
func (r *rig) Queued(*machine.Peer, wire.Stream) int                      { return 0 }
func (r *rig) BulkHeld(*machine.Peer) int                                 { return 0 }
func (r *rig) SendExcerpt(*machine.Peer, wire.Excerpt)                    {}
func (r *rig) Arrived(p *machine.Peer, _ wire.Stream) int64               { return r.byPeer[p].arrived }

func (r *rig) Do(job machine.Job, done func()) {
	r.After(0, func() { job.Run(); done() })
}

func (r *rig) Load() ([]byte, error)  { return r.stored, nil }
func (r *rig) Save(data []byte) error { r.stored, r.saves = data, r.saves+1; return nil }

type part struct{ r *rig }

func (p part) expect(peer *machine.Peer, admitted bool, event string) {
	if _, ok := p.r.admitted[peer]; ok != admitted || peer.RTT <= 0 || peer.Stranger {
		p.r.t.Fatalf("%s for a peer with admitted=%v and round trip %v", event, ok, peer.RTT)
	}
}

func (p part) Joined(peer *machine.Peer) {
	p.expect(peer, false, "Joined")
	p.r.admitted[peer] = nil
}

func (p part) Received(peer *machine.Peer, m wire.Message) {
	p.expect(peer, true, "Received")
	p.r.admitted[peer] = append(p.r.admitted[peer], m)
}

func (p part) Left(peer *machine.Peer) {
	p.expect(peer, true, "Left")
	delete(p.r.admitted, peer)
}

func sent[M wire.Message](x *remote) (list []M) {
	for _, m := range x.heard {
		if m, ok := m.(M); ok {
			list = append(list, m)
		}
	}
	return list
}

const (
	near = 10 * time.Millisecond
	far  = 150 * time.Millisecond
)

// settled boots a Set among 300 distant nodes, and lets it fill its random slots.
func settled(t testing.TB) (*rig, []*remote) {
	r := newRig(t)
	crowd := r.crowd(300, 300, far)
	r.boot(Config{}, crowd[0])
	r.run(20 * time.Second)
	if got := len(r.inSlot(wire.ForRandom)); got != RandomSlots {
		t.Fatalf("%d random slots are filled", got)
	}
	return r, crowd
}
