package forward

import (
	"hash/maphash"
	"net/netip"
	"time"
)

// turnsSeed keeps callers from choosing whose slots they share.
var turnsSeed = maphash.MakeSeed()

// lastTurns remembers, in a fixed 256 KiB, when any number of addresses were last admitted. Each has two slots,
// with a time in milliseconds that wraps around. One that shares both with others may seem to have waited less than it has.
type lastTurns [1 << 16]uint32

func (t *lastTurns) slots(from netip.Prefix) (a, b *uint32) {
	hash := maphash.Comparable(turnsSeed, from)
	return &t[uint16(hash)], &t[uint16(hash>>16)]
}

func (t *lastTurns) note(now time.Time, from netip.Prefix) {
	a, b := t.slots(from)
	*a, *b = uint32(now.UnixMilli()), uint32(now.UnixMilli())
}

func (t *lastTurns) waited(now time.Time, from netip.Prefix) time.Duration {
	a, b := t.slots(from)
	ms := uint32(now.UnixMilli())
	return time.Duration(max(ms-*a, ms-*b)) * time.Millisecond
}
