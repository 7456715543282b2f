//go:build !linux

package devnet

import "syscall"

// endWithParent can do nothing here. A node stays in the devnet's process
// group, so that it still ends with the terminal.
func endWithParent() *syscall.SysProcAttr { return nil }
