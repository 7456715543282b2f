package rpc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

const (
	// MaxKeys bounds one query.
	MaxKeys = 1024
	// maxAnswerBytes bounds an answer's values and proofs.
	maxAnswerBytes = 8 << 20
	// sliceBytes is what a value or a proof takes beside its bytes.
	sliceBytes = 32

	// A query is read in steps, between which other callers have their turn. One
	// proof at an old block can take milliseconds, and one value a few disk reads.
	proofsPerStep = 1
	valuesPerStep = 8
	// If the block goes away between two steps the query begins again, with steps
	// that are stepGrowth times as long, so that a fast chain cannot starve it.
	stepGrowth     = 4
	maxKeysPerStep = 64

	// defaultWait covers the usual difference between two nodes' heads. maxWait is
	// below the time for which proxies wait for a reply.
	defaultWait = time.Second
	maxWait     = 30 * time.Second
)

func (s *Server) getState(ctx context.Context, q api.Query) (*answer, error) {
	keys, err := checkedKeys(q.Keys)
	if err != nil {
		return nil, err
	}
	read := s.read
	if q.MinHeight > 0 {
		read = s.readFromMinHeight
	}
	found, err := read(ctx, q, keys)
	if err != nil {
		return nil, err
	}
	age := uint64(found.Age.Milliseconds())
	if q.MaxAgeMs != nil && age > *q.MaxAgeMs {
		return nil, api.ErrTooOld.With("block %s is %d ms old", found.Header.Ref(), age)
	}
	return &answer{Answer: found}, nil
}

// readFromMinHeight waits for the head to reach the query's MinHeight. It never answers
// for "latest" or "finalized" below that, even if a reorg lowers the head meanwhile.
func (s *Server) readFromMinHeight(ctx context.Context, q api.Query, keys [][]byte) (stages.Answer, error) {
	wait := defaultWait
	if q.WaitMs != nil {
		wait = time.Duration(min(*q.WaitMs, uint64(maxWait.Milliseconds()))) * time.Millisecond
	}
	waiting, cancel := context.WithTimeout(ctx, wait-jsonrpc.Slept(ctx))
	defer cancel()
	for {
		changed := s.node.Feed.Changed()
		if q.Block.Finalized {
			changed = s.node.Feed.FinalChanged()
		}
		status := s.node.Chain.Status()
		reached := status.Head
		if q.Block.Finalized {
			reached = status.Finalized
		}
		switch {
		case reached.Height >= q.MinHeight:
			found, err := s.read(ctx, q, keys)
			if err != nil || q.Block != api.Latest || found.Header.Height >= q.MinHeight {
				return found, err
			}
			jsonrpc.Resize(ctx, 0)
		case waiting.Err() == nil && status.Mode != stages.Halted:
			_ = jsonrpc.Wait(waiting, changed) // either way, look once more
		case status.Mode != stages.Live:
			return stages.Answer{}, api.ErrNotLive.With("%s: %s", status.Mode, status.Reason)
		default:
			return stages.Answer{}, api.ErrUnknown.With("the node is at block %d, below minHeight, after waiting %s", reached.Height, wait)
		}
		err := jsonrpc.Yield(ctx)
		if err != nil {
			return stages.Answer{}, err
		}
	}
}

func (s *Server) read(ctx context.Context, q api.Query, keys [][]byte) (stages.Answer, error) {
	if q.Block != api.Latest || len(keys) > valuesPerStep {
		err := jsonrpc.Heavy(ctx)
		if err != nil {
			return stages.Answer{}, err
		}
	}
	step := valuesPerStep
	if q.Proof {
		step = proofsPerStep
	}
	var memory answerMemory
	for {
		found, err := s.readInSteps(ctx, q, keys, step, &memory)
		switch err {
		case errBlockGone:
			step = min(step*stepGrowth, maxKeysPerStep)
		case errOutgrown:
			if err := jsonrpc.Reserve(ctx, memory.reserved); err != nil {
				return stages.Answer{}, err
			}
		default:
			if memory.reserved > 0 {
				jsonrpc.Resize(ctx, memory.bytes())
			}
			return found, err
		}
	}
}

var (
	errBlockGone = errors.New("the block was replaced or finalized during the query")
	errOutgrown  = errors.New("the answer must wait for memory")
)

// readInSteps reads all keys at the block that the first step finds.
func (s *Server) readInSteps(ctx context.Context, q api.Query, keys [][]byte, step int, memory *answerMemory) (stages.Answer, error) {
	memory.size, memory.slices = 0, 0
	first := min(step, len(keys))
	at := feed.Select(ctx, q.Block)
	found, err := s.node.Chain.State(at, keys[:first], q.Proof)
	if err != nil {
		return found, feed.Refusal(err)
	}
	err = memory.add(ctx, found, first, len(keys))
	if err != nil || first == len(keys) {
		return found, err
	}
	readMore, release := s.node.Chain.Keep(found.Header, at)
	defer release()
	for some := range slices.Chunk(keys[first:], step) {
		if err == nil {
			err = jsonrpc.Yield(ctx)
		}
		if err != nil {
			break
		}
		part, failure := readMore(some, q.Proof)
		if failure != nil {
			return found, goneUnlessFailed(failure)
		}
		found.Values = append(found.Values, part.Values...)
		found.Proofs = append(found.Proofs, part.Proofs...)
		err = memory.add(ctx, part, len(found.Values), len(keys))
	}
	return found, err
}

// goneUnlessFailed gives the error for a later step that did not find the first step's block.
func goneUnlessFailed(err error) error {
	if errors.Is(err, stages.ErrPruned) {
		return errBlockGone
	}
	return feed.Refusal(err)
}

// answerMemory reserves for an answer. Its block may be gone before a slow caller has read it, so it is
// made whole. Its size shows only as it is read, and most need no reservation.
type answerMemory struct {
	size, slices int // of the values and proofs so far
	reserved     int
}

func (m *answerMemory) bytes() int { return m.size + sliceBytes*m.slices }

// add counts a part, with which some of all keys have been read. Once the answer needs more, it reserves as if the other keys were twice
// as large. If that takes a wait, it fails with errOutgrown: what has been read must be dropped first.
func (m *answerMemory) add(ctx context.Context, part stages.Answer, read, all int) error {
	m.size += totalBytes(part.Values) + totalBytes(part.Proofs)
	m.slices += len(part.Values) + len(part.Proofs)
	if m.size > maxAnswerBytes {
		return api.ErrLimit.With("the answer would hold over %d bytes; ask for fewer keys", maxAnswerBytes)
	}
	if m.bytes() <= max(m.reserved, jsonrpc.FreeBytes) {
		return nil
	}
	m.reserved = min(m.bytes()+2*m.bytes()*(all-read)/read, maxAnswerBytes+2*sliceBytes*all)
	if !jsonrpc.Resize(ctx, m.reserved) {
		return errOutgrown
	}
	return nil
}

func checkedKeys(given []chain.Bytes) ([][]byte, error) {
	if given == nil {
		return nil, api.ErrInvalidParams.With(`"keys" is missing`)
	}
	if len(given) > MaxKeys {
		return nil, api.ErrLimit.With("a query has at most %d keys", MaxKeys)
	}
	keys := make([][]byte, len(given))
	for i, key := range given {
		if len(key) == 0 || len(key) > chain.MaxKeyBytes {
			return nil, api.ErrInvalidParams.With("keys/%d: a key has 1 to %d bytes", i, chain.MaxKeyBytes)
		}
		keys[i] = key
	}
	return keys, nil
}
