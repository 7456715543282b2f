package group

import (
	"crypto/cipher"
	"crypto/rand"
)

// idsPerKey bounds the memory of an inboxKey, to about 5 MB. The fastest chain reaches it in under two hours.
const idsPerKey = 1 << 18

// inboxKey seals the datagrams to one member, and is told only to members. It remembers the ID of each parcel and request
// that has come under it, so that none can be replayed. When it is replaced, blocks go by TCP until their sender has heard of the next.
type inboxKey struct {
	secret [32]byte
	sealer cipher.AEAD
	seen   map[parcelID]struct{} // only inbox.receive uses it
}

func newInboxKey() *inboxKey {
	k := &inboxKey{seen: map[parcelID]struct{}{}}
	rand.Read(k.secret[:])
	k.sealer = newSealer(k.secret)
	return k
}

// isNew is true only the first time that it is asked about an ID.
func (k *inboxKey) isNew(id parcelID) bool {
	_, seen := k.seen[id]
	k.seen[id] = struct{}{}
	return !seen
}
