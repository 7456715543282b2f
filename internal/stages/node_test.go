package stages_test

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// promises are what a node has told the outside, and must keep across a crash.
type promises struct {
	saved     map[chain.Ref]bool
	head      *chain.Header
	certified uint64
	headers   uint64 // Status.Saved's
	diffs     uint64 // likewise, of final blocks
}

func (p promises) clone() promises {
	p.saved = maps.Clone(p.saved)
	return p
}

// node is the stages on the real store and state, with one honest peer that has
// the whole world. Whenever anything changes, it checks what the node answers.
type node struct {
	*stages.Stages
	*env
	promises
	t        testing.TB
	world    *world
	signer   signer
	fs       vfs.FS
	config   stages.Config
	store    *blockstore.Store
	state    *storage.OnDisk
	plan     statedb.Plan // in place of the state's own, which is far too small to spill
	spills   []uint64     // the size of each spilled window
	size     int64        // if set, in place of the state's own
	free     func() int64 // if set, the bytes of disk that the state finds free
	noLinks  bool         // the state cannot make hard links
	log      bytes.Buffer
	changes  []stages.HeadChange
	fatal    error
	withheld map[chain.Ref]bool // payloads that the peer will not send
	damaged  bool               // so saved data may be asked for again
	sound    func(*block) bool  // if set, names the blocks that damage does not excuse
	// The peer has no payload below firstBlock, and no header below firstHeader.
	firstBlock, firstHeader uint64
	announced               *chain.Header // the head, as a listener knows it

	wrapStore func(storage.Store) storage.Store // may be nil
}

type sizedDisk struct {
	vfs.FS
	n *node
}

func (d sizedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.n.free == nil {
		return d.FS.GetDiskUsage(path)
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(d.n.free(), 0))}, nil
}

func (d sizedDisk) Link(from, to string) error {
	if d.n.noLinks {
		return syscall.EPERM
	}
	return d.FS.Link(from, to)
}

func newNode(t testing.TB, w *world, fs vfs.FS, config stages.Config) *node {
	config.Genesis = network.Genesis
	return &node{t: t, world: w, fs: fs, config: config, withheld: map[chain.Ref]bool{}, promises: promises{saved: map[chain.Ref]bool{}}}
}

func start(t testing.TB, w *world, config stages.Config) *node {
	t.Helper()
	n := newNode(t, w, vfs.NewCrashableMem(), config)
	n.mustBoot()
	return n
}

func (n *node) mustBoot() {
	n.t.Helper()
	if err := n.boot(); err != nil {
		n.t.Fatal(err)
	}
}

// open starts the node, and leaves its recovery to the caller.
func (n *node) open() (err error) {
	genesis := n.world.genesis.ref()
	n.env = &env{now: epoch, rng: rand.New(rand.NewPCG(uint64(len(n.saved)), uint64(len(n.world.blocks))))}
	if n.store, err = storage.OpenStore(blockstore.Options{FS: n.fs, Dir: "blocks", Genesis: genesis.Hash, SegmentBytes: 8 << 10}, "state"); err != nil {
		return err
	}
	if n.state, err = storage.OpenState(statedb.Options{FS: sizedDisk{n.fs, n}, Dir: "state", Genesis: genesis, MemoryBytes: 1 << 20, Workers: 1, Inline: true}); err != nil {
		return err
	}
	n.beginRun()
	var store storage.Store = n.store
	if n.wrapStore != nil {
		store = n.wrapStore(store)
	}
	if n.Stages, err = stages.New(n.env, store, planned{n.state, n}, slog.New(slog.NewTextHandler(&n.log, &slog.HandlerOptions{Level: slog.LevelWarn})), n.config); err != nil {
		return err
	}
	n.fatal, n.changes, n.announced = nil, nil, nil
	n.Listen(stages.Listener{
		Head:      n.checkChange,
		Saved:     func(h *chain.Header) { n.saved[h.Ref()] = true },
		Certified: func(c *chain.Certificate) { n.certified = c.Block.Height },
		Changed:   n.checkAnswers,
		Fatal:     func(err error) { n.fatal = err },
	})
	return nil
}

func (n *node) boot() error {
	if err := n.open(); err != nil {
		return err
	}
	before := n.promises
	for !n.recovered() {
		if !n.step() {
			n.t.Fatal("recovery has stalled")
		}
	}
	if n.fatal == nil && !n.damaged {
		n.checkKept(before)
	}
	return n.fatal
}

func (n *node) recovered() bool {
	select {
	case <-n.View().Recovered():
		return true
	default:
		return false
	}
}

// cutPower restarts the node on what had been synced.
func (n *node) cutPower() {
	n.t.Helper()
	n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.mustBoot()
}

func (n *node) stop() {
	n.t.Helper()
	n.pass(time.Second)
	if err := errors.Join(n.state.Close(), n.store.Close()); err != nil {
		n.t.Fatal(err)
	}
}

// checkKept holds a node that has just recovered to its earlier promises.
func (n *node) checkKept(p promises) {
	status := n.Status()
	if stats, _ := n.store.Stats(); stats.Damaged > 0 {
		n.t.Fatal("the block store takes a sound disk for a damaged one")
	}
	if status.Certified.Height < p.certified {
		n.t.Fatalf("the certificate fell from %d to %d", p.certified, status.Certified.Height)
	}
	if p.head != nil && p.head.Beats(status.Head) && !n.ruledOut(p.head.Ref()) {
		n.t.Fatalf("the head fell from %s to %s", p.head.Ref(), status.Head.Ref())
	}
	if status.Saved.Headers < p.headers && p.head.Height == 0 { // no reorg can be the cause
		n.t.Fatalf("the saved headers fell from %d to %d", p.headers, status.Saved.Headers)
	}
	if status.Saved.Diffs < p.diffs && n.plan.SpillBytes > 0 {
		n.t.Fatalf("the saved diffs fell from %d to %d", p.diffs, status.Saved.Diffs)
	}
	kept := n.store.Progress().Kept
	for ref := range p.saved {
		_, bodyErr := n.store.Body(ref)
		_, diffErr := n.store.Diff(ref)
		if err := errors.Join(bodyErr, diffErr); err != nil && kept.Keeps(ref.Height) && !n.ruledOut(ref) {
			n.t.Fatalf("block %s was reported as saved: %v", ref, err)
		}
	}
}

// ruledOut reports whether a certificate or the checkpoint excludes a block.
func (n *node) ruledOut(ref chain.Ref) bool {
	finals := []chain.Ref{n.config.Checkpoint}
	if c := n.Certificate(); c != nil {
		finals = append(finals, c.Block)
	}
	return slices.ContainsFunc(finals, func(final chain.Ref) bool {
		height := min(ref.Height, final.Height)
		return n.world.blocks[final] != nil && n.world.blocks[ref].at(height) != n.world.blocks[final].at(height)
	})
}

// checkChange holds each move of the head to follow from the last.
func (n *node) checkChange(c stages.HeadChange) {
	// A snapshot may leave the fate of old blocks unknown. No other test has reorgs too deep to list.
	skipped := n.Status().Base.Height > 0 && (n.announced == nil || n.Status().Base.Height > n.announced.Height+1)
	if c.Unlisted && (skipped || n.config.UnfinalHeaders > 0) {
		if from := n.announced; from != nil && !skipped && n.world.blocks[c.Head.Ref()].at(from.Height).ref() == from.Ref() {
			n.t.Fatalf("the move from %s to %s removes nothing, and is not listed", from.Ref(), c.Head.Ref())
		}
		n.changes, n.announced = append(n.changes, c), c.Head
		return
	}
	if c.Unlisted {
		n.t.Fatalf("the move to %s is not listed", c.Head.Ref())
	}
	from := n.world.blocks[n.world.genesis.ref()]
	if n.announced != nil {
		from = n.world.blocks[n.announced.Ref()]
	}
	for _, h := range slices.Backward(c.Removed) {
		if n.announced != nil && h.Ref() != from.ref() {
			n.t.Fatalf("%s is said to be removed, but the head was %s", h.Ref(), from.ref())
		}
		from = n.world.blocks[h.Ref()].parent
	}
	if n.world.blocks[c.Head.Ref()].at(from.Header.Height) != from {
		n.t.Fatalf("the head went from %s to %s without notice", from.ref(), c.Head.Ref())
	}
	n.changes, n.announced = append(n.changes, c), c.Head
}

func (n *node) checkAnswers() {
	status := n.Status()
	if n.recovered() {
		n.head, n.headers = status.Head, status.Saved.Headers
		if final := n.store.Progress().Final; len(final) > 0 {
			n.diffs = min(status.Saved.Diffs, final[0].Last)
		}
	}
	if tip := n.store.Progress().HighWater.Best(); status.Mode == stages.Live && status.Head.Height > 0 && (tip == nil || status.Head.Beats(tip)) {
		n.t.Fatalf("it is live at %s, and the saved tip is lower", status.Head.Ref())
	}
	head := n.world.blocks[status.Head.Ref()]
	if head.at(status.Finalized.Height).ref() != status.Finalized.Ref() {
		n.t.Fatalf("head %s does not follow finalized %s", head.ref(), status.Finalized.Ref())
	}
	for _, at := range []stages.Selector{{}, {Finalized: true}} {
		answer, err := n.View().State(at, allKeys, false)
		if err != nil {
			continue
		}
		if _, err := n.store.Diff(answer.Header.Ref()); err != nil && !at.Finalized && answer.Header.Height > status.Base.Height && !n.damaged &&
			n.store.Progress().Kept.Keeps(answer.Header.Height) {
			n.t.Fatalf("answered at %s, which is not saved: %v", answer.Header.Ref(), err)
		}
		for i, key := range allKeys {
			if want := n.world.blocks[answer.Header.Ref()].state[string(key)]; !bytes.Equal(answer.Values[i], want) {
				n.t.Fatalf("%s at %s is %q, not %q", key, answer.Header.Ref(), answer.Values[i], want)
			}
		}
	}
}

// push hands over whole blocks as the relay would, each in its own time.
func (n *node) push(blocks ...*block) {
	for _, b := range blocks {
		if _, err := n.OfferBlock(b.Block); err != nil {
			n.t.Fatal(err)
		}
		n.pass(0)
	}
}

// announce hands over a tip, and then all that the node asks for.
func (n *node) announce(tip *block) {
	n.OfferHeaders(tip.Header)
	n.serve()
}

func (n *node) certify(b *block) {
	n.OfferCertificate(b.certificate())
	n.serve()
}

// serve answers the node's needs, a few at a time and out of order, until it has
// had none for a while.
func (n *node) serve() {
	for idle := 0; idle < 3; idle++ {
		for n.serveSome() {
			idle = 0
			for range n.rng.IntN(8) {
				n.step()
			}
		}
		n.pass(time.Second)
	}
}

func (n *node) serveSome() bool {
	n.Heard()
	gaps := slices.DeleteFunc(slices.Clone(n.MissingHeaders()), func(g stages.Gap) bool { return g.Last < n.firstHeader })
	if len(gaps) > 0 {
		gap := gaps[n.rng.IntN(len(gaps))]
		gap.First = max(gap.First, n.firstHeader)
		// The peer cannot answer for a chain that it does not know, or that has no block at that height.
		if tip := n.world.blocks[gap.Tip]; tip != nil && tip.at(gap.Last).Header.Height == gap.Last {
			n.serveHeaders(gap, tip)
			return true
		}
	}
	var needs []stages.Need
	for need := range n.MissingPayloads() {
		if n.saved[need.Header.Ref()] && (!n.damaged || (n.sound != nil && n.sound(n.world.blocks[need.Header.Ref()]))) {
			n.t.Fatalf("block %s was saved, and is asked for again", need.Header.Ref())
		}
		if !n.withheld[need.Header.Ref()] && need.Header.Height >= n.firstBlock && len(needs) < 4 {
			needs = append(needs, need)
		}
	}
	if len(needs) == 0 {
		return false
	}
	b := n.world.blocks[needs[n.rng.IntN(len(needs))].Header.Ref()]
	if n.rng.IntN(4) == 0 {
		_, _ = n.OfferPayload(b.Header, nil, b.Diff)
	}
	if _, err := n.OfferBlock(b.Block); err != nil {
		n.t.Fatal(err)
	}
	n.step()
	return true
}

func (n *node) serveHeaders(gap stages.Gap, tip *block) {
	const most = 5
	first, last := gap.First, gap.Last
	if gap.Rising {
		last = min(last, first+most-1)
	} else if skip := uint64(n.rng.IntN(2) * most); !gap.Forked && last-first > skip {
		last -= skip
	}
	first = max(first, last-min(last, most-1))
	var headers []*chain.Header
	for _, b := range tip.at(last).after(first - 1) {
		if n.saved[b.ref()] && !gap.Forked && !n.damaged {
			n.t.Fatalf("header %s was saved, and is asked for again", b.ref())
		}
		headers = append(headers, b.Header)
	}
	n.OfferHeaders(headers...)
	n.step()
}

func (n *node) wantHead(b *block) {
	n.t.Helper()
	if status := n.Status(); status.Head.Ref() != b.ref() {
		n.t.Fatalf("the head is %s, not %s (%s: %s)", status.Head.Ref(), b.ref(), status.Mode, status.Reason)
	}
}

func (n *node) wantMode(mode stages.Mode) {
	n.t.Helper()
	_, err := n.View().State(stages.Selector{}, allKeys, false)
	if status := n.Status(); status.Mode != mode || (err == nil) != (mode == stages.Live) || (err != nil && !errors.Is(err, stages.ErrNotLive)) {
		n.t.Fatalf("the node is %s (%s), not %s; a query gets %v", status.Mode, status.Reason, mode, err)
	}
}

func (n *node) needs() (heights []uint64) {
	for _, need := range slices.Collect(n.MissingPayloads()) {
		heights = append(heights, need.Header.Height)
	}
	return heights
}
