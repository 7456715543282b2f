package stages_test

import (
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
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/outage"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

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
func TestBugAFetchedStateWhoseLogsAloneCouldNotBeReadIsUsedAgainWithoutPeers(t *testing.T) {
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
