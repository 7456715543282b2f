package core_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/recovery"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

const (
	sectorKeys  = 3000
	sectorBytes = 4096
)

// sectorWorld has nodes with real stores in memory, and a block every 100 ms. The victim's only peers are the others.
type sectorWorld struct {
	*arena
	random *rand.Rand
	states map[chain.Hash]map[string][]byte // by root
	writes int                              // in each block
	victim *player
	peers  []*player
	disks  map[*player]*memoryDisk
	adjust func(*core.Config) // for the victim

	refused, worstLag time.Duration // of the victim, in play
	lostState         bool          // the victim has, however briefly
	signedAt          map[uint64]time.Duration
}

type memoryDisk struct {
	fs         *vfs.MemFS
	state      *storage.OnDisk
	unreadable map[string][]int64 // sectors, by file
}

func sectorKey(i int) []byte { return fmt.Append(nil, "key", i) }

func newSectorWorld(t *testing.T, seed uint64, peers int, adjust func(*core.Config)) *sectorWorld {
	a := newArena(t, seed, 100, fmt.Sprintf(`
network:
  regions: [{name: here, share: 1, rtt_ms: [40]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: victim, role: sequencer, subnets: own}
  - {name: peers, count: %d, subnets: own}
`, peers))
	w := &sectorWorld{
		arena: a, random: rand.New(rand.NewPCG(seed, 1)), states: map[chain.Hash]map[string][]byte{{}: {}}, writes: sectorKeys, adjust: adjust,
		victim: a.one("victim"), peers: a.group("peers"), disks: map[*player]*memoryDisk{}, signedAt: map[uint64]time.Duration{},
	}
	a.interval, a.finalityLag, a.write = 100*time.Millisecond, 40, w.nextDiff
	for _, n := range a.nodes {
		w.boot(n, vfs.NewCrashableMem())
	}
	w.run(time.Second)
	w.play(a.interval)
	w.writes = 20
	w.play(6 * time.Second)
	if w.refused, w.worstLag = 0, 0; w.victim.core.Stages.Status().Mode != stages.Live {
		t.Fatal("the victim is not live:", w.victim.core.Stages.Status().Reason)
	}
	return w
}

func (w *sectorWorld) nextDiff(parent *chain.Header) (*chain.Diff, chain.Hash) {
	state := maps.Clone(w.states[parent.StateRoot])
	var writes []chain.Write
	for _, i := range w.random.Perm(sectorKeys)[:w.writes] {
		write := chain.Write{Key: sectorKey(i), Value: bytes.Repeat([]byte{byte(1 + w.random.IntN(255))}, 100)}
		if i%1000 == 0 {
			write.Value = bytes.Repeat(write.Value, 600)
		}
		state[string(write.Key)], writes = write.Value, append(writes, write)
	}
	root := proof.Root(state)
	w.states[root] = state
	return chain.NewDiff(writes), root
}

func (w *sectorWorld) boot(n *player, files *vfs.MemFS) {
	d, genesis := &memoryDisk{fs: files, unreadable: map[string][]int64{}}, w.blocks[0].Header.Ref()
	fs := errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && slices.Contains(d.unreadable[op.Path], op.Offset/sectorBytes) {
			return syscall.EIO
		}
		return nil
	}))
	store, err := storage.OpenStore(blockstore.Options{FS: fs, Dir: "blocks", Genesis: genesis.Hash}, "state")
	w.must(err)
	d.state, err = storage.OpenState(statedb.Options{FS: fs, Dir: "state", Genesis: genesis, MemoryBytes: 8 << 20, Workers: 1, Inline: true})
	w.must(err)
	w.t.Cleanup(func() { _, _ = d.state.Close(), store.Close() })
	w.disks[n] = d
	n.start(0, func(cfg *core.Config) {
		if cfg.Store, cfg.State = store, d.state; n != w.victim {
			onlyWith(w.victim)(cfg)
			return
		}
		cfg.Log = slog.New(slog.NewTextHandler(w.t.Output(), nil))
		if onlyWith(w.peers...)(cfg); w.adjust != nil {
			w.adjust(cfg)
		}
	})
	if n == w.victim {
		n.host.Call(func() {
			n.core.Stages.Listen(stages.Listener{Changed: func() { w.lostState = w.lostState || !n.core.Stages.HasState() }})
		})
	}
}

func (w *sectorWorld) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// play hands every node each block, and checks the victim's answers for some keys, now and in the past.
func (w *sectorWorld) play(d time.Duration) {
	const step = 20 * time.Millisecond
	for range d / w.interval {
		w.sign(nil, w.nodes...)
		w.signedAt[w.tip().Height] = w.net.Now()
		for range w.interval / step {
			w.run(step)
			if at, late := w.signedAt[w.victim.height()+1]; late {
				w.worstLag = max(w.worstLag, w.net.Now()-at)
			}
			if w.victim.core.Stages.Status().Mode != stages.Live {
				w.refused += step
				continue
			}
			_ = w.query(w.victim.height()-w.random.Uint64N(min(w.victim.height(), 30)), w.random.IntN(sectorKeys))
		}
	}
}

// query fails the test at a wrong answer, and returns a refusal.
func (w *sectorWorld) query(height uint64, i int) error {
	answer, err := w.victim.core.Stages.View().State(stages.Selector{Height: &height}, [][]byte{sectorKey(i)}, true)
	if err != nil {
		return err
	}
	root := answer.Header.StateRoot
	if want := w.states[root][string(sectorKey(i))]; !bytes.Equal(answer.Values[0], want) || proof.Verify(root, sectorKey(i), want, answer.Proofs[0]) != nil {
		w.t.Fatalf("the answer for %s at %d is wrong", sectorKey(i), height)
	}
	return nil
}

// spoil zeroes sectors in the victim's files of one kind, or has them fail to be read.
func (w *sectorWorld) spoil(suffix string, sectors int, unreadable bool) {
	d := w.disks[w.victim]
	names, err := d.fs.List("state")
	w.must(err)
	names = slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return filepath.Ext(name) != suffix })
	name := "state/" + names[len(names)-1]
	f, err := d.fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	w.must(err)
	info, err := f.Stat()
	w.must(err)
	for _, sector := range w.random.Perm(int(info.Size() / sectorBytes))[:sectors] {
		if unreadable {
			d.unreadable[name] = append(d.unreadable[name], int64(sector))
		} else {
			_, err = f.WriteAt(make([]byte, sectorBytes), int64(sector)*sectorBytes)
			w.must(err)
		}
	}
	w.must(errors.Join(f.Sync(), f.Close()))
}

// expectSound scrubs as the node would by itself, until that finds nothing. The victim must then be at the tip, and have reported damage.
func (w *sectorWorld) expectSound() {
	w.t.Helper()
	state := w.disks[w.victim].state
	for rounds := 0; state.Store().Scrub(w.t.Context()) != nil || state.Damage() != nil; rounds++ {
		if w.play(300 * time.Millisecond); rounds > 100 {
			w.t.Fatal("it is still damaged:", state.Damage())
		}
	}
	w.play(300 * time.Millisecond)
	if status := w.victim.core.Stages.Status(); w.victim.behind() > 0 || status.Mode != stages.Live || status.Counters.Damaged == 0 || status.Base.Height > 0 {
		w.t.Errorf("it is %d blocks behind, with the status %+v", w.victim.behind(), status)
	}
}

func (w *sectorWorld) expectPrompt() {
	w.t.Helper()
	if w.t.Logf("the worst lag was %v", w.worstLag); w.lostState || w.refused > 0 || w.worstLag >= time.Second {
		w.t.Errorf("it refused for %v, and a block was %v late; it gave up its state: %v", w.refused, w.worstLag, w.lostState)
	}
}

func TestBadSectorsAreReplacedWhileTheNodeStaysLiveAtTheTip(t *testing.T) {
	testmark.Slow(t)
	for _, suffix := range []string{".extents", ".values"} {
		for _, unreadable := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, unreadable %v", suffix, unreadable), func(t *testing.T) {
				w := newSectorWorld(t, 1, 2, nil)
				w.spoil(suffix, 12, unreadable)
				w.play(2 * time.Second)
				w.expectSound()
				w.expectPrompt()
			})
		}
	}
}

// changeChunks has a peer pass each chunk of state through a function, which reports whether to send it.
func changeChunks(n *player, change func(*wire.Snapshot, *proof.Chunk) bool) {
	n.lie = func(_ *machine.Peer, m wire.Message, send func(wire.Message)) {
		if answer, ok := m.(*wire.Snapshot); ok {
			chunk, _ := proof.DecodeChunk(slices.Clone(answer.Chunk))
			if !change(answer, chunk) {
				return
			}
			answer.Chunk = chunk.Encode()
		}
		send(m)
	}
}

func TestOneHonestPeerAmongLiarsReplacesABadSectorInTime(t *testing.T) {
	testmark.Slow(t)
	w := newSectorWorld(t, 2, 7, nil)
	for i, n := range w.peers[1:] {
		changeChunks(n, func(m *wire.Snapshot, c *proof.Chunk) bool {
			if c.Entries[len(c.Entries)-1] ^= 1; i%3 == 0 {
				m.Block.Hash = chain.Hash{1} // so that no root shows the lie
				c.Entries = nil
			}
			return i%3 != 1
		})
	}
	w.spoil(".extents", 6, false)
	w.expectSound()
	w.expectPrompt()
	if !w.peers[0].isPeerOf(w.victim) {
		t.Error("the honest peer was dropped")
	}
}

func TestABadSectorIsReplacedFromAPeerThatCutsItsAnswersShort(t *testing.T) {
	testmark.Slow(t)
	w := newSectorWorld(t, 3, 1, nil)
	peer, cut := w.peers[0], 0
	changeChunks(peer, func(m *wire.Snapshot, c *proof.Chunk) bool {
		short, err := w.disks[peer].state.Export(m.Block, c.Prefix, 3000)
		if err == nil && short.Prefix != c.Prefix {
			*c, cut = *short, cut+1
		}
		return true
	})
	w.spoil(".extents", 1, false)
	if w.expectSound(); cut == 0 || w.refused > 0 {
		t.Errorf("%d answers were cut, and it refused for %v", cut, w.refused)
	}
}

func TestOnlyTheLostKeysAreRefusedUntilASalvageTakesOverFromSilentPeers(t *testing.T) {
	testmark.Slow(t)
	w := newSectorWorld(t, 4, 1, func(cfg *core.Config) { cfg.Stages.History = 0 })
	changeChunks(w.peers[0], func(*wire.Snapshot, *proof.Chunk) bool { return false })
	w.writes = 0
	w.spoil(".extents", 2, false)
	for range 2 {
		lost := 0
		for i := range sectorKeys {
			if err := w.query(w.victim.height(), i); errors.Is(err, stages.ErrNotLive) {
				lost++
			} else {
				w.must(err)
			}
		}
		if w.play(recovery.PatchPatience * 2 / 5); lost == 0 || lost > sectorKeys/10 {
			t.Fatalf("%d keys were refused", lost)
		}
	}
	w.expectPrompt()
	w.play(recovery.PatchPatience / 2)
	w.expectSound() // from its own blocks
}

// slowReads is a machine whose reads take a hundred times as long.
type slowReads struct{ machine.Env }

func (e slowReads) Do(job machine.Job, done func()) {
	job.Cost.ReadBytes *= 100
	e.Env.Do(job, done)
}

// Honest peers do the same once they have finalized a change to a lost key.
func TestPeersThatKeepSendingUselessPartsDoNotPutOffTheSalvage(t *testing.T) {
	testmark.Slow(t)
	for name, c := range map[string]struct {
		peers, sectors int
		slow           bool
		useless        func(proof.Prefix) bool
	}{
		"quicker than they are checked": {4, 6, true, func(proof.Prefix) bool { return true }},
		"beside sound ones":             {2, 20, false, func(p proof.Prefix) bool { return p.Bits>>(64-p.Len)&1 == 1 }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSectorWorld(t, 8, c.peers, func(cfg *core.Config) { cfg.Stages.History = 0 })
			for _, n := range w.peers {
				changeChunks(n, func(m *wire.Snapshot, chunk *proof.Chunk) bool {
					if !w.lostState && c.useless(chunk.Prefix) {
						m.Block.Hash, chunk.Entries = chain.Hash{1}, nil
					}
					return true
				})
			}
			usual := w.victim.Env
			if w.writes = 0; c.slow {
				w.victim.Env = slowReads{usual}
			}
			w.spoil(".extents", c.sectors, false)
			for began := w.net.Now(); !w.lostState; w.play(w.interval) {
				for range 30 {
					_ = w.query(w.victim.height(), w.random.IntN(sectorKeys))
				}
				if w.net.Now()-began > 2*recovery.PatchPatience {
					t.Fatal("it still waits for parts")
				}
			}
			w.victim.Env = usual
			w.play(2 * time.Second)
			w.expectSound()
		})
	}
}

func TestALoneArchiveSoonRepairsABadSectorFromItsOwnBlocks(t *testing.T) {
	testmark.Slow(t)
	w := newSectorWorld(t, 7, 1, func(cfg *core.Config) { cfg.Stages.History = 0 })
	w.peers[0].host.Kill()
	w.nodes = []*player{w.victim}
	w.spoil(".extents", 6, false)
	if w.disks[w.victim].state.Store().Scrub(t.Context()) == nil {
		t.Fatal("nothing is lost")
	}
	if w.play(recovery.PatchPatience * 2 / 3); w.disks[w.victim].state.Damage() != nil {
		t.Error("it still waits for a peer")
	}
	w.expectSound()
}

func TestAReorgThatMeetsBadSectorsWaitsOnlyForThem(t *testing.T) {
	testmark.Slow(t)
	w := newSectorWorld(t, 5, 2, nil)
	w.spoil(".extents", 20, false)
	w.spoil(".values", 20, false)
	fork := len(w.blocks) - 20
	w.blocks = w.blocks[:fork]
	for range 21 {
		w.sign(nil, w.nodes...)
	}
	w.run(time.Second)
	if head := w.victim.core.Stages.Head(); head.Hash() != w.tip().Hash() {
		t.Errorf("it is at %s, and not at %s", head.Ref(), w.tip().Ref())
	}
	w.expectSound()
	w.expectPrompt()
}

func TestAPowerCutAtAnyMomentOfAPatchCostsAtMostAnother(t *testing.T) {
	testmark.Slow(t)
	for _, after := range []time.Duration{0, 20 * time.Millisecond, 60 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			w := newSectorWorld(t, 6, 2, nil)
			w.must(w.disks[w.victim].state.Flush())
			w.play(time.Second) // which the next start must apply again
			w.spoil(".extents", 12, false)
			w.sign(nil, w.nodes...)
			w.run(after)
			had := w.victim.height()
			w.victim.host.Kill()
			w.boot(w.victim, w.disks[w.victim].fs.CrashClone(vfs.CrashCloneCfg{}))
			for waited, recovered := 0, false; !recovered; waited++ {
				w.run(10 * time.Millisecond)
				select {
				case <-w.victim.core.Stages.View().Recovered():
					recovered = true
				default:
				}
				if !w.victim.core.Stages.HasState() || waited > 500 {
					t.Fatal("it has given up its state, or does not recover:", w.victim.core.Stages.Status().Reason)
				}
			}
			if w.victim.height() < had {
				t.Errorf("its start ended at %d, though it had reached %d", w.victim.height(), had)
			}
			w.play(3 * time.Second)
			w.expectSound()
		})
	}
}
