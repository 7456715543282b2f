package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// restarted stops a chain's node, has a change made to its settings or its disk, and gives it one more block.
func (c *outsideChain) restarted(cfg Config, change func(*Config)) {
	height := c.source.head().Height
	c.source.Close()
	change(&cfg)
	c.source = run(c.t, cfg)
	c.await(c.source)
	c.growTo(int(height) + 1)
}

func TestADirectoryStaysAnArchiveUntilALowerHistoryIsGiven(t *testing.T) {
	cfg := outsideConfig(t)
	archive := cfg
	archive.History = AllHistory
	c := newOutsideChain(t, run(t, archive))
	c.growTo(12)
	c.finalize(10)
	c.source.Close()
	for _, step := range []struct {
		lost    []string
		given   uint64
		archive bool
	}{
		{archive: true},
		{lost: []string{"blocks.record0", "blocks.record1"}, archive: true},
		{given: 3},
		{},
		{given: AllHistory, archive: true},
		{lost: []string{BlocksDir}, archive: true},
	} {
		for _, name := range step.lost {
			if err := os.RemoveAll(filepath.Join(cfg.DataDir, name)); err != nil {
				t.Fatal(err)
			}
		}
		cfg.History = step.given
		n := run(t, cfg)
		n.Close()
		if n.archive != step.archive {
			t.Errorf("after the step %+v its being an archive is %v", step, n.archive)
		}
	}
}

func TestStateHistoryOutlastsAStartWithoutTheSetting(t *testing.T) {
	cfg := outsideConfig(t)
	first := cfg
	first.StateHistory = 5
	c := newOutsideChain(t, run(t, first))
	c.growTo(12)
	c.finalize(10)
	c.restarted(cfg, func(*Config) {})
	if _, _, err := c.source.Get(api.AtHeight(5), []byte("key5")); err != nil {
		t.Fatal("without the setting it says:", err)
	}
	c.restarted(cfg, func(cfg *Config) { cfg.NoStateHistory = true })
	c.restarted(cfg, func(*Config) {})
	if _, _, err := c.source.Get(api.AtHeight(9), []byte("key5")); !errors.Is(err, api.ErrPruned) {
		t.Fatal("once told to keep none it says:", err)
	}
}

func TestStateHistoryOutlastsTheLossOfAllThatRecordedIt(t *testing.T) {
	cfg := outsideConfig(t)
	c := newOutsideChain(t, run(t, outsideConfig(t)))
	cfg.Bootstrap = c.source.Addresses()[:1]
	first := cfg
	first.StateHistory = 5
	n := run(t, first)
	c.growTo(12)
	c.finalize(10)
	isFinal := func() bool { return n.Status().Finalized.Height == 10 }
	await(t, "finality", isFinal)
	must(t, n.Close())
	for _, name := range []string{BlocksDir, "blocks.record0", "blocks.record1"} {
		must(t, os.RemoveAll(filepath.Join(cfg.DataDir, name)))
	}
	n = run(t, cfg)
	await(t, "finality", isFinal)
	await(t, "a proof", func() bool {
		c.growTo(int(c.source.head().Height) + 1)
		return n.Status().State == api.Live
	})
	if _, _, err := n.Get(api.AtHeight(5), []byte("key5")); err != nil {
		t.Fatal("it says:", err)
	}
}

func TestAnotherDirectorysHeadRecordPrunesNothingMore(t *testing.T) {
	usual, short := outsideConfig(t), outsideConfig(t)
	short.History = 3
	for _, cfg := range []Config{usual, short} {
		c := newOutsideChain(t, run(t, cfg))
		c.growTo(12)
		c.finalize(10)
		c.source.Close()
	}
	for _, name := range []string{"blocks.record0", "blocks.record1"} {
		must(t, os.Rename(filepath.Join(short.DataDir, name), filepath.Join(usual.DataDir, name)))
	}
	if _, err := run(t, usual).Block(api.AtHeight(2)); err != nil {
		t.Fatal("it says:", err)
	}
}

func TestOnlyALowerSettingThatIsGivenDeletesAndTheLogSaysHowMuch(t *testing.T) {
	const top, final = 1_000_000, 999_000
	dir := func(from uint64, history, stateHistory *uint64, oldest uint64) holdings {
		return holdings{blockstore.Progress{Applied: final, Checked: chain.Ref{Height: top}, Kept: blockstore.Retention{From: from}, History: history, StateHistory: stateHistory},
			top + 3000, top, oldest, top} // the store knows its top only by the page
	}
	none, all := new(uint64(0)), new(uint64(AllHistory))
	stalled := dir(900_000, nil, none, 900_000)
	stalled.Applied = 900_000
	imported := dir(0, none, none, final)
	imported.Applied, imported.Checked, imported.Final = 800_000, chain.Ref{}, []blockstore.Run{{Last: final}}
	young := holdings{blockstore.Progress{Applied: 50, StateHistory: none}, 60, 60, 50, 0}
	roomy := dir(400_001, none, none, final)
	roomy.affordable = 400_001
	for name, c := range map[string]struct {
		has                   holdings
		given                 Config
		history, stateHistory uint64 // zero keeps all blocks
		logs                  string
	}{
		"a new directory":                   {holdings{}, Config{}, DefaultHistory, 0, ""},
		"a default one with extra blocks":   {roomy, Config{}, DefaultHistory, 0, ""},
		"that one, told the usual count":    {roomy, Config{History: DefaultHistory}, DefaultHistory, 0, "blocks=556800 "},
		"an archive":                        {dir(0, all, none, final), Config{}, 0, 0, ""},
		"a long history":                    {dir(500_001, new(uint64(500_000)), new(uint64(7)), final-7), Config{}, 500_000, 7, ""},
		"a release's archive":               {dir(0, nil, none, final), Config{}, 0, 0, "may be an archive"},
		"a release's young directory":       {young, Config{}, 0, 0, "may be an archive"},
		"a release's long history":          {dir(500_001, nil, none, final), Config{}, 0, 0, "may be an archive"},
		"a release's default":               {dir(top+1-DefaultHistory, nil, none, final), Config{}, DefaultHistory, 0, ""},
		"a release's default, in a stall":   {stalled, Config{}, 100_001, 0, ""},
		"an older release's state history":  {dir(top-100, nil, nil, final-70), Config{}, DefaultHistory, 70, ""},
		"an archive that is told to prune":  {dir(0, all, none, final), Config{History: 10_000}, 10_000, 0, "blocks=990000 first=1 last=990000"},
		"a release's, that is told to":      {dir(0, nil, none, final), Config{History: 1}, 1, 0, "blocks=998999 "},
		"a state history that is shortened": {dir(0, all, new(uint64(70)), final-70), Config{StateHistory: 20}, 0, 20, "blocks=50 "},
		"an import into a default one":      {imported, Config{}, DefaultHistory, 0, "blocks=956800 "},
		"a state that is all that is left":  {holdings{stateHead: top, oldestState: top - 70}, Config{}, DefaultHistory, 70, "has lost its blocks"},
		"an archive that was pruned once":   {dir(500, none, none, final), Config{History: AllHistory}, 0, 0, "lacks the blocks"},
	} {
		var log strings.Builder
		var got stages.Config
		c.given.Log = slog.New(slog.NewTextHandler(&log, nil))
		c.given.retain(&got, c.has)
		if got.History != c.history || got.StateHistory != c.stateHistory || !strings.Contains(log.String(), c.logs) || (c.logs == "") != (log.Len() == 0) {
			t.Errorf("%s keeps %d blocks and %d states, and logs %q", name, got.History, got.StateHistory, log.String())
		}
	}
}

func TestExtraBlocksAreKeptOnlyIfNoCountWasEverGiven(t *testing.T) {
	for name, c := range map[string]struct {
		given      uint64
		remembered *uint64
		extra      bool
	}{
		"a new directory":  {extra: true},
		"a default one":    {remembered: new(uint64(0)), extra: true},
		"a given count":    {given: DefaultHistory, remembered: new(uint64(0))},
		"a remembered one": {remembered: new(uint64(DefaultHistory))},
	} {
		var got stages.Config
		cfg := Config{History: c.given, Log: slog.New(slog.DiscardHandler)}
		if cfg.retain(&got, holdings{Progress: blockstore.Progress{History: c.remembered}}); got.ExtraHistory != c.extra {
			t.Errorf("whether %s keeps extra blocks is %t", name, got.ExtraHistory)
		}
	}
}
