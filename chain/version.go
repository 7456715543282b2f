package chain

import "errors"

// ErrLaterVersion marks a header or a certificate that only a later release can read. Nothing of it has been checked.
var ErrLaterVersion = errors.New("a header or certificate is of a later version than this program reads")

// isLater reports whether an encoding opens with a domain, but for a higher version in its last byte.
func isLater(b []byte, domain string) bool {
	at := len(domain) - 1
	return len(b) > at && string(b[:at]) == domain[:at] && b[at] > domain[at]
}
