package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-network/tessel/chain"
)

// Codec walks a message's fields to size, encode or decode them, so that each
// message states its layout and its limits exactly once.
//
// Fields must arrive in rising order of number, as every protobuf library
// writes them. Unknown fields are skipped.
type Codec struct {
	mode mode
	size int
	buf  []byte // what has been written, or what is left to read
	err  error
}

type mode uint8

const (
	sizing mode = iota
	encoding
	decoding
)

// Number is a field's number.
type Number = protowire.Number

func decodeFields(b []byte, fields func(*Codec)) error {
	c := Codec{mode: decoding, buf: b}
	fields(&c)
	c.seek(protowire.MaxValidNumber, protowire.BytesType)
	return c.err
}

// Decoding reports whether the fields are being filled in.
func (c *Codec) Decoding() bool { return c.mode == decoding }

// Fail rejects the message that is being decoded, unless err is nil.
func (c *Codec) Fail(err error) {
	if c.err == nil {
		c.err = err
	}
}

// seek skips to field n and consumes its tag, if that field comes next.
func (c *Codec) seek(n Number, want protowire.Type) bool {
	for c.err == nil && len(c.buf) > 0 {
		number, typ, tagLen := protowire.ConsumeTag(c.buf)
		switch {
		case tagLen < 0:
			c.Fail(protowire.ParseError(tagLen))
		case number > n:
			return false
		case number == n && typ == want:
			c.buf = c.buf[tagLen:]
			return true
		case number == n || typ == protowire.StartGroupType:
			c.Fail(fmt.Errorf("field %d has the wrong type", number))
		default:
			c.buf = c.buf[tagLen:]
			c.advance(protowire.ConsumeFieldValue(number, typ, c.buf))
		}
	}
	return false
}

func (c *Codec) advance(n int) bool {
	if n < 0 {
		c.Fail(protowire.ParseError(n))
		return false
	}
	c.buf = c.buf[n:]
	return true
}

// take consumes bytes field n, if that comes next.
func (c *Codec) take(n Number) ([]byte, bool) {
	if !c.seek(n, protowire.BytesType) {
		return nil, false
	}
	b, used := protowire.ConsumeBytes(c.buf)
	return b[:len(b):len(b)], c.advance(used)
}

func (c *Codec) put(n Number, b []byte) {
	if c.mode == sizing {
		c.size += protowire.SizeTag(n) + protowire.SizeBytes(len(b))
		return
	}
	c.buf = protowire.AppendBytes(protowire.AppendTag(c.buf, n, protowire.BytesType), b)
}

// Uint is a varint field.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, n Number, v *T) {
	switch {
	case c.mode == decoding:
		if !c.seek(n, protowire.VarintType) {
			return
		}
		x, used := protowire.ConsumeVarint(c.buf)
		*v = T(x)
		if c.advance(used) && uint64(*v) != x {
			c.Fail(fmt.Errorf("field %d is out of range", n))
		}
	case *v == 0:
	case c.mode == sizing:
		c.size += protowire.SizeTag(n) + protowire.SizeVarint(uint64(*v))
	default:
		c.buf = protowire.AppendVarint(protowire.AppendTag(c.buf, n, protowire.VarintType), uint64(*v))
	}
}

// Bool is a bool field.
func (c *Codec) Bool(n Number, v *bool) {
	var x uint8
	if *v {
		x = 1
	}
	Uint(c, n, &x)
	if c.mode == decoding {
		*v = x != 0
	}
}

// Bytes is a bytes field of at most limit bytes.
func (c *Codec) Bytes(n Number, v *[]byte, limit int) {
	if c.mode != decoding {
		if len(*v) > 0 {
			c.put(n, *v)
		}
	} else if b, _ := c.take(n); len(b) > limit {
		c.Fail(fmt.Errorf("field %d is longer than %d bytes", n, limit))
	} else if len(b) > 0 {
		*v = b
	}
}

// Fixed is a bytes field of exactly len(v) bytes, left out if all are zero.
func (c *Codec) Fixed(n Number, v []byte) {
	if c.mode == decoding {
		b, ok := c.take(n)
		copy(v, b)
		if ok && len(b) != len(v) {
			c.Fail(fmt.Errorf("field %d must have %d bytes", n, len(v)))
		}
		return
	}
	for _, x := range v {
		if x != 0 {
			c.put(n, v)
			return
		}
	}
}

// Format says how values of a type are written in a bytes field.
type Format[T any] struct {
	Size   func(T) int
	Encode func(T) []byte
	Decode func([]byte) (T, error)
}

// Formats of the chain's values. Decoding hashes them and verifies nothing.
var (
	HeaderFormat      = Format[*chain.Header]{func(*chain.Header) int { return chain.HeaderBytes }, (*chain.Header).Encode, chain.DecodeHeader}
	CertificateFormat = Format[*chain.Certificate]{func(*chain.Certificate) int { return chain.CertificateBytes }, (*chain.Certificate).Encode, chain.DecodeCertificate}
	BodyFormat        = payloadFormat(chain.BodyOf)
	DiffFormat        = payloadFormat(chain.DiffOf)
)

func payloadFormat[T interface{ Bytes() []byte }](of func([]byte) T) Format[T] {
	return Format[T]{
		Size:   func(v T) int { return len(v.Bytes()) },
		Encode: T.Bytes,
		Decode: func(b []byte) (T, error) { return of(b), nil },
	}
}

// Nested is the format of an embedded message with the given fields.
func Nested[T any](fields func(*T, *Codec)) Format[T] {
	return Format[T]{
		Size: func(v T) int {
			c := Codec{mode: sizing}
			fields(&v, &c)
			return c.size
		},
		Encode: func(v T) []byte {
			c := Codec{mode: encoding}
			fields(&v, &c)
			return c.buf
		},
		Decode: func(b []byte) (v T, err error) {
			err = decodeFields(b, func(c *Codec) { fields(&v, c) })
			return v, err
		},
	}
}

func (f *Format[T]) put(c *Codec, n Number, v T) {
	if c.mode == sizing {
		c.size += protowire.SizeTag(n) + protowire.SizeBytes(f.Size(v))
	} else {
		c.put(n, f.Encode(v))
	}
}

// Optional is a field that is left out when it has its zero value.
func Optional[T comparable](c *Codec, n Number, v *T, f Format[T]) {
	var zero T
	if c.mode != decoding {
		if *v != zero {
			f.put(c, n, *v)
		}
	} else if b, ok := c.take(n); ok {
		var err error
		*v, err = f.Decode(b)
		c.Fail(err)
	}
}

// Required is a field without which the message is rejected.
func Required[T any](c *Codec, n Number, v **T, f Format[*T]) {
	Optional(c, n, v, f)
	if c.mode == decoding && *v == nil {
		c.Fail(fmt.Errorf("field %d is missing", n))
	}
}

// Repeated is a field with at most limit entries.
func Repeated[T any](c *Codec, n Number, list *[]T, limit int, f Format[T]) {
	if c.mode != decoding {
		for _, v := range *list {
			f.put(c, n, v)
		}
		return
	}
	for b, ok := c.take(n); ok; b, ok = c.take(n) {
		// Defence: a count allocates nothing above its field's limit (CVE-2024-32972).
		if len(*list) == limit {
			c.Fail(fmt.Errorf("field %d has more than %d entries", n, limit))
			return
		}
		v, err := f.Decode(b)
		c.Fail(err)
		*list = append(*list, v)
	}
}
