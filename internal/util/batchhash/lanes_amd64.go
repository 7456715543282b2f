//go:build !purego

package batchhash

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

var (
	sideBySide = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3)
	// Processors from before VBMI2 slow their whole core down for 512-bit work.
	sixteenAtOnce = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI2
)

// sumLanes hashes at least the first n messages, each padded to so many blocks.
func sumLanes(digests *[lanes][32]byte, messages *[lanes][maxBlocks * 64]byte, n, blocks int) {
	if sixteenAtOnce && n > lanes/2 {
		sumSixteen(digests, messages, blocks)
		return
	}
	for i := 0; i < n; i += 2 {
		sumTwo((*[2][32]byte)(digests[i:]), (*[2][maxBlocks * 64]byte)(messages[i:]), blocks)
	}
}

//go:noescape
func sumSixteen(digests *[lanes][32]byte, messages *[lanes][maxBlocks * 64]byte, blocks int)

//go:noescape
func sumTwo(digests *[2][32]byte, messages *[2][maxBlocks * 64]byte, blocks int)

//go:noescape
func sumSixteenPairs(hashes *[32]byte, pairs *[lanes]Pair, domain uint32)

// copyPadded is copy and pad without a branch. Those of copy and clear go by the length, and are often mispredicted.
//
//go:noescape
func copyPadded(to *[maxBlocks * 64]byte, message []byte, blocks int)
