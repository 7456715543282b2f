//go:build !amd64 || purego

package batchhash

const sideBySide = false

func sumLanes(*[lanes][32]byte, *[lanes][maxBlocks * 64]byte, int, int) {
	panic("batchhash: nothing is queued on this architecture")
}
