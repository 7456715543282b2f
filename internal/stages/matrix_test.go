package stages_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// These tests put a node through every combination of what recovery depends on. In each it must reach the tip with right
// answers, or wait and say why. It may delete no state before another is checked, nor fetch again what it has.

const (
	matrixHead    = 80 // of the node, before anything happens to it
	matrixFinal   = 70 // likewise, unless its head is final
	matrixHistory = 12 // blocks that a pruned node keeps

	maxBucketBytes = 16 << 10
)

// cell is one such combination.
type cell struct {
	age, branch      string // of the node's head, against its peer's chain
	checkpoint, kind string
	damage           string
	running          bool // when the damage is done
}

// forEachCell lists the cells of one chain.
func forEachCell(age, branch string, test func(cell)) {
	for _, checkpoint := range []string{"none", "below", "above"} {
		for _, kind := range []string{"pruned", "archive"} {
			for _, damage := range []string{"none", "bucket", "value", "page", "old page", "history", "manifest", "state"} {
				test(cell{age, branch, checkpoint, kind, damage, false})
				test(cell{age, branch, checkpoint, kind, damage, true})
			}
		}
	}
}

func (c cell) String() string {
	return fmt.Sprintf("checkpoint=%s,%s,damage=%s,running=%t", c.checkpoint, c.kind, c.damage, c.running)
}

// mustWait holds where no peer has the next block, and the node may pass over no root.
func (c cell) mustWait() bool { return c.age == "past history" && c.checkpoint == "none" }

// mayLoseState holds where the manual allows a whole download or replay; see docs/storage.md.
func (c cell) mayLoseState() bool {
	stalled := c.age == "at the tip" && c.branch != "final" && c.checkpoint != "above"
	return c.age == "past history" || c.damage == "state" || (c.damage == "history" && stalled)
}

// losesAPage holds where a pruned node starts on a page that is bad in both copies. Of those that were running, only one that must wait does.
func (c cell) losesAPage() bool {
	return c.damage == "page" && c.kind == "pruned" && (!c.running || c.mustWait())
}

// mayReplay holds where a page's keys are lost, and peers have them only after blocks that overwrite some, whose roots the node must check.
func (c cell) mayReplay() bool {
	return c.losesAPage() && c.checkpoint == "none" && c.age == "behind"
}

// matrixChain is what the cells of one age and branch share.
type matrixChain struct {
	world            *world
	head, tip, final *block
	firstBlock       uint64           // that the peer has
	peers            map[*block]*node // by their final blocks
	stopped          map[string]*node // by kind
}

func newMatrixChain(t *testing.T, age, branch string) *matrixChain {
	w := newWorld()
	w.ballast = 30
	head := w.grow(w.genesis, 30, everyTwoSeconds)
	w.ballast = 1
	head = w.grow(head, matrixHead-30, everyTwoSeconds)
	m := &matrixChain{world: w, head: head, final: head.at(matrixFinal), peers: map[*block]*node{}, stopped: map[string]*node{}}
	if branch == "final" {
		m.final = head
	}
	for kind, history := range map[string]uint64{"pruned": matrixHistory, "archive": 0} {
		n := start(t, w, stages.Config{History: history, MemoryBytes: 8 << 10, AllowStaleStart: true, Patches: true})
		for _, b := range head.after(0) {
			if n.push(b); b.Header.Height > 10 && b.Header.Height%5 == 0 {
				n.certify(b.at(b.Header.Height - 10))
				flush(n)
			}
		}
		n.certify(m.final)
		n.stop()
		n.syncDirectories()
		m.stopped[kind] = n
	}
	fork := head
	if branch == "losing" {
		fork = head.at(matrixHead - 2)
	}
	w.ballast = 3 // so that old keys are overwritten too
	ahead := map[string]int{"at the tip": 3, "behind": 22, "past history": 122}[age]
	if m.tip = w.grow(fork, ahead, muchLater); age != "at the tip" {
		m.final = m.tip.at(m.tip.Header.Height - 10)
	}
	if age == "past history" {
		m.firstBlock = m.final.Header.Height - 10
	}
	return m
}

// trial is the node of one cell.
type trial struct {
	*node
	cell
	chain        *matrixChain
	disk         *vfs.MemFS
	final        *block
	fetchedBytes int    // of state, in chunks
	patchedBytes int    // and in patches
	applied      uint64 // blocks, in the runs that have ended
}

func (m *matrixChain) try(t *testing.T, c cell) {
	before := m.stopped[c.kind]
	r := &trial{cell: c, chain: m, disk: before.snapshotOfDisk(), final: m.final}
	r.node = newNode(t, m.world, r.disk, before.config)
	r.promises, r.firstBlock, r.damaged = before.promises.clone(), m.firstBlock, true
	r.size = 2 << 20 // as a tiny archive is simply replayed
	kept := before.store.Progress().Kept
	r.sound = func(b *block) bool {
		return kept.Keeps(b.Header.Height) && r.store.Progress().Kept.Keeps(b.Header.Height)
	}
	switch c.checkpoint {
	case "below":
		r.config.Checkpoint = m.head.at(10).ref()
	case "above":
		r.final = m.tip.at(max(m.final.Header.Height, matrixHead+1))
		r.config.Checkpoint = r.final.ref()
	}
	defer func() {
		if t.Failed() {
			t.Log(&r.log)
		}
	}()

	check := r.guardState()
	if c.running {
		r.mustBoot()
	}
	if r.harm(); !c.running {
		r.mustBoot()
		if c.damage != "none" && c.damage != "state" && c.damage != "old page" && !r.state.FoundDamage() && r.state.Store().Scrub(t.Context()) == nil {
			t.Error("the damage has hit nothing that is in use")
		}
	}
	if r.follow(); c.mustWait() {
		r.wantWait()
		r.config.Checkpoint = r.final.ref()
		r.restart()
		r.follow()
	}
	r.wantState(m.tip)
	r.restart() // which meets any damage that a running node has not
	r.follow()
	r.wantState(m.tip)
	r.wantMode(stages.Live)
	check()

	r.applied += r.Status().Counters.BlocksApplied
	t.Logf("it has fetched %d of %d bytes, and applied %d blocks", r.fetchedBytes, stateBytes(m.tip), r.applied)
	if c.losesAPage() { // its keys are about half of this state; see docs/limits.md
		r.fetchedBytes -= stateBytes(m.tip) / 2
	}
	if r.fetchedBytes > stateBytes(m.tip)+maxBucketBytes || (c.damage == "none" && c.age != "past history" && r.fetchedBytes > 0) {
		t.Error("it has fetched what it had")
	}
	if r.patchedBytes > 2*maxBucketBytes || (c.damage == "none" && r.patchedBytes > 0) {
		t.Errorf("it has fetched %d bytes of patches", r.patchedBytes)
	}
	if !c.mayLoseState() && (r.fetchedBytes+r.patchedBytes > stateBytes(m.tip)/4 || (r.applied >= matrixHead && !c.mayReplay())) {
		t.Error("it has not kept what was sound")
	}
	if c.checkpoint == "none" && !c.mustWait() {
		r.wantBaseZero()
	}
	r.certify(m.tip)
	r.pass(time.Minute)
	r.wantOneState()
}

// harm damages the state.
func (r *trial) harm() {
	watched := r.fs
	r.fs = r.disk
	defer func() { r.fs = watched }()
	switch r.damage {
	case "bucket":
		r.spoilOneIn(".extents")
	case "value":
		r.spoilOneIn(".values")
	case "page":
		r.spoilPage()
	case "old page":
		for _, suffix := range []string{".pages", ".mirror"} {
			data, _ := r.disk.UnsafeGetFileDataBuffer(slices.Max(repairBugFiles(r.node, "state", suffix)))
			data[len(data)/2] ^= 1
		}
	case "history":
		for _, path := range repairBugFiles(r.node, "state", ".history") {
			data, _ := r.disk.UnsafeGetFileDataBuffer(path)
			clear(data)
		}
	case "manifest":
		r.removeAll("manifest", ".spare")
	case "state":
		r.loseState()
	}
}

// spoilPage damages both copies of a page that is in use, which most of their file is not.
func (r *trial) spoilPage() {
	pages, _ := r.disk.UnsafeGetFileDataBuffer(slices.Max(repairBugFiles(r.node, "state", ".pages")))
	mirror, _ := r.disk.UnsafeGetFileDataBuffer(slices.Max(repairBugFiles(r.node, "state", ".mirror")))
	for at := len(pages) - 1; at >= 0; at -= 2000 {
		pages[at], mirror[at] = pages[at]^1, mirror[at]^1
		d, err := storage.OpenState(statedb.Options{FS: r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: seeded(1)}), Dir: "state", Genesis: r.world.genesis.ref(), Inline: true})
		if err != nil {
			r.t.Fatal(err)
		}
		found := d.FoundDamage()
		if _ = d.Close(); found { // a damaged state may fail to save
			return
		}
		pages[at], mirror[at] = pages[at]^1, mirror[at]^1
	}
	r.t.Fatal("no page is in use")
}

// spoilOneIn damages a value of the head that is only in one kind of file.
func (r *trial) spoilOneIn(suffix string) {
	holds := func(suffix string, value []byte) bool {
		return slices.ContainsFunc(repairBugFiles(r.node, "state", suffix), func(path string) bool {
			data, _ := r.disk.UnsafeGetFileDataBuffer(path)
			return bytes.Contains(data, value)
		})
	}
	state := r.chain.head.state
	for _, key := range slices.Sorted(maps.Keys(state)) {
		if value := state[key]; strings.HasPrefix(key, "ballast") && holds(".extents", value) == (suffix == ".extents") {
			r.spoil("state", value)
			return
		}
	}
	r.t.Fatal("no value is in such a file")
}

// guardState keeps what a power cut would leave whenever files of the old state have been deleted. Its result checks that each has a state.
func (r *trial) guardState() (check func()) {
	var cuts []*vfs.MemFS
	deleted := false
	r.fs = errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch holdsKeys := strings.HasSuffix(op.Path, ".extents") || strings.HasSuffix(op.Path, ".values"); {
		case op.Kind == errorfs.OpRemove && holdsKeys && r.disk.PathDir(op.Path) == "state":
			deleted = true
		case deleted && isDurableWrite(op) && op.Kind != errorfs.OpRemove:
			cuts, deleted = append(cuts, r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: seeded(1)})), false
		}
		return nil
	}))
	return func() {
		for i := 0; i < len(cuts) && r.damage != "state"; i++ {
			if !holdsAState(r.t.(*testing.T), r.world, cuts[i], nil, matrixFinal) {
				r.t.Fatalf("deletion %d leaves no state:\n%s", i, cuts[i])
			}
		}
	}
}

// follow has an honest peer serve the node, until that has read every key at the tip or has had long enough.
func (r *trial) follow() {
	m := r.chain
	if m.peers[r.final] == nil {
		m.peers[r.final] = sourceAt(r.t.(*testing.T), m.world, m.tip, r.final)
	}
	peer := m.peers[r.final]
	r.readsEveryKey()
	r.OfferCertificate(r.final.certificate())
	for end := r.env.Now().Add(5 * time.Minute); r.env.Now().Before(end); {
		if r.fatal != nil && r.running && r.damage == "state" { // it cannot write to a directory that is gone
			r.restart()
			r.OfferCertificate(r.final.certificate())
		}
		r.pass(0)
		for _, want := range r.DamagedState() {
			if _, chunk := peer.chunk(want.Height, want.Prefix); chunk != nil {
				if len(chunk.Entries) > maxBucketBytes {
					r.t.Fatalf("it wants %d bytes for a patch", len(chunk.Entries))
				}
				r.patchedBytes += len(chunk.Entries)
				r.OfferPatch(stages.Part{Prefix: want.Prefix, Entries: chunk.Entries})
			}
		}
		if r.fetchedBytes += r.supply(peer, m.tip, time.Nanosecond); r.Head().Ref() == m.tip.ref() && r.readsEveryKey() {
			break
		}
	}
	if r.fatal != nil {
		r.t.Fatal(r.fatal)
	}
}

// readsEveryKey has the node meet any damage to the state at its head.
func (r *trial) readsEveryKey() bool {
	_, err := r.state.Export(r.Head().Ref(), proof.Prefix{}, proof.MaxChunkBytes)
	return err == nil && r.Status().Mode == stages.Live
}

func (r *trial) restart() {
	r.applied += r.Status().Counters.BlocksApplied
	r.pass(time.Second)
	_, _ = r.state.Close(), r.store.Close() // a damaged state may fail to save
	r.mustBoot()
}

// wantWait holds that the node has a state and waits for its next block, or names the checkpoint that would give it one.
func (r *trial) wantWait() {
	s := r.Status()
	if r.wantBaseZero(); s.Head.Height > matrixHead || (s.Head.Height < matrixHead-2 && !strings.Contains(s.Reason, "--checkpoint")) {
		r.t.Errorf("it is %s at %s, and says %q", s.Mode, s.Head.Ref(), s.Reason)
	}
}

func TestANodeRecoversFromEveryDamageAtEveryAgeOnEveryBranch(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	for _, age := range []string{"at the tip", "behind", "past history"} {
		for _, branch := range []string{"final", "winning", "losing"} {
			t.Run(age+","+branch, func(t *testing.T) {
				t.Parallel()
				m := newMatrixChain(t, age, branch)
				forEachCell(age, branch, func(c cell) { t.Run(c.String(), func(t *testing.T) { m.try(t, c) }) })
			})
		}
	}
}
