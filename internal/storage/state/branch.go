package state

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/chain"
)

// Branch is a private line of blocks that readers do not see. The store may
// move on meanwhile.
type Branch struct {
	store    *Store
	last     *version
	ancestor uint64
	pin      pin
	ended    bool
}

var errBranchEnded = errors.New("the branch has been committed or discarded")

// Fork starts a branch at the head's ancestor at a height.
func (s *Store) Fork(height uint64) (*Branch, error) {
	v, p, err := s.retain(height)
	if err != nil {
		return nil, err
	}
	b := &Branch{store: s, last: v, ancestor: min(height, v.block.Height), pin: p}
	if height < v.block.Height {
		err = b.advance(func(v *version, _ int64) (*version, error) { return s.rewound(v, height) }, 0)
	}
	if err != nil {
		b.Discard()
		return nil, err
	}
	return b, nil
}

// rewound undoes the blocks above a height.
func (s *Store) rewound(v *version, height uint64) (*version, error) {
	then, mark, err := v.ancestor(s.undo, height)
	if err != nil {
		return nil, err
	}
	undoBytes := int64(v.undoEnd - mark.from)
	u := s.newUpdate(v, int(undoBytes/undoneBytesPerWrite))
	u.rewindTo = &mark
	// Undoing a write reads a bucket, which is many times its undo record.
	u.sweep(max(v.liveBytes, undoBytes), 16*undoBytes)
	next, _, err := s.derive(v, u, nil)
	if err != nil {
		return nil, err
	}
	if next.root.hash != then.root.hash {
		return nil, corrupt("undoing to block %s gives root %s, not %s", then.block, next.root.hash, then.root.hash)
	}
	next.block, next.back = then.block, then.back
	return next, nil
}

// Unwind moves the head back to one of its ancestors.
func (s *Store) Unwind(height uint64) error {
	b, err := s.Fork(height)
	if err != nil {
		return err
	}
	return b.Commit()
}

// Head is the branch's last block.
func (b *Branch) Head() chain.Ref { return b.last.block }

// Apply is Store.Apply on the branch.
func (b *Branch) Apply(ctx context.Context, blocks Blocks) error {
	return b.store.applyTo(ctx, b, blocks)
}

func (b *Branch) advance(step func(*version, int64) (*version, error), _ int) error {
	if b.ended {
		return errBranchEnded
	}
	b.store.writing.Lock()
	defer b.store.writing.Unlock()
	if _, _, err := b.store.current(); err != nil {
		return err
	}
	v, err := step(b.last, 0)
	if v != nil {
		b.last = v
	}
	return err
}

// Commit makes the branch the store's head, in one step, and ends it. It
// returns ErrNotRetained if finality has meanwhile passed the fork.
func (b *Branch) Commit() error {
	if b.ended {
		return errBranchEnded
	}
	defer b.Discard()
	s := b.store
	return s.advance(func(head *version, _ int64) (*version, error) {
		if oldest := s.Oldest(); b.ancestor < oldest || head.importing != nil {
			return nil, fmt.Errorf("%w: the branch forks at %d, below %d", ErrNotRetained, b.ancestor, oldest)
		}
		next := *b.last
		next.unpublishedWrites = 0
		next.oldest = max(next.oldest, head.oldest)
		s.switchTo(&next, b.pin)
		return nil, nil
	}, 0)
}

// switchTo publishes a branch, whose undo records may be older than the head's.
func (s *Store) switchTo(v *version, p pin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.head, s.undoFloor = v, min(s.undoFloor, p.undo)
	s.switches++
}

// Discard ends the branch. It does nothing after Commit.
func (b *Branch) Discard() {
	if !b.ended {
		b.ended, b.last = true, withoutTree(b.last)
		b.store.release(b.pin)
	}
}
