package rpc_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

func TestABlockThatASubscriberCallsFinalIsNotUndoneByANodeWithoutTheCertificate(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	trunk := tr.sign(genesis, 4, 1)
	tip, final := give(r, trunk...), trunk[2]
	remote, err := r.ResumeChanges(t.Context(), api.Filter{}, final.Header.Ref(), tip.hash())
	r.check(err)
	defer remote.Close()
	embedded, err := r.node.ResumeChanges(api.Filter{}, final.Header.Ref(), tip.hash())
	r.check(err)

	give(r, tr.sign(trunk[1], 1, 100)...)
	soon, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if event, err := embedded.Next(soon); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("while the node was on a rival of the final block, it sent %+v, %v", event, err)
	}

	back := give(r, tr.sign(tip, 1, 200)...)
	for _, events := range []changeStream{remote, embedded} {
		event, err := events.Next(t.Context())
		if err != nil || event.Type != api.Apply || event.Hash != back.hash() || event.Finalized != final.Header.Ref() {
			t.Errorf("once the node was back, it sent %+v, %v", event, err)
		}
	}
}

// Another node may have told it that any of its blocks is final.
func TestASubscriberThatNamesNoFinalBlockIsSentUndoOnlyForBlocksSinceItResumed(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	trunk := tr.sign(genesis, 4, 1)
	tip := give(r, trunk...)
	events := r.changes(api.Filter{}, trunk[2].hash(), trunk[1].hash(), trunk[0].hash())
	m := tr.mirror(events, api.Filter{}, trunk[2])
	m.followTo(tip)
	m.followTo(give(r, tr.sign(trunk[2], 1, 10)...))

	rival := give(r, tr.sign(trunk[1], 1, 100)...)
	m.followTo(trunk[2])
	if event, err := events.Next(t.Context()); !errors.Is(err, api.ErrPruned) || !strings.Contains(err.Error(), "finalized") {
		t.Fatalf("it got %+v, %v", event, err)
	}
	tr.mirror(r.changes(api.Filter{}, trunk[2].hash(), trunk[1].hash()), api.Filter{}, trunk[1]).followTo(rival)
}

func TestAReorgAboveTheSubscribersFinalBlockIsUndoneAsUsual(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	trunk := tr.sign(genesis, 4, 1)
	tip := give(r, trunk...)
	events, err := r.node.ResumeChanges(api.Filter{}, trunk[1].Header.Ref(), tip.hash())
	r.check(err)
	tr.mirror(events, api.Filter{}, tip).followTo(give(r, tr.sign(trunk[1], 1, 100)...))
}

func TestASubscriptionNeverResumesBelowItsFinalBlockNorOnARivalOfIt(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	trunk := tr.sign(genesis, 4, 1)
	give(r, trunk...)
	for name, c := range map[string]struct{ final, after *signed }{
		"a rival":            {tr.sign(trunk[1], 1, 5)[0], trunk[1]},
		"above the head":     {tr.sign(trunk[3], 1, 1)[0], trunk[3]},
		"above all of after": {trunk[2], trunk[1]},
	} {
		if _, err := r.ResumeChanges(t.Context(), api.Filter{}, c.final.Header.Ref(), c.after.hash()); !errors.Is(err, api.ErrPruned) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASubscriberIsToldIfTheNodesFinalityRulesOutItsOwn(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	trunk := tr.sign(genesis, 2, 1)
	tip := give(r, trunk...)
	events, err := r.node.ResumeChanges(api.Filter{}, tip.Header.Ref())
	r.check(err)
	finalize(r, give(r, tr.sign(trunk[0], 1, 100)...))
	if event, err := events.Next(t.Context()); !errors.Is(err, api.ErrPruned) || !strings.Contains(err.Error(), "rules it out") {
		t.Errorf("it got %+v, %v", event, err)
	}
}

func TestAFollowerTellsEachNodeWhichBlockIsFinal(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	trunk := tr.sign(genesis, 3, 1)
	tip := give(r, trunk...)
	follower := &client.Follower{Nodes: []*client.Client{r.Client}, Applied: []chain.Ref{trunk[1].Header.Ref()}, Silence: time.Minute}
	follower.Retrying = func(err error) { t.Error(err) }
	defer follower.Close()
	m := tr.mirror(follower, api.Filter{}, trunk[1])
	m.followTo(tip)
	give(r, tr.sign(trunk[0], 1, 100)...)
	time.Sleep(100 * time.Millisecond) // in which the node could send an undo
	m.followTo(give(r, tr.sign(tip, 1, 200)...))
	if m.seen[api.Undo]+m.seen[client.Rewind] > 0 {
		t.Errorf("it followed the node away from its final block: %v", m.seen)
	}
}

// countingStore counts the searches for single hashes, each of which may go through the whole index.
type countingStore struct {
	storage.Store
	searches atomic.Int64
}

func (s *countingStore) Find(hash chain.Hash, yield func() error) (uint64, error) {
	s.searches.Add(1)
	return s.Store.Find(hash, yield)
}

func TestResumingDoesNotSearchAllOfHistoryForEachUnknownHash(t *testing.T) {
	store := new(countingStore)
	r := start(t, func(c *node.Config) {
		seams.Of(c).Policies = func(cfg *core.Config, _ *p2p.Network) { store.Store, cfg.Store = cfg.Store, store }
	})
	tr, genesis := newTree(r)
	trunk := tr.sign(genesis, 8, 1)
	tip := give(r, trunk...)
	finalize(r, trunk[5])
	var after []chain.Hash
	for i := range 900 {
		after = append(after, chain.Hash{byte(i), byte(i >> 8), 1})
	}
	// The first in the list counts, though the last is higher.
	events := r.changes(api.Filter{}, append(after, trunk[2].hash(), trunk[6].hash())...)
	tr.mirror(events, api.Filter{}, trunk[2]).followTo(tip)
	if searches := store.searches.Load(); searches > 1 {
		t.Errorf("it made %d searches", searches)
	}
}

// Each block writes most of the same large values anew, so that a plan for the undo covers
// only a part of the branch, and takes some values from the rest and some from the fork.
func TestSubscribersShortOfMemoryAreTakenBackExactlyAlongALargeBranch(t *testing.T) {
	testmark.Slow(t)
	r := start(t, func(c *node.Config) { c.MemoryBytes = 256 << 20 })
	tr, tip := newTree(r)
	var trunk []*signed
	for i := range 16 {
		var writes []chain.Write
		for _, k := range tr.random.Perm(24)[:15] {
			w := chain.Write{Key: []byte{byte(k)}}
			if (i+k)%7 > 0 {
				w.Value = bytes.Repeat([]byte{byte(i), byte(k)}, 32_000)
			}
			writes = append(writes, w)
		}
		tip = tr.signWrites(tip, writes)
		trunk = append(trunk, tip)
	}
	give(r, trunk...)
	tr.reorgUnder(3, tip, tr.sign(trunk[1], 1, 100)[0])
}

func (tr *tree) signWrites(parent *signed, writes []chain.Write) *signed {
	state := maps.Clone(parent.state)
	for _, w := range writes {
		delete(state, string(w.Key))
		if w.Value != nil {
			state[string(w.Key)] = w.Value
		}
	}
	diff := chain.NewDiff(writes)
	sealed := tr.seal(seal.Draft{Parent: parent.Header, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(state)})
	block := &signed{sealed.Block, state}
	tr.blocks[block.hash()] = block
	return block
}

// reorgUnder has subscribers to every key follow the node from its tip to a rival.
func (tr *tree) reorgUnder(subscribers int, tip, rival *signed) {
	var mirrors []*mirror
	for range subscribers {
		mirrors = append(mirrors, tr.mirror(tr.changes(api.Filter{}), api.Filter{}, tip))
	}
	tr.followTogether(mirrors, give(tr.rig, rival))
}

func (tr *tree) followTogether(mirrors []*mirror, rival *signed) {
	// All must read at once, and a mirror may fail only on the test's goroutine.
	var reading sync.WaitGroup
	for _, m := range mirrors {
		stream, heard := m.events, new(recording)
		m.events = heard
		reading.Go(func() { heard.record(tr.Context(), stream, rival.hash()) })
	}
	reading.Wait()
	for _, m := range mirrors {
		m.followTo(rival)
	}
}

// recording plays back a stream's events, and then the error that ended it.
type recording struct {
	events []api.ChangeEvent
	err    error
}

func (r *recording) record(ctx context.Context, from changeStream, last chain.Hash) {
	for {
		var event api.ChangeEvent
		event, r.err = from.Next(ctx)
		if r.err != nil {
			return
		}
		r.events = append(r.events, event)
		if event.Hash == last {
			return
		}
	}
}

func (r *recording) Next(context.Context) (event api.ChangeEvent, _ error) {
	if len(r.events) == 0 {
		return event, cmp.Or(r.err, io.EOF)
	}
	event, r.events = r.events[0], r.events[1:]
	return event, nil
}

// Small diffs hide large values, so a plan finds out only at the fork that it does not fit, and must try again.
func TestSubscribersShortOfMemoryAreTakenBackAlongABranchThatDeletedLargeValues(t *testing.T) {
	testmark.Slow(t)
	r := start(t, func(c *node.Config) { c.MemoryBytes = 256 << 20 })
	tr, tip := newTree(r)
	const blocks, keysPerBlock = 14, 15
	var trunk []*signed
	for i := range 2 * blocks {
		var writes []chain.Write
		for k := range keysPerBlock {
			w := chain.Write{Key: []byte{byte(i % blocks), byte(k)}}
			if i < blocks {
				w.Value = bytes.Repeat(w.Key, 32_000)
			}
			writes = append(writes, w)
		}
		tip = tr.signWrites(tip, writes)
		trunk = append(trunk, tip)
	}
	give(r, trunk...)
	tr.reorgUnder(2, tip, tr.sign(trunk[blocks-1], 1, 100)[0])
}

// A block of a few kilobytes can delete any number of large values, and its undo is one event.
func TestASubscriberIsTakenBackOverOneBlockThatDeletedManyLargeValues(t *testing.T) {
	testmark.Slow(t)
	r := start(t)
	tr, tip := newTree(r)
	var trunk []*signed
	var deletions []chain.Write
	for i := range 16 {
		var writes []chain.Write
		for k := range 15 {
			key := []byte{byte(i), byte(k)}
			writes = append(writes, chain.Write{Key: key, Value: bytes.Repeat(key, 32_000)})
			deletions = append(deletions, chain.Write{Key: key})
		}
		tip = tr.signWrites(tip, writes)
		trunk = append(trunk, tip)
	}
	removed := give(r, append(trunk, tr.signWrites(tip, deletions))...)
	tr.reorgUnder(1, removed, tr.sign(tip, 1, 100)[0])
}

// Behind a balancer, the node that has the blocks may be away while others answer.
func TestAFollowerWaitsForANodeThatIsOnlyBehind(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	trunk := tr.sign(genesis, 4, 1)
	give(r, trunk[0])
	follower := &client.Follower{Nodes: []*client.Client{r.Client}, Applied: []chain.Ref{trunk[2].Header.Ref()}, Silence: 100 * time.Millisecond}
	defer follower.Close()
	refusals := 0
	follower.Retrying = func(err error) {
		if errors.Is(err, api.ErrPruned) {
			refusals++
		}
		if refusals == 7 { // the pauses so far add up to several times Silence
			give(r, trunk[1:]...)
		}
	}
	if event, err := follower.Next(t.Context()); err != nil || event.Hash != trunk[3].Header.Hash() {
		t.Errorf("after %d refusals it got %+v, %v", refusals, event, err)
	}
}

func TestANodeOnARivalOfASubscribersFinalBlockIsBehindUntilThatRivalIsFinal(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	trunk := tr.sign(genesis, 4, 1)
	give(r, trunk...)
	final := tr.sign(trunk[1], 1, 5)[0]
	for _, behind := range []bool{true, false} {
		_, err := r.ResumeChanges(t.Context(), api.Filter{}, final.Header.Ref(), final.hash())
		if refusal, ok := errors.AsType[*api.Error](err); !ok || !refusal.Is(api.ErrPruned) || refusal.Data.Behind != behind {
			t.Errorf("it got %#v, but behind should be %v", refusal, behind)
		}
		finalize(r, trunk[2])
	}
}

func TestAFollowerDoesNotGoBackToAStaleNodesBranch(t *testing.T) {
	r := start(t, func(c *node.Config) { c.MaxHeadAge = 50 * time.Millisecond })
	tr, genesis := newTree(r)
	fork := tr.sign(genesis, 1, 1)[0]
	give(r, append([]*signed{fork}, tr.sign(fork, 2, 1)...)...)
	winner := tr.sign(fork, 2, 10)
	r.await("a stale head", func(s api.Status) bool { return s.Stale })
	follower := &client.Follower{Nodes: []*client.Client{r.Client}, Applied: []chain.Ref{fork.Header.Ref(), winner[0].Header.Ref()}, Silence: time.Minute}
	defer follower.Close()
	catchUp := sync.OnceFunc(func() { give(r, winner...) })
	follower.Retrying = func(error) { catchUp() }
	if event, err := follower.Next(t.Context()); err != nil || event.Hash != winner[1].hash() {
		t.Errorf("it got %+v, %v", event, err)
	}
}
