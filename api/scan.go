package api

import "github.com/tessel-network/tessel/chain"

// ScanQuery is the parameters of tessel_scanState.
type ScanQuery struct {
	// Block is nil for the finalized one. A cursor remembers its block and its prefix.
	Block *BlockID `json:"block,omitzero"`
	// Prefix, unless empty, selects the keys that begin with it.
	Prefix chain.Bytes `json:"prefix,omitzero"`
	// Cursor is that of the page before, or nil for the first.
	Cursor *chain.Bytes `json:"cursor,omitzero"`
	// Limit bounds the entries of a page. Zero leaves that to the node.
	Limit uint64 `json:"limit,omitzero"`
}

// ScanPage is the result of tessel_scanState. It may have no entries, and yet not be the last.
type ScanPage struct {
	Height  uint64       `json:"height"`
	Hash    chain.Hash   `json:"hash"`
	Entries []Entry      `json:"entries"`
	Cursor  *chain.Bytes `json:"cursor"` // nil on the last page
}

// Block names the block that is being scanned.
func (p ScanPage) Block() chain.Ref { return chain.Ref{Height: p.Height, Hash: p.Hash} }

// Entry is a key of the state, and its value.
type Entry struct {
	Key   chain.Bytes `json:"key"`
	Value chain.Bytes `json:"value"`
}
