package statedb

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/chain"
)

// Branch is a private line of blocks that readers do not see. The store may move on meanwhile.
type Branch struct {
	writer   *writer
	last     *version // nil once it has ended
	head     chain.Ref
	ancestor uint64
	pin      *pin
}

var errEnded = errors.New("the branch or salvage has been committed or discarded")

// Fork starts a branch at the head's ancestor at a height.
func (s *Store) Fork(height uint64) (*Branch, error) {
	from, pin, err := s.versions.retain(height)
	if err != nil {
		return nil, err
	}
	v := *from
	v.isBranch, v.forkRedo, v.forkExtentBytes = true, v.redo.bytes(), s.disk.logs[extentLog].diskBytes()
	b := &Branch{writer: s.writer, last: &v, head: v.Block, ancestor: min(height, v.Block.Height), pin: pin}
	if height >= v.Block.Height {
		return b, nil
	}
	err = b.advance(func(v *version) (*version, error) {
		to, err := s.lookBack(v, height)
		if err != nil {
			return nil, err
		}
		return s.writer.rewound(v, to)
	})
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
func (b *Branch) Head() chain.Ref { return b.head }

// Apply is Store.Apply on the branch.
func (b *Branch) Apply(ctx context.Context, blocks Blocks) error {
	if b.last == nil {
		return errEnded
	}
	return b.writer.apply(ctx, b, blocks, nil)
}

func (b *Branch) tip() *version { return b.last }

func (b *Branch) advance(next change) error {
	err := b.writer.locked(func(*version, uint64) error {
		v, err := next(b.last)
		if v != nil {
			b.last, b.head = v, v.Block
			b.writer.versions.movePin(b.pin, v.root)
		}
		return b.writer.versions.noteAt(err, b.ancestor)
	})
	if err != nil {
		return err
	}
	return b.writer.onBranch()
}

// Commit makes the branch the store's head, in one step, and ends it. It
// returns ErrNotRetained if finality has meanwhile passed the fork.
func (b *Branch) Commit() error {
	if b.last == nil {
		return errEnded
	}
	defer b.Discard()
	return b.writer.moveHead(func(head *version) (*version, error) {
		_, final, _ := b.writer.versions.current()
		if oldest := head.oldestGiven(final); b.ancestor < oldest || head.Importing != nil {
			return nil, fmt.Errorf("%w: the branch forks at %d, below %d", ErrNotRetained, b.ancestor, oldest)
		}
		b.writer.keepRemoved(head, b.ancestor)
		next := *b.last
		next.isBranch = false
		return &next, nil
	}, true)
}

// Discard ends the branch. It does nothing after Commit.
func (b *Branch) Discard() {
	if b.last != nil {
		b.last = nil
		b.writer.versions.release(b.pin)
		b.writer.branchEnded.Store(true)
	}
}
