package journal

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Left shows, newest first, each block that the journal holds and that does not lead to a tip, also those that a rules record has voided.
// The journal may have gaps, so visit says whether a block is an ancestor of the tip after all. Its own ancestors are then passed over.
// So is a block that cannot be read, and Left counts those.
func (j *Journal) Left(tip chain.Ref, visit func(*chain.Block) (isAncestor bool, _ error)) (unread int, _ error) {
	j.mu.Lock()
	files := slices.Clone(j.files)
	j.mu.Unlock()
	leadsToTip := map[chain.Ref]bool{tip: true}
	for _, f := range slices.Backward(files) {
		for i, h := range slices.Backward(f.headers) {
			isAncestor := leadsToTip[h.Ref()]
			if !isAncestor && f.hasBlocks() {
				block, err := j.readBlock(f, i)
				if err != nil && f.number < j.Forgotten() {
					return unread, nil // as are all before it
				} else if err != nil {
					unread++
				} else if isAncestor, err = visit(block); err != nil {
					return unread, err
				}
			}
			if isAncestor {
				leadsToTip[h.ParentRef()] = true
			}
		}
	}
	return unread, nil
}
