package chain

import (
	"bytes"
	"errors"
)

// ErrLaterVersion marks a header or a certificate that only a later release can read. Nothing of it has been checked.
var ErrLaterVersion = errors.New("a header or certificate is of a later version than this program reads")

// isLater reports whether an encoding opens with a domain, but for a higher version in its last byte.
func isLater(b []byte, domain string) bool {
	at := len(domain) - 1
	return len(b) > at && string(b[:at]) == domain[:at] && b[at] > domain[at]
}

// HoldsLaterVersion reports whether the first header or the first certificate that begins in some bytes
// is of a later version. It is for the start of a message that is too long to decode.
func HoldsLaterVersion(b []byte) bool {
	for _, domain := range []string{headerDomain, certificateDomain} {
		if at := bytes.Index(b, []byte(domain[:len(domain)-1])); at >= 0 && isLater(b[at:], domain) {
			return true
		}
	}
	return false
}
