package finality

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A start with the embedder's rule applies it to every saved block that was spared it: those in Progress.Unruled, or
// all if the rule has another name than before. A final one that a tool has applied, and that is damaged, is fetched again and
// judged before any query is answered. If it has been pruned, or the rule is new, only a checkpoint can vouch for it.
// A start with no rule adds to Unruled. A node's also withdraws the verdicts (dropped.go); a tool's leaves them standing.

// recheckHeights bounds the final headers that are in memory while a rule is applied to their blocks.
const recheckHeights = 4096

// noteUnruled adds, for a start with no rule, the blocks that it may apply and the gaps that it may fill.
func (p *Plan) noteUnruled() {
	if p.config.Rule != nil || p.Rule == "" {
		return
	}
	p.Unruled = p.Unruled.With(p.Applied+1, math.MaxUint64)
	for _, gap := range p.Gaps {
		p.Unruled = p.Unruled.With(gap.First, min(gap.Last, p.Base.Height))
	}
}

// stillUnruled is Progress.Unruled while the node runs. If all but the unjudged blocks end at the checkpoint, the start
// has had the checkpoint vouch for them, which counts once it is confirmed to be on their chain.
func (t *Tracker) stillUnruled() blockstore.Spans {
	unruled := t.saver.Durable().Unruled
	if t.hasRule {
		unruled = unruled.Without(t.terms.Checkpoint.Height+1, math.MaxUint64)
	}
	if len(unruled) > 0 && unruled[len(unruled)-1].Last == t.Confirmed().Height {
		unruled = nil
	}
	for _, span := range t.unjudged {
		unruled = unruled.With(span.First, span.Last)
	}
	return unruled
}

// Unjudged lists the final blocks that were applied without the rule, and that the start could not read. It must not be changed.
func (t *Tracker) Unjudged() blockstore.Spans { return t.unjudged }

// NoteJudged takes out of Unjudged the blocks between two heights, which have met the rule.
func (t *Tracker) NoteJudged(first, last uint64) {
	if first <= last && len(t.unjudged) > 0 {
		t.unjudged = t.unjudged.Without(first, last)
		t.saver.SaveProgress()
	}
}

// fitRule judges the blocks above the base now. Those up to it become a gap, and are judged as the repairer reads them back.
func (p *Plan) fitRule() error {
	if p.config.Rule == nil {
		return p.dropRule()
	}
	p.Rule = lastRule(p.Terms)
	unruled, replaced := p.Unruled, p.Rule != "" && p.Rule != p.config.RuleName
	if p.Rule != p.config.RuleName {
		unruled = blockstore.Spans{{Last: math.MaxUint64}}
	}
	p.Rule, p.Unruled = p.config.RuleName, nil
	for _, span := range unruled {
		p.Gaps = p.Gaps.With(max(span.First, p.Start+1), min(span.Last, p.Base.Height))
	}
	if above := unruled.Without(0, p.Base.Height); len(above) > 0 {
		if err := p.applyRule(above[0].First, replaced); err != nil {
			return err
		}
	}
	if replaced {
		return p.reviewVerdicts()
	}
	return nil
}

// applyRule plans marks for the blocks from a height up that break the rule. If it has replaced another, those
// that are marked are pardoned, unless they break this one too: the state may not have left them yet.
func (p *Plan) applyRule(first uint64, replaced bool) error {
	applied := max(p.Applied, p.state.Head().Height)
	if applied >= first {
		p.config.Log.Info("checking the blocks that were applied without this node's rule", "from", first, "to", applied)
	}
	// A progress without keys has been lost, and does not say that a block which is gone was spared the rule.
	spared := len(p.store.Progress().Keys) > 0
	judged := map[chain.Hash]chain.Hash{} // above Applied, with their parents
	for _, span := range p.spansToJudge(first) {
		entries, err := p.store.Entries(span.First, span.Last)
		if height, lost := p.lastLost(span, entries, applied); err == nil && lost && spared {
			err = p.judgeLater(first, span.First, height)
		}
		if err != nil {
			return err
		}
		for _, e := range entries {
			h, final, marked := e.Header, e.Parts.Has(blockstore.Final), e.Parts.Has(blockstore.Invalid)
			if (marked && !replaced) || (!marked && h.Height < first) {
				continue
			}
			broken, gone, err := p.breaksRule(h)
			if !gone && !marked && p.Applied < h.Height && h.Height <= p.Checked.Height {
				judged[h.Hash()] = h.Parent
			}
			unjudged := gone && spared && p.mayHaveApplied(h.Ref())
			switch {
			case err != nil, marked && broken != nil:
			case marked:
				p.batch.Pardons = append(p.batch.Pardons, h.Ref())
			case unjudged && (final || h.Height <= p.state.Oldest()): // the store may have lost the record that it is final
				err = p.judgeLater(first, h.Height, h.Height)
			case unjudged && e.Parts.Has(blockstore.Whole): // recovery undoes any other
				if p.vouchFor(first, h.Height) != nil {
					p.unjudged = append(p.unjudged, h.Ref())
				}
			case broken == nil:
			case final && p.mayHaveApplied(h.Ref()):
				err = fmt.Errorf("%w: block %s is final and was applied without this node's rule, which it breaks: %v", blockstore.ErrIncompatible, h.Ref(), broken)
			default:
				p.config.Log.Warn("the sequencer signed an invalid block", "block", h.Ref(), "reason", broken)
				p.batch.Puts = append(p.batch.Puts, blockstore.Put{Header: h, Parts: blockstore.Invalid})
			}
			if err != nil {
				return err
			}
		}
	}
	isChecked := func(put blockstore.Put) bool { return put.Header.Height <= p.Checked.Height }
	if slices.ContainsFunc(p.batch.Puts, isChecked) || !descends(p.Checked, max(p.Applied, first-1), judged) {
		p.Checked = chain.Ref{}
	}
	return nil
}

// mayHaveApplied is false for a block above Applied of which the state is known to have a rival, or none.
func (p *Plan) mayHaveApplied(block chain.Ref) bool {
	if block.Height <= p.Applied {
		return true
	}
	applied, err := storage.HasApplied(p.state, block)
	return applied || err != nil
}

// judgeLater plans to fetch and judge the final blocks between two heights, of which some were applied and are
// gone. Unless the checkpoint vouches for them, it fails if the node would not keep them. It also fails
// for a new rule, which a start takes up only if no final block breaks it: the former terms can repair them first.
func (p *Plan) judgeLater(first, lowest, highest uint64) error {
	if checkpoint := p.config.Checkpoint.Height; lowest <= checkpoint {
		if err := p.vouchFor(first, lowest); err != nil || highest <= checkpoint {
			return err
		}
		lowest = checkpoint + 1
	}
	if lowest < p.Kept.From || lastRule(p.store.Progress().Terms) != p.config.RuleName {
		return p.cannotJudge(highest)
	}
	p.Unruled = p.Unruled.With(lowest, highest)
	return nil
}

// vouchFor has the checkpoint stand for a block that was applied and is gone, or fails if it is below that.
func (p *Plan) vouchFor(first, height uint64) error {
	if height > p.config.Checkpoint.Height {
		return p.cannotJudge(height)
	}
	p.Unruled = p.Unruled.With(first, p.config.Checkpoint.Height)
	return nil
}

func (p *Plan) cannotJudge(height uint64) error {
	return fmt.Errorf("%w: block %d was applied without this node's rule, and has been pruned or damaged since; "+
		"give a checkpoint that is known to meet the rule, at or above block %d, let the node repair the damage under its former rule, or sync again into an empty directory",
		blockstore.ErrIncompatible, height, max(height, p.Applied))
}

// lastLost is the highest block of a span that is final and was applied, and of which not even the header is left.
func (p *Plan) lastLost(span blockstore.Span, entries []blockstore.Entry, applied uint64) (height uint64, lost bool) {
	run, final := storage.RunAt(slices.Concat(p.Earlier, p.Final), span.First)
	height = min(span.Last, run.Last, applied)
	for _, e := range slices.Backward(entries) {
		if e.Header.Height == height {
			height--
		}
	}
	return height, final && height >= span.First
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
func (p *Plan) spansToJudge(first uint64) []blockstore.Span {
	runs := slices.Concat(p.Earlier, p.Final)
	spans := storage.Unsettled(p.store, runs)
	for _, run := range runs {
		for height := max(run.First, first); height <= run.Last; height += recheckHeights {
			spans = append(spans, blockstore.Span{First: height, Last: min(height+recheckHeights-1, run.Last)})
		}
	}
	return spans
}

// breaksRule says why a block does, unless its payload is gone.
func (p *Plan) breaksRule(h *chain.Header) (why error, gone bool, err error) {
	if h.IsFirst() {
		return nil, false, nil
	}
	b, err := storage.ReadBlock(p.store, h, blockstore.Payload)
	if _, gone = errors.AsType[*storage.LostPayload](err); gone {
		return nil, true, nil
	}
	if err != nil || b.Check() != nil { // the rule expects a well-formed block, and the stages will reject this one
		return nil, false, err
	}
	return p.config.Rule.Check(b), false, nil
}

// reviewVerdicts drops those on blocks up to the base that pass under a new rule. The last of a full list always stands.
func (p *Plan) reviewVerdicts() error {
	former := p.Verdicts
	p.Verdicts = nil
	for i, block := range former {
		passes, err := p.passes(block)
		if err != nil && !storage.IsDamage(err) {
			return err
		}
		if !passes || i == blockstore.MaxVerdicts-1 {
			p.Verdicts = append(p.Verdicts, block)
		}
	}
	return nil
}

// passes is false for a block that is gone, or that is marked invalid, which may be for its state root.
func (p *Plan) passes(block chain.Ref) (bool, error) {
	line, err := storage.ReadLine(p.store, block, block.Height)
	if err != nil {
		return false, err
	}
	parent, err := p.savedParent(line[0].Header)
	if err != nil {
		return false, err
	}
	b, err := storage.ReadBlock(p.store, line[0].Header, blockstore.Payload)
	return err == nil && storage.JudgeHeader(line[0], parent) == nil && stage.Check(b, p.config.Rule) == nil, err
}
