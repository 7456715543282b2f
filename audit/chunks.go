package main

import "crypto/ed25519"

// Any needed of a segment's total chunks rebuild it, as docs/protocol/relay.md says.
const needed, total = 32, 64

// quotients[d][n] is n / d in GF(2^8) with the polynomial 0x11d.
var quotients = func() (table [total][256]byte) {
	for d := 1; d < total; d++ {
		for q := range 256 {
			product := 0
			for shifted, rest := q, d; rest > 0; rest >>= 1 {
				product ^= shifted * (rest & 1)
				shifted = shifted<<1 ^ 0x11d*(shifted>>7)
			}
			table[d][product] = byte(q)
		}
	}
	return table
}()

// A segment is a part of a block in chunks.
type segment struct {
	length   int
	data     [total]blob
	tree     [2 * total]blob
	manifest blob // with its signature
}

// cut codes some writes and transactions truly, and does not compress them. The
// segment has no root until it is sealed.
func cut(writes, transactions blob) *segment {
	packed := "\x00" + be(int64(len(writes)), 4) + writes + transactions
	s := &segment{length: len(packed)}
	size := (s.length + needed - 1) / needed
	padded := make([]byte, needed*size)
	copy(padded, packed)
	for i := range needed {
		s.data[i] = blob(padded[i*size:][:size])
	}
	for row := needed; row < total; row++ {
		parity := make([]byte, size)
		for column := range needed {
			for at, b := range padded[column*size:][:size] {
				parity[at] ^= quotients[row^column][b]
			}
		}
		s.data[row] = blob(parity)
	}
	return s
}

// seal signs the chunks as they are. The name is the attempt, the index, the parent's
// height and hash, and the time.
func (s *segment) seal(key ed25519.PrivateKey, network, name blob) {
	for i, data := range s.data {
		s.tree[total+i] = hash("\x00" + be(int64(i), 1) + data)
	}
	for i := total - 1; i > 0; i-- {
		s.tree[i] = hash("\x01" + s.tree[2*i][:20] + s.tree[2*i+1][:20])
	}
	fields := name + be(int64(s.length), 4)
	s.manifest = fields + blob(ed25519.Sign(key, []byte(hash("tessel/segment\x01"+network+fields+s.tree[1]))))
}

func (s *segment) chunk(stripe int) blob {
	chunk := s.manifest + be(int64(stripe), 1)
	for node := total + stripe; node > 1; node /= 2 {
		chunk += s.tree[node^1][:20]
	}
	return chunk + s.data[stripe]
}
