package stages_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestBlocksThatAStateHasPassedAndAnOlderStoreLacksAreAGap(t *testing.T) {
	testmark.Slow(t)
	w := newWorld()
	tip := w.grow(w.genesis, 400)
	from := source(t, w, tip)
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.push(tip.at(5).after(0)...)
	n.firstBlock = 1000
	n.announce(tip)
	n.certify(tip.at(390))
	older := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.firstBlock = 0
	n.sync(from, tip, time.Minute)
	n.push(w.grow(tip, 1))
	n.stop()
	err := n.fs.RemoveAll("blocks")
	if _, copyErr := vfs.Clone(older, n.fs, "blocks", "blocks"); errors.Join(err, copyErr) != nil {
		t.Fatal(err, copyErr)
	}
	n.damaged, n.firstBlock = true, 391
	n.mustBoot()
	n.announce(tip)
	n.wantHead(tip)
	if _, blocks := n.Held(); (blocks[0].First <= 20 && blocks[0].Last >= 20) || !n.Status().Gaps.Has(20) {
		t.Errorf("it offers blocks %v, and its gaps are %v", blocks, n.Status().Gaps)
	}
	n.firstBlock = 0
	n.sync(from, tip, 2*time.Minute)
	n.wantBlocks(tip, 1, 400)
	if gaps := n.Status().Gaps; len(gaps) > 0 {
		t.Fatal(gaps)
	}
}

func TestANodeThatLosesItsBlocksFetchesItsCheckpointsHeaderAndAllAboveItsBase(t *testing.T) {
	n, from, tip := checkpointedAt20(t)
	base := n.Status().Base.Height
	n.stop()
	if err := n.fs.RemoveAll("blocks"); err != nil {
		t.Fatal(err)
	}
	n.damaged, n.firstHeader = true, 20
	n.mustBoot()
	n.sync(from, tip, 2*time.Minute)
	n.wantHead(tip)
	n.wantMode(stages.Live)
	if entries, err := n.store.Entries(20, 20); len(entries) != 1 {
		t.Errorf("the checkpoint's header is not saved: %v", err)
	}
	n.wantBlocks(tip, base+1, 60)
}

func TestWhicheverOlderStoreAStateIsGivenTheNodeEndsWithAllThatItOffers(t *testing.T) {
	t.Parallel()
	w := newWorld()
	w.ballast = 1
	tip := w.grow(w.genesis, 240)
	from := source(t, w, tip)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := seeded(seed)
			anyCheckpoint := func() chain.Ref {
				if r.IntN(2) == 0 {
					return chain.Ref{}
				}
				return tip.at(1 + r.Uint64N(100)).ref()
			}
			n := newNode(t, w, vfs.NewCrashableMem(), stages.Config{WindowHeaders: 12 << r.IntN(6), Checkpoint: anyCheckpoint(), AllowStaleStart: true})
			n.mustBoot()
			n.OfferCertificate(tip.at(100 + r.Uint64N(50)).certificate())
			n.OfferHeaders(tip.at(200).Header)
			for range r.IntN(4) * r.IntN(100) {
				if r.IntN(10) == 0 {
					n.serveChunk(from)
				}
				n.serveSome()
				for range r.IntN(8) {
					n.step()
				}
			}
			older := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
			if r.IntN(2) == 0 {
				n.certify(tip.at(190))
			}
			n.sync(from, tip.at(200), time.Minute)
			n.stop()
			err := n.fs.RemoveAll("blocks")
			if r.IntN(4) > 0 {
				if _, copyErr := vfs.Clone(older, n.fs, "blocks", "blocks"); errors.Join(err, copyErr) != nil {
					t.Fatal(err, copyErr)
				}
			}
			n.damaged = true
			if r.IntN(3) == 0 {
				n.config.Checkpoint = anyCheckpoint()
			}
			n.mustBoot()
			for range r.IntN(3) {
				for range r.IntN(30) {
					n.serveSome()
					n.step()
				}
				n.cutPower()
			}
			n.certify(tip.at(235))
			n.sync(from, tip, 5*time.Minute)
			n.wantHead(tip)
			n.wantMode(stages.Live)
			headers, blocks := n.Held()
			if len(n.Status().Gaps) > 0 {
				t.Fatal(n.Status().Gaps)
			}
			for h := max(headers.First, 1); h <= 235; h++ {
				if e, _ := n.store.Entries(h, h); len(e) == 0 {
					t.Fatalf("no header %d %+v", h, n.store.Progress())
				}
			}
			for _, s := range blocks {
				n.wantBlocks(tip, s.First, s.Last)
			}
		})
	}
}
