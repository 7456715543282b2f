package offline

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// withoutPayloads is the data of a node with its base at block 30, that has only the headers of blocks 11 to 20.
func withoutPayloads(t *testing.T, change func(*blockstore.Progress)) *Data {
	d, _, _ := synced(t)
	entries, err := d.store.Entries(11, 20)
	must(t, err)
	base, err := d.finalHeader(30)
	must(t, err)
	p := d.progress()
	p.Base, p.Gaps = base.Ref(), p.Gaps.With(11, 20)
	change(&p)
	var discards []chain.Ref
	var puts []blockstore.Put
	for _, e := range entries {
		discards = append(discards, e.Header.Ref())
		puts = append(puts, blockstore.Put{Header: e.Header, Parts: blockstore.Header | blockstore.Final})
	}
	must(t, d.store.Commit(&blockstore.Batch{Discards: discards}))
	must(t, d.store.Commit(&blockstore.Batch{Puts: puts, Progress: &p}))
	return d
}

func TestSkippedBlocksThatHaveYetToComeAreNotDamage(t *testing.T) {
	r, err := withoutPayloads(t, func(*blockstore.Progress) {}).Check(t.Context())
	if err != nil || !r.Sound() || r.Skipped != 10 {
		t.Fatalf("%+v: %v", r, err)
	}
}

func TestBlocksThatWereNotSkippedAreStillMissed(t *testing.T) {
	for name, change := range map[string]func(*blockstore.Progress){
		"the node does not know that it lacks them": func(p *blockstore.Progress) { p.Gaps = nil },
		"they are above the base":                   func(p *blockstore.Progress) { p.Base = chain.Ref{} },
	} {
		r, err := withoutPayloads(t, change).Check(t.Context())
		if err != nil || r.DamagedBlocks != 10 || r.Skipped != 0 {
			t.Errorf("%s: %+v: %v", name, r, err)
		}
	}
}

func withBlock25Spoilt(t *testing.T) *Data {
	d := reopened(t, withoutPayloads(t, func(*blockstore.Progress) {}), func() {})
	names, err := d.FS.List("blocks")
	must(t, err)
	for _, name := range names {
		data, _ := d.FS.(*vfs.MemFS).UnsafeGetFileDataBuffer("blocks/" + name)
		copy(data, bytes.ReplaceAll(data, []byte("value24."), []byte("spoilt..")))
	}
	return d
}

func TestDamageBelowTheBaseIsFoundBesideSkippedBlocksAndStillCountedAfterARepair(t *testing.T) {
	d := withBlock25Spoilt(t)
	r, err := d.Check(t.Context())
	if err != nil || r.Sound() || r.DamagedBlocks != 1 || !r.Heights.Has(25) || r.Skipped != 10 {
		t.Fatalf("%+v: %v", r, err)
	}
	must(t, d.Repair(t.Context(), r))
	if r, err = reopened(t, d, func() {}).Check(t.Context()); err != nil || r.DamagedBlocks+r.Skipped != 11 {
		t.Fatalf("after the repair, %+v: %v", r, err)
	}
}

func TestABlockBelowTheBaseStaysDamagedAfterTheLossHasBeenNoticed(t *testing.T) {
	for name, notice := range map[string]func(*testing.T, *Data){
		"by the node": func(t *testing.T, d *Data) {
			r, err := d.run(t.Context())
			must(t, err)
			if _, err := r.View().Block(stages.Selector{Height: new(uint64(25))}); err == nil {
				t.Fatal("the damaged block was read")
			}
			r.RepairFrom(30)
			must(t, errors.Join(r.settle(t.Context()), r.Close()))
		},
		"by a repair": func(t *testing.T, d *Data) {
			r, err := d.Check(t.Context())
			must(t, errors.Join(err, d.Repair(t.Context(), r)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := withBlock25Spoilt(t)
			p := d.progress()
			p.Checkpoint = p.Base
			must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
			notice(t, d)
			d = reopened(t, d, func() {})
			if !d.progress().Gaps.Has(25) {
				t.Fatal("the loss was not noticed")
			}
			if r, err := d.Check(t.Context()); err != nil || r.DamagedBlocks != 1 || !r.Heights.Has(25) || r.Skipped != 10 {
				t.Errorf("%+v: %v", r, err)
			}
			if first, _, err := d.Export(t.Context(), io.Discard, 0, 0); err == nil {
				t.Errorf("an export left out the sound blocks from 21 to %d", first-2)
			}
		})
	}
}
