// Package stagetest is for the tests of single stages. It makes the parts on real stores in
// memory, but moves only the saver by itself, so a test calls the part that it is about.
// The tests of package stages drive all parts together.
package stagetest

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/headers"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/stages/payloads"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

var (
	network = refchain.NewNetwork(1)
	// Genesis is block 0.
	Genesis = network.Genesis.Block()
	// Key is the one key that blocks write. Its value is ValueAt the block's height.
	Key = []byte("key")
)

// ValueAt is the value of Key after a block of some height.
func ValueAt(height uint64) []byte { return fmt.Append(nil, height) }

// Chain is consecutive blocks, lowest first.
type Chain []*chain.Block

// Grow signs blocks on a parent, a second apart, so that block 1 comes a second after Start.
// The changes apply to each before it is signed.
func Grow(parent *chain.Block, count int, changes ...func(*chain.Fields)) (blocks Chain) {
	for range count {
		height := parent.Header.Height + 1
		diff := chain.NewDiff([]chain.Write{{Key: Key, Value: ValueAt(height)}})
		body := chain.NewBody(nil, diff)
		fields := chain.Fields{
			Network: network.Genesis.Network(), Height: height, Parent: parent.Header.Hash(), Weight: parent.Header.Weight + 1,
			TimeMs:   uint64(Start.Add(time.Duration(height) * time.Second).UnixMilli()),
			BodyHash: body.Hash(), BodyLen: uint32(len(body.Bytes())), DiffHash: diff.Hash(), DiffLen: uint32(len(diff.Bytes())),
			StateRoot: proof.Root(map[string][]byte{string(Key): ValueAt(height)}),
		}
		for _, change := range changes {
			change(&fields)
		}
		parent = &chain.Block{Header: fields.Sign(network.SequencerKey), Body: body, Diff: diff}
		blocks = append(blocks, parent)
	}
	return blocks
}

// Heavier is a change that makes a branch a rival of the usual one.
func Heavier(f *chain.Fields) { f.Weight++ }

// Tip is the last block's header.
func (c Chain) Tip() *chain.Header { return c[len(c)-1].Header }

// Headers lists the blocks' headers.
func (c Chain) Headers() (all []*chain.Header) {
	for _, b := range c {
		all = append(all, b.Header)
	}
	return all
}

// Certify makes a block final.
func Certify(b *chain.Block) *chain.Certificate {
	return chain.SignCertificate(network.Genesis.Network(), b.Header.Ref(), network.FinalityKey)
}

// Config is what a test may vary.
type Config struct {
	Window   stage.WindowConfig
	History  history.Config
	Liveness liveness.Config
	Applier  applier.Config
	Rule     chain.Rule
	// Store, if set, stands between the parts and the block store.
	Store func(storage.Store) storage.Store
}

// Parts is the stages of a node that has started at block 0.
type Parts struct {
	*Env
	stage.Shared
	Finality *finality.Tracker
	History  *history.History
	Repairer *history.Repairer
	Scrubber *history.Scrubber
	Headers  *headers.Stage
	Payloads *payloads.Stage
	Liveness *liveness.Monitor
	Applier  *applier.Applier
	Snapshot *snapshot.Syncer
	Reader   *payloads.Reader

	t testing.TB
}

// New joins the parts as stages.New does.
func New(t testing.TB, c Config) *Parts {
	p, fs, genesis := &Parts{Env: NewEnv(), t: t}, vfs.NewMem(), Genesis.Header
	store, err := blockstore.Open(blockstore.Options{FS: fs, Dir: "blocks", Genesis: genesis.Hash()})
	p.must(err)
	p.Store = store
	if c.Store != nil {
		p.Store = c.Store(store)
	}
	p.State, err = storage.OpenState(statedb.Options{FS: fs, Dir: "state", Genesis: genesis.Ref(), MemoryBytes: 1 << 20, Workers: 1, Inline: true})
	p.must(err)
	p.Genesis, p.Rule = network.Genesis, c.Rule

	p.Loop = stage.NewLoop(p.Env, slog.New(slog.DiscardHandler), stage.Hooks{Work: p.save, Error: p.must, Failed: func() {}})
	p.Open(blockstore.Progress{Final: []blockstore.Run{{Hash: genesis.Hash()}}}, 1<<20, c.Window, view.Config{Freshness: c.Liveness})
	p.Head.ResumeAt(p.Tree.Root())
	p.Head.MarkRecovered()
	s := &p.Shared
	p.Finality = finality.New(s)
	p.History = history.New(s, p.Finality, c.History)
	p.Repairer, p.Scrubber = p.History.Repairer(), p.History.Scrubber()
	p.Headers = headers.New(s, p.Finality, p.Repairer)
	p.Payloads = payloads.New(s, p.Finality, p.Repairer, p.Headers)
	p.Liveness = liveness.New(s, p.Finality, p.Headers, c.Liveness)
	p.Applier = applier.New(s, p.History, p.Payloads, p.Liveness, c.Applier)
	p.Snapshot = snapshot.New(s, p.Finality, p.History, p.Applier, snapshot.Config{Genesis: genesis})
	p.Reader = payloads.NewReader(p.Env, s, p.History, p.Payloads)
	return p
}

func (p *Parts) must(err error) {
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *Parts) save() {
	if p.Loop.Stopped() || !p.Saver.Due() {
		return
	}
	var progress blockstore.Progress
	p.Liveness.Record(&progress)
	p.Finality.Record(&progress)
	p.History.Record(&progress)
	p.Payloads.StartChecks()
	p.Saver.Commit(progress, p.Finality.Evict)
}

// Node finds a block in the tree, or returns nil.
func (p *Parts) Node(b *chain.Block) *stage.Node { return p.Tree.Get(b.Header.Ref()) }

// Offer hands over whole blocks, and runs the jobs that follow.
func (p *Parts) Offer(blocks ...*chain.Block) {
	for _, b := range blocks {
		_, _, err := p.Payloads.Offer(b.Header, b.Body, b.Diff)
		p.must(err)
	}
	p.Loop.React()
	p.Pass(0)
}

// Apply offers whole blocks, and steps the applier until it has nothing to do.
func (p *Parts) Apply(blocks ...*chain.Block) {
	p.Offer(blocks...)
	for p.Applier.Step(); p.Loop.StateBusy(); p.Applier.Step() {
		p.Pass(0)
	}
}

// Publish shows readers the head's chain, and returns their side.
func (p *Parts) Publish(mode view.Mode) *view.View {
	status := view.Status{Mode: mode, Head: p.Head.Node().Header, Finalized: p.Head.Final()}
	if c := p.Saver.Durable().Certificate; c != nil {
		status.Certified = c.Block
	}
	p.View.Publish(&view.Picture{Status: status, HasState: true, Recent: p.Head.Recent(), Seen: p.Head.RecentSeen(), Final: p.Saver.Durable().Final})
	return p.View.View()
}

// Finalize offers a certificate, waits until it is saved, and lets the applier follow.
func (p *Parts) Finalize(b *chain.Block) {
	p.Finality.Offer(Certify(b))
	p.Pass(time.Second)
	p.Apply()
}
