package rpc_test

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
)

// scan reads to the end, and calls between after each page but the last.
func (r *rig) scan(q api.ScanQuery, between func()) (chain.Ref, map[string][]byte) {
	r.Helper()
	state := map[string][]byte{}
	for {
		page, err := r.ScanState(r.Context(), q)
		r.check(err)
		if q.Limit > 0 && len(page.Entries) > int(q.Limit) {
			r.Fatalf("a page has %d entries", len(page.Entries))
		}
		for _, e := range page.Entries {
			if state[string(e.Key)] != nil {
				r.Fatalf("key %x comes twice", e.Key)
			}
			state[string(e.Key)] = e.Value
		}
		if q.Cursor = page.Cursor; q.Cursor == nil {
			return page.Block(), state
		}
		between()
	}
}

func (r *rig) expectRoot(at chain.Ref, state map[string][]byte) {
	r.Helper()
	h, err := r.Header(r.Context(), api.AtHash(at.Hash))
	r.check(err)
	if h.Height != at.Height || proof.Root(state) != h.StateRoot {
		r.Fatalf("%d keys are not the state at block %s", len(state), at)
	}
}

func TestAScanHasEveryKeyOnceWhateverItsPages(t *testing.T) {
	r := start(t)
	r.step(12)
	var whole map[string][]byte
	for _, limit := range []uint64{0, 1, 2, 7, 1 << 60} {
		var at chain.Ref
		at, whole = r.scan(api.ScanQuery{Block: &api.Latest, Limit: limit}, func() {})
		if r.expectRoot(at, whole); at.Height != 12 || len(whole) < 20 {
			t.Fatalf("%d keys at block %s", len(whole), at)
		}
	}
	for key := range whole {
		prefix := []byte(key[:1])
		_, part := r.scan(api.ScanQuery{Block: &api.Latest, Prefix: prefix, Limit: 1}, func() {})
		for key, value := range whole {
			if key[0] != prefix[0] {
				value = nil
			}
			if !bytes.Equal(part[key], value) {
				t.Fatalf("under prefix %x, key %x has %x", prefix, key, part[key])
			}
		}
	}
}

func TestAScanOutlastsFinalityAndPruningAndItsHashResumesChanges(t *testing.T) {
	r := start(t, func(c *node.Config) { c.History = finalityLag + 1 })
	r.step(20)
	at, state := r.scan(api.ScanQuery{Limit: 8}, func() { r.step(3) })
	r.expectRoot(at, state)
	if _, err := r.State(t.Context(), api.Query{Block: api.AtHash(at.Hash), Keys: []chain.Bytes{{1}}}); at.Height != 20-finalityLag || !errors.Is(err, api.ErrPruned) {
		t.Fatalf("finality has not passed block %s: %v", at, err)
	}
	follower := &client.Follower{Nodes: []*client.Client{r.Client}, Applied: []chain.Ref{at}}
	defer follower.Close()
	for head := r.node.Status().Head; at != head; {
		event, err := follower.Next(t.Context())
		r.check(err)
		for _, w := range event.Changes {
			if delete(state, string(w.Key)); w.Value != nil {
				state[string(w.Key)] = *w.Value
			}
		}
		at = chain.Ref{Height: event.Height, Hash: event.Hash}
	}
	r.expectRoot(at, state)
}

func TestAScanIsRefusedRatherThanMixed(t *testing.T) {
	r := start(t)
	r.expect(api.ErrNotLive, "tessel_scanState", nil)
	r.step(8)
	page, err := r.ScanState(t.Context(), api.ScanQuery{Block: &api.Latest, Limit: 1})
	r.check(err)
	r.expect(api.ErrInvalidParams, "tessel_scanState", params{"cursor": "0x01"})
	r.expect(api.ErrInvalidParams, "tessel_scanState", params{"cursor": page.Cursor, "prefix": "0x01"})
	r.expect(api.ErrInvalidParams, "tessel_scanState", params{"cursor": page.Cursor, "block": 7})
	r.expect(api.ErrPruned, "tessel_scanState", params{"block": 1})
	r.expect(api.ErrUnknown, "tessel_scanState", params{"block": 9})
	r.check(r.Call(t.Context(), "dev_reorg", params{"depth": 2}, nil))
	r.step(1)
	r.expect(api.ErrPruned, "tessel_scanState", params{"cursor": page.Cursor})
}

// fillingDisk has as much free as it is told.
type fillingDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (d *fillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load(), TotalBytes: 1 << 40}, nil
}

func TestAScanDoesNotFillTheDisk(t *testing.T) {
	disk := &fillingDisk{FS: vfs.NewMem()}
	disk.free.Store(1 << 40)
	r := start(t, func(c *node.Config) { seams.Of(c).FS = disk })
	r.step(8)
	page, err := r.ScanState(t.Context(), api.ScanQuery{Limit: 1})
	r.check(err)
	r.step(1)
	disk.free.Store(900 << 20)
	r.expect(api.ErrPruned, "tessel_scanState", params{"cursor": page.Cursor})
	r.expectRoot(r.scan(api.ScanQuery{Limit: 8}, func() {}))
}

func TestAScanThatGoesOnKeepsHistoryNoLongerThanTheOperatorAllows(t *testing.T) {
	r := start(t, func(c *node.Config) { c.ScanTime = time.Nanosecond })
	r.step(8)
	page, err := r.ScanState(t.Context(), api.ScanQuery{Limit: 1})
	r.check(err)
	r.await("the scan to be ended", func(api.Status) bool {
		r.step(1)
		_, err := r.ScanState(t.Context(), api.ScanQuery{Cursor: page.Cursor})
		return errors.Is(err, api.ErrPruned)
	})
}

// expectPruned fails unless the node soon gives up a block, well before a hold would lapse.
func (r *rig) expectPruned(height uint64) {
	r.Helper()
	for range 200 {
		r.step(1)
		if _, err := r.Block(r.Context(), api.AtHeight(height)); errors.Is(err, api.ErrPruned) {
			return
		}
	}
	r.Errorf("block %d is still kept", height)
}

func TestARefusedScanKeepsNothing(t *testing.T) {
	r := start(t, func(c *node.Config) { c.History = finalityLag + 1 })
	r.expect(api.ErrNotLive, "tessel_scanState", nil)
	r.expectPruned(1)
}

func TestAScanWhoseCallerHasLeftDoesNotFillTheDisk(t *testing.T) {
	disk := &fillingDisk{FS: vfs.NewMem()}
	disk.free.Store(1 << 40)
	r := start(t, func(c *node.Config) { seams.Of(c).FS, c.History = disk, finalityLag+1 })
	r.step(8)
	page, err := r.ScanState(t.Context(), api.ScanQuery{Limit: 1})
	r.check(err)
	disk.free.Store(900 << 20)
	r.expectPruned(page.Height + 1)
}

func TestACursorWhoseBlockTheNodeHasForgottenSaysToBeginAgain(t *testing.T) {
	r := start(t)
	r.step(2)
	r.expect(api.ErrPruned, "tessel_scanState", params{"cursor": chain.Bytes(bytes.Repeat([]byte{1}, 64))})
}
