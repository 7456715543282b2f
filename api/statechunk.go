package api

import "github.com/tessel-network/tessel/chain"

// ChunkQuery is the parameters of tessel_getStateChunk.
type ChunkQuery struct {
	// Prefix names a subtree of the state by up to 64 binary digits. Empty is the whole tree.
	Prefix string `json:"prefix"`
}

// StateChunk is the result of tessel_getStateChunk.
type StateChunk struct {
	Header Header      `json:"header"` // of the finalized block
	Chunk  chain.Bytes `json:"chunk"`  // an encoded proof.Chunk, which that header's state root proves
}
