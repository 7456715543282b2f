package statefile

import (
	"context"
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// saveAhead is how many chunks are checked while the next is read.
const saveAhead = 2

// Save writes the state at a block to a file, and checks all of it against that block's root. Read returns the
// chunk of a subtree, or of its leftmost part. Progress is told which share of the paths is done.
func Save(ctx context.Context, path string, at *chain.Header, read func(proof.Prefix) (*proof.Chunk, error), progress func(share float64)) (Summary, error) {
	out, err := Create(path, Head{at.StateRoot, at})
	if err != nil {
		return Summary{}, err
	}
	defer out.Close()
	out.syncBytes = saveSyncBytes
	checks := func(yield func(job[*proof.Chunk], error) bool) {
		for next, more := (proof.Prefix{}), true; more; {
			c, err := read(next)
			if err == nil && (c.Prefix.Bits != next.Bits || !next.Covers(c.Prefix)) {
				err = fmt.Errorf("asked for the keys under %s, the node gave those under %s", next, c.Prefix)
			}
			if !yield(job[*proof.Chunk]{run: func() (*proof.Chunk, error) { return c, c.Verify(at.StateRoot) }}, err) {
				return
			}
			next, more = c.Prefix.Next()
		}
	}
	saved := Summary{Root: at.StateRoot}
	err = inOrder(ctx, saveAhead, 0, checks, func(c *proof.Chunk) error {
		for range c.Own() {
			saved.Keys++
		}
		progress(float64(c.Prefix.Bits) / (1 << 64))
		return out.Add(c)
	})
	if err == nil {
		err = out.Commit()
	}
	saved.Bytes = out.Size()
	return saved, err
}
