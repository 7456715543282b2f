package stages_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

var (
	network = refchain.NewNetwork(1)
	epoch   = time.UnixMilli(1_800_000_000_000)
	allKeys = func() (keys [][]byte) {
		for i := range 24 {
			keys = append(keys, fmt.Appendf(nil, "key%d", i))
		}
		return keys
	}()
)

// block is a signed block with the state that it should lead to.
type block struct {
	*chain.Block
	parent  *block
	state   map[string][]byte
	invalid bool // its root or its header, or an ancestor's
}

func (b *block) ref() chain.Ref { return b.Header.Ref() }

func (b *block) at(height uint64) *block {
	for b != nil && b.Header.Height > height {
		b = b.parent
	}
	return b
}

// after lists the blocks above a height, lowest first.
func (b *block) after(height uint64) (blocks []*block) {
	for ; b.Header.Height > height; b = b.parent {
		blocks = append(blocks, b)
	}
	slices.Reverse(blocks)
	return blocks
}

func (b *block) certificate() *chain.Certificate {
	return chain.SignCertificate(network.Genesis.Network(), b.ref(), network.FinalityKey)
}

// world is everything that the sequencer has signed.
type world struct {
	genesis          *block
	blocks           map[chain.Ref]*block
	rng              *rand.Rand
	transactionBytes int
	ballast          int // puts that each block adds, so that the state has many buckets
}

func newWorld() *world {
	w := &world{genesis: &block{Block: network.Genesis.Block(), state: map[string][]byte{}}, rng: rand.New(rand.NewPCG(1, 2)), transactionBytes: 600}
	w.blocks = map[chain.Ref]*block{w.genesis.ref(): w.genesis}
	return w
}

// grow signs blocks on a parent and returns the last. Changes apply to each.
func (w *world) grow(b *block, count int, changes ...func(*chain.Fields)) *block {
	for range count {
		state := maps.Clone(b.state)
		var writes []chain.Write
		for _, i := range w.rng.Perm(len(allKeys))[:3] {
			write := chain.Write{Key: allKeys[i]}
			delete(state, string(write.Key))
			if w.rng.IntN(4) > 0 {
				write.Value = fmt.Appendf(nil, "%x", w.rng.Uint64())
				state[string(write.Key)] = write.Value
			}
			writes = append(writes, write)
		}
		for i := range w.ballast {
			write := chain.Write{Key: fmt.Appendf(nil, "ballast%d/%d", w.rng.IntN(64), i), Value: bytes.Repeat(fmt.Appendf(nil, "%016x", w.rng.Uint64()), 16)}
			state[string(write.Key)] = write.Value
			writes = append(writes, write)
		}
		diff := chain.NewDiff(writes)
		number := fmt.Append(nil, w.rng.Uint64())
		transaction := append(bytes.Repeat([]byte("0"), w.transactionBytes-len(number)), number...)
		body := chain.NewBody([][]byte{transaction}, diff)
		fields := chain.Fields{
			Network: network.Genesis.Network(), Height: b.Header.Height + 1, Parent: b.Header.Hash(),
			TimeMs: uint64(epoch.UnixMilli()) + 1, Weight: b.Header.Weight + 1,
			BodyHash: body.Hash(), BodyLen: uint32(len(body.Bytes())),
			DiffHash: diff.Hash(), DiffLen: uint32(len(diff.Bytes())), StateRoot: proof.Root(state),
		}
		root := fields.StateRoot
		for _, change := range changes {
			change(&fields)
		}
		header := fields.Sign(network.SequencerKey)
		invalid := b.invalid || fields.StateRoot != root || header.CheckParent(b.Header) != nil
		b = &block{Block: &chain.Block{Header: header, Body: body, Diff: diff}, parent: b, state: state, invalid: invalid}
		w.blocks[b.ref()] = b
	}
	return b
}

func wrongRoot(f *chain.Fields) { f.StateRoot[0]++ }

func heavier(by uint64) func(*chain.Fields) { return func(f *chain.Fields) { f.Weight += by } }

func signedAt(d time.Duration) func(*chain.Fields) {
	return func(f *chain.Fields) { f.TimeMs = uint64(epoch.Add(d).UnixMilli()) }
}

func everyTwoSeconds(f *chain.Fields) { signedAt(time.Duration(f.Height) * 2 * time.Second)(f) }

// env runs jobs and timers one at a time, in a seeded order. A job's done comes
// some steps after its Run, as in a node.
type env struct {
	machine.Env
	now    time.Time
	rng    *rand.Rand
	queues [machine.Queues][]*job
	stuck  [machine.Queues]bool
	timers machine.Timers
	began  func() // if set, jobs run at once, as on another core, and this follows
}

func (e *env) Rand() *rand.Rand { return e.rng }

type job struct{ run, done func() }

func (e *env) Now() time.Time { return e.now }

func (e *env) After(d time.Duration, f func()) machine.Timer { return e.timers.Set(e.now.Add(d), f) }

func (e *env) Do(j machine.Job, done func()) {
	if e.began != nil && j.Run != nil {
		j.Run()
		j.Run = nil
		e.began()
	}
	e.queues[j.Queue] = append(e.queues[j.Queue], &job{j.Run, done})
}

// step does one thing that is due, and reports whether there was any.
func (e *env) step() bool {
	for _, q := range e.rng.Perm(len(e.queues) + 1) {
		if q == len(e.queues) {
			if e.timers.RunNext(&e.now, e.now) {
				return true
			}
			continue
		}
		if len(e.queues[q]) == 0 || e.stuck[q] {
			continue
		}
		if j := e.queues[q][0]; j.run != nil {
			j.run()
			j.run = nil
		} else {
			e.queues[q] = e.queues[q][1:]
			j.done()
		}
		return true
	}
	return false
}

// pass lets time go by.
func (e *env) pass(d time.Duration) {
	for end, due := e.now.Add(d), true; due; e.now, due = e.timers.Due(end) {
		for e.step() {
		}
	}
}

// forget takes a block out of the world again, as later nodes are seeded by the number of its blocks.
func (w *world) forget(b *block) { delete(w.blocks, b.ref()) }

func (b *block) sinceEpoch() time.Duration { return time.UnixMilli(int64(b.Header.TimeMs)).Sub(epoch) }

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
	t          testing.TB
	world      *world
	signer     signer
	fs         vfs.FS
	config     stages.Config
	store      *blockstore.Store
	state      *storage.OnDisk
	plan       statedb.Plan // in place of the state's own, which is far too small to spill
	spills     []uint64     // the size of each spilled window
	size       int64        // if set, in place of the state's own
	free       func() int64 // if set, the bytes of disk that the state finds free
	salvageErr error        // if set, every salvage fails with it
	onSalvage  func()       // if set, is called before each
	noLinks    bool         // the state cannot make hard links
	log        bytes.Buffer
	changes    []stages.HeadChange
	fatal      error
	withheld   map[chain.Ref]bool // payloads that the peer will not send
	damaged    bool               // so saved data may be asked for again
	sound      func(*block) bool  // if set, names the blocks that damage does not excuse
	// The peer has no payload below firstBlock, and no header below firstHeader.
	firstBlock, firstHeader uint64
	announced               *chain.Header // the head, as a listener knows it

	bootTime  time.Time                         // if set, the clock at each start, in place of the epoch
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
	n.env = &env{now: cmp.Or(n.bootTime, epoch), rng: rand.New(rand.NewPCG(uint64(len(n.saved)), uint64(len(n.world.blocks))))}
	if n.store, err = storage.OpenStore(blockstore.Options{FS: sizedDisk{n.fs, n}, Dir: "blocks", Genesis: genesis.Hash, SegmentBytes: 8 << 10}, "state"); err != nil {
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
	if above := c.Head.Height - from.Header.Height; len(c.Removed) > 0 && uint64(len(c.Added)) != above && n.Status().Base.Height <= from.Header.Height {
		n.t.Fatalf("the reorg to %s lists %d of the %d blocks that it adds", c.Head.Ref(), len(c.Added), above)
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

// signer proves freshness as a real one would. A story may make its blocks beforehand, so
// a block counts as signed when it, a descendant or a certificate for one first reaches the
// node. One that is dated before the epoch was signed before the story, and covers no nonce.
type signer struct {
	released  map[*block]bool
	tips      map[*block]bool   // those with no released child
	certified *block            // the highest
	covering  map[*block]*block // signed in the node's present run, with the block that each names as certified
	// dropsNonces stands for a signer that has not been upgraded, or for peers that pass no nonce on.
	dropsNonces bool
}

// beginRun is called at each start, which draws a new nonce. A node may start on the disk of another.
func (n *node) beginRun() {
	if n.signer.released == nil {
		n.signer.released, n.signer.tips = map[*block]bool{}, map[*block]bool{}
	}
	p := n.store.Progress()
	known := append(slices.Collect(maps.Keys(n.saved)), n.config.Checkpoint, n.state.Head())
	for _, h := range append([]*chain.Header{p.HighWater.Head}, p.HighWater.Pending...) {
		if h != nil {
			known = append(known, h.Ref())
		}
	}
	if p.Certificate != nil {
		known = append(known, p.Certificate.Block)
	}
	for _, ref := range known {
		n.release(n.world.blocks[ref], false)
	}
	n.signer.covering = map[*block]*block{}
}

// release signs a block, which may be nil, and its ancestors, unless they have been signed.
func (n *node) release(tip *block, cover bool) {
	s := &n.signer
	var line []*block
	for b := tip; b != nil && !s.released[b]; b = b.parent {
		line = append(line, b)
	}
	cover = cover && !s.dropsNonces && len(line) > 0 && s.allows(tip)
	for _, b := range slices.Backward(line) {
		if cover && b.Header.TimeMs >= uint64(min(epoch.UnixMilli(), n.now.UnixMilli())) && s.isBest(b) {
			s.covering[b] = s.certified
		}
		s.released[b], s.tips[b] = true, true
		delete(s.tips, b.parent)
	}
}

func (s *signer) allows(b *block) bool {
	if s.certified == nil {
		return true
	}
	height := min(b.Header.Height, s.certified.Header.Height)
	return b.at(height) == s.certified.at(height)
}

// isBest reports whether a block beats all that have been released, except invalid or ruled-out ones.
func (s *signer) isBest(b *block) bool {
	for other := range s.tips {
		for other != nil && other.invalid {
			other = other.parent
		}
		if other != nil && other.Header.Beats(b.Header) && s.allows(other) {
			return false
		}
	}
	return true
}

// deliver has some headers signed and offered, and then hands over a proof if any of them covers the node's nonce.
func (n *node) deliver(offer func(), headers ...*chain.Header) {
	for _, h := range headers {
		n.release(n.world.blocks[h.Ref()], n.NeedsProof() && n.Header(h.Ref()) == nil)
	}
	offer()
	for _, h := range headers {
		if certified, covers := n.signer.covering[n.world.blocks[h.Ref()]]; covers && n.NeedsProof() {
			n.prove(n.world.blocks[h.Ref()], certified, 0)
			return
		}
	}
}

// prove hands over a proof for a nonce that was drawn some time ago. The certified block may be nil.
func (n *node) prove(b, certified *block, delay time.Duration) {
	p := stages.Proof{Header: b.Header, Drawn: n.now.Add(-delay)}
	if certified != nil {
		p.Final = certified.ref()
	}
	n.Proved(p)
}

func (n *node) OfferHeaders(headers ...*chain.Header) (kept int) {
	n.deliver(func() { kept = n.Stages.OfferHeaders(headers...) }, headers...)
	return kept
}

func (n *node) OfferPayload(h *chain.Header, body *chain.Body, diff *chain.Diff) (kept int, err error) {
	n.deliver(func() { kept, err = n.Stages.OfferPayload(h, body, diff) }, h)
	return kept, err
}

func (n *node) OfferBlock(b *chain.Block) (int, error) {
	return n.OfferPayload(b.Header, b.Body, b.Diff)
}

func (n *node) OfferCertificate(c *chain.Certificate) bool {
	b, s := n.world.blocks[c.Block], &n.signer
	n.release(b, n.NeedsProof())
	if b != nil && (s.certified == nil || b.Header.Height > s.certified.Header.Height) {
		s.certified = b
	}
	return n.Stages.OfferCertificate(c)
}
