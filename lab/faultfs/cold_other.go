//go:build !linux

package faultfs

import "errors"

// CopyCold needs a way to empty the page cache.
func CopyCold(to, from string) error { return errors.New("only Linux can make a cold copy") }
