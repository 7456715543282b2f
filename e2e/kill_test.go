package e2e

import (
	"encoding/json"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/devseq"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/wire"
)

// unsavedWork is how long a node may leave what it has downloaded unsaved.
const unsavedWork = 2 * time.Second

// part is a header, body or diff.
type part struct {
	kind   string
	height uint64
}

// rateLimit is an honest source, but for sending only so many parts of each kind,
// which holds a node in one stage. It notes what is asked of it.
type rateLimit struct {
	machine.Env
	machine.Machine

	mu      sync.Mutex
	left    map[string]int
	wants   map[uint64][]wire.Want // by request
	sent    map[part]bool
	saved   map[part]bool // as of the last kill
	repeats []part
	headers int           // allowed on each connection
	asker   *machine.Peer // that last asked for any
	askers  int           // connections that have, since the last start
	ceiling uint64        // above which it claims to have no bodies or diffs
}

func (r *rateLimit) Received(p *machine.Peer, m wire.Message) {
	r.mu.Lock()
	switch m := m.(type) {
	case *wire.GetHeaders:
		// After a restart both nodes dial, and an answer may be lost with the connection that gives way.
		if p != r.asker && r.askers < 2 {
			r.asker, r.left["headers"] = p, r.headers
			r.askers++
		}
		for i := uint64(0); i < uint64(m.Count) && !m.Probe; i++ {
			r.asked(part{"header", m.First + i})
		}
	case *wire.GetPayloads:
		for _, part := range partsOf(m.Wants) {
			r.asked(part)
		}
		if i := slices.IndexFunc(m.Wants, func(w wire.Want) bool { return w.Block.Height > r.ceiling }); i == 0 {
			r.Env.Send(p, &wire.Refusal{ID: m.ID, Why: wire.NotHeld})
			r.mu.Unlock()
			return
		} else if i > 0 {
			m.Wants = m.Wants[:i]
		}
		r.wants[m.ID] = m.Wants
	}
	r.mu.Unlock()
	r.Machine.Received(p, m)
}

func partsOf(wants []wire.Want) (parts []part) {
	for _, w := range wants {
		if w.Body {
			parts = append(parts, part{"body", w.Block.Height})
		}
		if w.Diff {
			parts = append(parts, part{"diff", w.Block.Height})
		}
	}
	return parts
}

func (r *rateLimit) asked(p part) {
	if r.saved[p] {
		r.repeats = append(r.repeats, p)
	}
}

func (r *rateLimit) Send(p *machine.Peer, m wire.Message) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var parts []part
	stage := ""
	switch answer := m.(type) {
	case *wire.Headers:
		stage = "headers"
		cut := &wire.Headers{ID: answer.ID, Headers: answer.Headers[:max(0, min(len(answer.Headers), r.left[stage]))]}
		for _, h := range cut.Headers {
			parts = append(parts, part{"header", h.Height})
		}
		m = cut
	case *wire.Payloads:
		stage, parts = "payloads", partsOf(r.wants[answer.ID])[:len(answer.Bodies)+len(answer.Diffs)]
	}
	if stage != "" && r.left[stage] <= 0 {
		return
	}
	for _, part := range parts {
		r.sent[part] = true
	}
	r.left[stage] -= len(parts)
	r.Env.Send(p, m)
}

func (r *rateLimit) allow(headers, payloads int, ceiling uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.left, r.ceiling = map[string]int{"headers": headers, "payloads": payloads}, ceiling
	r.headers, r.askers = headers, 0
}

func (r *rateLimit) spent(stage string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.left[stage] <= 0
}

// expect forbids requests for what a status calls saved and, if the node has
// had the time, for all that it was sent.
func (r *rateLimit) expect(s api.Saved, hadTime bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for kind, top := range map[string]uint64{"header": s.Headers, "body": s.Bodies, "diff": s.Diffs} {
		for height := range top {
			r.saved[part{kind, height + 1}] = true
		}
	}
	for part := range r.sent {
		r.saved[part] = r.saved[part] || hadTime
	}
	clear(r.sent)
}

func writeGenesis(t *testing.T, g *chain.Genesis) string {
	path := filepath.Join(t.TempDir(), "genesis.json")
	text, _ := json.Marshal(g)
	check(t, os.WriteFile(path, text, 0o644))
	return path
}

// startSource runs a node that holds a generated history, behind a rate limit.
func startSource(t *testing.T, keys refchain.Network, r *rateLimit) (*node.Node, *devseq.Sequencer) {
	source, err := node.Start(seams.With(node.Config{
		Genesis: keys.Genesis, DataDir: t.TempDir(), History: node.AllHistory, Submit: testproc.RandomLoopback() + ":0",
		Listen: "/ip4/" + testproc.RandomLoopback() + "/udp/0/quic-v1", AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
	}, seams.Seams{Machine: func(env machine.Env, honest func(machine.Env) machine.Machine) machine.Machine {
		r.Env = env
		r.Machine = honest(r)
		return r
	}}))
	check(t, err)
	t.Cleanup(func() { check(t, source.Close()) })
	cfg := devseq.Config{Network: keys, Seed: 1, BlockBytes: 1000, Interval: 2 * time.Second, FinalityLag: 50, FS: vfs.Default, Dir: t.TempDir()}
	sequencer, err := devseq.Open(t.Context(), cfg, client.New(source.SubmitURL()))
	check(t, err)
	t.Cleanup(func() { sequencer.Close() })
	check(t, sequencer.Generate(t.Context(), *history, func(uint64) {}))
	return source, sequencer
}

func TestANodeKilledInEachStageResumesAndRequestsNothingThatItSaved(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	keys := refchain.NewNetwork(1)
	r := &rateLimit{left: map[string]int{}, wants: map[uint64][]wire.Want{}, sent: map[part]bool{}, saved: map[part]bool{}}
	source, sequencer := startSource(t, keys, r)
	victim, blocks := newPlace(t, writeGenesis(t, keys.Genesis)), int(*history)

	var last api.Status
	restart := func() *testproc.Process {
		p := launch(t, victim.args("--bootstrap", source.Addresses()[0])...)
		s := awaitStatus(t, victim.Client, "the restart", func(api.Status) bool { return true })
		if s.Head.Height < last.Head.Height || s.Saved.Headers < last.Saved.Headers || s.Saved.Bodies < last.Saved.Bodies || s.Saved.Diffs < last.Saved.Diffs {
			t.Fatalf("it reported %+v before the kill, and %+v after", last, s)
		}
		return p
	}
	stall := func(stage string, headers, payloads int) {
		r.allow(headers, payloads, *history/3)
		p := restart()
		await(t, "the "+stage, func() bool { return r.spent(stage) })
		time.Sleep(unsavedWork + time.Second)
		last = awaitStatus(t, victim.Client, "a status", func(api.Status) bool { return true })
		p.Stop(syscall.SIGKILL)
		r.expect(last.Saved, true)
	}
	stall("headers", blocks/3, 0)
	stall("payloads", blocks, blocks/3)
	if last.Saved.Headers != *history || last.Saved.Diffs >= *history {
		t.Fatalf("it was to be killed amid bodies and diffs, and had saved %+v", last.Saved)
	}
	// Now with data pouring in: as soon as a save, or a step of the head, shows.
	for i, moved := range []func(api.Status) bool{
		func(s api.Status) bool { return s.Saved.Diffs > last.Saved.Diffs },
		func(s api.Status) bool { return s.Head.Height > *history*2/3 },
	} {
		r.allow(math.MaxInt, math.MaxInt, []uint64{*history * 2 / 3, *history - 1}[i])
		p := restart()
		last = awaitStatus(t, victim.Client, "progress", moved)
		p.Stop(syscall.SIGKILL)
		t.Logf("killed at height %d, having saved %+v", last.Head.Height, last.Saved)
		r.expect(last.Saved, false)
	}

	r.allow(math.MaxInt, math.MaxInt, math.MaxUint64)
	earlier := source.Status().Challenge
	restart()
	await(t, "its new nonce, which the last block must cover", func() bool {
		challenge := source.Status().Challenge
		return challenge != earlier && challenge != chain.Challenge{}
	})
	check(t, sequencer.Step(t.Context()))
	tip := sequencer.Head().Ref()
	awaitStatus(t, victim.Client, "the tip", func(s api.Status) bool { return s.Head == tip && s.State == api.Live })
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.repeats) > 0 {
		t.Fatalf("it asked again for %d parts that it had saved: %v", len(r.repeats), r.repeats[:min(20, len(r.repeats))])
	}
}
