package addrbook

import (
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
)

// asmap maps IP addresses to the numbers of their autonomous systems, in the format
// that Bitcoin Core uses.
//
// The file is a program, packed as bits from the low end of each byte and padded
// with zeros. It reads the 128 bits of an IPv6 address from the top, with IPv4 as
// ::ffff:a.b.c.d, and has four instructions. Each is followed by one number.
//
//	0    return   The number is the answer.
//	10   jump     Read a bit of the address. If it is 1, skip that many bits of the program.
//	110  match    Compare the bits below the number's highest 1 with the next bits of
//	              the address. If they differ, answer with the default.
//	111  default  The number becomes the default, which at first is 0, for "unknown".
type asmap []byte

type opcode int

const (
	opReturn opcode = iota
	opJump
	opMatch
	opDefault
)

// numberCode is how one kind of number is written. The values from least up are cut
// into classes that take from shortest to longest bits. A 1 passes over a class and a 0
// chooses it, though the last class needs no 0. The place in the class follows, high bit first.
type numberCode struct {
	least             uint32
	shortest, longest int
}

var (
	systemCode   = numberCode{least: 1, shortest: 15, longest: 24}
	operandCodes = [...]numberCode{
		opReturn:  systemCode,
		opJump:    {least: 17, shortest: 5, longest: 30},
		opMatch:   {least: 2, shortest: 1, longest: 8},
		opDefault: systemCode,
	}
)

const addressBits = 128

// cursor reads a program. Past its end it reads zeros.
type cursor struct {
	program asmap
	at      int64 // in bits
}

func (c *cursor) left() int64 { return 8*int64(len(c.program)) - c.at }

func (c *cursor) bit() uint32 {
	var bit uint32
	if c.left() > 0 {
		bit = uint32(c.program[c.at/8]>>(c.at%8)) & 1
	}
	c.at++
	return bit
}

func (c *cursor) instruction() (op opcode, operand uint32) {
	for op < opDefault && c.bit() == 1 {
		op++
	}
	code := operandCodes[op]
	first, length := code.least, code.shortest
	for length < code.longest && c.bit() == 1 {
		first += 1 << length
		length++
	}
	var place uint32
	for range length {
		place = place<<1 | c.bit()
	}
	return op, first + place
}

// lookup gives 0 for an address that is not mapped. The map is empty or has passed check.
func (m asmap) lookup(ip netip.Addr) uint32 {
	if len(m) == 0 {
		return 0
	}
	address, read := ip.As16(), 0
	nextBit := func() uint32 {
		bit := address[read/8] >> (7 - read%8) & 1
		read++
		return uint32(bit)
	}
	c := cursor{program: m}
	var fallback uint32
	for {
		switch op, operand := c.instruction(); op {
		case opReturn:
			return operand
		case opJump:
			if nextBit() == 1 {
				c.at += int64(operand)
			}
		case opMatch:
			for i := bits.Len32(operand) - 2; i >= 0; i-- {
				if nextBit() != operand>>i&1 {
					return fallback
				}
			}
		case opDefault:
			fallback = operand
		}
	}
}

// check makes sure that the program is one whole tree, so that every lookup ends
// within the file and within the address.
func (m asmap) check() error {
	c := cursor{program: m}
	if err := c.checkBranch(addressBits); err != nil {
		return err
	}
	if c.left() >= 8 {
		return fmt.Errorf("%d bytes follow its end", c.left()/8)
	}
	for c.left() > 0 {
		if c.bit() != 0 {
			return errors.New("its last byte is not padded with zeros")
		}
	}
	return nil
}

// checkBranch moves past a branch that may read so many more bits of an address.
func (c *cursor) checkBranch(unread int) error {
	for {
		op, operand := c.instruction()
		switch op {
		case opJump:
			unread--
		case opMatch:
			unread -= bits.Len32(operand) - 1
		}
		switch {
		case c.left() < 0:
			return errors.New("it ends too soon")
		case unread < 0:
			return fmt.Errorf("byte %d reads past the end of an address", c.at/8)
		case op == opReturn:
			return nil
		case op == opJump:
			target := c.at + int64(operand)
			if err := c.checkBranch(unread); err != nil {
				return err
			}
			if c.at != target {
				return fmt.Errorf("a jump misses the branch at byte %d", c.at/8)
			}
		}
	}
}
