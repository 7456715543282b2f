//go:build !purego

package batchhash

import "golang.org/x/sys/cpu"

// Processors from before VBMI slow their whole core down for 512-bit work.
var sideBySide = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI

// sumLanes hashes sixteen messages that are each padded to so many blocks.
//
//go:noescape
func sumLanes(digests *[lanes][32]byte, messages *[lanes][maxBlocks * 64]byte, blocks int)
