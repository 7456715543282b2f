package stages_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// downloadStory is a node with a checkpoint, to which random things happen while it fetches states.
type downloadStory struct {
	*node
	from      *node
	last      *block
	dice      *rand.Rand
	certified uint64
	claims    bool
	told      []string
}

func (s *downloadStory) tip() *block { return s.last.at(s.certified + 4) }

func (s *downloadStory) tell(what ...any) {
	p, _ := s.state.Importing()
	a, _ := s.state.Aside()
	s.told = append(s.told, fmt.Sprint(what, " | ", s.Head().Height, " ", s.store.Progress().Final[0].Last, p, a, " ", s.Status().Reason))
}

func (s *downloadStory) bootAgain() {
	s.mustBoot()
	s.AskPeersWith(func(height uint64) bool { return s.claims && height < s.firstBlock })
}

// offerChunks offers some of the parts that are missing, all at once, and of any size.
func (s *downloadStory) offerChunks() {
	minHeight, missing := s.MissingState()
	height := max(minHeight, s.certified-uint64(s.dice.IntN(2)*3))
	if seed := s.config.Seed; seed > 0 {
		if parts, err := s.MissingOfSeed(s.last.at(seed).Header); err != nil {
			s.EndSeed()
			s.config.Seed = 0
		} else if len(parts) > 0 {
			height, missing = seed, parts
		}
	}
	for _, i := range s.dice.Perm(len(missing))[:min(len(missing), 1+s.dice.IntN(3))] {
		prefix := missing[i]
		for depth := 1 + s.dice.IntN(3); int(prefix.Len) < depth; {
			prefix = prefix.Child(s.dice.IntN(2))
		}
		at, chunk := s.from.chunk(height, prefix)
		s.OfferChunk(at, chunk, func(err error) {
			if errors.Is(err, chain.ErrMismatch) {
				s.t.Fatal(err)
			}
		})
		for range s.dice.IntN(6) {
			s.step()
		}
	}
}

func (s *downloadStory) happen(harms bool) {
	switch n := s.dice.IntN(40); {
	case n < 14:
		s.tell("chunks")
		s.offerChunks()
		if n > 2 {
			s.serve()
		}
	case n < 20:
		s.tell("time passes")
		s.hear(s.tip(), time.Duration(s.dice.IntN(25))*time.Second)
	case n < 26:
		by := []uint64{2, 5, 30}[n%3]
		s.certified = min(s.certified+by, s.last.Header.Height-20)
		if by == 30 || s.dice.IntN(4) == 0 {
			s.firstBlock, s.firstHeader = s.certified-1, (s.certified-5)*uint64(s.dice.IntN(2))
		}
		s.tell("certified", s.certified, "blocks from", s.firstBlock, "headers from", s.firstHeader)
		s.certify(s.last.at(s.certified))
	case n < 28:
		s.firstBlock = uint64(s.dice.IntN(int(s.certified)))
		s.tell("blocks from", s.firstBlock)
	case n < 31:
		s.tell("all headers")
		s.firstHeader = 0
	case n < 33:
		s.tell("power cut")
		s.fs = s.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * s.dice.IntN(3), RNG: s.dice})
		s.bootAgain()
	case n < 34 && s.dice.IntN(2) == 0 && !s.HasState():
		s.stop()
		s.config.Seed = s.certified - uint64(s.dice.IntN(15))
		s.bootAgain()
		s.tell("a state file at", s.config.Seed)
	case n < 34:
		s.stop()
		s.config.Checkpoint = s.last.at(1 + uint64(s.dice.IntN(int(s.certified)))).ref()
		s.promises.headers = 0
		s.bootAgain()
		s.tell("checkpoint", s.config.Checkpoint.Height)
	case n < 36:
		s.size = largeStateBytes * int64(s.dice.IntN(2))
		s.tell("size", s.size)
	case n < 38:
		free := []int64{1 << 10, 1 << 40, 1 << 40}[s.dice.IntN(3)]
		s.tell("free", free)
		s.free = func() int64 { return free }
	case n < 39 && harms:
		dir := []string{"state", "state/incoming"}[s.dice.IntN(2)]
		s.stop()
		files, _ := s.fs.List(dir)
		files = slices.DeleteFunc(files, func(name string) bool {
			return !strings.HasSuffix(name, ".extents") && !strings.HasSuffix(name, ".values")
		})
		if slices.Sort(files); len(files) > 0 {
			lost := dir + "/" + files[s.dice.IntN(len(files))]
			s.remove(lost)
			s.damaged = true
			s.told = append(s.told, "lost "+lost)
		}
		s.bootAgain()
	}
}

func TestWhateverHappensDuringItsDownloadsANodeKeepsAStateAndReachesTheTip(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	w := newWorld()
	w.ballast = 2
	last := w.grow(w.genesis, 400, everyTwoSeconds)
	from := source(t, w, last)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &downloadStory{from: from, last: last, dice: rand.New(rand.NewPCG(seed, 1)), certified: 20, claims: seed%4 > 0}
			s.node = newNode(t, w, vfs.NewCrashableMem(), stages.Config{Checkpoint: last.at(10).ref(), WindowHeaders: 16, AllowStaleStart: true})
			defer func() {
				if t.Failed() {
					s.tell("end")
					t.Log(strings.Join(s.told, "\n"), "\n", &s.log)
				}
			}()
			s.size = largeStateBytes
			s.bootAgain()
			if seed%2 == 0 {
				s.certify(last.at(20))
				s.supply(from, s.tip(), 5*time.Second)
			}
			var had bool
			for range 80 {
				s.happen(seed%3 == 0)
				_, kept := s.state.Kept()
				has := kept || s.state.Head().Height > 0
				if s.fatal != nil || had && !has && !s.damaged {
					t.Fatalf("it has stopped with %v, or has lost its state", s.fatal)
				}
				had = has
			}
			s.tell("all is well")
			s.free, s.firstHeader = nil, 0
			s.certified += 5
			s.certify(last.at(s.certified))
			for end := s.now.Add(time.Hour); s.now.Before(end) && (s.Head().Ref() != s.tip().ref() || s.Status().Mode != stages.Live); {
				s.offerChunks()
				s.announce(s.tip())
			}
			s.hear(s.tip(), time.Minute)
			s.wantState(s.tip())
			s.wantOneState()
		})
	}
}
