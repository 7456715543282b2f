package statedb

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// partsFrom is what a peer with a chain sends, if it has finalized a height.
func partsFrom(tip *modelBlock, final uint64, wants []Want) (parts []Part) {
	for _, w := range wants {
		parts = append(parts, Part{w.Prefix, tip.at(max(w.Height, final)).chunk(w.Prefix).Entries})
	}
	return parts
}

func patchOnce(t *testing.T, s *Store, parts []Part) Patched {
	t.Helper()
	if patchable, _ := s.Patchable(); !patchable {
		t.Fatalf("it cannot patch: %v", s.Damage())
	}
	p, err := s.Patch(Supply{Parts: parts})
	must(t, err)
	return p
}

// patched repeats some work until it meets no damage, and replaces what it meets from a peer with a chain.
func patched(t *testing.T, s *Store, tip **modelBlock, work func() error) (taken int) {
	t.Helper()
	for range 1000 {
		err := work()
		if err == nil && s.Damage() == nil {
			return taken
		} else if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
		for p, rounds := patchOnce(t, s, nil), 0; len(p.Wants) > 0; rounds++ {
			p = patchOnce(t, s, partsFrom(*tip, s.Oldest(), p.Wants))
			if taken += p.Taken; rounds > 10 {
				t.Fatalf("it still wants %v", p.Wants)
			}
		}
	}
	t.Fatalf("patches do not end %v", s.Damage())
	return taken
}

// zeroSectors clears small stretches of the buckets and the values.
func zeroSectors(t *testing.T, fs *vfs.MemFS, random *rand.Rand, count int) {
	paths := slices.Concat(filesOf(t, fs, ".extents"), filesOf(t, fs, ".values"))
	for range count {
		f, err := fs.OpenReadWrite(paths[random.IntN(len(paths))], vfs.WriteCategoryUnspecified)
		must(t, err)
		info, err := f.Stat()
		must(t, err)
		at := random.Int64N(info.Size())
		_, err = f.WriteAt(make([]byte, min(info.Size()-at, 1+random.Int64N(300))), at)
		must(t, errors.Join(err, f.Sync(), f.Close()))
	}
}

func TestWhoeverMeetsLostBucketsOrValuesHasThemReplacedAtTheHead(t *testing.T) {
	eachSeed(t, unraced(30), func(t *testing.T, seed uint64) {
		random, fs, memory := seeded(seed), vfs.NewCrashableMem(), tinyMemories[seed%3]
		s, head, taken := openTiny(t, fs, memory), genesis.grow(random, 20, 200, 0.2), 0
		s.Finalize(12)
		must(t, resume(t, s, head))
		for range 12 {
			zeroSectors(t, fs, random, 1+random.IntN(20))
			past := head.at(s.Oldest() + random.Uint64N(head.Ref.Height-s.Oldest()+1))
			switch random.IntN(4) {
			case 0:
				taken += patched(t, s, &head, func() error { return compare(t, s, past, someKeys(random, 30)...) })
			case 1:
				rival := past.grow(random, 1+random.IntN(6), 100, 0.2)
				taken += patched(t, s, &head, func() error {
					if s.Head() == rival.Ref {
						return nil
					}
					b, err := s.Fork(past.Ref.Height)
					if err != nil {
						return err
					}
					defer b.Discard()
					if err := b.Apply(t.Context(), rival.after(past.Ref.Height)); err != nil {
						return err
					}
					head = rival
					return b.Commit()
				})
			default:
				head = head.grow(random, 1+random.IntN(6), 100, 0.2)
				taken += patched(t, s, &head, func() error { return s.Apply(t.Context(), head.after(s.Head().Height)) })
			}
			s.Finalize(head.Ref.Height - min(head.Ref.Height, 8))
		}
		oldest := s.Oldest()
		must(t, s.Flush())
		if taken += patched(t, s, &head, func() error { return s.Scrub(t.Context()) }); taken == 0 {
			t.Fatal("nothing was lost")
		}
		// Each patch has been saved, and the files that still have the damage are no longer read there.
		s = openTiny(t, fs.CrashClone(vfs.CrashCloneCfg{}), memory)
		must(t, errors.Join(s.Damage(), s.Scrub(t.Context()), compare(t, s, head), compare(t, s, head.at(oldest))))
		must(t, errors.Join(s.Unwind(oldest), compare(t, s, head.at(oldest)), s.Scrub(t.Context())))
	})
}

// withALostBucket has a key that can no longer be read, and what its store then wants.
func withALostBucket(t *testing.T) (s *Store, head *modelBlock, key []byte, wants []Want) {
	fs, s, head := wideState(t, 3000, defaultLimits)
	bucket := bucketsOnDisk(s)[1][3]
	flipAt(t, fs, s, extentLog, bucket.at+uint64(bucket.size)-1)
	refused := 0
	for i := range 3000 {
		if err := compare(t, s, head, fmt.Append(nil, i)); err != nil {
			key, refused = fmt.Append(nil, i), refused+1
		}
	}
	if wants = patchOnce(t, s, nil).Wants; len(wants) != 1 || refused == 0 || refused > 100 {
		t.Fatalf("it refused %d keys, and wants %v", refused, wants)
	}
	return s, head, key, wants
}

func TestAPartIsTakenOnlyWithTheKnownHash(t *testing.T) {
	s, head, key, wants := withALostBucket(t)
	at, random := wants[0].Prefix, seeded(2)
	truth := head.chunk(at).Entries
	flipped := &modelBlock{values: map[string][]byte{}}
	for k, v := range head.values {
		flipped.values[k] = append([]byte{^v[0]}, v[1:]...)
	}
	lies := []Part{{at, nil}, {at, flipped.chunk(at).Entries}, {at, randomBytes(random, 5000)}, {at, truth[:5]}, {at.Child(0), head.chunk(at.Child(0)).Entries}}
	if p := patchOnce(t, s, lies); p.Taken > 0 || !slices.Equal(p.Wants, wants) || s.Damage() == nil {
		t.Fatalf("lies had an effect: %+v", p)
	}
	// Entries that are repeated, or belong elsewhere, are left out.
	if p := patchOnce(t, s, append(lies, Part{at, slices.Concat(truth, head.chunk(proof.Prefix{}).Entries)})); p.Taken != 1 || len(p.Wants) > 0 {
		t.Fatalf("the truth among lies gave %+v", p)
	}
	if must(t, errors.Join(s.Damage(), compare(t, s, head, key), s.Scrub(t.Context()))); s.Mended() == nil {
		t.Error("the damage is no longer reported")
	}
}

// The losing blocks change keys of the lost bucket, so the peer's part serves only with their writes.
func TestAPatchAmidAReorgHoldsOnlyTheLosingWritesThatItNeeds(t *testing.T) {
	s, head, key, wants := withALostBucket(t)
	forked := &modelBlock{values: maps.Clone(head.values)}
	forked.values[string(key)] = []byte("before the fork")
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var held int64
	losing := func(yield func(Block, error) bool) {
		before := heap()
		for i := range 10 {
			writes := []chain.Write{{Key: key, Value: head.values[string(key)]}}
			for j := range 20_000 {
				writes = append(writes, chain.Write{Key: fmt.Append(nil, "absent", i, j)})
			}
			yield(Block{Diff: chain.NewDiff(writes)}, nil)
		}
		held = max(held, heap()-before)
	}
	at := wants[0].Prefix
	p, err := s.Patch(Supply{Parts: []Part{{at, forked.chunk(at).Entries}}, Losing: losing, Ancestor: head.Ref.Height})
	if must(t, err); p.Taken != 1 || len(p.Wants) > 0 || held > 4<<20 {
		t.Fatalf("%+v, with %d MiB of the blocks' writes held", p, held>>20)
	}
	must(t, compare(t, s, head, key))
}

func TestAPartServesThoughTheHeadHasMovedOrItsSenderIsAhead(t *testing.T) {
	for _, name := range []string{"moved", "ahead"} {
		t.Run(name, func(t *testing.T) {
			s, head, key, wants := withALostBucket(t)
			var writes []chain.Write
			for i := range 3000 { // a sound key of the same bucket, and some of all others
				k := fmt.Append(nil, i)
				path := proof.PathOf(k)
				if inside := wants[0].Prefix.Holds(&path); !inside && i%50 == 0 || name == "ahead" && wants[0].Prefix.Child(0).Holds(&path) {
					writes = append(writes, chain.Write{Key: k, Value: []byte("later")})
				}
			}
			later, sender := head.child(seeded(2), writes), head
			if name == "ahead" {
				sender = later
			} else {
				must(t, resume(t, s, later))
			}
			if p := patchOnce(t, s, partsFrom(sender, sender.Ref.Height, wants)); len(p.Wants) > 0 {
				t.Fatalf("it still wants %v", p.Wants)
			}
			must(t, errors.Join(resume(t, s, later), compare(t, s, later, key), compare(t, s, head, key), s.Scrub(t.Context())))
		})
	}
}

func TestOnlyASalvageEndsDamageToHistoryOrAShortFile(t *testing.T) {
	for _, kind := range []int{undoLog, extentLog} {
		fs := vfs.NewMem()
		s := openTiny(t, fs, 1<<20)
		must(t, errors.Join(resume(t, s, genesis.grow(seeded(1), 10, 200, 0.2)), s.Close()))
		for _, name := range filesOf(t, fs, suffixes[kind]) {
			data, err := fs.UnsafeGetFileDataBuffer(name)
			must(t, err)
			if clear(data); kind == extentLog {
				removeAll(t, fs, name)
			}
		}
		s = openTiny(t, fs, 1<<20)
		refusedAsCorrupt(t, "the scrub", s.Scrub(t.Context()))
		if patchable, _ := s.Patchable(); patchable {
			t.Errorf("it would patch its %s", suffixes[kind])
		}
	}
}
