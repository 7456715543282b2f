package rpc_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

// watchedHistory counts the undos that the state's history cannot give. With flaky it withholds some itself, also amid a page.
type watchedHistory struct {
	storage.State
	flaky   bool
	missing atomic.Int64
}

func (s *watchedHistory) Overwritten(block chain.Ref, keys [][]byte, maxBytes int, waiter statedb.Waiter) ([][]byte, uint64, error) {
	if s.flaky && rand.N(10) == 0 {
		return nil, 0, statedb.ErrNotRetained
	}
	values, fork, err := s.State.Overwritten(block, keys, maxBytes, waiter)
	if err != nil {
		s.missing.Add(1)
	}
	return values, fork, err
}

// signUneven signs blocks of one, hundreds or thousands of writes. Some delete what is absent, and some write what is there.
func (tr *tree) signUneven(parent *signed, blocks int) (branch []*signed) {
	for range blocks {
		shape := []struct{ writes, of, valueBytes int }{{1, 8, 9}, {14, 100, 64_000}, {300, 1000, 2000}, {4500, 6000, 9}}[tr.random.IntN(4)]
		var writes []chain.Write
		room := chain.MaxPayloadBytes * 9 / 10
		for _, k := range tr.random.Perm(shape.of)[:shape.writes] {
			w := chain.Write{Key: []byte{byte(k), byte(k >> 8)}}
			switch tr.random.IntN(8) {
			case 0:
			case 1:
				w.Value = parent.state[string(w.Key)]
			default:
				w.Value = bytes.Repeat([]byte{byte(tr.random.Uint32())}, shape.valueBytes-tr.random.IntN(9))
			}
			if w.EncodedBytes() <= room {
				writes, room = append(writes, w), room-w.EncodedBytes()
			}
		}
		parent = tr.signWrites(parent, writes)
		branch = append(branch, parent)
	}
	return branch
}

// dawdling pauses before some events, and so falls several reorgs behind.
type dawdling struct{ changeStream }

func (d dawdling) Next(ctx context.Context) (api.ChangeEvent, error) {
	if rand.N(5) == 0 {
		time.Sleep(rand.N(300 * time.Millisecond))
	}
	return d.changeStream.Next(ctx)
}

// The node has real files, so that reads lend their workers.
func TestSubscribersAreExactWhileReorgsAndFinalityOvertakeThem(t *testing.T) {
	testmark.Long(t)
	for name, history := range map[string]*watchedHistory{"from the history": {}, "with parts of it lost": {flaky: true}} {
		t.Run(name, func(t *testing.T) {
			tr, genesis := newTree(start(t, leastMemory, func(c *node.Config) {
				c.DataDir, seams.Of(c).FS = t.TempDir(), vfs.Default
				seams.Of(c).Policies = func(cfg *core.Config, _ *p2p.Network) { history.State, cfg.State = cfg.State, history }
			}))

			final := give(tr.rig, tr.signUneven(genesis, 8)...)
			tip, left := final, []*signed{final}
			var moves [][]*signed
			var certified []*signed
			for range 20 {
				from := tr.ancestor(tip, tr.random.IntN(1+int(tip.Header.Height-final.Header.Height)))
				if old := left[tr.random.IntN(len(left))]; tr.random.IntN(3) == 0 && tr.descends(old, final) {
					from = old
				}
				branch := tr.signUneven(from, tr.random.IntN(7))
				branch = append(branch, tr.sign(slices.Concat([]*signed{from}, branch)[len(branch)], 1, tip.Header.Weight-from.Header.Weight+1)...)
				left, tip = append(left, tip), branch[len(branch)-1]
				if tr.random.IntN(4) == 0 {
					final = tr.ancestor(tip, tr.random.IntN(1+int(tip.Header.Height-final.Header.Height)))
				}
				moves, certified = append(moves, branch), append(certified, final)
			}

			var mirrors []*mirror
			var reading sync.WaitGroup
			for _, filter := range []api.Filter{{}, {Keys: keys("\x01\x00", "\x09\x00", "a")}, {Prefixes: keys("\x02", "\x03", "\x40")}} {
				embedded, err := tr.node.Changes(filter)
				tr.check(err)
				for _, stream := range []changeStream{tr.changes(filter), dawdling{tr.changes(filter)}, dawdling{embedded}} {
					heard := new(recording)
					mirrors = append(mirrors, tr.mirror(heard, filter, left[0]))
					reading.Go(func() { heard.record(t.Context(), stream, tip.hash()) })
				}
			}
			for i, branch := range moves {
				give(tr.rig, branch...)
				finalize(tr.rig, certified[i])
			}
			reading.Wait()
			undos := 0
			for _, m := range mirrors {
				m.followTo(tip)
				undos += m.seen[api.Undo]
			}
			if undos == 0 || history.missing.Load() > 0 {
				t.Errorf("there were %d undos, and the history failed %d times", undos, history.missing.Load())
			}
		})
	}
}

func (tr *tree) descends(b, from *signed) bool {
	return b.Header.Height >= from.Header.Height && tr.ancestor(b, int(b.Header.Height-from.Header.Height)) == from
}
