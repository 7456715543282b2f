package api

import "github.com/tessel-network/tessel/chain"

// ChunkQuery is the parameters of tessel_getStateChunk.
type ChunkQuery struct {
	// Prefix names a subtree of the state by up to 64 binary digits. Empty is the whole tree.
	Prefix string `json:"prefix"`
	// Block, if set, is a final block, whose state the node then holds as for a scan. Otherwise it is whichever is finalized.
	Block *BlockID `json:"block,omitzero"`
}

// StateChunk is the result of tessel_getStateChunk.
type StateChunk struct {
	Header Header      `json:"header"` // of the chunk's block
	Chunk  chain.Bytes `json:"chunk"`  // an encoded proof.Chunk, which that header's state root proves
}
