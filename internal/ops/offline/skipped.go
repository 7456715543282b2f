package offline

import (
	"fmt"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// An export has no gap. So after a skip the blocks take several files, until the node has fetched those that it skipped.

// BelowSkipped lists the saved blocks that a skip has cut off from a height, and that an export from there therefore lacks.
func (d *Data) BelowSkipped(first uint64) blockstore.Spans {
	p := d.store.Progress()
	if aboveSkipped(p, first) != first {
		return nil
	}
	saved := blockstore.Spans{}.With(d.firstKept(), first-1)
	for _, gap := range p.Gaps {
		saved = saved.Without(gap.First, gap.Last)
	}
	return saved
}

// checkUnskipped fails if the node has yet to fetch blocks between two heights that it skipped.
func checkUnskipped(p blockstore.Progress, first, last uint64) error {
	if above := aboveSkipped(p, last); above > first {
		return fmt.Errorf("the node skipped the blocks just below %d, and has yet to fetch them; export those on either side apart, with --from and --to, or start the node", above)
	}
	return nil
}
