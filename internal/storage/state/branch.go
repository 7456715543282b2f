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
	writer    *writer
	last      *version
	ancestor  uint64
	pin       pin
	diffBytes int // of the blocks that it has applied
	ended     bool
}

var errBranchEnded = errors.New("the branch has been committed or discarded")

// Fork starts a branch at the head's ancestor at a height.
func (s *Store) Fork(height uint64) (*Branch, error) {
	v, p, err := s.versions.retain(height)
	if err != nil {
		return nil, err
	}
	b := &Branch{writer: s.writer, last: v, ancestor: min(height, v.block.Height), pin: p}
	if height < v.block.Height {
		err = b.advance(func(v *version, _ int64) (*version, error) { return s.writer.builder.rewound(v, height) }, 0)
	}
	if err != nil {
		b.Discard()
		return nil, err
	}
	return b, nil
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
	return b.writer.apply(ctx, b, blocks)
}

func (b *Branch) advance(next step, diffBytes int) error {
	if b.ended {
		return errBranchEnded
	}
	v, err := b.writer.aside(b.last, next)
	if v != nil {
		b.last = v
		b.diffBytes += diffBytes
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
	versions := b.writer.versions
	return b.writer.advance(func(head *version, _ int64) (*version, error) {
		if oldest := versions.oldest(); b.ancestor < oldest || head.importing != nil {
			return nil, fmt.Errorf("%w: the branch forks at %d, below %d", ErrNotRetained, b.ancestor, oldest)
		}
		cleaned, err := b.cleanAgain(head)
		if err != nil {
			return nil, err
		}
		next := *cleaned
		next.unpublishedWrites = 0
		next.oldest = max(next.oldest, head.oldest)
		versions.switchTo(&next, b.pin)
		return nil, nil
	}, 0)
}

// cleanAgain makes up for the cleaning that has been done in a head which the branch replaces.
// The branch does what is overdue itself, as its blocks would have on the head's line.
func (b *Branch) cleanAgain(head *version) (*version, error) {
	w := b.writer
	w.debt.oweAgain(max(int64(head.treeFloor())-int64(b.last.treeFloor()), 0))
	bytes := w.builder.affordable(w.debt.takeOverdue(b.diffBytes, w.memory.isCold(b.last)), 0)
	if bytes == 0 {
		return b.last, nil
	}
	return w.builder.cleaned(b.last, int(bytes))
}

// Discard ends the branch. It does nothing after Commit.
func (b *Branch) Discard() {
	if !b.ended {
		b.ended, b.last = true, withoutTree(b.last)
		b.writer.versions.release(b.pin)
	}
}
