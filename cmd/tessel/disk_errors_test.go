package main

import (
	"io/fs"
	"net"
	"syscall"
	"testing"
)

func TestEveryFailureOfADiskExitsWith74ButNoneOfASocket(t *testing.T) {
	for _, errno := range []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.ENOLINK, syscall.ETIMEDOUT} {
		if code, _ := classify(&fs.PathError{Op: "write", Path: "state/0.extents", Err: errno}); code != exitDiskError {
			t.Errorf("%v gives exit code %d", errno, code)
		}
	}
	if code, _ := classify(&net.OpError{Op: "dial", Err: syscall.ETIMEDOUT}); code != exitFailure {
		t.Errorf("a dial that times out gives exit code %d", code)
	}
}
