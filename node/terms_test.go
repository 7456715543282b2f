package node

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

var secondKey = refchain.NewNetwork(2).SequencerKey

// rotatedAt is the genesis with the second key from the first height on, and then the two keys in turn.
func rotatedAt(heights ...uint64) *chain.Genesis {
	old := keys.Genesis
	g := &chain.Genesis{ChainID: old.ChainID, Block0: old.Block0, FinalityKey: old.FinalityKey, Sequencers: slices.Clone(old.Sequencers)}
	for i, height := range heights {
		key := []ed25519.PrivateKey{secondKey, keys.SequencerKey}[i%2]
		g.Sequencers = append(g.Sequencers, chain.Sequencer{FromHeight: height, PublicKey: chain.Bytes(key.Public().(ed25519.PublicKey))})
	}
	return g
}

// growTen gives a stopped node ten more blocks, each of which writes its height, and makes the sixth final.
func growTen(t *testing.T, cfg Config) {
	n := run(t, cfg)
	headers := []*chain.Header{n.head()}
	for range 10 {
		parent, key := headers[len(headers)-1], keys.SequencerKey
		if cfg.Genesis.SequencerKey(parent.Height + 1).Equal(secondKey.Public()) {
			key = secondKey
		}
		b := rotationBugSign(t, key, parent, string(rune('a'+parent.Height+1)), 1)
		rotationBugSubmit(t, n, b)
		headers = append(headers, b.Header)
	}
	if err := n.ForceCertificate(t.Context(), certificateOf(headers[6])); err != nil {
		t.Fatal(err)
	}
	await(t, "the blocks", func() bool { s := n.Status(); return s.Head == headers[10].Ref() && s.Finalized == headers[6].Ref() })
	if err := n.Close(); err != nil {
		t.Fatal(err)
	}
}

// expectAnswerAt starts a node, and checks its head and that the state is that block's.
func expectAnswerAt(t *testing.T, cfg Config, height uint64) {
	t.Helper()
	cfg.AllowStaleStart = true
	n := run(t, cfg)
	defer n.Close()
	await(t, "going live", func() bool { return n.Status().State == api.Live })
	at, values, err := n.Get(api.Latest, []byte("owner"))
	if err != nil || at.Height != height || string(values[0]) != string(rune('a'+height)) {
		t.Fatalf("its head is %s and not block %d, and it answers %q, %v", n.head().Ref(), height, values, err)
	}
}

func expectRefusal(t *testing.T, cfg Config) {
	t.Helper()
	n, err := Start(cfg)
	if err == nil {
		n.Close()
	}
	if !errors.Is(err, blockstore.ErrIncompatible) {
		t.Fatalf("starting it gave %v", err)
	}
}

func TestAnOlderGenesisThatDisownsAFinalBlockIsRefusedAndChangesNothing(t *testing.T) {
	for name, right := range map[string]*chain.Genesis{"one rotation": rotatedAt(3), "a key that was used and left": rotatedAt(3, 5)} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			cfg := config(fs)
			cfg.Genesis = right
			growTen(t, cfg)
			wrong, before := cfg, fs.String()
			wrong.Genesis = rotatedAt()
			expectRefusal(t, wrong)
			if after := fs.String(); after != before {
				t.Errorf("the files were\n%s\nand are\n%s", before, after)
			}
			expectAnswerAt(t, cfg, 10)
		})
	}
}

// The node cannot tell such a file from a true one, whose blocks the thief of a key has signed again.
func TestAMistakenGenesisThatDisownsAFinalBlockCostsNoBlock(t *testing.T) {
	for name, files := range map[string][2]*chain.Genesis{
		"a rotation below finality": {rotatedAt(), rotatedAt(3)},
		"a rotation at finality":    {rotatedAt(), rotatedAt(6)},
		"a later rotation":          {rotatedAt(3), rotatedAt(4)},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := config(vfs.NewMem())
			cfg.Genesis = files[0]
			growTen(t, cfg)
			wrong := cfg
			wrong.Genesis = files[1]
			for range 2 {
				n := run(t, wrong)
				if status := n.Status(); status.State == api.Live {
					t.Errorf("it is live at %s", status.Head)
				}
				for height := range uint64(10) {
					if b, err := n.Block(api.AtHeight(height + 1)); err == nil {
						must(t, wrong.Genesis.VerifyHeader(b.Header))
					}
				}
				must(t, n.Close())
			}
			expectAnswerAt(t, cfg, 10)
		})
	}
}

func TestARotationUndoesExactlyTheBlocksOfTheRetiredKey(t *testing.T) {
	fs := vfs.NewCrashableMem()
	cfg := config(fs)
	growTen(t, cfg)
	cfg.Genesis = rotatedAt(11)
	expectAnswerAt(t, cfg, 10)

	cfg.Genesis = rotatedAt(8)
	data, err := offline.Open(offline.Options{FS: fs, Genesis: cfg.Genesis,
		BlocksDir: fs.PathJoin(cfg.DataDir, BlocksDir), StateDir: fs.PathJoin(cfg.DataDir, StateDir)})
	if err == nil {
		data.Close()
	}
	if !errors.Is(err, blockstore.ErrIncompatible) {
		t.Errorf("a tool that opened the directory got %v", err)
	}

	run(t, cfg)
	afterPowerCut := config(fs.CrashClone(vfs.CrashCloneCfg{}))
	afterPowerCut.Genesis = cfg.Genesis
	expectAnswerAt(t, afterPowerCut, 7)
	expectAnswerAt(t, afterPowerCut, 7)
}

type refuseHeight uint64

func (r refuseHeight) Check(b *chain.Block) error {
	if b.Header.Height == uint64(r) {
		return errors.New("it breaks the embedder's rule")
	}
	return nil
}

func TestARuleIsAppliedToBlocksThatWereAppliedWithoutIt(t *testing.T) {
	plain := config(vfs.NewMem())
	with := func(rule chain.Rule) Config {
		cfg := plain
		cfg.Rule = rule
		return cfg
	}
	growTen(t, plain)
	expectRefusal(t, with(refuseHeight(4)))
	expectAnswerAt(t, plain, 10)

	growTen(t, with(refuseHeight(99)))
	growTen(t, plain)
	expectRefusal(t, with(refuseHeight(21)))
	expectAnswerAt(t, with(refuseHeight(28)), 27)
}

func TestARetiredKeysBlocksStayDroppedWhenTheRecordOfThatIsLost(t *testing.T) {
	cfg := outsideConfig(t)
	growTen(t, cfg)
	cfg.Genesis = rotatedAt(8)
	expectAnswerAt(t, cfg, 7)
	expectAnswerAt(t, cfg, 7)
	logs, _ := filepath.Glob(filepath.Join(cfg.DataDir, BlocksDir, "*.log"))
	pages, _ := filepath.Glob(filepath.Join(cfg.DataDir, BlocksDir, "*.page"))
	for _, path := range append(pages, logs[len(logs)-1]) {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	expectAnswerAt(t, cfg, 7)
}

// A deployment that is rolled back must not cost the blocks that the node has confirmed.
func TestAnOlderGenesisFileDeletesNoBlocks(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.Genesis = rotatedAt(8)
	growTen(t, cfg)
	older := cfg
	older.Genesis = rotatedAt()
	expectRefusal(t, older)
	expectAnswerAt(t, cfg, 10)

	// To take a rotation back, the file lists the first key again.
	older.Genesis.Sequencers = append(older.Genesis.Sequencers, chain.Sequencer{FromHeight: 8, PublicKey: keys.Genesis.Sequencers[0].PublicKey})
	expectAnswerAt(t, older, 7)
}

func TestABlockThatTheRuleCannotSeeNeedsACheckpoint(t *testing.T) {
	cfg := outsideConfig(t)
	n := run(t, cfg)
	c := newOutsideChain(t, n)
	c.growTo(10)
	c.finalize(6)
	block, err := n.Block(api.AtHeight(4))
	if err != nil {
		t.Fatal(err)
	}
	n.Close()
	log, _ := outsideLargest(t, cfg.DataDir, BlocksDir, "*.log")
	data, _ := os.ReadFile(log)
	data[bytes.Index(data, block.Diff.Bytes())+100] ^= 1
	if err := os.WriteFile(log, data, 0o600); err != nil {
		t.Fatal(err)
	}

	cfg.Rule = refuseHeight(4)
	expectRefusal(t, cfg)
	cfg.Checkpoint = new(c.headers[3].Ref())
	expectRefusal(t, cfg)
	cfg.Checkpoint = new(c.headers[4].Ref())
	run(t, cfg)
}

func TestAStricterRuleIsAppliedToTheSavedBlocks(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.Rule, cfg.RuleName = refuseHeight(99), "first"
	growTen(t, cfg)

	cfg.Rule, cfg.RuleName = refuseHeight(4), "second"
	expectRefusal(t, cfg)
	type otherType struct{ refuseHeight }
	cfg.Rule, cfg.RuleName = refuseHeight(99), ""
	growTen(t, cfg)
	cfg.Rule = otherType{18}
	expectAnswerAt(t, cfg, 17)
}

func TestTheVerdictsOfAnotherRuleDoNotStand(t *testing.T) {
	cfg := config(vfs.NewMem())
	growTen(t, cfg)
	cfg.Rule, cfg.RuleName = refuseHeight(8), "first"
	expectAnswerAt(t, cfg, 7)

	cfg.Rule, cfg.RuleName = refuseHeight(99), "second"
	n := run(t, cfg)
	await(t, "the blocks that were refused", func() bool { return n.head().Height == 10 })
	n.Close()
	cfg.Rule, cfg.RuleName = refuseHeight(8), "first"
	expectAnswerAt(t, cfg, 7)
}

func TestABlockThatBreaksBothRulesIsNotPardoned(t *testing.T) {
	cfg := config(vfs.NewMem())
	growTen(t, cfg)
	cfg.Rule, cfg.RuleName = refuseHeight(8), "first"
	expectAnswerAt(t, cfg, 7)
	cfg.RuleName = "second"
	expectAnswerAt(t, cfg, 7)
	expectAnswerAt(t, cfg, 7)
}
