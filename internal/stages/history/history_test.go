package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func wantPromised(t *testing.T, p *stagetest.Parts, want blockstore.Spans) {
	t.Helper()
	if got := p.History.Promised(p.Head.Height()); !slices.Equal(got, want) {
		t.Fatalf("blocks %v are promised, not %v", got, want)
	}
}

func TestOldBlocksArePrunedButNoneFromFinalityUp(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{History: history.Config{Blocks: 3}}), stagetest.Grow(stagetest.Genesis, 10)
	p.Apply(blocks...)
	p.Finalize(blocks[1])
	wantPromised(t, p, blockstore.Spans{{First: 2, Last: 10}})
	p.Finalize(blocks[9])
	wantPromised(t, p, blockstore.Spans{{First: 8, Last: 10}})
}

// badSector cannot read the diff at one height until it is written again.
type badSector struct {
	storage.Store
	height uint64
}

func (s *badSector) Diff(block chain.Ref) (*chain.Diff, error) {
	if block.Height == s.height {
		return nil, blockstore.ErrDamaged
	}
	return s.Store.Diff(block)
}

func TestTheScrubGoesOnInANodeThatIsAlwaysSaving(t *testing.T) {
	disk, blocks := &badSector{}, stagetest.Grow(stagetest.Genesis, 10)
	p := stagetest.New(t, stagetest.Config{History: history.Config{ScrubBytesPerSecond: 1 << 20}, Store: func(s storage.Store) storage.Store {
		disk.Store = s
		return disk
	}})
	p.Apply(blocks...)
	p.Finalize(blocks[7])
	disk.height, p.Stuck[machine.Save] = 4, true
	p.Saver.Commit(p.Saver.Durable(), func() {})
	for range 30 {
		p.Scrubber.Step()
		p.Pass(time.Second)
	}
	wantPromised(t, p, blockstore.Spans{{First: 1, Last: 3}, {First: 5, Last: 10}})
}

func TestTheScrubFindsADamagedBlockWhichIsNotPromisedUntilItIsRepaired(t *testing.T) {
	disk, blocks := &badSector{}, stagetest.Grow(stagetest.Genesis, 10)
	p := stagetest.New(t, stagetest.Config{History: history.Config{ScrubBytesPerSecond: 1 << 20}, Store: func(s storage.Store) storage.Store {
		disk.Store = s
		return disk
	}})
	repeat := func(step func()) {
		for range 10 {
			step()
			p.Pass(time.Second)
		}
	}
	p.Apply(blocks...)
	p.Finalize(blocks[7])
	disk.height = 4
	repeat(p.Scrubber.Step)
	repeat(p.Repairer.Step)
	wantPromised(t, p, blockstore.Spans{{First: 1, Last: 3}, {First: 5, Last: 10}})
	if wanted := p.Repairer.WantedParts(blocks[3].Header.Ref()); wanted != blockstore.Diff {
		t.Fatalf("parts %b are wanted", wanted)
	}
	disk.height = 0
	p.Offer(blocks[3])
	repeat(p.Repairer.Step)
	wantPromised(t, p, blockstore.Spans{{First: 1, Last: 10}})
}

// A power cut can lose a snapshot's highest chunk after its base has been saved.
func TestASavedBaseDoesNotVouchForTheBlocksBelowIt(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 5)
	p.History.SetBase(blocks.Tip().Ref(), false)
	if p.History.MayEndAt(blocks[2].Header) {
		t.Fatal("a snapshot may end at a block whose payload was never judged")
	}
}
