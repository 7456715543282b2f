//go:build !linux

package statedb

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func startWriteback(vfs.File, int64, int64) {}

func openDirect(vfs.FS, string) (vfs.File, int) { return nil, 0 }

type ring struct{}

func newRing() (*ring, error) { return nil, errors.ErrUnsupported }

func (*ring) close() {}

func (*ring) readAll([]read) {}
