//go:build !linux

package p2p

import "syscall"

func useBBR(int) {}

func crossedSocket(syscall.Conn) (uint64, bool) { return 0, false }
