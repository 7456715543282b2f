package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/dev/devseq"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

const subscribeToChanges = `{"jsonrpc":"2.0","id":1,"method":"tessel_subscribe","params":{"topic":"changes"}}`

func forgetsForksAtOnce(c *node.Config) {
	seams.Of(c).Policies = func(cfg *core.Config, _ *p2p.Network) { cfg.Stages.ForkTime = time.Nanosecond }
}

func leastMemory(c *node.Config) { c.MemoryBytes = jsonrpc.LeastMemoryBytes }

// finalizeRival has a certificate force the node onto a branch, and goes on until the state would have forgotten the fork.
func (tr *tree) finalizeRival(rival []*signed) (tip *signed) {
	last := rival[len(rival)-1]
	tr.check(tr.node.ForceCertificate(tr.Context(), chain.SignCertificate(last.Header.Network, last.Header.Ref(), network.FinalityKey)))
	tip = give(tr.rig, rival...)
	for range 2 {
		tip = give(tr.rig, tr.sign(tip, 1, 1)...)
	}
	return tip
}

func TestSubscribersAreTakenBackExactlyAfterFinalityHasPassedTheFork(t *testing.T) {
	for name, forced := range map[string]bool{"and forced the reorg": true, "just after the reorg": false} {
		t.Run(name, func(t *testing.T) {
			tr, genesis := newTree(start(t))
			fork := give(tr.rig, tr.sign(genesis, 6, 1)...)
			lost := give(tr.rig, tr.sign(fork, 8, 100)...)
			var mirrors []*mirror
			for _, filter := range []api.Filter{{}, {Keys: keys("ba", "c"), Prefixes: keys("a")}} {
				late, err := tr.node.Changes(filter) // it reads nothing until all is over
				tr.check(err)
				mirrors = append(mirrors, tr.mirror(late, filter, lost), tr.mirror(tr.changes(filter), filter, lost))
			}
			rival := fork
			if !forced {
				rival = give(tr.rig, tr.sign(fork, 1, 1000)...)
			}
			tip := tr.finalizeRival(tr.sign(rival, 20, 1))
			for _, m := range mirrors {
				m.followTo(tip)
			}
			tr.expect(api.ErrPruned, "tessel_getState", params{"keys": keys("a"), "block": fork.Header.Height})
			if _, err := tr.Block(t.Context(), api.BlockID{Hash: new(lost.hash())}); err == nil {
				t.Error("a block that finality has ruled out is still served")
			}
		})
	}
}

// largeValues signs blocks that each write 15 new keys of 64 KB, or write them again, and lists the deletion of all.
func (tr *tree) largeValues(parent *signed, blocks int) (branch []*signed, deletions []chain.Write) {
	for i := range blocks {
		var writes []chain.Write
		for k := range 15 {
			key := []byte{byte(i), byte(k)}
			writes = append(writes, chain.Write{Key: key, Value: bytes.Repeat([]byte{byte(i), byte(k), byte(len(tr.blocks)), 0}, 16_000)})
			deletions = append(deletions, chain.Write{Key: key})
		}
		parent = tr.signWrites(parent, writes)
		branch = append(branch, parent)
	}
	return branch, deletions
}

// Some of the values are from the removed branch, and some from the fork.
func TestAnUndoLargerThanAnAddressesMemoryIsExactWhenACertificateForcesIt(t *testing.T) {
	testmark.Slow(t)
	tr, genesis := newTree(start(t, leastMemory))
	trunk, deletions := tr.largeValues(genesis, 8)
	again, _ := tr.largeValues(trunk[7], 2)
	lost := give(tr.rig, slices.Concat(trunk, again, []*signed{tr.signWrites(again[1], append(deletions, chain.Write{Key: []byte("new"), Value: []byte{1}}))})...)
	var mirrors []*mirror
	for _, filter := range []api.Filter{{}, {Keys: keys("new", "\x07\x03"), Prefixes: keys("\x01", "\x02", "\x05")}} {
		mirrors = append(mirrors, tr.mirror(tr.changes(filter), filter, lost))
	}
	tip := tr.finalizeRival(tr.sign(trunk[7], 1, 1))
	tr.followTogether(mirrors, tip)
}

func TestAnUndoOfMoreKeysThanAPlanCanHoldIsExact(t *testing.T) {
	testmark.Long(t)
	tr, genesis := newTree(start(t, leastMemory))
	var writes []chain.Write
	for i := range 90_000 {
		writes = append(writes, chain.Write{Key: []byte{byte(i), byte(i >> 8), byte(i >> 16)}, Value: []byte{1}})
	}
	tr.reorgUnder(1, give(tr.rig, tr.signWrites(genesis, writes)), tr.sign(genesis, 1, 100)[0])
}

// beginLargeUndo has a subscriber read the first byte of the undo of a block that deleted 12 MB.
func beginLargeUndo(tr *tree, genesis *signed) (trunk []*signed, message io.Reader) {
	trunk, deletions := tr.largeValues(genesis, 12)
	give(tr.rig, append(trunk, tr.signWrites(trunk[11], deletions))...)
	ws, _, err := websocket.Dial(tr.Context(), tr.node.RPCURL(), nil)
	tr.check(err)
	tr.Cleanup(func() { ws.CloseNow() })
	ws.SetReadLimit(-1)
	tr.check(ws.Write(tr.Context(), websocket.MessageText, []byte(subscribeToChanges)))
	_, _, err = ws.Read(tr.Context())
	tr.check(err)
	give(tr.rig, tr.sign(trunk[11], 1, 100)...)
	_, message, err = ws.Reader(tr.Context())
	tr.check(err)
	return trunk, message
}

func TestAnUndoThatHasBegunIsFinishedExactlyAfterADeeperReorg(t *testing.T) {
	tr, genesis := newTree(start(t))
	trunk, message := beginLargeUndo(tr, genesis)
	overwritten, _ := tr.largeValues(trunk[8], 1)
	tr.finalizeRival(overwritten)
	var notification struct {
		Params struct {
			Result api.ChangeEvent `json:"result"`
		} `json:"params"`
	}
	tr.check(json.UnmarshalRead(message, &notification))
	changes := notification.Params.Result.Changes
	if len(changes) != len(trunk[11].state) {
		t.Errorf("it has %d changes", len(changes))
	}
	for _, w := range changes {
		if w.Value == nil || !bytes.Equal(*w.Value, trunk[11].state[string(w.Key)]) {
			t.Fatalf("key %x has a wrong value", w.Key)
		}
	}
}

func TestASlowReaderOfAnUndoKeepsNothingFromBeingForgottenAndIsToldSo(t *testing.T) {
	tr, genesis := newTree(start(t, forgetsForksAtOnce))
	trunk, message := beginLargeUndo(tr, genesis)
	tr.finalizeRival(tr.sign(trunk[11], 2, 1))
	_, err := io.Copy(io.Discard, message)
	if closed, ok := errors.AsType[websocket.CloseError](err); !ok || closed.Code != websocket.StatusTryAgainLater {
		t.Errorf("the message ended with %v", err)
	}
}

// Package client reads no message of over 64 MiB.
func TestAFollowerRewindsOverAnUndoThatIsTooLargeForIt(t *testing.T) {
	testmark.Long(t)
	tr, genesis := newTree(start(t))
	trunk, deletions := tr.largeValues(genesis, 36)
	fork := give(tr.rig, trunk...)
	lost := give(tr.rig, tr.signWrites(fork, deletions))
	follower := &client.Follower{Nodes: []*client.Client{tr.Client}, Applied: []chain.Ref{fork.Header.Ref()}}
	defer follower.Close()
	m := tr.mirror(follower, api.Filter{}, fork)
	m.followTo(lost)
	m.followTo(give(tr.rig, tr.sign(fork, 1, 100)...))
	if m.seen[client.Rewind] != 1 {
		t.Errorf("it saw %v", m.seen)
	}
}

// They are more than the memory has room for, so most must wait while others are in the middle of a message.
func TestSubscribersWhoReadAreNotClosedInTheMiddleOfAnUndoForThoseWhoWait(t *testing.T) {
	testmark.Long(t)
	tr, genesis := newTree(start(t, leastMemory))
	trunk, _ := tr.largeValues(genesis, 2)
	again, _ := tr.largeValues(trunk[1], 2)
	tr.reorgUnder(32, give(tr.rig, slices.Concat(trunk, again)...), tr.sign(trunk[1], 1, 100)[0])
}

// One undo may take minutes, so those who have begun must not keep their memory to its end.
func TestSubscribersTakeTurnsAtThePiecesOfALargeUndo(t *testing.T) {
	testmark.Long(t)
	const subscribers = 16
	tr, genesis := newTree(start(t, leastMemory))
	trunk, deletions := tr.largeValues(genesis, 12)
	lost := give(tr.rig, append(trunk, tr.signWrites(trunk[11], deletions))...)
	var all sync.WaitGroup
	var begun atomic.Int32
	allBegun, allHaveBegun := context.WithCancel(testmark.Within(t, 20*time.Second))
	defer allHaveBegun()
	for range subscribers {
		ws := subscribeFrom(tr.rig, "127.0.0.1", lost.hash())
		ws.SetReadLimit(-1)
		_, _, err := ws.Read(t.Context())
		tr.check(err)
		all.Go(func() {
			_, message, err := ws.Reader(t.Context())
			if err == nil {
				if begun.Add(1) == subscribers {
					allHaveBegun()
				}
				// It goes on reading, but too slowly to end while another is paying for a turn that a busy machine has made long.
				for ; err == nil && allBegun.Err() == nil; time.Sleep(50 * time.Millisecond) {
					_, err = io.CopyN(io.Discard, message, 48<<10)
				}
			}
			count := begun.Load()
			if err == nil {
				_, err = io.Copy(io.Discard, message)
			}
			if err != nil || count < subscribers {
				t.Errorf("an undo ended with %v, and was read on when %d had begun", err, count)
			}
		})
	}
	give(tr.rig, tr.sign(trunk[11], 1, 100)...)
	all.Wait()
}

// Each must wait for the end of its neighbour's message.
func TestConnectionsWithSeveralSubscriptionsAreNotClosedInTheMiddleOfAnUndo(t *testing.T) {
	testmark.Long(t)
	const connections, subscriptions, events = 12, 3, 3
	tr, genesis := newTree(start(t, leastMemory))
	trunk, _ := tr.largeValues(genesis, 2)
	again, _ := tr.largeValues(trunk[1], 2)
	lost := give(tr.rig, slices.Concat(trunk, again)...)
	var all sync.WaitGroup
	for range connections {
		ws := subscribeFrom(tr.rig, "127.0.0.1", lost.hash())
		ws.SetReadLimit(-1)
		for i := range subscriptions {
			if i > 0 {
				tr.check(ws.Write(t.Context(), websocket.MessageText, []byte(subscribeToChanges)))
			}
			_, _, err := ws.Read(t.Context())
			tr.check(err)
		}
		all.Go(func() {
			for range subscriptions * events {
				if _, message, err := ws.Read(t.Context()); err != nil || !bytes.Contains(message[:100], []byte(`"result"`)) {
					t.Errorf("it got %.200s, %v", message, err)
					return
				}
			}
		})
	}
	give(tr.rig, tr.sign(trunk[1], 1, 100)...)
	all.Wait()
}

// Memory that is held in a wait for news gives way to whoever asks next, and its subscriber is closed.
func TestASubscriberHoldsNoMemoryWhileItsUndoPauses(t *testing.T) {
	testmark.Slow(t)
	for name, lose := range map[string]func(*tree, *signed, []chain.Write) []*signed{
		"between pieces": func(tr *tree, fork *signed, deletions []chain.Write) []*signed {
			return []*signed{tr.signWrites(fork, deletions)}
		},
		"between the steps of a plan": func(tr *tree, fork *signed, _ []chain.Write) []*signed {
			again, _ := tr.largeValues(fork, 6)
			return again
		},
	} {
		t.Run(name, func(t *testing.T) {
			tr, genesis := newTree(start(t))
			trunk, deletions := tr.largeValues(genesis, 8)
			lost := lose(tr, give(tr.rig, trunk...), deletions)
			ws := subscribeFrom(tr.rig, "127.0.0.1", give(tr.rig, lost...).hash())
			ws.SetReadLimit(-1)
			_, _, err := ws.Read(t.Context())
			tr.check(err)
			ahead := tr.sign(give(tr.rig, tr.sign(trunk[7], 1, 100)...), 20, 1)
			_, message, err := ws.Reader(t.Context())
			tr.check(err)
			tr.check(tr.node.ForceCertificate(t.Context(), chain.SignCertificate(network.Genesis.Network(), ahead[19].Header.Ref(), network.FinalityKey)))
			tr.await("a pause", func(s api.Status) bool { return s.State != api.Live })

			read := make(chan error, 1)
			go func() {
				_, err := io.Copy(io.Discard, message)
				for i := 1; i < len(lost) && err == nil; i++ {
					_, _, err = ws.Read(t.Context())
				}
				read <- err
			}()
			tr.await("its memory", func(api.Status) bool { return strings.Contains(usage(tr.rig), "held_bytes 0") })
			give(tr.rig, ahead...)
			tr.check(<-read)
		})
	}
}

// followFullReorg has subscribers to every key, who read at once, follow a reorg of full
// blocks on an idle node with the default settings.
func followFullReorg(t *testing.T, depth, subscribers int) {
	r := start(t)
	signer, err := devseq.Open(t.Context(), devseq.Config{Network: network, BlockBytes: chain.MaxPayloadBytes, FinalityLag: 900, FS: vfs.NewMem(), Dir: "state"}, r.signer)
	r.check(err)
	defer signer.Close()
	for range depth + 5 {
		r.check(signer.Step(t.Context()))
	}
	r.await("the tip", func(s api.Status) bool { return s.Head == signer.Head().Ref() && s.State == api.Live })
	var streams []changeStream
	for range subscribers {
		streams = append(streams, r.changes(api.Filter{}))
	}
	tip, err := signer.Reorg(t.Context(), uint64(depth))
	r.check(err)

	ctx := testmark.Within(t, 40*time.Second)
	var all sync.WaitGroup
	began := time.Now()
	for i, stream := range streams {
		all.Go(func() {
			for events := 0; ; events++ {
				event, err := stream.Next(ctx)
				if err != nil {
					t.Errorf("subscriber %d, after %d events and %s: %v", i, events, time.Since(began).Round(time.Second), err)
				}
				if err != nil || event.Hash == tip.Hash {
					return
				}
			}
		})
	}
	all.Wait()
}

func TestTwoSubscribersFollowAReorgOfTwentyFullBlocks(t *testing.T) {
	testmark.Long(t)
	followFullReorg(t, 20, 2)
}

// All of its undo would not fit in memory at once.
func TestASubscriberFollowsAReorgOfFortyFullBlocks(t *testing.T) {
	testmark.Long(t)
	followFullReorg(t, 40, 1)
}

// Events pause while the node leaves a branch that finality has ruled out, and by the
// time that it is live again it has discarded those blocks, and finality has passed the fork.
func TestAWaitingSubscriberGetsItsUndoWhenACertificateForcesTheReorg(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	fork := give(r, tr.sign(genesis, 3, 1)...)
	lost := give(r, tr.sign(fork, 5, 100)...)
	stream := r.changes(api.Filter{})
	first := make(chan error, 1)
	go func() {
		event, err := stream.Next(t.Context())
		if err == nil && (event.Type != api.Undo || event.Hash != lost.hash()) {
			t.Errorf("the first event is %+v", event)
		}
		first <- err
	}()

	rival := tr.sign(fork, 12, 1)
	r.check(r.node.ForceCertificate(t.Context(), chain.SignCertificate(network.Genesis.Network(), rival[9].Header.Ref(), network.FinalityKey)))
	for _, b := range rival {
		r.check(r.node.SubmitBlock(t.Context(), b.Block))
		time.Sleep(50 * time.Millisecond)
	}
	if err := <-first; err != nil {
		t.Error(err)
	}
}

// What the first reorg's undo was made from is still in the cache, with its fork.
func TestABlockThatIsUndoneAgainAfterPartOfItsBranchBecameFinalIsExact(t *testing.T) {
	tr, genesis := newTree(start(t))
	branch := tr.sign(genesis, 5, 1)
	m := tr.mirror(tr.changes(api.Filter{}), api.Filter{}, genesis)
	m.followTo(give(tr.rig, branch...))
	m.followTo(give(tr.rig, tr.sign(genesis, 1, 100)...))
	m.followTo(give(tr.rig, tr.sign(branch[4], 1, 200)...))
	tip := m.at
	m.followTo(give(tr.rig, tr.sign(genesis, 1, 300)...))
	finalize(tr.rig, branch[2])
	m.followTo(tip)
	m.followTo(give(tr.rig, tr.sign(branch[2], 1, 1000)...))
}

// repairedState has lost the history of every removed block, as one does that has been built again.
type repairedState struct{ storage.State }

func (repairedState) Overwritten(chain.Ref, [][]byte, int, statedb.Waiter) ([][]byte, uint64, error) {
	return nil, 0, statedb.ErrNotRetained
}

func TestAnUndoIsExactAlthoughTheStateHasLostTheHistoryOfItsBlock(t *testing.T) {
	testmark.Slow(t)
	tr, genesis := newTree(start(t, func(c *node.Config) {
		seams.Of(c).Policies = func(cfg *core.Config, _ *p2p.Network) { cfg.State = repairedState{cfg.State} }
	}))
	trunk, deletions := tr.largeValues(give(tr.rig, tr.sign(genesis, 6, 1)...), 6)
	again, _ := tr.largeValues(trunk[5], 2)
	again = append(again, tr.signWrites(again[1], deletions))
	lost := give(tr.rig, slices.Concat(trunk, again, tr.sign(again[2], 8, 1))...)
	var mirrors []*mirror
	for _, filter := range []api.Filter{{}, {Keys: keys("ba", "c"), Prefixes: keys("a", "\x01")}} {
		mirrors = append(mirrors, tr.mirror(tr.changes(filter), filter, lost))
	}
	tr.followTogether(mirrors, tr.finalizeRival(tr.sign(trunk[5], 1, 1)))
}

// countedReads counts how often diffs are read.
type countedReads struct {
	storage.Store
	diffs atomic.Int64
}

func (s *countedReads) Diff(block chain.Ref) (*chain.Diff, error) {
	s.diffs.Add(1)
	return s.Store.Diff(block)
}

// Together they are several times as large as all caches.
func TestTheUndosOfADeepReorgReadEachDiffOnce(t *testing.T) {
	testmark.Slow(t)
	const depth = 40
	counted := new(countedReads)
	tr, genesis := newTree(start(t, func(c *node.Config) {
		seams.Of(c).Policies = func(cfg *core.Config, _ *p2p.Network) { counted.Store, cfg.Store = cfg.Store, counted }
	}))
	lost := genesis
	for range depth {
		again, _ := tr.largeValues(lost, 1)
		lost = give(tr.rig, again...)
	}
	events, err := tr.node.Changes(api.Filter{})
	tr.check(err)
	tip := give(tr.rig, tr.sign(genesis, 1, 100)...)
	counted.diffs.Store(0)
	tr.mirror(events, api.Filter{}, lost).followTo(tip)
	if reads := counted.diffs.Load(); reads > depth+5 {
		t.Errorf("%d undos took %d reads of a diff", depth, reads)
	}
}
