package node

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/statefile"
)

func movedGenesis(root chain.Hash) *chain.Genesis {
	return &chain.Genesis{ChainID: 1, Block0: chain.Block0{Height: 100, StateRoot: root}, Sequencers: keys.Genesis.Sequencers, FinalityKey: keys.Genesis.FinalityKey}
}

func TestAStateFileIsTakenOnlyIfTheGenesisOrACheckpointCanProveIt(t *testing.T) {
	saved := func(network chain.Network, height uint64) statefile.Head {
		h := (&chain.Fields{Network: network, Height: height, StateRoot: chain.Hash{9}}).Sign(keys.SequencerKey)
		return statefile.Head{Root: h.StateRoot, Header: h}
	}
	plain, moved := keys.Genesis, movedGenesis(chain.Hash{1})
	at7 := saved(plain.Network(), 7)
	for name, c := range map[string]struct {
		file       statefile.Head
		genesis    *chain.Genesis
		checkpoint chain.Ref
		refusal    string
	}{
		"the first state":            {statefile.Head{Root: chain.Hash{1}}, moved, chain.Ref{}, ""},
		"a later one":                {saved(moved.Network(), 101), moved, chain.Ref{}, ""},
		"the checkpoint's":           {at7, plain, at7.Header.Ref(), ""},
		"above the checkpoint":       {at7, plain, chain.Ref{Height: 6}, ""},
		"saved on the former chain":  {at7, movedGenesis(at7.Root), chain.Ref{}, ""},
		"another root":               {statefile.Head{Root: chain.Hash{2}}, moved, chain.Ref{}, "check --genesis"},
		"pairs for an empty genesis": {statefile.Head{Root: chain.Hash{2}}, plain, chain.Ref{Height: 6}, "check --genesis"},
		"another chain":              {saved(refchain.NewNetwork(2).Genesis.Network(), 7), plain, chain.Ref{Height: 6}, "another chain"},
		"signed below the first":     {saved(moved.Network(), 100), moved, chain.Ref{}, "another chain"},
		"no checkpoint":              {at7, plain, chain.Ref{}, "--checkpoint 7:" + at7.Header.Hash().String()},
		"below the checkpoint":       {at7, plain, chain.Ref{Height: 8}, "below the checkpoint"},
		"a rival of the checkpoint":  {at7, plain, chain.Ref{Height: 7}, "the checkpoint is 7"},
		"a checkpoint of old":        {statefile.Head{Root: chain.Hash{1}}, moved, chain.Ref{Height: 99}, "not of this chain"},
	} {
		h, err := blockOfSeed(c.file, c.genesis, c.checkpoint)
		if (err == nil) != (c.refusal == "") || (err != nil && !strings.Contains(err.Error(), c.refusal)) || (err == nil && h.StateRoot != c.file.Root) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAChainThatMovesWithNoKeysNeedsNoFile(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.Genesis = movedGenesis(chain.Hash{})
	first := run(t, cfg)
	await(t, "the first block", func() bool { return first.head().Ref() == cfg.Genesis.First() })
	await(t, "its payload, which no peer has", func() bool { return first.core.Stages.View().Status().Counters.PayloadBytesSaved > 0 })
	head := extend(t, first)
	first.Close()
	if again := run(t, cfg); head.Height != 101 || again.head().Hash() != head.Hash() {
		t.Fatalf("it was at %s, and came back at %s", head.Ref(), again.head().Ref())
	}
}
