package devnet

import "syscall"

// endWithParent leaves no node behind, even if the devnet is killed. Each node gets its own
// process group, so that the terminal's Ctrl-C does not reach it. The devnet's SIGTERM
// would then be a second signal, which stops a node without flushing.
func endWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM, Setpgid: true}
}
