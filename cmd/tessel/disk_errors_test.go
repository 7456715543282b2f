package main

import (
	"io/fs"
	"net"
	"syscall"
	"testing"

	"github.com/tessel-network/tessel/internal/cli"
)

func TestEveryFailureOfADiskExitsWith74ButNoneOfASocket(t *testing.T) {
	for _, errno := range []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.ENOLINK, syscall.ETIMEDOUT} {
		if code, _ := program.Classify(&fs.PathError{Op: "write", Path: "state/0.extents", Err: errno}); code != cli.ExitDiskError {
			t.Errorf("%v gives exit code %d", errno, code)
		}
	}
	if code, _ := program.Classify(&net.OpError{Op: "dial", Err: syscall.ETIMEDOUT}); code != cli.ExitFailure {
		t.Errorf("a dial that times out gives exit code %d", code)
	}
}
