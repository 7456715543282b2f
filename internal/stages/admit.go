package stages

import (
	"log/slog"

	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/migrate"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

func (c Config) terms(log *slog.Logger) finality.Config {
	return finality.Config{Genesis: c.Genesis, Checkpoint: c.Checkpoint, Rule: c.Rule, RuleName: c.RuleName, Tool: c.Offline, Slice: c.Slice, Log: log, ForgetDoubted: c.ForgetDoubted}
}

// CheckTerms fails if New would refuse a closed directory for its keys or its rule. It changes nothing.
func CheckTerms(blocks blockstore.Options, state statedb.Options, config Config) error {
	terms := config.terms(slog.New(slog.DiscardHandler))
	saved, known := blockstore.CheckpointedProgress(blocks.FS, blocks.Dir)
	if !(known && terms.Rejudges(saved)) && migrate.Pending(state.FS, state.Dir) == nil {
		return nil
	}
	return storage.Rehearse(blocks, state, func(store storage.Store, st storage.State) error {
		_, err := finality.Inspect(store, st, terms)
		return err
	})
}
