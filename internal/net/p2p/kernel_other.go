//go:build !linux

package p2p

func useBBR(int) {}
