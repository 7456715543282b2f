//go:build !linux

package p2p

func useBBR(int) bool              { return false }
func measurePath(int) (path, bool) { return path{}, false }
