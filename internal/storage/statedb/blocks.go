package statedb

import "github.com/tessel-network/tessel/internal/storage/state"

// These are package state's, until nothing else uses that.
var (
	BlockOf     = state.BlockOf
	Each        = state.Each
	Above       = state.Above
	Without     = state.Without
	ReadInOrder = state.ReadInOrder
)
