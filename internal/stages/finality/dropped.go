package finality

import (
	"slices"
	"strings"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// droppedMark follows the name in Terms.Rule once a node has started without that rule. The name stays, so that the
// rule's return need judge only what it was spared. An earlier release takes the whole for another rule's name.
const droppedMark = "\x00dropped"

// lastRule is the name of the last rule that a node has had, or empty.
func lastRule(t blockstore.Terms) string { return strings.TrimSuffix(t.Rule, droppedMark) }

// dropRule withdraws the verdicts at a node's first start without its rule. A mark does not say whose verdict it
// is, so the node judges all those blocks again. It leaves that to a later start if a part of the store is unread.
func (p *Plan) dropRule() error {
	if p.config.Tool || p.Rule == "" || p.Rule != lastRule(p.Terms) || p.store.Unread() != nil {
		return nil
	}
	p.config.Log.Warn("the node no longer has its rule, and will judge again the blocks that it had refused", "rule", p.Rule)
	p.Rule += droppedMark
	for _, span := range p.spansToJudge(p.Base.Height + 1) {
		entries, err := p.store.Entries(span.First, span.Last)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.Parts.Has(blockstore.Invalid) {
				p.batch.Pardons = append(p.batch.Pardons, e.Header.Ref())
			}
		}
	}
	former := p.Verdicts
	if err := p.reviewVerdicts(); err != nil {
		return err
	}
	for _, block := range slices.Concat(p.batch.Pardons, former) {
		if !slices.Contains(p.Verdicts, block) {
			p.Unruled = p.Unruled.With(block.Height, block.Height)
		}
	}
	return nil
}
