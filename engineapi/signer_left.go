package engineapi

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/chain"
)

// saveLeft saves the transactions of blocks that a rules record or finality has removed while the client lacked them.
// It looks whenever the head is not the last block that this signer has built. The client must be at the head.
func (s *Signer) saveLeft(ctx context.Context) error {
	head := s.sequencer.Head().Ref()
	if head == s.searched {
		return nil
	}
	var left []leftBlock
	unread, err := s.sequencer.Left(func(carrier *chain.Block) (bool, error) {
		items := itemsOf(carrier)
		b, err := decodeBlock(items)
		if err != nil {
			return false, nil // no client has executed it
		} else if b.number <= s.builder.at.number {
			if own, err := s.builder.engine.blockAt(ctx, rpc.BlockNumber(b.number)); err != nil || own == b.ref {
				return true, err
			}
		}
		removed, err := decodeRemoved(b.number, items[0])
		left = append(left, leftBlock{removed, b.parent})
		return false, err
	})
	if unread > 0 {
		s.cfg.Log.Warn("the journal cannot read some removed blocks, whose transactions may be lost", "blocks", unread)
	}
	if err == nil {
		err = s.builder.requeue.saveLeft(left)
	}
	if err == nil {
		s.searched = head
	}
	return err
}

type leftBlock struct {
	removedBlock
	parent common.Hash
}

// saveLeft takes blocks newest first. It saves as a whole each branch that has any which was never saved, the oldest first.
func (q *Requeue) saveLeft(left []leftBlock) error {
	byHash, isParent := map[common.Hash]leftBlock{}, map[common.Hash]bool{}
	for _, b := range left {
		byHash[b.ID.Hash], isParent[b.parent] = b, true
	}
	before := q.snapshot()
	done := before.done()
	for _, top := range slices.Backward(left) {
		var branch removedBlocks
		for b, ok := top, !isParent[top.ID.Hash]; ok; b, ok = byHash[b.parent] {
			if len(b.Transactions) > 0 && !done[b.ID.Hash] {
				branch = append(branch, b.removedBlock)
			}
		}
		if slices.ContainsFunc(branch, before.lacksHash) {
			if err := q.add(q.snapshot().nextBranch(branch), nil); err != nil {
				return err
			}
		}
	}
	return nil
}
