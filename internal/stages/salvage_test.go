package stages_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// pruned is a node that follows a chain with a state of many buckets, and cannot
// replay it. Its head is block 40, and block 30 is final.
func pruned(t *testing.T, ballast int) (n, from *node, tip *block) {
	w := newWorld()
	w.ballast = ballast
	tip = w.grow(w.genesis, 30, everyTwoSeconds)
	w.ballast = 1
	tip = w.grow(tip, 10, everyTwoSeconds)
	from = source(t, w, tip)
	n = start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), AllowStaleStart: true, Readers: 2})
	n.certify(tip.at(20))
	n.supply(from, tip, 20*time.Second)
	n.certify(tip.at(30))
	n.wantHead(tip)
	flush(n)
	return n, from, tip
}

// supply is sync with a peer that sends all the chunks that are wanted at once. It
// returns the size of their entries.
func (n *node) supply(from *node, tip *block, d time.Duration) (fetchedBytes int) {
	for end := n.env.Now().Add(d); n.env.Now().Before(end); {
		n.announce(tip)
		minHeight, missing := n.MissingState()
		for _, prefix := range missing {
			at, chunk := from.chunk(minHeight, prefix)
			if chunk == nil {
				n.t.Fatalf("the peer has no chunk for %s at %d: %v\n%s", prefix, minHeight, from.fatal, &from.log)
			}
			fetchedBytes += len(chunk.Entries)
			n.OfferChunk(at, chunk, func(err error) {
				if errors.Is(err, chain.ErrMismatch) {
					n.t.Fatal(err)
				}
			})
		}
		n.serve()
	}
	return fetchedBytes
}

// spoilValues damages some values that the last blocks have not written, and returns their keys.
func (n *node) spoilValues(tip *block, count int) (keys [][]byte) {
	for _, key := range slices.Sorted(maps.Keys(tip.state)) {
		if len(keys) < count && strings.HasPrefix(key, "ballast") && bytes.Equal(tip.state[key], tip.at(30).state[key]) {
			n.spoil("state", tip.state[key])
			keys = append(keys, []byte(key))
		}
	}
	return keys
}

func (n *node) wantRefused(keys [][]byte) {
	n.t.Helper()
	if _, err := n.View().State(stages.Selector{}, keys, false); err == nil {
		n.t.Fatal("the damage was not noticed")
	}
}

// wantState checks every key, and that nothing is left of a damaged state.
func (n *node) wantState(tip *block) {
	n.t.Helper()
	n.wantHead(tip)
	for key, want := range tip.state {
		answer, err := n.View().State(stages.Selector{}, [][]byte{[]byte(key)}, false)
		if err != nil || !bytes.Equal(answer.Values[0], want) {
			n.t.Fatalf("%s is wrong: %v", key, err)
		}
	}
	if _, kept := n.state.Aside(); kept {
		n.t.Fatal("the damaged state still takes up the disk")
	}
}

func stateBytes(b *block) (total int) {
	for key, value := range b.state {
		total += chain.WriteOverheadBytes + len(key) + len(value)
	}
	return total
}

func TestOnlyTheDamagedPartsOfAStateAreFetchedAgain(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	const bytesPerDamage = 16 << 10 // a bucket at its largest
	for _, count := range []int{1, 8} {
		n, from, tip := pruned(t, 300)
		n.wantRefused(n.spoilValues(tip, count))
		n.sound = func(*block) bool { return true }
		n.OfferCertificate(tip.at(35).certificate())
		fetched := n.supply(from, tip, 20*time.Second)
		t.Logf("%d damaged values cost %d bytes of %d", count, fetched, stateBytes(tip))
		if fetched > count*bytesPerDamage {
			t.Errorf("that is over %d for each", bytesPerDamage)
		}
		n.wantState(tip)
	}
}

// A salvage is given up by a restart, which then takes up the damaged state at its last checkpoint.
func TestNoBlockThatARestartNeedsIsPrunedAmidASalvage(t *testing.T) {
	t.Parallel()
	n, from, tip := pruned(t, 100)
	n.stop()
	n.config.History, n.config.MemoryBytes = 4, 8<<10 // so that it prunes every few blocks
	n.mustBoot()
	grow := func(count int) {
		for range count {
			tip = n.world.grow(tip, 1, everyTwoSeconds)
			from.push(tip)
			n.OfferCertificate(tip.parent.certificate())
			n.push(tip)
		}
	}
	grow(40)
	durable := n.state.Durable().Height
	if durable > 50 {
		t.Fatal("the state is durable at", durable)
	}
	n.wantRefused(n.spoilValues(tip, 1))
	grow(40)
	if n.HasState() || n.state.Durable().Height != durable {
		t.Fatalf("no salvage waits: %+v", n.Status())
	}
	for _, b := range tip.after(durable) {
		if _, err := n.store.Diff(b.ref()); err != nil {
			t.Fatalf("the state is durable at %d, and block %s gives %v", durable, b.ref(), err)
		}
	}
	n.cutPower()
	n.supply(from, tip, 20*time.Second)
	n.wantState(tip)
}

func TestAStateThatHasLostAFileKeepsWhatWasInTheOthers(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".values", ".history", ".pages", ".mirror"} {
		n, from, tip := pruned(t, 100)
		n.stop()
		n.mustBoot() // which begins new files
		tip = n.world.grow(tip, 1, everyTwoSeconds)
		from.push(tip)
		n.push(tip)
		n.certify(tip)
		n.stop()
		names, _ := n.fs.List("state")
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
		if err := n.fs.Remove("state/" + slices.Max(names)); err != nil {
			t.Fatal(err)
		}
		n.damaged = true
		n.mustBoot()
		if fetched := n.supply(from, tip, 20*time.Second); fetched > stateBytes(tip)/8 {
			t.Errorf("a lost %s file cost %d bytes of %d", suffix, fetched, stateBytes(tip))
		}
		n.wantState(tip)
	}
}

func TestDamageToBothCopiesOfThePagesCostsOnlyThoseThatAreLost(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, harm := range []string{"a flipped bit", "a zeroed stretch", "a zeroed end"} {
		n, from, tip := pruned(t, 300)
		n.stop()
		n.removeAll(".mirror")
		data, _ := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(slices.Max(repairBugFiles(n, "state", ".pages")))
		switch harm {
		case "a flipped bit":
			data[len(data)/2] ^= 1
		case "a zeroed stretch":
			clear(data[len(data)/3:][:len(data)/16])
		default:
			clear(data[len(data)-len(data)/16:])
		}
		n.damaged = true
		n.mustBoot()
		fetched := n.supply(from, tip, 20*time.Second)
		t.Logf("%s in %d bytes cost %d bytes of %d", harm, len(data), fetched, stateBytes(tip))
		if fetched > stateBytes(tip)/4 {
			t.Error("that is over a quarter")
		}
		n.wantState(tip)
	}
}

func TestAPowerCutAnywhereInASalvageLosesNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, from, tip := pruned(t, 30)
	first.stop()
	keys := first.spoilValues(tip, 1)
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish := func(n *node) {
		n.damaged, n.sound = true, func(*block) bool { return true }
		withNeitherRoomNorLinks(n)
		n.mustBoot()
		if err := n.state.DamageAtOpen(); err != nil {
			t.Errorf("a power cut is reported as damage: %v", err)
		}
		_, _ = n.View().State(stages.Selector{}, keys, false) // which may find the damage
		n.OfferCertificate(tip.at(35).certificate())
		n.OfferHeaders(tip.Header)
		if fetched := n.supply(from, tip, time.Minute+time.Second); fetched > stateBytes(tip)/4 {
			t.Fatalf("it fetched %d bytes of %d", fetched, stateBytes(tip))
		}
		n.wantState(tip)
	}
	finish(first)
	t.Log(len(cuts), "cuts")
	for _, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		n.promises = c.promises
		finish(n)
		n.cutPower()
		n.wantState(tip)
	}
}

func TestADamagedNodeThatHasAlsoBeenAwayTooLongStillReachesTheTip(t *testing.T) {
	n, _, tip := pruned(t, 10)
	n.certify(tip)
	n.stop()
	names, _ := n.fs.List("state")
	for _, name := range names {
		if strings.HasSuffix(name, ".history") { // so every key can still be read
			_ = n.fs.Remove("state/" + name)
		}
	}
	tip = n.world.grow(tip, 200, everyTwoSeconds)
	n.damaged, n.firstBlock = true, 220
	n.mustBoot()
	n.certify(tip.at(230))
	n.supply(source(t, n.world, tip), tip, 2*time.Minute)
	n.wantState(tip)
}

type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 100, TotalBytes: 1 << 30}, nil
}

func TestADiskWithNoRoomForTwoStatesStillKeepsWhatIsSound(t *testing.T) {
	n, from, tip := pruned(t, 10)
	n.stop()
	keys := n.spoilValues(tip, 1)
	n.fs = nearlyFull{n.fs}
	n.mustBoot()
	n.wantRefused(keys)
	n.certify(tip.at(35))
	if fetched := n.supply(from, tip, 20*time.Second); fetched > stateBytes(tip)/4 {
		t.Errorf("it fetched %d bytes of %d", fetched, stateBytes(tip))
	}
	n.wantState(tip)
}

// TestHarmedStatesAreSalvaged is the ordeal for a node that cannot replay, with a
// state of many buckets, and with flipped bits among the harms.
func TestHarmedStatesAreSalvaged(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	harmStates(t, nil, func(r *rand.Rand, final chain.Ref) stages.Config {
		return stages.Config{WindowHeaders: 12 << r.IntN(4), History: r.Uint64N(2) * r.Uint64N(12), Checkpoint: final}
	})
}

// TestHarmedStatesAreMended is the same for a node that has replayed from block 0, and may have all its blocks.
func TestHarmedStatesAreMended(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	harmStates(t, nil, replayedFromBlockZero)
}

func replayedFromBlockZero(r *rand.Rand, _ chain.Ref) stages.Config {
	return stages.Config{WindowHeaders: 12 << r.IntN(4), History: r.Uint64N(3) / 2 * r.Uint64N(12)}
}

// This seed showed B1548. Any change to the files draws its harms anew, so the next test holds that case directly.
func TestASalvageThatMeetsDamagedHistoryDoesNotStopTheNode(t *testing.T) {
	testmark.Slow(t)
	harmStatesOfSeeds(t, 98, 1, nil, replayedFromBlockZero)
}

func TestASalvageThatMeetsNewDamageIsPlannedAgain(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*node){
		"to the history": func(n *node) {
			for _, path := range repairBugFiles(n, "state", ".history") {
				data, _ := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
				clear(data)
			}
		},
		"that the next plan does not meet": func(n *node) {
			n.salvageErr, n.onSalvage = statedb.ErrCorrupt, func() { n.salvageErr = nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, tip := pruned(t, 100)
			n.stop()
			keys := n.spoilValues(tip, 1)
			n.onSalvage = func() { harm(n) }
			n.mustBoot()
			n.wantRefused(keys)
			n.serve()
			n.certify(tip)
			if fetched := n.supply(from, tip, 20*time.Second); fetched > stateBytes(tip)/4 {
				t.Errorf("it has fetched %d of %d bytes", fetched, stateBytes(tip))
			}
			n.wantState(tip)
		})
	}
}

func TestDamageThatAReadForAPeerReportsLateDoesNotStopARepairedNode(t *testing.T) {
	t.Parallel()
	n, from, tip := pruned(t, 100)
	n.stop()
	keys := n.spoilValues(tip, 1)
	n.mustBoot()
	path := proof.PathOf(keys[0])
	n.ReadChunk(0, proof.Prefix{Bits: uint64(path[0]) << 56, Len: 8}, proof.MaxChunkBytes, func(chain.Ref, *proof.Chunk) {})
	reads := n.queues[machine.Read]
	slow := reads[len(reads)-1]
	n.queues[machine.Read] = reads[:len(reads)-1]
	if slow.run(); n.state.Damage() == nil {
		t.Fatal("the read has met no damage")
	}
	n.supply(from, tip, 20*time.Second)
	n.wantState(tip)

	slow.done()
	n.wantState(tip)
}

func TestAReorgToAFetchedStateThatIsNoNewBaseListsAllThatItAdds(t *testing.T) {
	t.Parallel()
	n, from, tip := pruned(t, 100)
	n.push(n.world.grow(tip.at(30), 1, heavier(100), muchLater))
	flush(n)      // so the state comes back on that branch
	for range 2 { // the second saves that the first has been checked
		tip = n.world.grow(tip, 1, heavier(200), muchLater)
		from.push(tip)
		n.push(tip)
	}
	n.wantHead(tip)
	n.pass(2 * time.Second)
	n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.removeAll(".history")
	n.damaged = true
	n.mustBoot()
	n.certify(tip.at(38))
	n.supply(from, tip, time.Minute)
	n.wantState(tip)
	if !slices.ContainsFunc(n.changes, func(c stages.HeadChange) bool { return c.Head.Height == 38 && len(c.Removed) == 1 && len(c.Added) == 8 }) {
		t.Errorf("with its base at %s, it has not told of that reorg\n%s", n.Status().Base, &n.log)
	}
}

// TestHarmedStatesAreRepairedOnASmallDisk is either of those, with little room and no hard links.
func TestHarmedStatesAreRepairedOnASmallDisk(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	harmStates(t, withNeitherRoomNorLinks, func(r *rand.Rand, final chain.Ref) stages.Config {
		return stages.Config{WindowHeaders: 12 << r.IntN(4), History: r.Uint64N(2) * r.Uint64N(12), Checkpoint: []chain.Ref{{}, final}[r.IntN(2)]}
	})
}

func withNeitherRoomNorLinks(n *node) { n.free, n.noLinks = func() int64 { return 50 << 20 }, true }

func harmStates(t *testing.T, setDisk func(*node), configure func(r *rand.Rand, final chain.Ref) stages.Config) {
	harmStatesOfSeeds(t, *firstSeed, *seeds, setDisk, configure)
}

func harmStatesOfSeeds(t *testing.T, first, count uint64, setDisk func(*node), configure func(r *rand.Rand, final chain.Ref) stages.Config) {
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, r := newWorld(), seeded(seed)
			w.rng, w.ballast = seeded(seed+1<<32), 60
			p := &play{invalid: map[*block]bool{}, final: w.grow(w.genesis, 6)}
			w.ballast = 2
			p.signed, p.source = []*block{p.final}, source(t, w, p.final)
			config := configure(r, p.final.ref())
			config.MemoryBytes, config.ScrubBytesPerSecond, config.AllowStaleStart = 8<<10, 1<<20, true
			p.node = start(t, w, config)
			if setDisk != nil {
				setDisk(p.node)
			}
			o := &ordeal{play: p, r: r, excused: map[*block]bool{}}
			o.vandal.Dirs, o.sound = [][]string{{"state"}, {"state"}, {"blocks", "state"}}[r.IntN(3)], o.isSound
			defer func() {
				if t.Failed() && o.store != nil {
					t.Logf("the node has %+v, after:\n%s", o.store.Progress(), strings.Join(o.story, "\n"))
				}
			}()
			var salvaged uint64
			for range 150 {
				switch r.IntN(20) {
				case 0:
					o.flipBit()
				case 1, 2:
					o.supply(o.source, o.best(), time.Second)
				default:
					o.act()
				}
				salvaged = max(salvaged, o.Status().Counters.StatesSalvaged)
			}
			o.firstBlock, o.firstHeader = 0, 0
			o.restart(func() {})
			for range 3 { // reading every key may find more damage
				o.certify(o.final)
				o.supply(o.source, o.best(), 70*time.Second)
				o.readEveryKey()
			}
			o.probe(1)
			o.wantState(o.best())
			t.Log("most salvages in one run:", salvaged)
		})
	}
}

// flipBit harms one bit of a running node's state, or of a snapshot that it has set aside.
func (o *ordeal) flipBit() {
	flush(o.node)
	var paths []string
	for _, dir := range []string{"state", "state/incoming"} {
		names, _ := o.fs.List(dir)
		for _, name := range slices.Sorted(slices.Values(names)) {
			if statedb.IsOwnFile(name) {
				paths = append(paths, dir+"/"+name)
			}
		}
	}
	if len(paths) == 0 {
		return
	}
	path := paths[o.r.IntN(len(paths))]
	data, _ := o.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
	if len(data) == 0 {
		return
	}
	at := o.r.IntN(len(data))
	data[at] ^= 1 << o.r.IntN(8)
	o.story, o.damaged = append(o.story, fmt.Sprintf("flip a bit at %d of %s", at, path)), true
	o.readEveryKey()
}

// readEveryKey allows a refusal, but no wrong value.
func (o *ordeal) readEveryKey() {
	var keys [][]byte
	for _, key := range slices.Sorted(maps.Keys(o.best().state)) {
		keys = append(keys, []byte(key))
	}
	answer, err := o.View().State(stages.Selector{}, keys, false)
	if err != nil {
		return
	}
	for i, key := range keys {
		if !bytes.Equal(answer.Values[i], o.world.blocks[answer.Header.Ref()].state[string(key)]) {
			o.t.Fatalf("%s is wrong at %s", key, answer.Header.Ref())
		}
	}
}

const fetchesLostParts = "fetching the lost parts of the damaged state"

// prunedAndLarge is like pruned, with some 2,000 buckets. It is stopped.
func prunedAndLarge(t *testing.T) (n, from *node, tip *block) {
	w := newWorld()
	w.ballast = 3000
	tip = w.grow(w.genesis, 19, everyTwoSeconds)
	w.ballast = 1
	tip = w.grow(tip, 21, everyTwoSeconds)
	from = source(t, w, tip)
	n = start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), AllowStaleStart: true, Readers: 2})
	n.certify(tip.at(20))
	n.supply(from, tip, 5*time.Minute)
	n.certify(tip.at(30))
	n.wantHead(tip)
	n.stop()
	return n, from, tip
}

// riddle damages a directory's files about once in 12 KiB, which is every other bucket of a state.
func (n *node) riddle(dir, suffix string) {
	random := rand.New(rand.NewPCG(1, 5))
	for _, path := range repairBugFiles(n, dir, suffix) {
		data, _ := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
		for range len(data) / (12 << 10) {
			data[random.IntN(len(data))] ^= 1
		}
		file, err := n.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			err = errors.Join(file.Sync(), file.Close()) // so that a power cut does not undo it
		}
		if err != nil {
			n.t.Fatal(err)
		}
	}
	n.damaged = true
}

// awaitPeers starts a riddled node, and lets it get as far as it can without any chunk.
func (n *node) awaitPeers(tip *block) {
	n.t.Helper()
	n.mustBoot()
	for key := range tip.state {
		if _, err := n.View().State(stages.Selector{}, [][]byte{[]byte(key)}, false); err != nil {
			break // it has found the damage
		}
	}
	n.certify(tip.at(35))
}

func TestScatteredLossesCostOnlyThemselves(t *testing.T) {
	testmark.Long(t)
	first, from, tip := prunedAndLarge(t)
	first.riddle("state", ".extents")
	first.awaitPeers(tip)
	if _, missing := first.MissingState(); len(missing) < 100 || first.Status().Reason != fetchesLostParts {
		t.Fatalf("it wants %d parts, and is %s", len(missing), first.Status().Reason)
	}
	restarted := func() *node {
		n := newNode(t, first.world, first.snapshotOfDisk(), first.config)
		n.damaged = true
		n.awaitPeers(tip)
		if reason := n.Status().Reason; reason != fetchesLostParts {
			t.Errorf("after a restart it is %s", reason)
		}
		return n
	}
	finish := func(t *testing.T, n *node) {
		n.t = t
		fetched := n.supply(from, tip, 5*time.Minute)
		t.Logf("it fetched %d bytes of %d", fetched, stateBytes(tip))
		if fetched > stateBytes(tip)*2/3 {
			t.Fail()
		}
		n.wantState(tip)
	}
	t.Run("after a restart", func(t *testing.T) { finish(t, restarted()) })
	t.Run("on a small disk", func(t *testing.T) {
		n := restarted()
		withNeitherRoomNorLinks(n)
		finish(t, n)
	})
	t.Run("with a power cut in the middle", func(t *testing.T) {
		n := restarted()
		n.supply(from, tip, time.Nanosecond)
		n.cutPower()
		finish(t, n)
	})
	finish(t, first)
}

// It asks no peer for chunks, so it must not wait for any.
func TestAnArchiveThatCannotMendManyPartsBuildsThemFromItsBlocks(t *testing.T) {
	testmark.Long(t)
	n, tip := archive(t, 2500)
	n.riddle("state", ".extents")
	for b := tip.at(40); b.Header.Height > 20; b = b.parent {
		n.spoil("blocks", b.Diff.Bytes()[100:200])
	}
	n.mendAlone(tip, 55)
	if applied := n.Status().Counters.BlocksApplied; applied > 10 {
		t.Errorf("it applied %d blocks", applied)
	}
}

// growLarge adds blocks that each put nearly a megabyte of new keys into an empty state.
// Unlike grow it hashes each value once, and all the blocks have the state of the last.
func (w *world) growLarge(count int) *block {
	b, state := w.genesis, map[string][]byte{}
	var leaves []proof.Leaf
	for height := range count {
		var writes []chain.Write
		for i := range 240 {
			write := chain.Write{Key: fmt.Appendf(nil, "large%d/%d", height, i), Value: bytes.Repeat(fmt.Appendf(nil, "%016x", w.rng.Uint64()), 256)}
			state[string(write.Key)] = write.Value
			writes, leaves = append(writes, write), append(leaves, proof.LeafOf(write.Key, write.Value))
		}
		slices.SortFunc(leaves, func(a, b proof.Leaf) int { return bytes.Compare(a.Path[:], b.Path[:]) })
		diff := chain.NewDiff(writes)
		body := chain.NewBody([][]byte{{1}}, diff)
		fields := chain.Fields{
			Network: network.Genesis.Network(), Height: b.Header.Height + 1, Parent: b.Header.Hash(), Weight: b.Header.Weight + 1,
			BodyHash: body.Hash(), BodyLen: uint32(len(body.Bytes())),
			DiffHash: diff.Hash(), DiffLen: uint32(len(diff.Bytes())), StateRoot: proof.SubtreeHash(leaves, 0),
		}
		everyTwoSeconds(&fields)
		b = &block{Block: &chain.Block{Header: fields.Sign(network.SequencerKey), Body: body, Diff: diff}, parent: b, state: state}
		w.blocks[b.ref()] = b
	}
	return b
}

// replayedAfterLosing has a node with all its blocks lose every file of its tree.
// This returns how many blocks it then applies.
func replayedAfterLosing(t *testing.T, megabytes int) uint64 {
	defer debug.SetGCPercent(debug.SetGCPercent(10)) // the disk is in memory
	w := newWorld()
	tip := w.growLarge(megabytes)
	n := start(t, w, stages.Config{AllowStaleStart: true})
	for _, b := range tip.after(0) {
		n.push(b)
		n.certify(b)
	}
	n.stop()
	n.removeAll(".extents", ".values")
	n.mendAlone(tip, tip.Header.Height)
	return n.Status().Counters.BlocksApplied
}

func TestAnArchiveMendsALossOfMoreThanItsMemory(t *testing.T) {
	testmark.Long(t)
	if applied := replayedAfterLosing(t, 290); applied > 0 {
		t.Errorf("it replayed %d blocks", applied)
	}
}

// unmendable is an archive that has lost a value from both its state and its blocks.
func unmendable(t *testing.T) (*node, *block) {
	n, tip := archive(t, 10)
	n.spoil("blocks", tip.state[string(n.spoilValues(tip, 1)[0])])
	return n, tip
}

func TestAPowerCutAnywhereWhileAnArchiveBuildsLostPartsFromItsBlocksCausesNoReplay(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, checkpoint := range []bool{false, true} {
		t.Run(fmt.Sprint("checkpoint ", checkpoint), func(t *testing.T) {
			t.Parallel()
			first, tip := unmendable(t)
			if checkpoint {
				first.config.Checkpoint = tip.at(10).ref()
			}
			var cuts []cut
			withNeitherRoomNorLinks(first)
			cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
			first.mendAlone(tip, 55)
			for i, c := range cuts {
				n := newNode(t, first.world, c.fs, first.config)
				n.promises = c.promises
				withNeitherRoomNorLinks(n)
				n.mendAlone(tip, 56)
				if c := n.Status().Counters; c.BlocksApplied > 20 || c.BlocksInvalid > 0 {
					t.Fatalf("after cut %d: %+v", i, c)
				}
			}
		})
	}
}

func TestAStateFileSuppliesTheLostPartsOfANodeWithAllTheBlocksSince(t *testing.T) {
	t.Parallel()
	for seed, serves := range map[uint64]bool{20: true, 25: true, 15: false} { // its base is 20
		n, from, tip := pruned(t, 100)
		n.stop()
		n.removeAll(".extents")
		n.config.Seed = seed
		n.mustBoot()
		n.serve()
		missing, err := n.MissingOfSeed(tip.at(seed).Header)
		if (err == nil) != serves || serves && len(missing) == 0 {
			t.Fatalf("of a file of block %d it wants %v: %v", seed, missing, err)
		}
		for ; len(missing) > 0; missing, _ = n.MissingOfSeed(tip.at(seed).Header) {
			at, chunk := from.chunk(seed, missing[0])
			n.OfferChunk(at, chunk, func(error) {})
			n.serve()
		}
		if serves {
			n.wantState(tip)
			if base := n.Status().Base; base != tip.at(20).ref() {
				t.Errorf("the base is %s", base)
			}
		}
	}
}

func TestAStateThatHasLostItsUndoIsFetchedIfFinalityDoesNotCome(t *testing.T) {
	t.Parallel()
	n, from, tip := pruned(t, 10)
	n.stop()
	for _, path := range repairBugFiles(n, "state", ".history") {
		if err := n.fs.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	n.damaged = true
	n.mustBoot()
	if reason := n.Status().Reason; !strings.Contains(reason, "certificate at height 40") {
		t.Errorf("it says %q", reason)
	}
	n.supply(from, tip, 40*time.Second)
	n.wantState(tip)
}

// replayingBesideItsSalvage is a pruned node without a checkpoint, whose damaged state
// finality has passed, after a block overwrote the lost value. Its peer has the blocks from a height on.
func replayingBesideItsSalvage(t *testing.T, firstBlock uint64) (n, from *node, tip *block) {
	n, from, tip = prunedFromGenesis(t, overwritesOldKeys)
	keys := n.spoilOverwrittenValue(tip)
	n.damaged, n.firstBlock = true, firstBlock
	n.withheld[tip.at(20).ref()], n.withheld[tip.at(40).ref()] = true, true
	n.mustBoot()
	n.wantRefused(keys)
	n.certify(tip.at(90))
	n.supply(from, tip, time.Minute)
	n.wantMode(stages.Syncing)
	return n, from, tip
}

func TestACheckpointFinishesARepairFromWhatAReplayHasKept(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for _, firstBlock := range []uint64{0, 60} { // so that replay gets some way, or nowhere
		n, from, tip := replayingBesideItsSalvage(t, firstBlock)
		n.stop()
		n.mustBoot()
		n.supply(from, tip, time.Minute)
		reason := n.Status().Reason
		_, advice, _ := strings.Cut(reason, "--checkpoint ")
		var height uint64
		if _, err := fmt.Sscanf(advice, "%d:", &height); err != nil || !strings.Contains(advice, tip.at(height).ref().Hash.String()) {
			t.Fatalf("it says %q", reason)
		}
		n.stop()
		n.config.Checkpoint = tip.at(height).ref()
		n.mustBoot()
		if fetched := n.supply(from, tip, 10*time.Second); fetched > stateBytes(tip)/8 {
			t.Errorf("it fetched %d bytes of %d", fetched, stateBytes(tip))
		}
		n.wantState(tip)
	}
}

func TestADamagedStateIsDeletedOnceReplayHasPassedIt(t *testing.T) {
	t.Parallel()
	n, from, tip := replayingBesideItsSalvage(t, 0)
	if _, kept := n.state.Kept(); !kept {
		t.Fatal("it has not kept the damaged state")
	}
	clear(n.withheld)
	n.supply(from, tip, time.Minute)
	n.wantState(tip)
	n.wantBaseZero()
	n.wantOneState()
}

func TestAReplayNeverTakesTheRoomOfASalvage(t *testing.T) {
	t.Parallel()
	n, from, tip := replayingBesideItsSalvage(t, 0)
	n.free = func() int64 { return 1 << 10 }
	delete(n.withheld, tip.at(20).ref())
	n.supply(from, tip, 20*time.Second)
	n.wantWaitForRoom()
	n.free = nil
	n.supply(from, tip, 20*time.Second)
	n.wantHead(tip.at(39))
	if _, kept := n.state.Kept(); !kept || !strings.Contains(n.Status().Reason, "from the damaged state") {
		t.Errorf("it has given up the sound parts: %s", n.Status().Reason)
	}
}

func TestAPowerCutAnywhereWhileASalvageIsSetAsideLeavesItForACheckpoint(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	first, from, tip := prunedFromGenesis(t, overwritesOldKeys)
	keys := first.spoilOverwrittenValue(tip)
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish := func(n *node) (fetched int) {
		n.startOvertaken(tip, keys)
		return n.supply(from, tip, 20*time.Second)
	}
	finish(first)
	if _, kept := first.state.Aside(); !kept {
		t.Fatal("nothing was set aside")
	}
	for i, c := range cuts {
		n := newNode(t, first.world, c.fs, first.config)
		n.config.Checkpoint = tip.at(80).ref()
		if fetched := finish(n); fetched > stateBytes(tip)/8 {
			t.Fatalf("after cut %d it fetched %d bytes of %d", i, fetched, stateBytes(tip))
		}
		n.wantState(tip)
	}
}

func TestAPowerCutAnywhereInTheRepairOfAnUnfinishedSnapshotEndsInTheRightState(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	w.ballast = 15
	tip := w.grow(w.genesis, 30, everyTwoSeconds)
	from := source(t, w, tip)
	first := start(t, w, stages.Config{Checkpoint: tip.at(10).ref(), AllowStaleStart: true})
	for _, height := range []uint64{15, 18, 20} {
		first.certify(tip.at(height))
		first.serveChunk(from)
	}
	first.stop()
	for _, key := range slices.Sorted(maps.Keys(tip.at(15).state)) {
		value, path := tip.at(15).state[key], proof.PathOf([]byte(key))
		if path[0] < 0x40 && len(value) > 100 && !bytes.Equal(value, tip.at(25).state[key]) {
			first.spoil("state", value)
		}
	}
	var cuts []cut
	cutEverywhere(first, first.fs.(*vfs.MemFS), new(int), &cuts)
	finish := func(n *node) {
		n.damaged, n.sound = true, func(*block) bool { return true }
		n.mustBoot()
		n.certify(tip.at(25))
		n.supply(from, tip, 20*time.Second)
		n.wantState(tip)
	}
	finish(first)
	if first.Status().Counters.StatesSalvaged == 0 {
		t.Error("nothing was salvaged")
	}
	for _, c := range cuts {
		finish(newNode(t, w, c.fs, first.config))
	}
}

// leaveADamagedSnapshotOf starts a node that has no state, but an unfinished snapshot. Its last file of some kind is cut short.
func (n *node) leaveADamagedSnapshotOf(kind string, chunks ...*proof.Chunk) {
	n.loseState()
	store, err := statedb.Open(statedb.Options{FS: n.fs, Dir: "state", Genesis: n.world.genesis.ref(), Inline: true})
	if err != nil {
		n.t.Fatal(err)
	}
	if err := errors.Join(store.Import(chunks...), store.Close()); err != nil {
		n.t.Fatal(err)
	}
	n.cutShort(slices.Max(repairBugFiles(n, "state", kind)))
	n.damaged, n.firstBlock = true, 60
	n.mustBoot()
}

// Only its last root can show that an unfinished snapshot is wrong.
func TestAnUnfinishedSnapshotThatLeadsToAWrongRootIsSalvagedOnlyOnce(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
	other := newWorld()
	other.rng, other.ballast = seeded(99), 5
	_, wrong := source(t, other, other.grow(other.genesis, 20)).chunk(20, proof.Prefix{Len: 1})
	wrong.Height = 70
	n.leaveADamagedSnapshotOf(".values", wrong)
	n.supply(from, tip, 20*time.Second)
	if c := n.Status().Counters; c.BlocksInvalid > 0 || c.StatesSalvaged != 1 {
		t.Errorf("it salvaged %d times, and blamed %d blocks", c.StatesSalvaged, c.BlocksInvalid)
	}
	n.wantState(tip)
	n.wantBaseZero()
}

// The peer's chunks are older than some that were kept, and have to be rolled forward to those.
func TestASalvagedSnapshotEndsAtItsNewestPartAndStillLacksWhatItLacked(t *testing.T) {
	t.Parallel()
	n, from, tip := prunedFromGenesis(t, func(_ *world, head *block) *block { return head })
	left, right := proof.Prefix{}.Child(0), proof.Prefix{}.Child(1)
	_, older := from.chunk(69, right.Child(0))
	_, newer := from.chunk(70, left)
	n.leaveADamagedSnapshotOf(".extents", older, newer)
	n.announce(tip)
	if _, missing := n.MissingState(); len(missing) != 2 || !slices.Contains(missing, right.Child(1)) {
		t.Fatal("it asks for", missing)
	}
	at, rest := from.chunk(69, right.Child(1))
	n.OfferChunk(at, rest, func(error) {})
	if fetched := n.supply(from, tip, 20*time.Second); fetched > len(rest.Entries)+16<<10 {
		t.Errorf("it fetched %d bytes, and lacked %d", fetched, len(rest.Entries))
	}
	n.wantState(tip)
}
