package devnet

import "syscall"

// endWithParent leaves no node behind, even if the devnet is killed. The group
// of its own spares a node the terminal's Ctrl-C, which with the devnet's
// SIGTERM would be the second signal that means "at once".
func endWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM, Setpgid: true}
}
