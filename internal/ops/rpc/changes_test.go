package rpc_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// tree is blocks that a test signs, with the whole state after each.
type tree struct {
	*rig
	random *rand.Rand
	blocks map[chain.Hash]*signed
}

type signed struct {
	*chain.Block
	state map[string][]byte
}

func (b *signed) hash() chain.Hash { return b.Header.Hash() }

func newTree(r *rig) (*tree, *signed) {
	genesis := &signed{network.Genesis.Block(), map[string][]byte{}}
	return &tree{r, rand.New(rand.NewPCG(1, 2)), map[chain.Hash]*signed{genesis.hash(): genesis}}, genesis
}

// proving is the same tree, whose new blocks carry another node's challenge.
func (tr *tree) proving(r *rig) *tree { return &tree{r, tr.random, tr.blocks} }

// fewKeys makes blocks overwrite, delete and restore each other's keys all the time.
var fewKeys = strings.Fields("a aa ab abc b ba bb c ca d")

// sign makes so many blocks, the last of which adds a weight.
func (tr *tree) sign(parent *signed, blocks int, weight uint64) (branch []*signed) {
	for i := range blocks {
		state := maps.Clone(parent.state)
		var writes []chain.Write
		for _, k := range tr.random.Perm(len(fewKeys))[:tr.random.IntN(5)] {
			w := chain.Write{Key: []byte(fewKeys[k])}
			delete(state, fewKeys[k])
			if tr.random.IntN(3) > 0 {
				w.Value = []byte{byte(tr.random.Uint32()), byte(tr.random.Uint32())}
				state[fewKeys[k]] = w.Value
			}
			writes = append(writes, w)
		}
		diff := chain.NewDiff(writes)
		draft := seal.Draft{Parent: parent.Header, Body: chain.NewBody([][]byte{{byte(len(tr.blocks))}}, diff), Diff: diff, StateRoot: proof.Root(state)}
		if i == blocks-1 {
			draft.AddWeight = weight
		}
		sealed := tr.seal(draft)
		parent = &signed{&chain.Block{Header: sealed.Header, Body: draft.Body, Diff: diff}, state}
		tr.blocks[parent.hash()] = parent
		branch = append(branch, parent)
	}
	return branch
}

// give hands a node a branch, and waits until that is its chain.
func give(r *rig, branch ...*signed) *signed {
	r.Helper()
	for _, b := range branch {
		r.check(r.node.SubmitBlock(r.Context(), b.Block))
	}
	tip := branch[len(branch)-1]
	r.await("the branch", func(s api.Status) bool { return s.Head == tip.Header.Ref() && s.State == api.Live })
	return tip
}

// finalize makes a block final, on whichever branch.
func finalize(r *rig, b *signed) {
	r.Helper()
	r.check(r.node.ForceCertificate(r.Context(), chain.SignCertificate(b.Header.Network, b.Header.Ref(), network.FinalityKey)))
	r.await("finality", func(s api.Status) bool { return s.Finalized == b.Header.Ref() })
}

func (tr *tree) ancestor(b *signed, back int) *signed {
	for range back {
		b = tr.blocks[b.Header.Parent]
	}
	return b
}

type changeStream interface {
	Next(context.Context) (api.ChangeEvent, error)
}

// mirror applies events, and checks after each that it has the state that was signed.
type mirror struct {
	*tree
	events changeStream
	filter api.Filter
	at     *signed
	values map[string][]byte
	seen   map[api.ChangeType]int
}

func (tr *tree) mirror(events changeStream, filter api.Filter, at *signed) *mirror {
	m := &mirror{tree: tr, events: events, filter: filter, at: at, seen: map[api.ChangeType]int{}}
	m.values = m.selected(at)
	return m
}

func (m *mirror) selected(b *signed) map[string][]byte {
	values := maps.Clone(b.state)
	maps.DeleteFunc(values, func(key string, _ []byte) bool {
		named := slices.ContainsFunc(m.filter.Keys, func(k chain.Bytes) bool { return string(k) == key })
		prefixed := slices.ContainsFunc(m.filter.Prefixes, func(p chain.Bytes) bool { return strings.HasPrefix(key, string(p)) })
		return !named && !prefixed && len(m.filter.Keys)+len(m.filter.Prefixes) > 0
	})
	return values
}

func (m *mirror) followTo(tip *signed) {
	m.Helper()
	ctx, cancel := context.WithTimeout(m.Context(), time.Minute)
	defer cancel()
	for m.at != tip {
		event, err := m.events.Next(ctx)
		m.check(err)
		m.seen[event.Type]++
		m.take(event)
		if want := m.selected(m.at); !maps.EqualFunc(m.values, want, bytes.Equal) {
			m.Fatalf("after %+v it has %x, not %x", event, m.values, want)
		}
		final := m.blocks[event.Finalized.Hash].Header
		if final.Height > m.at.Header.Height || m.ancestor(m.at, int(m.at.Header.Height-final.Height)).Header != final {
			m.Fatalf("%+v names a final block that the subscriber does not have", event)
		}
	}
}

func (m *mirror) take(event api.ChangeEvent) {
	m.Helper()
	switch {
	case event.Type == api.Apply && event.Parent == m.at.hash():
		m.at = m.blocks[event.Hash]
	case event.Type == api.Undo && event.Hash == m.at.hash():
		m.at = m.blocks[event.Parent]
	case event.Type == client.Rewind:
		m.at = m.blocks[event.Hash]
		m.values = m.selected(m.at)
	default:
		m.Fatalf("%+v does not follow block %s", event, m.at.Header.Ref())
	}
	for _, w := range event.Changes {
		delete(m.values, string(w.Key))
		if w.Value != nil {
			m.values[string(w.Key)] = *w.Value
		}
	}
}

func (r *rig) changes(filter api.Filter, after ...chain.Hash) changeStream {
	r.Helper()
	events, err := r.Changes(r.Context(), filter, after...)
	r.check(err)
	r.Cleanup(events.Close)
	return events
}

func TestEverySubscriberHasTheSignedStateAfterEachApplyAndUndo(t *testing.T) {
	r := start(t)
	tr, tip := newTree(r)
	var mirrors []*mirror
	for _, filter := range []api.Filter{
		{},
		{Keys: keys("ab", "d", "ab", "never")},
		{Prefixes: keys("ab", "a", "c")},
		{Keys: keys("ba", "c"), Prefixes: keys("b")},
	} {
		embedded, err := r.node.Changes(filter)
		r.check(err)
		mirrors = append(mirrors, tr.mirror(r.changes(filter), filter, tip), tr.mirror(embedded, filter, tip))
	}
	tip = give(r, tr.sign(tip, 6, 1)...)
	for round := range 30 {
		// To a shorter, an equal or a longer branch; at depth 0 it only extends.
		depth := tr.random.IntN(min(5, int(tip.Header.Height)))
		fork := tr.ancestor(tip, depth)
		tip = give(r, tr.sign(fork, 1+tr.random.IntN(5), tip.Header.Weight-fork.Header.Weight+1)...)
		for i, m := range mirrors {
			if (round+i)%3 > 0 { // the rest fall several reorgs behind
				m.followTo(tip)
			}
		}
	}
	for _, m := range mirrors {
		m.followTo(tip)
		if m.seen[api.Undo] < 10 {
			t.Errorf("filter %v saw only %v", m.filter, m.seen)
		}
	}
}

func TestASubscriberWhoseForkFinalityHasPassedIsToldSoAndCanResume(t *testing.T) {
	r := start(t, forgetsForksAtOnce)
	tr, genesis := newTree(r)
	fork := give(r, tr.sign(genesis, 3, 1)...)
	lost := give(r, tr.sign(fork, 3, 100)...)
	events, err := r.node.Changes(api.Filter{})
	r.check(err)
	rival := tr.sign(fork, 2, 1)
	for _, b := range rival {
		r.check(r.node.SubmitBlock(t.Context(), b.Block))
	}
	finalize(r, rival[1])
	tip := give(r, tr.sign(give(r, tr.sign(rival[1], 1, 1)...), 1, 1)...) // by which the state has forgotten the fork
	for b := lost; b.Diff.Len() == 0; b = tr.ancestor(b, 1) {             // the undo of an empty block needs nothing that is forgotten
		tr.mirror(events, api.Filter{}, b).followTo(tr.ancestor(b, 1))
	}
	if event, err := events.Next(t.Context()); !errors.Is(err, api.ErrPruned) {
		t.Fatalf("it got %+v, %v", event, err)
	}
	tr.mirror(r.changes(api.Filter{}, lost.hash(), fork.hash()), api.Filter{}, fork).followTo(tip)
}

func TestASubscriptionResumesAfterTheFirstBlockThatIsCanonicalAndRetained(t *testing.T) {
	r := start(t, func(c *node.Config) {
		c.History = 10
		// One node in 256 would keep the first blocks, as its slice of old history.
		seams.Of(c).Policies = func(cfg *core.Config, _ *p2p.Network) { cfg.Stages.Slice.Index = 1 }
	})
	tr, genesis := newTree(r)
	trunk := tr.sign(genesis, 30, 1)
	lost := give(r, slices.Concat(trunk[:28], tr.sign(trunk[27], 1, 1))...)
	give(r, trunk[28:]...)
	finalize(r, trunk[26])
	tip := give(r, tr.sign(trunk[29], 1, 1)...)
	for _, from := range []*signed{trunk[29], trunk[22]} { // above finality and below it
		events := r.changes(api.Filter{}, chain.Hash{1}, lost.hash(), from.hash(), genesis.hash())
		tr.mirror(events, api.Filter{}, from).followTo(tip)
	}
	for name, after := range map[string]chain.Hash{"unknown": {1}, "removed": lost.hash(), "pruned": trunk[5].hash()} {
		if _, err := r.Changes(t.Context(), api.Filter{}, after); !errors.Is(err, api.ErrPruned) {
			t.Errorf("after a block that is %s: %v", name, err)
		}
	}
	r.expect(api.ErrPruned, "tessel_getBlock", params{"block": 5})

	event, err := r.changes(api.Filter{Keys: keys("never")}, trunk[29].hash()).Next(t.Context())
	r.check(err)
	encoded, _ := json.Marshal(event)
	loadOpenRPC(r).validate(r, encoded, "components", "schemas", "ChangeEvent")
}

func TestEventsPauseWhileTheNodeIsNotLive(t *testing.T) {
	tr, genesis := newTree(start(t))
	old := tr.sign(genesis, 2, 1)
	r := start(t)
	events, err := r.node.Changes(api.Filter{}, genesis.hash())
	r.check(err)
	for _, b := range old {
		r.check(r.node.SubmitBlock(t.Context(), b.Block))
	}
	r.await("the old blocks", func(s api.Status) bool { return s.Head.Height == 2 && s.State == api.Syncing })
	ended, end := context.WithCancel(t.Context())
	end()
	if event, err := events.Next(ended); err == nil {
		t.Fatalf("a syncing node sent %+v", event)
	}
	tr.mirror(events, api.Filter{}, genesis).followTo(give(r, tr.proving(r).sign(old[1], 1, 1)...))
}

func TestAnEmbedderHearsOfHeadsUntilTheNodeStops(t *testing.T) {
	r := start(t, func(c *node.Config) { c.RPC = "" })
	heads := r.node.Heads()
	r.step(1)
	if event, err := heads.Next(t.Context()); err != nil || event.Hash != r.sequencer.Head().Hash() {
		t.Fatalf("heard %+v, %v", event, err)
	}
	go r.node.Close()
	if _, err := heads.Next(t.Context()); !errors.Is(err, node.ErrStopped) {
		t.Error(err)
	}
}

func TestAFollowerNeitherRepeatsNorMissesABlockAcrossNodesThatDiffer(t *testing.T) {
	first, behind, other := start(t), start(t), start(t)
	tr, genesis := newTree(first)
	trunk := tr.sign(genesis, 1, 1)
	trunk = append(trunk, tr.proving(behind).sign(trunk[0], 5, 1)...)
	follower := &client.Follower{Nodes: []*client.Client{first.Client, behind.Client, other.Client}, Applied: []chain.Ref{genesis.Header.Ref()}}
	defer follower.Close()
	m := tr.mirror(follower, api.Filter{}, genesis)
	m.followTo(give(first, trunk[:5]...))

	give(behind, trunk[:2]...)
	first.check(first.node.Close())
	go func() { // once the follower has resumed there
		for !running("feed.(*Changes).Next") && t.Context().Err() == nil {
			time.Sleep(2 * time.Millisecond)
		}
		for _, b := range trunk[2:] {
			_ = behind.node.SubmitBlock(t.Context(), b.Block)
		}
	}()
	m.followTo(trunk[5])
	if m.seen[api.Apply] != 6 || m.seen[client.Rewind] != 0 {
		t.Fatalf("on one chain it saw %v", m.seen)
	}

	tip := give(other, slices.Concat(trunk[:3], tr.proving(other).sign(trunk[2], 2, 100))...)
	behind.check(behind.node.Close())
	m.followTo(tip)
	if m.seen[client.Rewind] != 1 {
		t.Errorf("on a node that never had its branch it saw %v", m.seen)
	}
}

func TestAFollowerGivesUpOnBlocksThatNoNodeRetains(t *testing.T) {
	r := start(t)
	r.step(20) // so that a rival of the follower's block is final; until then the node may yet get it
	follower := &client.Follower{Nodes: []*client.Client{r.Client}, Applied: []chain.Ref{{Height: 1, Hash: chain.Hash{1}}}, Silence: time.Second}
	if _, err := follower.Next(t.Context()); !errors.Is(err, api.ErrPruned) {
		t.Error(err)
	}
}

func TestMinHeightWaitsForTheHeadAndNeverAnswersBelowIt(t *testing.T) {
	r := start(t)
	r.step(8)
	r.expect(nil, "tessel_getState", params{"keys": keys("a"), "minHeight": 8, "waitMs": 0})
	r.expect(api.ErrUnknown, "tessel_getState", params{"keys": keys("a"), "minHeight": 9, "waitMs": 10})
	r.expect(api.ErrUnknown, "tessel_getState", params{"keys": keys("a"), "minHeight": 8, "waitMs": 10, "block": "finalized"})
	patient := uint64(time.Minute.Milliseconds())
	answered := make(chan error)
	go func() {
		answer, err := r.State(t.Context(), api.Query{Keys: keys("a"), MinHeight: 10, WaitMs: &patient})
		if err == nil && answer.Height != 10 {
			err = errors.New("it was answered at another height")
		}
		answered <- err
	}()
	r.await("the query to wait", func(api.Status) bool { return running("jsonrpc.Wait") })
	r.step(2)
	r.check(<-answered)
}

func TestANodeIsReadyAgainAsSoonAsEachReorgIsOver(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	tip := give(r, tr.sign(genesis, 1, 1)...)
	for range 3 {
		r.get("/readyz")
		branch := tr.sign(genesis, 100, tip.Header.Weight)
		r.check(r.node.SubmitBlock(t.Context(), branch[99].Block))
		for _, b := range branch[1:99] {
			r.check(r.node.SubmitBlock(t.Context(), b.Block))
		}
		r.await("a probe to fail", func(api.Status) bool { return strings.HasPrefix(r.get("/readyz"), "503") })
		tip = give(r, branch[0], branch[99])
		if got := r.get("/readyz"); !strings.HasPrefix(got, "200") {
			t.Fatal(got)
		}
	}
}

func TestTheMetricsPortServesMetricsAndHealthAndNothingElse(t *testing.T) {
	r := start(t, func(c *node.Config) { c.Metrics = "127.0.0.1:0" })
	r.step(1)
	for path, want := range map[string]string{"/metrics": "tessel_rpc_connections", "/readyz": "200 ready", "/livez": "200", "/page.js": "404"} {
		if got := r.getFrom(r.node.MetricsURL() + path); !strings.Contains(got, want) {
			t.Errorf("%s: %.100s", path, got)
		}
	}
	r.Client = client.New(r.node.MetricsURL())
	r.expect(api.ErrNoMethod, "tessel_status", nil)
}
