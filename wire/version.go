package wire

import "github.com/tessel-network/tessel/chain"

// VersionBytes of a message reach the version of a certificate that follows a header.
const VersionBytes = 512

// IsVersioned reports whether a kind carries a header or a certificate.
func (k Kind) IsVersioned() bool {
	return k == KindAnnounce || k == KindStatus || k == KindFinality || k == KindHeaders || k == KindNoncePath
}

// BeginsLaterVersion reports whether a header or certificate of a later version begins in the first
// VersionBytes of an encoded message. Such a message may be above its kind's limit.
func BeginsLaterVersion(b []byte) bool {
	return len(b) > 0 && Kind(b[0]).IsVersioned() && chain.HoldsLaterVersion(b[:min(len(b), VersionBytes)])
}
