package stage_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/stagetest"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func TestWhatArrivesDuringACommitSharesTheNextAndIsNotSavedBefore(t *testing.T) {
	p := stagetest.New(t, stagetest.Config{})
	p.Stuck[machine.Save] = true
	for _, b := range stagetest.Grow(stagetest.Genesis, 5) {
		p.Offer(b)
	}
	if height := p.Saver.WholeHeight(); height != 0 {
		t.Fatalf("%d blocks are saved before any commit has returned", height)
	}
	p.Stuck[machine.Save] = false
	p.Pass(0)
	if p.Saver.WholeHeight() != 5 || p.Saver.Counters().Commits != 2 {
		t.Fatalf("%d blocks took %+v", p.Saver.WholeHeight(), p.Saver.Counters())
	}
}

func TestALoneHeaderWaitsForItsPayloadButNotForASecond(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 1)
	p.Headers.Offer(blocks.Tip())
	p.Pass(100 * time.Millisecond)
	if p.Saver.Headers().Height != 0 {
		t.Fatal("the header has had an fsync to itself at once")
	}
	p.Pass(900 * time.Millisecond)
	if p.Saver.Headers().Height != 1 {
		t.Fatal("the header is still not saved")
	}
}

func TestASlowDiskPausesDownloadsWithinTwoSeconds(t *testing.T) {
	p := stagetest.New(t, stagetest.Config{})
	p.Stuck[machine.Save] = true
	p.Offer(stagetest.Grow(stagetest.Genesis, 1)...)
	before := p.Saver.Busy()
	p.Pass(2 * time.Second)
	if before || !p.Saver.Busy() {
		t.Fatalf("busy at first: %v; later: %v", before, p.Saver.Busy())
	}
}

func TestACommitThatWasHurriedByAWaitingCallerIsNotSlowAtOnce(t *testing.T) {
	p := stagetest.New(t, stagetest.Config{})
	p.Stuck[machine.Save] = true
	p.Headers.Offer(stagetest.Grow(stagetest.Genesis, 1).Tip())
	p.Saver.HurryQueued()
	p.Loop.React()
	p.Pass(0)
	if !p.Saver.Committing() || p.Saver.Busy() {
		t.Fatalf("committing: %v; busy: %v", p.Saver.Committing(), p.Saver.Busy())
	}
}

func TestTheTimeThatABlockWaitedForAnEarlierCommitCountsAsUnsaved(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 2)
	p.Stuck[machine.Save] = true
	p.Offer(blocks[0])
	p.Offer(blocks[1])
	p.Pass(2 * time.Second)
	p.Stuck[machine.Save] = false
	p.Loop.Listen(stage.Listener{Saved: func(*chain.Header) { p.Stuck[machine.Save] = true }})
	p.Pass(0)
	if saved := p.Saver.Diffs().Height; saved != 1 || !p.Saver.Busy() {
		t.Fatalf("block %d is saved, and busy is %v", saved, p.Saver.Busy())
	}
}

func TestOneBlockInACommitDoesNotPauseDownloadsHoweverLittleTheMemory(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 2)
	p.Stuck[machine.Save] = true
	s := stage.NewSaver(p.Loop, p.Store, p.Tree, blockstore.Progress{}, 1)
	s.Put(nil, blockstore.Put{Header: blocks[0].Header, Parts: blockstore.Header})
	s.Commit(blockstore.Progress{}, func() {})
	before := s.Busy()
	s.Put(nil, blockstore.Put{Header: blocks[1].Header, Parts: blockstore.Header})
	if before || !s.Busy() {
		t.Fatalf("busy with a commit: %v; with more that waits for it: %v", before, s.Busy())
	}
}

type fullDisk struct{ storage.Store }

var errFull = errors.New("the disk is full")

func (fullDisk) Commit(*blockstore.Batch) error { return errFull }

func TestAFailedCommitSavesNothingAndStopsTheStages(t *testing.T) {
	p := stagetest.New(t, stagetest.Config{Store: func(s storage.Store) storage.Store { return fullDisk{s} }})
	p.Offer(stagetest.Grow(stagetest.Genesis, 1)...)
	if p.Saver.WholeHeight() != 0 || !errors.Is(p.Loop.Err(), errFull) {
		t.Fatalf("%d blocks are saved, and the error is %v", p.Saver.WholeHeight(), p.Loop.Err())
	}
}

func TestTheCursorsUnwindToTheForkAndComeBackWithTheirBranch(t *testing.T) {
	p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 8)
	want := func(height uint64) {
		t.Helper()
		if got := p.Saver.WholeHeight(); got != height {
			t.Fatalf("blocks are saved up to %d, not %d", got, height)
		}
	}
	p.Offer(blocks[:4]...)
	want(4)
	p.Headers.Offer(stagetest.Grow(blocks[0], 3, stagetest.Heavier).Headers()...)
	want(1)
	p.Headers.Offer(blocks[4:].Headers()...)
	want(4)
}

type compacting struct {
	storage.Store
	calls *int
}

func (c compacting) Compact(keep blockstore.Retention) error {
	*c.calls++
	return c.Store.Compact(keep)
}

type needsAll struct{}

func (needsAll) ReplayFloor() uint64 { return 0 }
func (needsAll) KeepsReserve() bool  { return false }

func TestMarksAloneGiveTheStoreItsUpkeep(t *testing.T) {
	calls := 0
	p := stagetest.New(t, stagetest.Config{Store: func(s storage.Store) storage.Store { return compacting{s, &calls} }})
	h := stagetest.Grow(stagetest.Genesis, 1).Tip()
	for range 10_000 {
		p.Saver.Put(nil, blockstore.Put{Header: h, Parts: blockstore.Final})
	}
	p.Offer()
	p.Saver.PruneWith(needsAll{})
	p.Saver.Compact()
	p.Pass(0)
	if calls == 0 {
		t.Fatal("the store was not compacted")
	}
}

func TestHeadersThatKeepASlowDiskAtWorkDoNotPauseDownloadsForGood(t *testing.T) {
	p, headers := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 2).Headers()
	p.Stuck[machine.Save] = true
	s := stage.NewSaver(p.Loop, p.Store, p.Tree, p.Saver.Durable(), 1<<20)
	s.Put(nil, blockstore.Put{Header: headers[0], Parts: blockstore.Header})
	s.Commit(p.Saver.Durable(), func() {
		p.Stuck[machine.Save] = true
		s.Commit(p.Saver.Durable(), func() {})
	})
	s.Put(nil, blockstore.Put{Header: headers[1], Parts: blockstore.Header})
	p.Pass(2 * time.Second)
	p.Stuck[machine.Save] = false
	p.Pass(0)
	if !s.Committing() || s.Busy() {
		t.Fatalf("as the second commit begins, committing is %v and busy is %v", s.Committing(), s.Busy())
	}
	if p.Pass(1100 * time.Millisecond); !s.Busy() {
		t.Fatal("it is not busy a second later")
	}
}

type refusingCommits struct {
	storage.Store
	err error
}

func (r refusingCommits) Commit(*blockstore.Batch) error { return r.err }

func TestACommitThatFailsDuringAStopIsReported(t *testing.T) {
	p, failure := stagetest.New(t, stagetest.Config{}), errors.New("the fsync failed")
	s := stage.NewSaver(p.Loop, refusingCommits{p.Store, failure}, p.Tree, p.Saver.Durable(), 1<<20)
	s.SaveProgress()
	s.Commit(p.Saver.Durable(), func() {})
	p.Loop.Stop()
	p.Pass(0)
	if err := s.Drain(p.Saver.Durable()); !errors.Is(err, failure) {
		t.Fatalf("the stop ends with %v", err)
	}
}

func TestOnlyFetchedHeadersKeepDownloadsPausedFromOneSlowCommitToTheNext(t *testing.T) {
	for _, fetched := range []bool{false, true} {
		p, blocks := stagetest.New(t, stagetest.Config{}), stagetest.Grow(stagetest.Genesis, 2000)
		p.Stuck[machine.Save] = true
		p.Offer(blocks[0])
		if fetched {
			p.Headers.Offer(blocks.Tip())
		}
		for _, h := range blocks.Headers() {
			p.Headers.Offer(h)
		}
		p.Saver.Hurry() // as a certificate does
		p.Pass(2 * time.Second)
		p.Stuck[machine.Save] = false
		p.Loop.Listen(stage.Listener{Saved: func(*chain.Header) { p.Stuck[machine.Save] = true }})
		if p.Pass(0); !p.Saver.Committing() || p.Saver.Busy() != fetched {
			t.Errorf("fetched: %v; committing: %v; busy: %v", fetched, p.Saver.Committing(), p.Saver.Busy())
		}
	}
}
