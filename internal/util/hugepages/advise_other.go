//go:build !linux

package hugepages

const supported = false

func advise([]byte) {}

func release([]byte) {}
