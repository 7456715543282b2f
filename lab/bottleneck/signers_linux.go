package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/lab/steps"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/sequencer/group"
	"github.com/tessel-network/tessel/sequencer/journal"
)

const (
	peakInterval = 100 * time.Millisecond
	finalityLag  = 100
	// transactionBytes of a full block are known while it is built, and its diff only at the end.
	transactionBytes = 640 << 10
)

// signerTripMs is the round trip between each two signers.
var signerTripMs = [3][3]time.Duration{{0, 20, 90}, {20, 0, 100}, {90, 100, 0}}

// signer is a member of a group, and its machine's link.
type signer struct {
	*group.Group
	link
	near, far netip.Addr
	lost      atomic.Bool
	up, down  shaper
}

// shaper is one way of a link.
type shaper struct {
	mu   sync.Mutex
	free time.Time
}

// pass returns how long a packet takes, unless the queue is full.
func (s *shaper) pass(o options, bytes int) (took time.Duration, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.free.Sub(now) >= o.Queue {
		return 0, false
	}
	took = max(s.free.Sub(now), 0) + time.Duration(int64(bytes)*8*1000/o.Mbit[0])
	s.free = now.Add(took)
	return took, true
}

// signers is a group at the peak.
type signers struct {
	all     [3]signer
	network refchain.Network
	shown   [3]sync.Map // from a block's height to when each member's journal showed it

	running  sync.WaitGroup // sequencers and their nodes
	releases releases

	mu      sync.Mutex
	commits []commit
}

// commit is when a block was complete, was signed, could be published by its signer, and was confirmed to that.
type commit struct {
	by                                 int
	complete, signed, shown, confirmed time.Time
}

// confirm records a block that has just been confirmed.
func (s *signers) confirm(by int, h *chain.Header, complete time.Time) {
	now := time.Now()
	shown, _ := s.shown[by].LoadOrStore(h.Height, now)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commits = append(s.commits, commit{by, complete, time.UnixMilli(int64(h.TimeMs)), shown.(time.Time), now})
}

// route carries the packets for one signer, through their senders' uplinks and its downlink.
func (s *signers) route(o options, to int) {
	var paths [3]chan packet
	for from := range paths {
		paths[from] = make(chan packet, maxHeld)
		go s.all[from].deliver(paths[from])
	}
	chance := rand.New(rand.NewPCG(o.Seed, uint64(to)))
	for outage := time.Now(); ; {
		b := make([]byte, mtu)
		n, err := s.all[to].device.Read(b)
		if err != nil {
			return
		}
		from := int(b[14]) // the third byte of the source
		if b[0] != 0x45 || s.all[from].lost.Load() || s.all[to].lost.Load() || chance.Float64() < o.LossPercent/100 {
			continue
		}
		for time.Since(outage) > o.Outage {
			outage = outage.Add(time.Duration(chance.Int64N(int64(2 * time.Second))))
		}
		if (o.Outage > 0 && time.Since(outage) > 0) || (o.Over == "tcp" && b[9] == syscall.IPPROTO_UDP) {
			continue
		}
		*(*[4]byte)(b[12:]), *(*[4]byte)(b[16:]) = s.all[from].far.As4(), s.all[to].near.As4()
		if up, ok := s.all[from].up.pass(o, n); ok {
			if down, ok := s.all[to].down.pass(o, n); ok {
				paths[from] <- packet{time.Now().Add(max(up, down) + signerTripMs[from][to]*time.Millisecond/2), b[:n]}
			}
		}
	}
}

// sign is for a member with no state or node. It proposes a full block at each interval while it leads, and at once when it comes to.
func (s *signers) sign(i int) {
	g, diff := s.all[i].Group, chain.NewDiff(nil)
	body := chain.NewBody([][]byte{make([]byte, chain.MaxPayloadBytes-100)}, diff)
	for g.Err() == nil {
		lead, changed := g.Lead()
		at, ticker := g.Journal().State(), time.NewTicker(peakInterval)
		if at.Tip == nil {
			at.Tip = s.network.Genesis.Block().Header
		}
		for lead.Mine {
			g.Foresee(body.Bytes()[transactionBytes:])
			sealed, _ := seal.Sequencer{Key: s.network.SequencerKey}.Seal(seal.Draft{Parent: at.Tip, Body: body, Diff: diff, Uncoded: true})
			e := journal.Entry{After: at.End, Blocks: []*chain.Block{sealed.Block}}
			outcome, ended := g.Append(e), make(chan struct{})
			go func() {
				if <-outcome == nil {
					s.confirm(i, sealed.Header, time.Time{})
				}
				close(ended)
			}()
			if at.End, at.Tip = e.End(), e.Tip(); at.End.Count >= g.Journal().State().End.Count+8 { // as package sequencer waits
				<-ended
			}
			for part := range slices.Chunk(body.Bytes()[:transactionBytes], segment.CutBytes) {
				g.Foresee(part)
			}
			select {
			case <-changed:
				lead.Mine = false
			case <-ticker.C:
			}
		}
		<-changed
	}
}

// watch notes when a member's journal shows each block.
func (s *signers) watch(i int, forget bool) {
	for j, height := s.all[i].Journal(), uint64(0); ; {
		at := j.State()
		for ; at.Tip != nil && height <= at.Tip.Height; height++ {
			s.shown[i].Store(height, time.Now())
		}
		if forget {
			j.Forget(max(height, finalityLag) - finalityLag)
		}
		<-at.Changed
	}
}

func (s *signers) since(t time.Time) []commit {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.commits), func(c commit) bool { return c.confirmed.Before(t) })
}

// longestGap is between two confirmations, from just before an event until some time after it.
func (s *signers) longestGap(after time.Duration, event func()) (gap time.Duration) {
	began := time.Now().Add(-time.Second)
	event()
	time.Sleep(after)
	for _, c := range append(s.since(began), commit{confirmed: time.Now()}) {
		gap, began = max(gap, c.confirmed.Sub(began)), c.confirmed
	}
	return gap
}

func newSigners(o options) *signers {
	s := &signers{network: refchain.NewNetwork(o.Seed)}
	for i := range s.all {
		s.all[i].near = netip.AddrFrom4([4]byte{198, 18, byte(i), 1})
		s.all[i].far = s.all[i].near.Next()
	}
	return s
}

func (s *signers) openLinks(o options) (err error) {
	for i := range s.all {
		if s.all[i].device, err = openDevice(fmt.Sprint("link", i), s.all[i].near, s.all[i].far); err != nil {
			return err
		}
	}
	for i := range s.all {
		go s.route(o, i)
	}
	return nil
}

// open starts one signer.
func (s *signers) open(o options, i int, dir string, files vfs.FS) (err error) {
	var members []group.Member
	var keys []ed25519.PrivateKey
	for j := range s.all {
		key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%31d%d", o.Seed, j))
		members, keys = append(members, group.Member{Key: key.Public().(ed25519.PublicKey), Address: s.all[j].far.String() + ":7000"}), append(keys, key)
	}
	if s.all[i].Group, err = group.Open(group.Config{
		Genesis: s.network.Genesis, Dir: fmt.Sprint(dir, "/", i), Key: keys[i], Members: members, FS: files,
		Listen: s.all[i].near.String() + ":7000", Timeout: o.Timeout, Log: slog.New(slog.NewTextHandler(os.Stderr, nil)).With("signer", i),
	}); err != nil {
		return err
	}
	go s.watch(i, o.Writes == 0)
	if o.Writes > 0 {
		return s.startSequencer(o, i, dir, keys)
	}
	s.all[i].ShowObstacle(func() error { return nil })
	go s.sign(i)
	return nil
}

func (s *signers) start(o options, dir string) error {
	if err := s.openLinks(o); err != nil {
		return err
	}
	for i := range s.all {
		if err := s.open(o, i, dir, vfs.Default); err != nil {
			return err
		}
	}
	return s.all[0].Init(context.Background())
}

func (m *signer) takeLead() {
	if err := m.Handover(context.Background(), m.far.String()+":7000"); err != nil {
		fmt.Println("a handover failed:", err)
	}
}

// runSigners has each member in turn be handed the lead, keep it for --for, and be lost.
func runSigners(o options) error {
	dir, err := os.MkdirTemp("", "signers")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s := newSigners(o)
	if err := s.start(o, dir); err != nil {
		return err
	}
	for began := time.Now(); len(s.since(began)) == 0; time.Sleep(peakInterval) {
		if time.Since(began) > time.Minute {
			return errors.New("the group has confirmed no block")
		}
	}
	first, _ := s.all[0].Lead()
	took := map[string][]int64{}
	note := func(what string, d time.Duration) { took[what] = append(took[what], d.Milliseconds()) }
	for round := range o.Failovers {
		wasFar, _ := s.all[2].Lead()
		gap := s.longestGap(o.Warmup, func() {})
		if isFar, _ := s.all[2].Lead(); round > 0 && wasFar.Mine && !isFar.Mine {
			note("gap as the lead returns from signer 2", gap)
		}
		leader := &s.all[round%3]
		for _, i := range []int{(round + 1 + round/3%2) % 3, round % 3} { // so that every pair has its turn
			if lead, _ := s.all[i].Lead(); !lead.Mine {
				note(fmt.Sprint("gap in a handover to signer ", i), s.longestGap(1500*time.Millisecond, s.all[i].takeLead))
			}
		}
		time.Sleep(o.For)
		for _, c := range s.since(time.Now().Add(-o.For)) {
			note(fmt.Sprint("added lag under signer ", c.by), c.shown.Sub(c.signed))
			if o.Writes > 0 {
				note("from Propose to the signing", c.signed.Sub(c.complete))
				note("from the commit until the node has saved", c.confirmed.Sub(c.shown))
			}
		}
		if lead, _ := leader.Lead(); lead.Mine {
			note(fmt.Sprint("gap at the loss of signer ", round%3), s.longestGap(3*time.Second, func() { leader.lost.Store(true) }))
			leader.lost.Store(false)
		}
	}
	printTimes(took)
	for i := range s.all {
		fmt.Println("signer", i, "mean ms:", steps.Of(s.all[i].Group).Since())
	}
	lead, _ := s.all[0].Lead()
	fmt.Println("elections, of which each gap needs one:", lead.Term-first.Term)
	for i := range s.all {
		_ = s.all[i].Close()
	}
	s.running.Wait()
	return nil
}
