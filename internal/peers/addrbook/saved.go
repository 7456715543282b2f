package addrbook

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
)

// savedBytes is an entry's id, IP address, port, source, lineage, standing and
// failures.
const savedBytes = 32 + 16 + 2 + 4 + 3

// Encode writes the book's secret key and its entries.
func (b *Book) Encode() []byte {
	out := binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(b.entries)*savedBytes), b.key)
	for i := range b.entries {
		e := &b.entries[i]
		out = append(append(out, e.id[:]...), e.ip[:]...)
		out = binary.BigEndian.AppendUint16(out, e.port)
		out = binary.BigEndian.AppendUint32(out, e.source)
		out = append(out, byte(e.lineage), byte(e.standing), e.failures)
	}
	return out
}

// Restore fills an empty book from what Encode wrote.
func (b *Book) Restore(data []byte) error {
	if len(data) < 8 || (len(data)-8)%savedBytes != 0 || len(data) > 8+MaxEntries*savedBytes {
		return errors.New("the address book has an impossible length")
	}
	b.key = binary.BigEndian.Uint64(data)
	for data := range slices.Chunk(data[8:], savedBytes) {
		e := entry{
			id:       [32]byte(data),
			ip:       [16]byte(data[32:]),
			port:     binary.BigEndian.Uint16(data[48:]),
			source:   binary.BigEndian.Uint32(data[50:]),
			lineage:  Lineage(data[54]),
			standing: min(standing(data[55]), tried),
			failures: min(data[56], 16),
		}
		// The operator may have changed the groups since.
		e.group = b.groupOf(netip.AddrFrom16(e.ip))
		b.insert(e)
	}
	return nil
}
