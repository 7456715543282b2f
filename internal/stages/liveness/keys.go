package liveness

import (
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/view"
)

// The keys are asked for each picture, and not only when they change. They are those of the best
// rules record that the node has verified: a refusal needs neither its peers' answers nor its disk.

// Refuse has the node answer nothing from now on, because its keys are in doubt.
func (m *Monitor) Refuse(why string) { m.refused = why }

// Expect takes the keys of a rules record that is not in force yet.
func (m *Monitor) Expect(latest *chain.Genesis) { m.latest = latest }

// Rekey goes over to the keys of a rules record that voids no block.
func (m *Monitor) Rekey(next *chain.Genesis) { m.genesis = next }

// doubtsKeys applies while the blocks have yet to be judged by keys that may take the head away.
func (m *Monitor) doubtsKeys(*view.Picture) string {
	if m.refused != "" || m.latest == m.genesis {
		return m.refused
	}
	head, record := m.head.Node(), m.latest.Record()
	if from, changes := m.genesis.FirstChange(m.latest); changes && from <= head.Height {
		return fmt.Sprintf("taking rules record %d, which changes the key of block %d", record.Number, from)
	}
	if c := record.FinalityCertificate(); c != nil && !m.genesis.CurrentFinalityKey().Equal(m.latest.CurrentFinalityKey()) {
		if own := m.tree.Ancestor(head, c.Block.Height); own != nil && own.Height == c.Block.Height && own.Ref() != c.Block {
			return fmt.Sprintf("taking rules record %d, whose certificate rules out the head", record.Number)
		}
	}
	return ""
}

// onRetiredKey reports that the chain is known to have gone over to a later key than the head's. Anybody
// may hold the old one by now. Its last block is still good as the head, once a certificate has named it.
func (m *Monitor) onRetiredKey() bool {
	height := m.head.Height()
	return m.latest.KeyRetired(height, 0) && (height < m.latest.FinalHeight || m.finality.Runs()[0].Last < height)
}

// retired applies for as long as that is so.
func (m *Monitor) retired(*view.Picture) string {
	if !m.onRetiredKey() {
		return ""
	}
	return fmt.Sprintf("waiting for a block of the current key: finalHeight %d has retired that of block %d; if the chain has not come so far, its operators must correct that by another rules record",
		m.latest.FinalHeight, m.head.Height())
}
