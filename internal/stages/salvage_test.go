package stages_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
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
	harmStates(t, nil, func(r *rand.Rand, _ chain.Ref) stages.Config {
		return stages.Config{WindowHeaders: 12 << r.IntN(4), History: r.Uint64N(3) / 2 * r.Uint64N(12)}
	})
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
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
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
