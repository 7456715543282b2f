//go:build !linux

package outage

var deviceErrors []error
