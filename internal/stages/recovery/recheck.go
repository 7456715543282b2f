package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// recheckHeights bounds the final headers that are in memory while a rule is applied to their blocks.
const recheckHeights = 4096

// Terms are what blocks are judged by, besides the rules of every chain. They can differ
// from one start to the next, and what was saved under others is not trusted.
type Terms struct {
	Genesis *chain.Genesis
	Rule    chain.Rule // may be nil
	// RuleName tells the rule from those of earlier starts.
	RuleName string
	// Checkpoint vouches for the blocks up to it, if the rule can no longer be applied to them.
	Checkpoint chain.Ref

	vouched bool // it has done so, which counts only once it is known to be on their chain
	// unjudged says that the rule could not be applied to a block between Applied and the last checked head.
	unjudged bool
	// toUndo is the blocks that the rule could not be applied to either, which are not final and may be in the state.
	toUndo []chain.Ref
}

// Record notes in the progress that the saved blocks meet the terms. Recheck has come first.
// Confirmed is the checkpoint if that has been found on the node's chain.
func (t *Terms) Record(p *blockstore.Progress, confirmed chain.Ref) {
	p.Keys = t.Genesis.Sequencers
	switch {
	case t.Rule == nil:
		p.UnruledFrom = min(p.UnruledFrom, p.Applied+1)
	case t.vouched && confirmed != t.Checkpoint:
		p.UnruledFrom, p.Rule = t.unruledFrom(*p), t.RuleName
	default:
		p.UnruledFrom, p.Rule = math.MaxUint64, t.RuleName
	}
}

// unruledFrom is the lowest height at which a block may have been applied without this rule.
func (t *Terms) unruledFrom(p blockstore.Progress) uint64 {
	if p.Rule != t.RuleName {
		return 0
	}
	return p.UnruledFrom
}

// Recheck comes before anything else reads the store. It deletes the blocks whose key has been
// retired, and marks those that break a rule which they were spared. Recovery then takes the
// state back from them. If such a block is final and cannot be left, it fails and changes nothing.
// Blocks that were found invalid under another rule will be judged again.
func (t *Terms) Recheck(store storage.Store, st storage.State, log *slog.Logger) error {
	retired, err := storage.Retired(store, t.Genesis)
	if err != nil {
		return err
	}
	broken, err := t.applyRule(store, max(store.Progress().Applied, st.Head().Height), log)
	if err != nil {
		return err
	}
	pardons, err := t.formerVerdicts(store)
	if err != nil {
		return err
	}
	if err := t.undoUnjudged(store, st); err != nil {
		return err
	}
	saved := store.Progress()
	p := saved
	t.Record(&p, chain.Ref{})
	for _, block := range retired {
		p.RetiredUpTo = max(p.RetiredUpTo, block.Height)
	}
	if p.HighWater, err = t.markBelowRetired(store, p.HighWater, retired); err != nil {
		return err
	}
	// A power cut may keep a later block and lose the progress that came with it. So a record
	// that would vouch for such a block wrongly is replaced now. Any other can wait.
	changed := (len(saved.Keys) > 0 && !saved.HasKeysOf(t.Genesis)) || (saved.Rule != "" && p.Rule != saved.Rule)
	outdated := t.reopenGaps(saved, &p) || changed || p.UnruledFrom < saved.UnruledFrom || !p.HighWater.Equal(saved.HighWater)
	if changed {
		if err := store.Unread(); err != nil { // such a block would never be judged by these terms
			return fmt.Errorf("the saved blocks must be judged by the new keys or rule, but %w", err)
		}
		p.Halt = "" // its evidence is judged again
	}
	if changed && p.InvalidInGap.Height > 0 {
		if p.InvalidInGap, p.InvalidBelow, err = t.standingVerdicts(store, saved); err != nil {
			return err
		}
	}
	if len(retired)+len(broken)+len(pardons) == 0 && !outdated && !t.unjudged {
		return nil
	}
	if len(retired) > 0 {
		log.Warn("saved blocks are signed with a key that the genesis has retired, and are dropped", "count", len(retired), "first", retired[0])
	}
	if err := leaveRetired(st, retired); err != nil {
		return err
	}
	isChecked := func(put blockstore.Put) bool { return put.Header.Height <= p.Checked.Height }
	if t.unjudged || slices.Contains(retired, p.Checked) || slices.ContainsFunc(broken, isChecked) {
		p.Checked = chain.Ref{}
	}
	return store.Commit(&blockstore.Batch{Puts: broken, Discards: retired, Pardons: pardons, Progress: &p})
}

// undoUnjudged takes the state on disk below the blocks that are damaged and not final, so that they meet the
// rule when they have been fetched again. That must be durable before the progress vouches for the state.
func (t *Terms) undoUnjudged(store storage.Store, st storage.State) error {
	p, head := store.Progress(), st.Head()
	for _, block := range t.toUndo { // lowest first
		if block.Height > head.Height {
			break
		}
		own, err := st.Ancestor(head, block.Height)
		if err == nil && own != block {
			continue
		}
		if err == nil {
			err = st.Unwind(block.Height - 1)
		}
		if err == nil {
			err = st.Flush()
		}
		if errors.Is(err, statedb.ErrNotRetained) { // it is final, and the store has lost the record of that
			return cannotJudge(p, block.Height)
		}
		if errors.Is(err, statedb.ErrCorrupt) {
			return nil // recovery cannot keep a state on such a block, and will meet it again
		}
		return err
	}
	return nil
}

// leaveRetired takes the state on disk off blocks that are about to be deleted. Found on or above
// them after a crash, it would seem to have outlived a loss.
func leaveRetired(st storage.State, retired []chain.Ref) error {
	head := st.Head()
	passed := slices.DeleteFunc(slices.Clone(retired), func(block chain.Ref) bool {
		if block.Height >= head.Height {
			return block != head
		}
		own, _ := st.Ancestor(head, block.Height) // recovery will meet any error again
		return own != block
	})
	if len(passed) == 0 {
		return nil
	}
	lowest := slices.MinFunc(passed, func(a, b chain.Ref) int { return cmp.Compare(a.Height, b.Height) })
	err := st.Unwind(lowest.Height - 1)
	if err == nil {
		err = st.Flush()
	}
	if errors.Is(err, statedb.ErrNotRetained) || errors.Is(err, statedb.ErrCorrupt) {
		return nil // recovery will meet it again
	}
	return err
}

// formerVerdicts lists the blocks that are marked invalid, if that may be by another rule. One
// that breaks this rule too keeps its mark, since the state may not have left it yet.
// With no rule they all stand, so that a tool does not apply what the node has refused.
func (t *Terms) formerVerdicts(store storage.Store) (blocks []chain.Ref, _ error) {
	p := store.Progress()
	if t.Rule == nil || p.Rule == "" || p.Rule == t.RuleName {
		return nil, nil
	}
	for _, span := range spansToJudge(store, p, p.Base.Height+1) {
		entries, err := store.Entries(span.First, span.Last)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if !e.Parts.Has(blockstore.Invalid) {
				continue
			}
			broken, err := t.breaksRule(store, e.Header)
			if _, gone := errors.AsType[*storage.LostPayload](err); err != nil && !gone {
				return nil, err
			}
			if broken == nil {
				blocks = append(blocks, e.Header.Ref())
			}
		}
	}
	return blocks, nil
}

// standingVerdicts is InvalidInGap and InvalidBelow without the blocks that now pass. The last of a full
// list stands for those that found no room, which cannot be judged again.
func (t *Terms) standingVerdicts(store storage.Store, p blockstore.Progress) (highest chain.Ref, below []chain.Ref, err error) {
	for i, block := range slices.Concat([]chain.Ref{p.InvalidInGap}, p.InvalidBelow) {
		if i < blockstore.MaxInvalidBelow {
			if block, err = t.stillInvalid(store, p, block); err != nil {
				return p.InvalidInGap, p.InvalidBelow, err
			}
		}
		highest, below = blockstore.AddVerdict(highest, below, block)
	}
	return highest, below, nil
}

// stillInvalid is a block up to the base that was found invalid, unless that may have been by another rule, and it
// now passes. It is then zero. A verdict stands if it cannot be judged again: with no rule, as in formerVerdicts,
// if the block is gone, or if it is marked, which may be for its state root.
func (t *Terms) stillInvalid(store storage.Store, p blockstore.Progress, block chain.Ref) (chain.Ref, error) {
	if t.Rule == nil || p.Rule == "" || p.Rule == t.RuleName {
		return block, nil
	}
	entries, err := store.Entries(block.Height-1, block.Height)
	i := slices.IndexFunc(entries, func(e blockstore.Entry) bool { return e.Header.Ref() == block })
	if err != nil || i < 0 {
		return block, err
	}
	var parent *chain.Header
	for _, e := range entries {
		if e.Header.Hash() == entries[i].Header.Parent {
			parent = e.Header
		}
	}
	b, err := storage.ReadBlock(store, entries[i].Header, blockstore.Payload)
	if _, gone := errors.AsType[*storage.LostPayload](err); gone {
		return block, nil
	}
	if err != nil || storage.JudgeHeader(entries[i], parent) != nil || b.Check() != nil || t.Rule.Check(b) != nil {
		return block, err
	}
	return chain.Ref{}, nil
}

// reopenGaps has the blocks up to the base judged again, if they may have left a gap without this rule. A start with
// no rule notes which those could be. It reports whether it has changed the progress.
func (t *Terms) reopenGaps(saved blockstore.Progress, p *blockstore.Progress) bool {
	if t.Rule != nil {
		p.Gaps, p.UnruledGaps = p.Gaps.With(max(t.unruledFrom(saved), p.Start+1), p.Base.Height), nil
		for _, gap := range saved.UnruledGaps {
			p.Gaps = p.Gaps.With(gap.First, gap.Last)
		}
	} else if saved.Rule != "" {
		for _, gap := range saved.Gaps {
			p.UnruledGaps = p.UnruledGaps.With(gap.First, min(gap.Last, p.Base.Height))
		}
	}
	return !slices.Equal(p.Gaps, saved.Gaps) || !slices.Equal(p.UnruledGaps, saved.UnruledGaps)
}

// applyRule checks the saved blocks that may have been applied without the rule, as by
// `tessel db import`, and returns marks for those that break it. It fails if a final one that
// was applied has been pruned or damaged, unless the checkpoint vouches for it.
func (t *Terms) applyRule(store storage.Store, applied uint64, log *slog.Logger) (marks []blockstore.Put, _ error) {
	p := store.Progress()
	if t.Rule == nil || t.unruledFrom(p) == math.MaxUint64 {
		return nil, nil
	}
	first := max(t.unruledFrom(p), p.Base.Height+1)
	if applied >= first {
		log.Info("checking the blocks that were applied without this node's rule", "from", first, "to", applied)
	}
	judged := map[chain.Hash]chain.Hash{} // above Applied, with their parents
	for _, span := range spansToJudge(store, p, first) {
		entries, err := store.Entries(span.First, span.Last)
		if err != nil {
			return nil, err
		}
		if height, lost := lastLost(p, span, entries, applied); lost {
			if height > t.Checkpoint.Height {
				return nil, cannotJudge(p, height)
			}
			t.vouched = true
		}
		for _, e := range entries {
			h := e.Header
			if h.Height < first || e.Parts.Has(blockstore.Invalid) {
				continue
			}
			broken, err := t.breaksRule(store, h)
			_, gone := errors.AsType[*storage.LostPayload](err)
			if err == nil && p.Applied < h.Height && h.Height <= p.Checked.Height {
				judged[h.Hash()] = h.Parent
			}
			switch {
			case gone && h.Height > t.Checkpoint.Height && wasApplied(p, e, applied):
				if e.Parts.Has(blockstore.Final) {
					return nil, cannotJudge(p, h.Height)
				}
				t.toUndo = append(t.toUndo, h.Ref())
			case gone:
				t.vouched = t.vouched || wasApplied(p, e, applied)
			case err != nil:
				return nil, err
			case broken == nil:
			case e.Parts.Has(blockstore.Final) && h.Height <= applied:
				return nil, fmt.Errorf("%w: block %s is final and was applied without this node's rule, which it breaks: %v", blockstore.ErrIncompatible, h.Ref(), broken)
			default:
				log.Warn("the sequencer signed an invalid block", "block", h.Ref(), "reason", broken)
				marks = append(marks, blockstore.Put{Header: h, Parts: blockstore.Invalid})
			}
		}
	}
	t.unjudged = !descends(p.Checked, max(p.Applied, first-1), judged)
	return marks, nil
}

func cannotJudge(p blockstore.Progress, height uint64) error {
	return fmt.Errorf("%w: block %d was applied without this node's rule, and has been pruned or damaged since; "+
		"give a checkpoint that is known to meet the rule, at or above block %d, or sync again into an empty directory",
		blockstore.ErrIncompatible, height, max(height, p.Applied))
}

// lastLost is the highest block of a span that is final and was applied, and of which not even the header is left.
func lastLost(p blockstore.Progress, span blockstore.Span, entries []blockstore.Entry, applied uint64) (height uint64, lost bool) {
	run, final := storage.RunAt(slices.Concat(p.Earlier, p.Final), span.First)
	if !final || len(p.Keys) == 0 { // as for wasApplied
		return 0, false
	}
	height = min(span.Last, run.Last, applied)
	for _, e := range slices.Backward(entries) {
		if e.Header.Height == height {
			height--
		}
	}
	return height, height >= span.First
}

// descends reports whether a block, and each of its ancestors above a height, is listed with its parent.
func descends(from chain.Ref, above uint64, parents map[chain.Hash]chain.Hash) bool {
	for ; from.Height > above; from.Height-- {
		parent, listed := parents[from.Hash]
		if !listed {
			return false
		}
		from.Hash = parent
	}
	return true
}

// spansToJudge covers the heights that are not final, and the final ones from first on.
func spansToJudge(store storage.Store, p blockstore.Progress, first uint64) []blockstore.Span {
	runs := slices.Concat(p.Earlier, p.Final)
	spans := storage.Unsettled(store, runs)
	for _, run := range runs {
		for height := max(run.First, first); height <= run.Last; height += recheckHeights {
			spans = append(spans, blockstore.Span{First: height, Last: min(height+recheckHeights-1, run.Last)})
		}
	}
	return spans
}

// wasApplied reports whether the state may rest on a block whose payload is gone. A progress
// without keys has been lost, and does not say that the block was spared the rule.
func wasApplied(p blockstore.Progress, e blockstore.Entry, applied uint64) bool {
	kept := e.Parts.Has(blockstore.Whole) || e.Parts.Has(blockstore.Final) // recovery undoes any other
	return kept && e.Header.Height <= applied && len(p.Keys) > 0
}

func (t *Terms) breaksRule(store storage.Store, h *chain.Header) (verdict, err error) {
	b, err := storage.ReadBlock(store, h, blockstore.Payload)
	if err != nil {
		return nil, err
	}
	if err := b.Check(); err != nil {
		return nil, nil // the rule expects a well-formed block, and the stages will reject this one
	}
	return t.Rule.Check(b), nil
}
