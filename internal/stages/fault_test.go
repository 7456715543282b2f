package stages_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// story is a run of events that a node may be told again from any point.
type story struct {
	world  *world
	config stages.Config
	steps  []func(*node)
	end    *block
}

func (s story) tell(n *node, from int) {
	for _, step := range s.steps[from:] {
		step(n)
	}
}

func flush(n *node) {
	if n.fatal != nil {
		return
	}
	if err := n.state.Flush(); !n.damaged || !errors.Is(err, statedb.ErrCorrupt) { // the stages will find that for themselves
		n.fatal = err
	}
}

func stories(t *testing.T) map[string]story {
	w := newWorld()
	main := w.grow(w.genesis, 44)
	rival := w.grow(main.at(38), 7, signedAt(2*time.Millisecond))
	back := w.grow(main, 3)
	light := w.grow(back.at(41), 2)
	end := w.grow(light, 12)
	announce := func(b *block) func(*node) { return func(n *node) { n.announce(b) } }
	certify := func(b *block) func(*node) { return func(n *node) { n.certify(b) } }
	small := stages.Config{WindowHeaders: 12, MemoryBytes: 8 << 10, History: 6, Slice: blockstore.Slice{Blocks: 2, Every: 8, Index: 1}}

	from := source(t, w, end)
	fromCheckpoint := small
	fromCheckpoint.Checkpoint = end.at(20).ref()
	var snapshot []func(*node)
	for height := uint64(40); height < 48; height += 2 {
		snapshot = append(snapshot, certify(end.at(height)), announce(end.at(height+3)), func(n *node) { n.serveChunk(from) })
	}
	snapshot = append(snapshot, func(n *node) {
		for range 4 { // any that a crash has lost
			n.serveChunk(from)
		}
		n.announce(end)
	})
	return map[string]story{
		"sync, reorgs, unwind and pruning": {w, small, []func(*node){
			certify(main.at(36)), announce(main), flush,
			func(n *node) { n.push(rival.at(41).after(38)...) }, flush,
			announce(rival), flush, announce(back), flush,
			announce(w.grow(w.grow(back.at(45), 1, wrongRoot), 3)),
			certify(light), announce(end), certify(end.at(52)),
		}, end},
		"snapshot": {w, fromCheckpoint, snapshot, end},
	}
}

// cut is what a power cut has left.
type cut struct {
	fs *vfs.MemFS
	promises
	step int
}

// cutEverywhere makes a node keep what a power cut would leave before each of its
// writes, in turn with none, half and all of what was not synced.
func cutEverywhere(n *node, fs *vfs.MemFS, step *int, cuts *[]cut) {
	rng := rand.New(rand.NewPCG(3, 4))
	n.fs = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isDurableWrite(op) {
			clone := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(*cuts) % 3), RNG: rng})
			*cuts = append(*cuts, cut{clone, n.promises.clone(), *step})
		}
		return nil
	}))
}

func isDurableWrite(op errorfs.Op) bool {
	return slices.Contains([]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRename, errorfs.OpRemove}, op.Kind)
}

func TestAPowerCutAtAnyDurableWriteLosesNothingSaved(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for name, s := range stories(t) {
		var cuts []cut
		step, first := 0, newNode(t, s.world, nil, s.config)
		cutEverywhere(first, vfs.NewCrashableMem(), &step, &cuts)
		first.mustBoot()
		for ; step < len(s.steps); step++ {
			s.steps[step](first)
		}
		first.wantHead(s.end)
		t.Logf("%s: %d cuts", name, len(cuts))
		for i, c := range cuts {
			t.Run(fmt.Sprint(name, "/", i), func(t *testing.T) {
				var again []cut
				n := newNode(t, s.world, nil, s.config)
				n.promises = c.promises
				cutEverywhere(n, c.fs, &c.step, &again)
				n.mustBoot()
				inRecovery := slices.Clone(again)
				for _, c := range inRecovery {
					second := newNode(t, s.world, c.fs, s.config)
					second.promises = c.promises
					second.mustBoot()
				}
				n.fs = c.fs
				n.cutPower()
				s.tell(n, c.step)
				defer s.world.forget(n.pushNew(s.end))
				n.wantMode(stages.Live)
			})
		}
	}
}

func TestAFullDiskOrFailedFsyncStopsTheNodeAndLosesNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	faults := map[string]func(errorfs.Op) error{
		"full": func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		},
		"fsync": func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				return syscall.EIO
			}
			return nil
		},
	}
	for kind, fault := range faults {
		for name, s := range stories(t) {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				for at, struck := 0, true; struck; at++ {
					struck = false
					t.Run(fmt.Sprint(at), func(t *testing.T) { struck = failOnce(t, s, fault, at) })
				}
			})
		}
	}
}

// failOnce fails one write of a story, and reports whether there were that many.
func failOnce(t *testing.T, s story, fault func(errorfs.Op) error, at int) bool {
	fs := vfs.NewCrashableMem()
	var injected error
	n := newNode(t, s.world, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if err := fault(op); err != nil {
			at--
			if at == -1 {
				injected = err
				return err
			}
		}
		return nil
	})), s.config)
	step, err := 0, n.boot()
	for err == nil && step < len(s.steps) {
		s.steps[step](n)
		if n.fatal == nil {
			step++
		}
		err = n.fatal
	}
	if !errors.Is(err, injected) {
		t.Fatalf("the disk failed with %v, and the node with %v", injected, err)
	}
	n.fs = fs
	n.cutPower()
	s.tell(n, step)
	n.wantHead(s.end)
	return injected != nil
}

func TestFlippedBytesAreNeverServedAndAreFetchedAgain(t *testing.T) {
	testmark.Slow(t)
	w := newWorld()
	tip := w.grow(w.genesis, 40)
	next := w.grow(tip, 1)
	clean := start(t, w, stages.Config{WindowHeaders: 12, MemoryBytes: 8 << 10})
	clean.certify(tip.at(30))
	clean.announce(tip)
	clean.stop()
	for _, dir := range []string{"blocks", "state"} {
		names, _ := clean.fs.List(dir)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "LOCK") }) {
			info, _ := clean.fs.Stat(dir + "/" + name)
			for offset := int64(7); offset < info.Size(); offset += max(info.Size()/24, 97) {
				t.Run(fmt.Sprint(dir, "/", name, "/", offset), func(t *testing.T) {
					fs := clean.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
					data, _ := fs.UnsafeGetFileDataBuffer(dir + "/" + name)
					data[offset] ^= 0x10
					n := newNode(t, w, fs, clean.config)
					n.damaged = true
					n.mustBoot()
					for range 3 {
						n.announce(next)
						n.readAll(next)
					}
					n.wantHead(next)
					if !n.readAll(next) {
						t.Fatal("the damage is still there")
					}
					n.wantMode(stages.Live)
				})
			}
		}
	}
}

// readAll reads a chain as peers and clients do, and reports whether all of it
// was there.
func (n *node) readAll(tip *block) bool {
	found := 0
	for _, b := range tip.after(0) {
		n.ReadHeaders(tip.ref(), b.Header.Height, 1, func(headers []*chain.Header) {
			found += len(headers)
			if len(headers) > 0 && !slices.Equal(headers[0].Encode(), b.Header.Encode()) {
				n.t.Fatalf("served a wrong header for %s", b.ref())
			}
		})
		n.ReadPayloads([]wire.Want{{Block: b.ref(), Body: true, Diff: true}}, 0, func(bodies []*chain.Body, diffs []*chain.Diff) {
			found += len(bodies)
			if len(bodies) > 0 && (bodies[0].Hash() != b.Body.Hash() || diffs[0].Hash() != b.Diff.Hash()) {
				n.t.Fatalf("served a wrong payload for %s", b.ref())
			}
		})
		n.pass(0)
	}
	return found == 2*int(tip.Header.Height)
}

func TestADamagedBlockIsNoLongerWantedOnceFinalityRulesItOut(t *testing.T) {
	w, n, tip := following(t, 4)
	n.damaged, n.withheld[tip.ref()] = true, true
	names, _ := n.fs.List("blocks")
	for _, name := range names {
		data, _ := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer("blocks/" + name)
		if i := bytes.Index(data, tip.Body.Bytes()); i >= 0 {
			data[i]++
		}
	}
	if _, err := n.View().Block(stages.Selector{}); !errors.Is(err, stages.ErrUnknown) {
		t.Fatal(err)
	}
	n.pass(2 * time.Minute)
	if !slices.Equal(n.needs(), []uint64{4}) {
		t.Fatalf("a client found damage, and the node wants %v", n.needs())
	}
	n.certify(w.grow(tip.parent, 2))
	if len(n.needs()) > 0 {
		t.Fatal(n.needs())
	}
}
