//go:build !linux

package group

import "errors"

func tune(uintptr) error { return errors.ErrUnsupported }
