package rpc

import (
	"context"
	"encoding/hex"

	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/bytecache"
)

// BlockCacheBytes is what a node with some memory keeps of the blocks that are being sent. When more
// are, some are read again for each piece, which is charged to their callers as time.
func BlockCacheBytes(memoryBytes int) int {
	_, budget := jsonrpc.Allowance(memoryBytes)
	return budget / 4
}

func newBlockCache(memoryBytes int) *bytecache.Cache[chain.Hash, *chain.Block] {
	const overheadBytes = 1024
	return bytecache.New[chain.Hash](BlockCacheBytes(memoryBytes), func(b *chain.Block) int { return overheadBytes + b.Header.PayloadBytes() })
}

func (s *Server) getBlock(ctx context.Context, p blockParams) (*blockInPieces, error) {
	err := jsonrpc.Heavy(ctx)
	if err != nil {
		return nil, err
	}
	block, err := s.node.Chain.Block(feed.Select(ctx, p.Block)) // not from the cache, which knows nothing of what may be served
	if err != nil {
		return nil, feed.Refusal(err)
	}
	header, ref := block.Header, block.Header.Ref()
	s.blocks.Put(ref.Hash, block)
	return &blockInPieces{load: func() (*chain.Block, error) {
		cached, err := s.blocks.Load(ref.Hash, func() (*chain.Block, error) { return s.readAgain(ref) })
		if err != nil {
			return nil, err
		}
		return &chain.Block{Header: header, Body: cached.Body, Diff: cached.Diff}, nil // a rules record may have voided the cached signature
	}}, nil
}

// readAgain tries the height first, since a hash may have to be searched for.
func (s *Server) readAgain(ref chain.Ref) (*chain.Block, error) {
	block, err := s.node.Chain.Block(stages.Selector{Height: &ref.Height})
	if err != nil || block.Header.Hash() != ref.Hash {
		block, err = s.node.Chain.Block(stages.Selector{Hash: &ref.Hash})
	}
	return block, feed.Refusal(err)
}

// blockInPieces is a jsonrpc.InPieces that encodes as an api.Block.
type blockInPieces struct {
	position[placeInBlock]
	load func() (*chain.Block, error)
}

// placeInBlock counts what has been encoded.
type placeInBlock struct {
	begun, inDiff bool
	transactions  int
	nextBytes     int // of the next transaction
	diffBytes     int
}

func (p *blockInPieces) Piece(context.Context) (jsonrpc.Piece, error) {
	block, err := p.load()
	return func(b []byte) ([]byte, int) {
		at, full := p.begin(), len(b)+jsonrpc.PieceBytes
		if !at.begun {
			header, _ := json.Marshal(api.HeaderOf(block.Header)) // numbers and hex always encode
			b, at.begun = append(append(append(b, `{"header":`...), header...), `,"transactions":[`...), true
		}
		if !at.inDiff {
			b = at.appendTransactions(b, block.Body, full)
		}
		if !at.inDiff {
			return b, 1
		}
		return at.appendDiff(b, block.Diff, full)
	}, err
}

func (at *placeInBlock) appendTransactions(b []byte, body *chain.Body, full int) []byte {
	seen := 0
	for tx := range body.Transactions() {
		if seen++; seen <= at.transactions {
			continue
		}
		if len(b) >= full {
			return b
		}
		if at.nextBytes == 0 {
			b = append(appendComma(b, at.transactions), `"0x`...)
		}
		part := tx[at.nextBytes:min(len(tx), at.nextBytes+jsonrpc.PieceBytes/2)]
		b = hex.AppendEncode(b, part)
		if at.nextBytes += len(part); at.nextBytes < len(tx) {
			return b
		}
		b, at.transactions, at.nextBytes = append(b, '"'), seen, 0
	}
	at.inDiff = true
	return append(b, `],"diff":[`...)
}

func (at *placeInBlock) appendDiff(b []byte, diff *chain.Diff, full int) (_ []byte, more int) {
	for w := range chain.WritesOf(diff.Bytes()[at.diffBytes:]) {
		if len(b) >= full {
			return b, 1
		}
		b = appendWrite(appendComma(b, at.diffBytes), w.Key, w.Value)
		at.diffBytes += chain.WriteOverheadBytes + len(w.Key) + len(w.Value)
	}
	return append(b, "]}"...), 0
}
