//go:build !amd64 || purego

package batchhash

const sideBySide, sixteenAtOnce = false, false

func sumLanes(*[lanes][32]byte, *[lanes][maxBlocks * 64]byte, int, int) {
	panic("batchhash: nothing is queued on this architecture")
}

func sumSixteenPairs(*[32]byte, *[lanes]Pair, uint32) {
	panic("batchhash: this architecture has no AVX-512")
}

func copyPadded(*[maxBlocks * 64]byte, []byte, int) {
	panic("batchhash: this architecture has no AVX-512")
}
