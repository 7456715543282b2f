// Package redact keeps credentials out of messages.
package redact

import "strings"

// URL hides the user and the password of an address, and its path and query, where providers put
// their keys. It does not parse, since the address that is printed is often one that does not.
func URL(address string) string {
	scheme := ""
	if before, after, ok := strings.Cut(address, "://"); ok && !strings.ContainsAny(before, ":@/") {
		scheme, address = before+"://", after
	}
	if at := strings.LastIndexByte(address, '@'); at >= 0 {
		scheme, address = scheme+"***@", address[at+1:]
	}
	if end := strings.IndexAny(address, "/?#"); end >= 0 && end < len(address)-1 {
		address = address[:end+1] + "***"
	}
	return scheme + address
}
