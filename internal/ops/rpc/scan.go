package rpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
)

const (
	defaultScanLimit, maxScanLimit = 1000, 10_000
	// A page ends once it has maxPageBytes, or has looked at maxScannedBytes.
	maxPageBytes, maxScannedBytes = 1 << 20, 4 << 20
	// The state is read in steps of at most scanStepBytes, between which other callers have their turn.
	scanStepBytes = 128 << 10
	// bytesPerEntry is a guess at an entry's size, and about what it takes in an answer beside its bytes.
	bytesPerEntry = 128
)

// cursor is where a scan has come to. The node keeps nothing for it but a hold on the block.
type cursor struct {
	block  chain.Hash
	from   chain.Hash // the lowest path that has yet to be looked at
	prefix []byte
}

func (c cursor) encode() *chain.Bytes {
	return new(chain.Bytes(slices.Concat(c.block[:], c.from[:], c.prefix)))
}

// startOf returns where a query begins, and its block.
func startOf(q api.ScanQuery) (cursor, stages.Selector, error) {
	const hashBytes = len(chain.Hash{})
	if len(q.Prefix) > chain.MaxKeyBytes {
		return cursor{}, stages.Selector{}, api.ErrInvalidParams.With("a prefix has at most %d bytes", chain.MaxKeyBytes)
	}
	if q.Cursor == nil {
		return cursor{prefix: q.Prefix}, stages.Selector(*cmp.Or(q.Block, &api.Finalized)), nil
	}
	raw := *q.Cursor
	if len(raw) < 2*hashBytes {
		return cursor{}, stages.Selector{}, api.ErrInvalidParams.With("the cursor is not one that tessel_scanState has returned")
	}
	c := cursor{chain.Hash(raw), chain.Hash(raw[hashBytes:]), raw[2*hashBytes:]}
	if len(q.Prefix) > 0 && !bytes.Equal(q.Prefix, c.prefix) {
		return c, stages.Selector{}, api.ErrInvalidParams.With("the cursor is of a scan with another prefix")
	}
	return c, stages.Selector{Hash: &c.block}, nil
}

func (s *Server) scanState(ctx context.Context, q api.ScanQuery) (*api.ScanPage, error) {
	c, at, err := startOf(q)
	if err == nil {
		err = jsonrpc.Heavy(ctx)
	}
	if err != nil {
		return nil, err
	}
	scan := scan{cursor: c, limit: int(min(cmp.Or(q.Limit, defaultScanLimit), maxScanLimit)), entries: []api.Entry{}}
	for {
		// Before the node's state is looked at, so that a caller who keeps asking keeps its hold while the node refuses.
		h, chunk, err := s.node.Chain.Held(at, scan.nextSubtree(), scan.stepBytes())
		if status := s.node.Chain.Status(); status.Mode != stages.Live {
			return nil, api.ErrNotLive.With("%s: %s", status.Mode, status.Reason)
		}
		if err != nil {
			return nil, feed.Refusal(err)
		}
		if b := q.Block; b != nil && ((b.Height != nil && *b.Height != h.Height) || (b.Hash != nil && *b.Hash != h.Hash())) {
			return nil, api.ErrInvalidParams.With("the cursor is of a scan of block %s", h.Ref())
		}
		scan.block, at = h.Hash(), stages.Selector{Hash: &scan.block}
		before := scan.pageBytes
		more := scan.take(chunk)
		if err := jsonrpc.Hold(ctx, heldPerByte*(scan.pageBytes-before)); err != nil {
			return nil, err
		}
		if page := (api.ScanPage{Height: h.Height, Hash: h.Hash(), Entries: scan.entries}); !more {
			return &page, nil
		} else if len(scan.entries) == scan.limit || scan.pageBytes >= maxPageBytes || scan.scannedBytes >= maxScannedBytes {
			page.Cursor = scan.encode()
			return &page, nil
		}
		if err := jsonrpc.Yield(ctx); err != nil {
			return nil, err
		}
	}
}

// scan is a page that is being filled.
type scan struct {
	cursor
	limit                   int
	entries                 []api.Entry
	pageBytes, scannedBytes int
}

// nextSubtree is the largest that begins where the cursor is, as far as 64 bits can say.
func (s *scan) nextSubtree() proof.Prefix {
	first := binary.BigEndian.Uint64(s.from[:])
	return proof.Prefix{Bits: first, Len: uint8(proof.MaxPrefixBits - bits.TrailingZeros64(first))}
}

func (s *scan) stepBytes() int {
	if len(s.prefix) > 0 {
		return scanStepBytes
	}
	return min(scanStepBytes, 2*bytesPerEntry*(s.limit-len(s.entries)))
}

// take adds what fits of the chunk at the cursor, moves that on, and reports whether any paths are left.
func (s *scan) take(chunk *proof.Chunk) bool {
	s.scannedBytes += len(chunk.Entries) + bytesPerEntry
	isInside := s.from != chunk.Prefix.First()
	for w := range chunk.Own() {
		if !bytes.HasPrefix(w.Key, s.prefix) {
			continue
		}
		if isInside {
			if path := proof.PathOf(w.Key); bytes.Compare(path[:], s.from[:]) < 0 {
				continue
			}
		}
		if len(s.entries) == s.limit {
			s.from = between(proof.PathOf(s.entries[s.limit-1].Key), proof.PathOf(w.Key))
			return true
		}
		both := slices.Concat(w.Key, w.Value) // or the page would keep the whole chunk
		s.entries = append(s.entries, api.Entry{Key: both[:len(w.Key)], Value: both[len(w.Key):]})
		s.pageBytes += len(both) + bytesPerEntry/heldPerByte
	}
	next, more := chunk.Prefix.Next()
	s.from = next.First()
	return more
}

// between is the first path of the largest subtree that holds the higher of two paths, and not the lower.
func between(lower, higher chain.Hash) chain.Hash {
	i := 0
	for lower[i] == higher[i] {
		i++
	}
	higher[i] &= 0xff << (bits.Len8(lower[i]^higher[i]) - 1)
	clear(higher[i+1:])
	return higher
}
