//go:build !linux

package p2p

import "syscall"

func useBBR(int) {}

func crossedSocket(syscall.Conn) (crossing, bool) { return crossing{}, false }
