//go:build !linux

package p2p

import "github.com/tessel-network/tessel/internal/governor"

func useBBR(int) bool               { return false }
func measurePath(int) governor.Path { return governor.Path{} }
