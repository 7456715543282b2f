package finality

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// Config is the terms of one start.
type Config struct {
	Genesis    *chain.Genesis
	Checkpoint chain.Ref  // as it is given; may be zero
	Rule       chain.Rule // may be nil
	RuleName   string     // tells the rule from those of earlier starts; default the name of its type
	Tool       bool       // it is no node that starts, so a nil Rule says nothing about the node's
	Slice      blockstore.Slice
	Log        *slog.Logger
	// ForgetDoubted gives up the wait for the runs of a former finality key; see Tracker.GivesUpDoubted.
	ForgetDoubted bool
}

// Plan is what must change for a directory to be used under a Config. Usually that is nothing.
type Plan struct {
	blockstore.Progress // as the node will start with it

	Genesis    *chain.Genesis // under the best rules record that the node has
	LacksRules bool           // it has had a better one
	Doubts     []uint64       // the last heights of the runs that Progress.Doubted is about

	config Config
	store  storage.Store
	state  storage.State

	batch        blockstore.Batch // marks to add and remove, and the blocks of retired keys
	retired      []chain.Ref      // unfinal blocks of retired keys, which the state must leave
	unjudged     []chain.Ref      // damaged blocks that the state must leave, to meet the rule when they have come again
	unsavedRules []byte           // the record, unless both copies have it
	uncertified  []*forgottenRun  // what rested on a finality key that has been replaced
	forgotten    *forgottenRun    // or nil
	urgent       bool             // the saved progress would vouch wrongly for what is built next
}

// Inspect compares a directory with the terms of a start, before anything else reads it. It writes
// nothing, and fails if the node has applied a final block that those terms do not allow.
func Inspect(store storage.Store, st storage.State, config Config) (*Plan, error) {
	saved := store.Progress()
	var err error
	if config.Checkpoint, err = givenCheckpoint(config, saved, st); err != nil {
		return nil, err
	}
	config.RuleName = config.ruleName()
	p := &Plan{Progress: saved, config: config, store: store, state: st}
	p.Final = slices.Clone(p.Final)
	if p.Kept.From <= 1 {
		p.Kept.Slice = config.Slice // once anything is pruned, it is too late to choose another
	}
	for _, fit := range []func() error{p.fitRules, p.fitRule, p.fitCheckpoint, p.addFirstHeader} {
		if err := fit(); err != nil {
			return nil, err
		}
	}
	p.noteUnruled()
	if p.Checkpoint != config.Checkpoint {
		config.Log.Warn("no checkpoint is given, so the node keeps the one under which its state was fetched; to check every block instead, start it on an empty directory",
			"checkpoint", p.Checkpoint)
	}
	rejudged := (len(saved.Keys) > 0 && !p.LacksRules && !saved.HasKeysOf(p.Genesis)) || (saved.Rule != "" && lastRule(p.Terms) != lastRule(saved.Terms))
	if err := store.Unread(); rejudged && err != nil { // such a block would never be judged by these terms
		return nil, fmt.Errorf("the saved blocks must be judged by the new keys or rule, but %w", err)
	}
	p.urgent = p.urgent || rejudged || (saved.Rule != "" && p.Rule != saved.Rule) || p.Checked != saved.Checked || !p.HighWater.Equal(saved.HighWater) ||
		!slices.Equal(p.Unruled, saved.Unruled) || !slices.Equal(p.Gaps, saved.Gaps) || !slices.Equal(p.Rekeyed, saved.Rekeyed)
	return p, nil
}

// Apply carries the plan out. One commit takes the directory from the old terms to the new. All that comes before
// only gives up work, and is harmless under either, so a crash leaves the next start free to choose.
//
// A power cut may keep a later block and lose the progress that came with it. So a change that
// matters to such a block is saved here, and any other waits for the node's first commit.
func (p *Plan) Apply() error {
	if p.unsavedRules != nil {
		if err := p.store.SaveRules(p.unsavedRules); err != nil {
			return err
		}
	}
	if err := p.unwindState(); err != nil {
		return err
	}
	for _, run := range append(p.uncertified, p.forgotten) {
		if err := p.forget(run); err != nil {
			return err
		}
	}
	if b := p.batch; p.urgent || len(b.Puts)+len(b.Discards)+len(b.Pardons) > 0 {
		b.Progress = &p.Progress
		if err := p.store.Commit(&b); err != nil {
			return err
		}
	}
	return p.markStart()
}

// unwindState takes the state on disk off blocks that the progress is about to vouch for wrongly, and off
// those that are about to be deleted. Found on one of those after a crash, it would seem to have outlived a loss.
// Recovery will meet a damaged state again, and deals with one that is on a block which is marked invalid.
func (p *Plan) unwindState() error {
	for _, block := range slices.Concat(p.unjudged, p.retired) {
		if err := storage.Leave(p.state, block); err != nil && !errors.Is(err, statedb.ErrNotRetained) && !errors.Is(err, statedb.ErrCorrupt) {
			return err
		}
	}
	return nil
}
