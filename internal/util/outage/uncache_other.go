//go:build !linux

package outage

import "github.com/cockroachdb/pebble/v2/vfs"

func uncache(vfs.File) {}
