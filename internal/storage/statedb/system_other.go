//go:build !linux

package statedb

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func writeBack(uintptr, int64, int64, bool) {}

func bypassCache(vfs.File) (sectorBytes int) { return 0 }

func readCached(vfs.File, []byte, int64) int { return 0 }

type queue struct{}

func newQueue() (*queue, error) { return nil, errors.ErrUnsupported }

func (*queue) close() {}

func (*queue) submit([]read) {}

func (*queue) await([]read) {}
