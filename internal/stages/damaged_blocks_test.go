package stages_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/outage"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/faultfs"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "of the tests whose names begin with TestHarmed")
	seeds     = flag.Uint64("seeds", testmark.Seeds(24), "how many each runs")
)

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// spoil overwrites some bytes wherever a directory's files have them.
func (n *node) spoil(dir string, text []byte) {
	names, _ := n.fs.List(dir)
	for _, name := range names {
		data, _ := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(dir + "/" + name)
		copy(data, bytes.ReplaceAll(data, text, make([]byte, len(text))))
	}
	n.damaged = true
}

// spoilState damages every value of the state at a block, and has a query find that.
func (n *node) spoilState(at *block) {
	flush(n)
	for _, value := range at.state {
		n.spoil("state", value)
	}
	if _, err := n.View().State(stages.Selector{}, allKeys, false); err == nil {
		n.t.Fatal("the damage was not noticed")
	}
}

func TestStateDamageCostsACheckpointedArchiveNoBlock(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 90)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), MemoryBytes: 8 << 10})
	n.certify(tip.at(20))
	n.sync(from, tip.at(70), 30*time.Second)
	n.certify(tip.at(60))
	n.spoilState(tip.at(70))
	n.sound = func(*block) bool { return true }
	n.sync(from, tip, time.Minute)
	for range 2 {
		n.wantHead(tip)
		n.wantHeld(wire.Span{First: 21, Last: 90})
		n.wantBlocks(tip, 21, 90)
		n.cutPower()
	}
}

func TestListenersNeverHearTheHeadGoBackDuringARebuild(t *testing.T) {
	for _, reorg := range []bool{false, true} {
		w, n, tip := following(t, 40)
		n.certify(tip.at(20))
		n.spoilState(tip)
		next := w.grow(tip, 1)
		if reorg {
			next = w.grow(tip.at(30), 3)
			n.OfferCertificate(next.certificate())
		}
		n.changes = nil
		n.announce(next)
		n.wantHead(next)
		if reorg != slices.ContainsFunc(n.changes, func(c stages.HeadChange) bool { return len(c.Removed) == 10 }) {
			t.Fatal(n.changes)
		}
	}
}

func TestARebuildFetchesAppliedBlocksThatWereLostBeforeIt(t *testing.T) {
	w, n, tip := following(t, 8)
	height := uint64(4)
	n.spoil("blocks", tip.at(height).Body.Bytes())
	if _, err := n.View().Block(stages.Selector{Height: &height}); err == nil {
		t.Fatal("the damage was not noticed")
	}
	n.stuck[machine.Chore] = true // so that the repair does not come first
	n.push(w.grow(tip.at(2), 1))
	n.spoilState(tip)
	next := w.grow(tip, 1)
	n.push(next)
	n.sync(n, next, time.Minute)
	n.wantHead(next)
}

func TestAReplayThatMeetsALossAsksForTheLostBlocksAfterItAtOnce(t *testing.T) {
	_, n, tip := following(t, 40)
	for _, b := range tip.at(30).after(10) {
		n.spoil("blocks", b.Body.Bytes())
	}
	n.stop()
	if err := n.fs.RemoveAll("state"); err != nil {
		t.Fatal(err)
	}
	n.mustBoot()
	n.pass(time.Second)
	if needs := n.needs(); len(needs) != 20 {
		t.Fatal("it asks for", needs)
	}
}

func TestARivalThatIsAloneOnDiskIsNotTakenForTheFinalBlock(t *testing.T) {
	w, n, tip := following(t, 10)
	rival := w.grow(tip.at(4), 1)
	n.certify(tip.at(8))
	err := n.store.Commit(&blockstore.Batch{Puts: []blockstore.Put{{Header: rival.Header, Parts: blockstore.Whole, Body: rival.Body, Diff: rival.Diff}}})
	if err != nil { // as if the record that discarded it were lost
		t.Fatal(err)
	}
	n.spoil("blocks", tip.at(5).Header.Encode())
	if b, err := n.View().Block(stages.Selector{Height: &rival.Header.Height}); err == nil {
		t.Fatalf("the final block is said to be %s", b.Header.Ref())
	}
	n.OfferCertificate(tip.at(5).certificate())
	n.pass(time.Minute)
	n.serve()
	n.wantMode(stages.Live)
	n.wantBlocks(tip, 1, 10)
}

func TestListenersHearOfAHeadThatIsFoundOnlyAfterTheStart(t *testing.T) {
	_, n, tip := following(t, 10)
	n.certify(tip.at(8))
	n.stop()
	n.spoil("blocks", tip.at(8).Header.Encode())
	n.mustBoot()
	n.wantHead(n.world.genesis)
	n.serve()
	n.wantHead(tip)
	if n.announced == nil || n.announced.Ref() != tip.ref() {
		t.Fatal("they heard", n.changes)
	}
}

func TestEveryLossThatAReadHasMetIsAdmittedAndRepaired(t *testing.T) {
	_, n, tip := following(t, 20)
	n.certify(tip.at(18))
	for _, height := range []uint64{3, 6, 9} {
		n.spoil("blocks", tip.at(height).Header.Encode())
	}
	if _, err := n.store.Entries(1, 20); err != nil { // as for a peer that asks for all
		t.Fatal(err)
	}
	hash := tip.at(6).ref().Hash
	if _, err := n.View().Header(stages.Selector{Hash: &hash}); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Error("a client is told:", err)
	}
	n.sync(n, tip, 2*time.Minute)
	n.wantBlocks(tip, 1, 20)
}

func TestTheScrubFindsAndRepairsWhatNobodyReads(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 100)
	const rate = 4000
	n := start(t, w, stages.Config{ScrubBytesPerSecond: rate})
	n.certify(tip.at(90))
	n.announce(tip)
	harmed := []*block{tip.at(3), tip.at(50), tip.at(95)}
	n.spoil("blocks", tip.at(20).Header.Encode())
	n.spoil("blocks", tip.at(97).Header.Encode())
	for _, b := range harmed {
		n.spoil("blocks", b.Body.Bytes())
	}
	n.sound = func(b *block) bool { return !slices.Contains(harmed, b) }
	n.sync(n, tip, time.Minute)
	if read, most := n.Status().Counters.BytesScrubbed, rate*n.env.Now().Sub(epoch).Seconds(); float64(read) > most+2*rate {
		t.Errorf("it read %d bytes, and may read %.0f", read, most)
	}
	n.stop()
	n.mustBoot()
	n.wantHead(tip)
	n.wantBlocks(tip, 1, 100)
}

func TestAStateThatIsAheadOfLostBlocksIsKept(t *testing.T) {
	w, n, tip := following(t, 30)
	n.certify(tip)
	n.push(w.grow(tip, 1))
	n.stop()
	if err := n.fs.RemoveAll("blocks"); err != nil {
		t.Fatal(err)
	}
	n.damaged = true
	n.mustBoot()
	next := w.grow(tip, 2)
	n.certify(tip)
	n.sync(n, next, 20*time.Second)
	n.wantHead(next)
	n.wantBlocks(next, 1, 32)
	if applied := n.Status().Counters.BlocksApplied; applied > 2 {
		t.Fatalf("it applied %d blocks", applied)
	}
}

// ordeal is a play in which files are harmed too. Its model of the disk is naive:
// a block must not be asked for again unless its bytes were in a harmed file.
type ordeal struct {
	*play
	r        *rand.Rand
	vandal   faultfs.Vandal
	story    []string
	harmed   [][]byte // what the harmed files held
	doubtful bool     // the node may be writing to a file that has lost its name
	excused  map[*block]bool
	pruned   uint64 // the highest that the node has ever let go of
}

func (o *ordeal) isSound(b *block) bool {
	o.pruned = max(o.pruned, o.store.Progress().Kept.From)
	if o.doubtful || o.excused[b] || b.Header.Height < o.pruned || (!o.allowed(b) && o.final.at(b.Header.Height) != b) {
		return false
	}
	return !slices.ContainsFunc(o.harmed, func(data []byte) bool {
		return bytes.Contains(data, b.Header.Encode()) || bytes.Contains(data, b.Body.Bytes()) || bytes.Contains(data, b.Diff.Bytes())
	})
}

func (o *ordeal) strike(running bool) {
	for range 1 + o.r.IntN(2) {
		inPlace := o.r.IntN(2) == 0
		harm, err := o.vandal.Strike(o.fs, inPlace, o.r)
		if err != nil {
			o.t.Fatal(err)
		}
		o.story = append(o.story, fmt.Sprintf("%s (running %t, in place %t)", harm.What, running, inPlace))
		for name, data := range harm.Before {
			if strings.HasSuffix(name, ".log") || strings.HasSuffix(name, ".kept") {
				o.harmed, o.doubtful = append(o.harmed, data), o.doubtful || running
			}
		}
	}
	o.damaged = true
}

// restart stops the node cleanly or by a power cut, and does something meanwhile.
func (o *ordeal) restart(meanwhile func()) {
	if o.r.IntN(2) == 0 {
		o.pass(time.Second)
		_ = errors.Join(o.state.Close(), o.store.Close()) // a damaged state may say so
	}
	o.fs = o.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	if o.doubtful {
		for b := range maps.Values(o.world.blocks) {
			o.excused[b] = true
		}
	}
	o.doubtful, o.headers = false, 0
	meanwhile()
	o.mustBoot()
}

// probe asks for a block as clients and peers do. Any refusal is allowed.
func (o *ordeal) probe(height uint64) {
	status := o.Status()
	head := o.world.blocks[status.Head.Ref()]
	if status.Mode == stages.Halted || o.fatal != nil || o.invalid[head] || o.final.at(status.Finalized.Height).ref() != status.Finalized.Ref() {
		o.t.Fatalf("%v: %+v", o.fatal, status)
	}
	if o.config.Checkpoint.Height == 0 && status.Base.Height > 0 {
		o.t.Fatalf("the base is %s without a checkpoint", status.Base)
	}
	want := head.at(height)
	if h, err := o.View().Header(stages.Selector{Height: &height}); err == nil && h.Ref() != want.ref() {
		o.t.Fatalf("header %d is said to be %s, not %s", height, h.Ref(), want.ref())
	}
	b, err := o.View().Block(stages.Selector{Height: &height})
	if err == nil && (b.Header.Ref() != want.ref() || !bytes.Equal(b.Body.Bytes(), want.Body.Bytes()) || !bytes.Equal(b.Diff.Bytes(), want.Diff.Bytes())) {
		o.t.Fatalf("block %d is said to be %s, not %s", height, b.Header.Ref(), want.ref())
	}
	o.ReadHeaders(head.ref(), height, 3, func(headers []*chain.Header) {
		for _, h := range headers {
			if h.Height <= status.Finalized.Height && h.Ref() != head.at(h.Height).ref() {
				o.t.Fatalf("a peer is sent the header %s, which is not final", h.Ref())
			}
		}
	})
	o.ReadPayloads([]wire.Want{{Block: want.ref(), Body: true, Diff: true}}, 0, func(bodies []*chain.Body, diffs []*chain.Diff) {
		if len(bodies) > 0 && (!bytes.Equal(bodies[0].Bytes(), want.Body.Bytes()) || !bytes.Equal(diffs[0].Bytes(), want.Diff.Bytes())) {
			o.t.Fatalf("a peer is sent a wrong payload for %s", want.ref())
		}
	})
	o.ReadChunk(height, proof.Prefix{}, proof.MaxChunkBytes, func(at chain.Ref, chunk *proof.Chunk) {
		if chunk != nil && chunk.Verify(o.world.blocks[at].Header.StateRoot) != nil {
			o.t.Fatalf("a peer is sent a false chunk of %s", at)
		}
	})
}

func (o *ordeal) act() {
	o.pruned = max(o.pruned, o.store.Progress().Kept.From)
	switch o.r.IntN(40) {
	case 0:
		o.strike(true)
	case 1, 2:
		o.restart(func() { o.strike(false) })
	case 3, 4, 5:
		if err := o.vandal.Remember(o.fs); err != nil {
			o.t.Fatal(err)
		}
	case 6, 7, 8, 9:
		o.certify(o.final)
		o.announce(o.best())
	case 10, 11, 12, 13:
		o.probe(1 + o.r.Uint64N(o.best().Header.Height))
	case 14:
		if o.r.IntN(3) == 0 { // it comes back to peers that have moved on
			o.restart(func() { o.config.Checkpoint = o.final.ref() })
			o.firstBlock = o.final.Header.Height
			o.firstHeader = max(o.firstHeader, o.firstBlock*o.r.Uint64N(2))
		}
	case 15:
		o.sync(o.source, o.best(), time.Duration(o.r.IntN(45))*time.Second)
	default:
		o.script = make([]byte, 32)
		for i := range o.script {
			o.script[i] = byte(o.r.Uint32())
		}
		o.play.act()
	}
}

func (o *ordeal) heal(d time.Duration) {
	for end := o.env.Now().Add(d); o.env.Now().Before(end); o.pass(5 * time.Second) {
		o.certify(o.final)
		o.announce(o.best())
		o.serveChunk(o.source)
	}
	o.probe(1)
	o.wantHead(o.best())
}

func TestHarmedFilesNeverGiveAWrongAnswerAndAreRepaired(t *testing.T) {
	t.Parallel()
	// In the first two a snapshot waited for old headers that it did not need.
	// In the last the node ends at its first base, which it offers to peers.
	all := []uint64{5100297, 5100529, 5100139}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		all = append(all, seed)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, r := newWorld(), seeded(seed)
			w.rng = seeded(seed + 1<<32)
			p := &play{invalid: map[*block]bool{}, final: w.grow(w.genesis, 3)}
			p.signed, p.source = []*block{p.final}, source(t, w, p.final)
			config := stages.Config{
				WindowHeaders: 12 << r.IntN(4), MemoryBytes: 8 << 10, History: r.Uint64N(2) * r.Uint64N(12), ScrubBytesPerSecond: 1 << 20,
				Slice: blockstore.Slice{Blocks: 2, Every: 8, Index: 1}, AllowStaleStart: true,
			}
			if r.IntN(4) == 0 {
				config.Checkpoint = p.final.ref()
			}
			p.node = start(t, w, config)
			o := &ordeal{play: p, r: r, excused: map[*block]bool{}}
			o.vandal.Dirs, o.sound = [][]string{{"blocks"}, {"blocks"}, {"state"}, {"blocks", "state"}}[r.IntN(4)], o.isSound
			defer func() {
				if t.Failed() && o.store != nil {
					t.Logf("the peer has blocks from %d and headers from %d; the node has %+v, after:\n%s", o.firstBlock, o.firstHeader, o.store.Progress(), strings.Join(o.story, "\n"))
				}
			}()
			for range 150 {
				o.act()
			}
			o.heal(3 * time.Minute)

			o.firstBlock, o.firstHeader = 0, 0
			o.restart(func() {})
			o.heal(2 * time.Minute)
			o.wantMode(stages.Live)
			best, progress := o.best(), o.store.Progress()
			_, blocks := o.Held()
			for height := uint64(1); height <= best.Header.Height; height++ {
				claimed := slices.ContainsFunc(blocks, func(s wire.Span) bool { return s.Has(height) })
				kept := config.History == 0 || config.Slice.Has(height) || height > o.final.Header.Height
				if claimed || (kept && height > progress.Start) {
					o.wantBlocks(best, height, height)
				}
			}
			if gaps := o.Status().Gaps; len(gaps) > 0 {
				t.Fatal("there are still gaps:", gaps)
			}
		})
	}
}

var outageDensity = flag.Int64("outage-density", 1, "TestReadErrorsThatPassCostNothing begins an outage at each of so many reads, and then ever more rarely")

// readOutage fails a stretch of the reads of some files.
type readOutage struct {
	files        string // what their paths contain
	begin, reads int64
	seen         atomic.Int64
}

func (o *readOutage) over(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		isRead := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
		if !isRead || !strings.Contains(op.Path, o.files) {
			return nil
		}
		if since := o.seen.Add(1) - 1 - o.begin; since >= 0 && since < o.reads {
			return syscall.EIO
		}
		return nil
	}))
}

func afterKill(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

// No peer supplies anything after the outage, so the node has only what it has not given up.
func TestReadErrorsThatPassCostNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	const sync = "sync, reorgs, unwind and pruning"
	for name, told := range map[string]string{"archive": sync, "pruned": sync, "snapshot": "snapshot"} {
		for _, ending := range []string{"stopped", "killed"} {
			t.Run(name+"/"+ending, func(t *testing.T) {
				t.Parallel()
				s := stories(t)[told] // its own, as a story has a peer
				s.config.ScrubBytesPerSecond, s.config.AllowStaleStart = 1<<20, true
				if name == "archive" {
					s.config.History, s.config.Slice = 0, blockstore.Slice{}
				}
				first := start(t, s.world, s.config)
				s.tell(first, 0)
				first.pass(time.Second)
				first.wantHead(s.end)
				held, base := heldBy(first, s.end), first.Status().Base
				if ending == "stopped" {
					first.stop()
				}
				disk := afterKill(first.fs.(*vfs.MemFS))
				for _, files := range []string{"", "blocks", ".log", "state/"} {
					whole := &readOutage{files: files}
					throughOutage(t, s, afterKill(disk), whole)
					for turn, begin := range beginnings(whole.seen.Load()) {
						reads := []int64{math.MaxInt64, 1, 40, 2, 8, 3}[turn%6]
						t.Run(fmt.Sprintf("%q from %d for %d", files, begin, reads), func(t *testing.T) {
							fs := afterKill(disk)
							throughOutage(t, s, fs, &readOutage{files: files, begin: begin, reads: reads})
							wantNothingLost(t, s, afterKill(fs), held, base)
						})
					}
				}
			})
		}
	}
}

// beginnings spreads some over a number of reads, most densely over those of the start.
func beginnings(reads int64) (list []int64) {
	for begin := int64(0); begin < reads; begin += 1 + begin / *outageDensity {
		list = append(list, begin)
	}
	return list
}

func TestALogThatStaysUnreadableIsReplacedFromAPeer(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 40)
	disk, broken := vfs.NewCrashableMem(), &readOutage{files: ".log", begin: math.MaxInt32, reads: math.MaxInt64}
	n := newNode(t, w, broken.over(disk), stages.Config{ScrubBytesPerSecond: 1 << 20, AllowStaleStart: true})
	n.mustBoot()
	n.certify(tip.at(30))
	n.announce(tip)
	n.pass(time.Second)
	held := heldBy(n, tip)
	n.stop()
	logs := repairBugFiles(n, "blocks", ".log")
	n.mustBoot()
	n.damaged, broken.begin, broken.files = true, 0, path.Base(slices.Max(logs))
	if maps.Equal(held, heldBy(n, tip)) {
		t.Fatal("nothing is unreadable")
	}
	for range 2 {
		for range 10 {
			n.pass(time.Second)
			n.serve()
		}
		if gaps := n.store.Progress().Gaps; len(gaps) > 0 || !maps.Equal(held, heldBy(n, tip)) {
			t.Fatalf("the gaps are %v\n%s", gaps, &n.log)
		}
		n.wantHead(tip)
		n.stop()
		n.mustBoot()
	}
}

// The block would come back later with its former verdict, or signed by a retired key.
func TestAStartUnderNewTermsDoesNotPassOverABlockThatItCannotRead(t *testing.T) {
	w := newWorld()
	tip := w.grow(w.genesis, 6)
	n := start(t, w, stages.Config{Rule: notAtHeight(1), RuleName: "old"})
	n.announce(tip)
	n.stop()
	disk := n.fs
	n.config.Rule, n.config.RuleName = notAtHeight(100), "new"
	n.fs = (&readOutage{files: ".log", reads: math.MaxInt64}).over(disk)
	if err := n.open(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the start ended with %v", err)
	}
	_, _ = n.state.Close(), n.store.Close()
	n.fs, n.damaged = disk, true
	n.mustBoot()
	n.announce(tip)
	n.wantHead(tip)
}

// The state's logs fail while its manifest can be read, so that looks like bad sectors.
func TestAFetchedStateWhoseLogsAloneCouldNotBeReadIsUsedAgainWithoutPeers(t *testing.T) {
	s := stories(t)["snapshot"]
	s.config.AllowStaleStart = true
	first := start(t, s.world, s.config)
	s.tell(first, 0)
	first.pass(time.Second)
	held, base := heldBy(first, s.end), first.Status().Base
	for _, files := range []string{".values", ".history", "state/0"} { // the last is all its logs
		fs, o := afterKill(first.fs.(*vfs.MemFS)), &readOutage{files: files, reads: math.MaxInt64}
		if throughOutage(t, s, fs, o); o.seen.Load() == 0 {
			t.Errorf("nothing was read of %q", files)
		}
		wantNothingLost(t, s, afterKill(fs), held, base)
	}
}

func TestAStateWhoseLogsCanBeReadAgainIsUsedWithoutPeersOrARestart(t *testing.T) {
	n, _, tip := pruned(t, 100)
	n.stop()
	o := &readOutage{files: ".extents", reads: math.MaxInt64}
	n.fs, n.damaged = o.over(n.fs), true
	n.mustBoot()
	for key := range tip.state {
		_, _ = n.View().State(stages.Selector{}, [][]byte{[]byte(key)}, false) // which finds the damage
	}
	base := n.store.Progress().Base
	n.certify(tip.at(35))
	n.wantMode(stages.Syncing)
	o.reads = 0
	n.pass(time.Minute)
	n.wantState(tip)
	if n.Status().Base != base {
		t.Errorf("the base has moved from %s to %s", base, n.Status().Base)
	}
}

// throughOutage starts a node, lets it scrub and answer, and stops it. It may fail, but only as on a failing disk.
func throughOutage(t *testing.T, s story, fs vfs.FS, o *readOutage) {
	n := newNode(t, s.world, o.over(fs), s.config)
	n.damaged = true
	err := n.open()
	if err == nil {
		for i := 0; i < 4 && n.fatal == nil; i++ {
			n.pass(time.Second)
			n.checkAnswers()
			if status := n.Status(); (status.Mode == stages.Halted && n.fatal == nil) || (status.Mode == stages.Live && status.Head.Ref() != s.end.ref()) {
				t.Fatalf("it is %s at %s\n%s", status.Mode, status.Head.Ref(), &n.log)
			}
		}
		err = n.fatal
		_ = n.state.Close() // the outage may last
	}
	if n.store != nil {
		_ = n.store.Close()
	}
	if err != nil && !errors.Is(err, outage.Err) && !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
}

// heldBy is the parts that can be read of each block of a chain.
func heldBy(n *node, tip *block) map[chain.Ref]blockstore.Parts {
	held := map[chain.Ref]blockstore.Parts{}
	kept := n.store.Progress().Kept
	for _, b := range tip.after(0) {
		entries, _ := n.store.Entries(b.Header.Height, b.Header.Height)
		for _, e := range entries {
			if e.Header.Ref() == b.ref() {
				held[b.ref()] = e.Parts & (blockstore.Header | blockstore.Invalid)
			}
		}
		_, bodyErr := n.store.Body(b.ref())
		_, diffErr := n.store.Diff(b.ref())
		if bodyErr == nil && diffErr == nil && kept.Keeps(b.Header.Height) {
			held[b.ref()] |= blockstore.Payload
		}
	}
	return held
}

func wantNothingLost(t *testing.T, s story, fs vfs.FS, held map[chain.Ref]blockstore.Parts, base chain.Ref) {
	n := newNode(t, s.world, fs, s.config)
	n.damaged = true
	n.mustBoot()
	n.pass(2 * time.Second)
	now := heldBy(n, s.end)
	lost := maps.Clone(held)
	maps.DeleteFunc(lost, func(block chain.Ref, parts blockstore.Parts) bool {
		if now[block] == parts || s.config.History == 0 || block.Height+s.config.History > s.end.Header.Height {
			return now[block] == parts
		}
		if n.store.Progress().Kept.Keeps(block.Height) { // the outage has hidden the commit that pruned it
			return now[block] == blockstore.Whole
		}
		return now[block] == blockstore.Header
	})
	if status := n.Status(); len(lost) > 0 || status.Head.Ref() != s.end.ref() || status.Base != base || status.Mode != stages.Live || n.fatal != nil {
		t.Fatalf("%v are lost, and it is %s at %s with the base %s: %v\n%s", lost, status.Mode, status.Head.Ref(), status.Base, n.fatal, &n.log)
	}
}

func TestDamageThatAStartFindsIsCounted(t *testing.T) {
	for _, lost := range [][2]string{{"state", ".values"}, {"state", ".pages"}, {"state", "manifest"}, {"blocks", "MANIFEST"}} {
		_, n, _ := following(t, 12)
		n.stop()
		for _, path := range n.filesEndingIn(lost[0], lost[1]) {
			n.remove(path)
		}
		n.mustBoot()
		if n.Status().Counters.Damaged == 0 {
			t.Errorf("the loss of %v is not counted", lost)
		}
	}
}

func TestAStartCountsTheInvalidBlocksAboveFinality(t *testing.T) {
	w := newWorld()
	n := start(t, w, stages.Config{})
	n.announce(w.grow(w.grow(w.genesis, 3), 1, wrongRoot))
	n.stop()
	n.mustBoot()
	if c := n.Status().Counters; c.InvalidAtStart != 1 || c.BlocksInvalid != 0 {
		t.Errorf("%+v", c)
	}
}

const stateIsMissing = "the state on disk is missing"

func TestTheLossOfACopyOfTheRecordOrOfTheWholeStateIsReported(t *testing.T) {
	for _, lost := range expand(headRecord, "state") {
		_, n, _ := following(t, 12)
		n.stop()
		n.damaged = true
		if err := n.fs.RemoveAll(lost); err != nil {
			t.Fatal(err)
		}
		n.mustBoot()
		if n.Status().Counters.Damaged == 0 {
			t.Errorf("the loss of %s is not counted", lost)
		}
		if strings.Contains(n.log.String(), stateIsMissing) != (lost == "state") {
			t.Errorf("after the loss of %s it logs:\n%s", lost, &n.log)
		}
	}
}

func TestAStateThatAPowerCutLeavesEmptyIsNotReportedAsMissing(t *testing.T) {
	_, n, _ := following(t, 12)
	if at := n.state.Durable(); at.Height > 0 {
		t.Fatal("the state was saved, at", at)
	}
	for range 2 {
		n.cutPower()
		if n.Status().Counters.Damaged > 0 || strings.Contains(n.log.String(), stateIsMissing) {
			t.Fatalf("it reports damage:\n%s", &n.log)
		}
	}
}
