package main

import "encoding/binary"

// Any needed of a block's total chunks rebuild it, as docs/protocol/relay.md says.
const needed, total = 64, 128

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

// A coding is a payload in chunks, each with the place where it says that its writes start.
type coding struct {
	size   int
	data   [total]blob
	starts [total]int // one more than the offset, or zero
	tree   [2 * total]blob
}

// cut codes a payload truly. It has no root until it is sealed.
func cut(diff, body blob) *coding {
	c := &coding{size: max(1, (len(diff)+len(body)+needed-1)/needed)}
	payload := make([]byte, needed*c.size)
	copy(payload, diff+body)
	for i := range needed {
		c.data[i] = blob(payload[i*c.size:][:c.size])
	}
	for row := needed; row < total; row++ {
		parity := make([]byte, c.size)
		for column := range needed {
			for at, b := range payload[column*c.size:][:c.size] {
				parity[at] ^= quotients[row^column][b]
			}
		}
		c.data[row] = blob(parity)
	}
	for at := 0; at < len(diff); at += 6 + int(binary.BigEndian.Uint16(payload[at:])) + int(binary.BigEndian.Uint32(payload[at+2:])) {
		if c.starts[at/c.size] == 0 {
			c.starts[at/c.size] = at%c.size + 1
		}
	}
	return c
}

func (c *coding) seal() (root blob) {
	for i, data := range c.data {
		c.tree[total+i] = hash("\x00" + be(int64(i), 1) + be(int64(c.starts[i]), 2) + data)
	}
	for i := total - 1; i > 0; i-- {
		c.tree[i] = hash("\x01" + c.tree[2*i][:20] + c.tree[2*i+1][:20])
	}
	return c.tree[1]
}

func (c *coding) proof(index int) blob {
	proof := be(int64(c.starts[index]), 2)
	for node := total + index; node > 1; node /= 2 {
		proof += c.tree[node^1][:20]
	}
	return proof
}
