package devseq

import (
	"maps"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

const (
	// maxBatchBytes is how much of a block puts may take.
	maxBatchBytes = chain.MaxPayloadBytes / 2
	// maxBatches bounds the puts that wait, at 32 MiB.
	maxBatches = 64
)

// Put queues a write, or a delete if value is nil, and returns the height of
// the block that will carry it, even after a restart.
func (s *Sequencer) Put(key, value []byte) (uint64, error) {
	if len(key) == 0 || len(key) > chain.MaxKeyBytes {
		return 0, api.ErrInvalidParams.With("a key has 1 to %d bytes", chain.MaxKeyBytes)
	}
	if (value != nil && len(value) == 0) || len(value) > chain.MaxValueBytes {
		return 0, api.ErrInvalidParams.With("a value has 1 to %d bytes, or is null to delete", chain.MaxValueBytes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failed != nil {
		return 0, api.ErrRejected.With("the sequencer has stopped: %v", s.failed)
	}
	if !s.puts.add(key, value) {
		return 0, api.ErrLimit.With("%d blocks of puts are waiting already", maxBatches)
	}
	height := s.head().Height + uint64(len(s.puts))
	if s.open != nil {
		height++ // the open block has its puts already
	}
	if s.failed = s.saved.save(height, key, value); s.failed != nil {
		return 0, api.ErrOutcomeUnknown.With("saving the put: %v", s.failed)
	}
	return height, nil
}

// putQueue has a batch for each coming block.
type putQueue []putBatch

type putBatch struct {
	values map[string][]byte
	bytes  int
}

func (q *putQueue) add(key, value []byte) bool {
	size := chain.WriteOverheadBytes + len(key) + len(value)
	if len(*q) == 0 || (*q)[len(*q)-1].bytes+size > maxBatchBytes {
		if len(*q) >= maxBatches {
			return false
		}
		*q = append(*q, putBatch{values: map[string][]byte{}})
	}
	last := &(*q)[len(*q)-1]
	last.values[string(key)] = value
	last.bytes += size
	return true
}

func (q *putQueue) next() (batch putBatch) {
	if len(*q) > 0 {
		batch, *q = (*q)[0], (*q)[1:]
	}
	return batch
}

// putBack undoes next, so that every batch keeps the height that it was promised.
func (q *putQueue) putBack(batch putBatch) {
	if batch.values == nil {
		batch.values = map[string][]byte{}
	}
	*q = slices.Insert(*q, 0, batch)
}

// over adds the batch to writes, in place of any to the same keys.
func (b putBatch) over(writes []chain.Write) []chain.Write {
	writes = slices.DeleteFunc(writes, func(w chain.Write) bool {
		_, replaced := b.values[string(w.Key)]
		return replaced
	})
	for _, key := range slices.Sorted(maps.Keys(b.values)) {
		writes = append(writes, chain.Write{Key: []byte(key), Value: b.values[key]})
	}
	return writes
}
