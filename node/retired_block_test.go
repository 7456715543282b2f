package node

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

func rotationBugSign(t *testing.T, key ed25519.PrivateKey, parent *chain.Header, owner string, weight uint64) *chain.Block {
	diff := chain.NewDiff([]chain.Write{{Key: []byte("owner"), Value: []byte(owner)}})
	sealed, err := seal.Sequencer{Key: key}.Seal(seal.Draft{Parent: parent, Body: chain.NewBody(nil, diff), Diff: diff,
		StateRoot: proof.Root(map[string][]byte{"owner": []byte(owner)}), AddWeight: weight})
	if err != nil {
		t.Fatal(err)
	}
	return sealed.Block
}

func rotationBugSubmit(t *testing.T, n *Node, b *chain.Block) {
	if err := n.SubmitBlock(t.Context(), b); err != nil {
		t.Fatal(err)
	}
}

// rotationBugLate has the key rotated at height 2, because it was stolen. One node is late to
// take the new genesis, and follows the thief. It returns the settings with which that node
// is then restarted, as docs/launching.md says, with block 1 and the new key.
func rotationBugLate(t *testing.T) (Config, *chain.Block, ed25519.PrivateKey) {
	cfg := config(vfs.NewMem())
	late := run(t, cfg)
	first := rotationBugSign(t, keys.SequencerKey, late.head(), "honest", 1)
	rotationBugSubmit(t, late, first)
	rotationBugSubmit(t, late, rotationBugSign(t, keys.SequencerKey, first.Header, "thief", 1<<40))
	await(t, "the thief's block", func() bool { return late.head().Height == 2 })
	late.Close()

	public, newKey, _ := ed25519.GenerateKey(nil)
	old := keys.Genesis
	cfg.Genesis = &chain.Genesis{ChainID: old.ChainID, Block0: old.Block0, FinalityKey: old.FinalityKey,
		Sequencers: append(slices.Clone(old.Sequencers), chain.Sequencer{FromHeight: 2, PublicKey: chain.Bytes(public)})}
	return cfg, first, newKey
}

func TestABlockOfARetiredKeyIsLeftAfterARestartWithTheNewGenesis(t *testing.T) {
	cfg, _, _ := rotationBugLate(t)
	cfg.AllowStaleStart = true // only so that it answers; the head is the same without
	n := run(t, cfg)
	time.Sleep(time.Second)
	if err := cfg.Genesis.VerifyHeader(n.head()); err != nil {
		_, values, _ := n.Get(api.Latest, []byte("owner"))
		t.Errorf("the node is %s, answers %q, and by its own genesis: %v", n.Status().State, values, err)
	}
}

// If it offered that block to its peers they would ban it, and not even finality could put it right.
func TestANodeWithABlockOfARetiredKeyReachesTheTrueChain(t *testing.T) {
	cfg, first, newKey := rotationBugLate(t)
	honestConfig := config(vfs.NewMem())
	honestConfig.Genesis = cfg.Genesis
	honest := run(t, honestConfig)
	rotationBugSubmit(t, honest, first)
	cfg.Bootstrap = honest.Addresses()[:1]
	n := run(t, cfg)

	blocks := []*chain.Header{first.Header}
	for range 40 {
		b := rotationBugSign(t, newKey, blocks[len(blocks)-1], "honest", 1)
		rotationBugSubmit(t, honest, b)
		if blocks = append(blocks, b.Header); len(blocks) > 10 {
			certificate := chain.SignCertificate(cfg.Genesis.Network(), blocks[len(blocks)-10].Ref(), keys.FinalityKey)
			if err := honest.ForceCertificate(t.Context(), certificate); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(500 * time.Millisecond)
		// These blocks come without their segments, so any node gets each about 2 s late.
		if head := n.head(); head.Height >= 2 && head.Hash() == blocks[head.Height-1].Hash() {
			await(t, "the tip", func() bool { return n.head().Hash() == b.Header.Hash() })
			if bans := honest.Report().Bans; len(bans) > 0 {
				t.Errorf("its honest peer has banned it: %+v", bans)
			}
			return
		}
	}
	status := n.Status()
	t.Errorf("the true chain is at block %d, and the node is %s at %s (%s). Its peer's bans: %v",
		honest.head().Height, status.State, status.Head, status.Reason, honest.Report().Bans)
}
