package rpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
)

const (
	defaultScanLimit, maxScanLimit = 1000, 10_000
	// A page ends once it has maxPageBytes, or has looked at maxScannedBytes, or its request's time is spent.
	maxPageBytes, maxScannedBytes = 1 << 20, 4 << 20
	// The state is read in steps of at most scanStepBytes, between which other callers have their turn.
	// Without a prefix all of a step is sent, so it is smaller.
	scanStepBytes = 128 << 10
	// bytesPerEntry is a guess at an entry's size. In a page one counts entryOverheadBytes beside its own.
	bytesPerEntry, entryOverheadBytes = 128, 42
)

// cursor is where a scan has come to. The node keeps nothing for it but a hold on the block.
type cursor struct {
	block  chain.Hash
	from   chain.Hash // the lowest path that has yet to be looked at
	prefix []byte
}

func (c cursor) encode() []byte { return slices.Concat(c.block[:], c.from[:], c.prefix) }

// startOf returns where a query begins, and its block.
func startOf(q api.ScanQuery) (cursor, api.BlockID, error) {
	const hashBytes = len(chain.Hash{})
	if len(q.Prefix) > chain.MaxKeyBytes {
		return cursor{}, api.BlockID{}, api.ErrInvalidParams.With("a prefix has at most %d bytes", chain.MaxKeyBytes)
	}
	if q.Cursor == nil {
		return cursor{prefix: q.Prefix}, *cmp.Or(q.Block, &api.Finalized), nil
	}
	raw := *q.Cursor
	if len(raw) < 2*hashBytes {
		return cursor{}, api.BlockID{}, api.ErrInvalidParams.With("the cursor is not one that tessel_scanState has returned")
	}
	c := cursor{chain.Hash(raw), chain.Hash(raw[hashBytes:]), raw[2*hashBytes:]}
	if len(q.Prefix) > 0 && !bytes.Equal(q.Prefix, c.prefix) {
		return c, api.BlockID{}, api.ErrInvalidParams.With("the cursor is of a scan with another prefix")
	}
	return c, api.BlockID{Hash: &c.block}, nil
}

func (s *Server) scanState(ctx context.Context, q api.ScanQuery) (*scanPage, error) {
	c, at, err := startOf(q)
	if err == nil {
		err = jsonrpc.Heavy(ctx)
	}
	if err != nil {
		return nil, err
	}
	page := &scanPage{chain: s.node.Chain}
	page.at = scan{cursor: c, limit: int(min(cmp.Or(q.Limit, defaultScanLimit), maxScanLimit))}
	// A caller who keeps asking keeps its hold while the node refuses, but gets no new one.
	if err := s.notLive(); err != nil {
		s.node.Chain.Renew(c.block)
		return nil, feed.Refusal(err)
	}
	h, _, err := s.node.Chain.Held(feed.Select(ctx, at), page.at.nextSubtree(), bytesPerEntry)
	if q.Cursor != nil && errors.Is(err, stages.ErrUnknown) { // the node once had the block, so waiting will not help
		err = fmt.Errorf("%w: the scan's block is not on this node's chain; begin again", stages.ErrPruned)
	}
	if err = cmp.Or(s.notLive(), err); err != nil {
		return nil, feed.Refusal(err)
	}
	if b := q.Block; b != nil && ((b.Height != nil && *b.Height != h.Height) || (b.Hash != nil && *b.Hash != h.Hash())) {
		return nil, api.ErrInvalidParams.With("the cursor is of a scan of block %s", h.Ref())
	}
	page.height, page.at.block = h.Height, h.Hash()
	return page, nil
}

// scanPage is a jsonrpc.InPieces that encodes as an api.ScanPage. Each piece is one step through the state.
type scanPage struct {
	position[scan]
	chain  Chain
	height uint64
	shown  int  // the most entries that a piece has reached, before which the page cannot end
	ending bool // the next piece is the last
}

// Piece goes on though the node has ceased to be live, as it was when the page began.
func (p *scanPage) Piece(ctx context.Context) (jsonrpc.Piece, error) {
	at := &p.at
	mayEnd := at.scannedBytes > 0 && at.entries >= p.shown
	p.ending = p.ending || mayEnd && (at.finished || at.entries == at.limit || at.pageBytes >= maxPageBytes || at.scannedBytes >= maxScannedBytes || jsonrpc.Spent(ctx))
	if p.ending {
		return p.appendEnd, nil
	}
	_, chunk, err := p.chain.Held(stages.Selector{Hash: &at.block, Idle: jsonrpc.Idle(ctx)}, at.nextSubtree(), at.stepBytes())
	if err != nil && mayEnd { // the next call will meet it
		p.ending = true
		return p.appendEnd, nil
	}
	return func(b []byte) ([]byte, int) {
		if at.scannedBytes == 0 {
			b = strconv.AppendUint(append(b, `{"height":`...), p.height, 10)
			b = append(appendHex(append(b, `,"hash":`...), at.block[:]), `,"entries":[`...)
		}
		b = p.begin().take(b, chunk)
		p.shown = max(p.shown, p.end.entries)
		return b, 1
	}, feed.Refusal(err)
}

func (p *scanPage) appendEnd(b []byte) ([]byte, int) {
	var next []byte
	if !p.at.finished {
		next = p.at.encode()
	}
	return append(appendHexOrNull(append(b, `],"cursor":`...), next), '}'), 0
}

// scan is how far a page has come.
type scan struct {
	cursor
	limit, entries          int
	pageBytes, scannedBytes int
	finished                bool // no paths are left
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
	return min(jsonrpc.PieceBytes/2, 2*bytesPerEntry*(s.limit-s.entries))
}

// take appends what fits of the chunk at the cursor, and moves that on.
func (s *scan) take(b []byte, chunk *proof.Chunk) []byte {
	var lastKey []byte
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
		if s.entries == s.limit {
			s.from = between(proof.PathOf(lastKey), proof.PathOf(w.Key))
			return b
		}
		b, lastKey = appendWrite(appendComma(b, s.entries), w.Key, w.Value), w.Key
		s.entries++
		s.pageBytes += len(w.Key) + len(w.Value) + entryOverheadBytes
	}
	next, more := chunk.Prefix.Next()
	s.from, s.finished = next.First(), !more
	return b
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
