package segment

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Packed content is a method, the length of the writes, and then the writes and
// the transactions, either as they are or as one Zstandard frame.
const (
	methodStored byte = iota
	methodZstd

	packedOpeningBytes = 1 + 4
	maxPackedBytes     = packedOpeningBytes + MaxContentBytes

	// Content is compressed only if that saves one part in leastSaving, since every
	// node must then decompress it.
	leastSaving = 32

	// compressionsAtOnce bounds the compressor's memory. It keeps about 9 MiB for each, and
	// would otherwise allow one for each core, and use them all in turn.
	compressionsAtOnce = 4
)

var (
	compressor   = sync.OnceValue(newCompressor)
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		return must(zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxContentBytes)))
	})
)

func newCompressor() *zstd.Encoder {
	return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithSingleSegment(true), zstd.WithEncoderConcurrency(compressionsAtOnce)))
}

// must is for calls that fail only if their constant arguments are wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func pack(c Content) []byte {
	opening := func(method byte) []byte {
		return binary.BigEndian.AppendUint32([]byte{method}, uint32(len(c.Writes)))
	}
	stored := slices.Concat(opening(methodStored), c.Writes, c.Transactions)
	compressed := compressor().EncodeAll(stored[packedOpeningBytes:], opening(methodZstd))
	if len(compressed) < len(stored)-len(stored)/leastSaving {
		return compressed
	}
	return stored
}

func unpack(packed []byte) (Content, error) {
	if len(packed) < packedOpeningBytes || packed[0] > methodZstd {
		return Content{}, fmt.Errorf("%w: a segment is packed by no known method", ErrInconsistent)
	}
	plain := packed[packedOpeningBytes:]
	if packed[0] == methodZstd {
		var err error
		plain, err = decompressor().DecodeAll(plain, nil)
		if err != nil {
			return Content{}, fmt.Errorf("%w: %w", ErrInconsistent, err)
		}
	}
	split := binary.BigEndian.Uint32(packed[1:])
	if uint64(split) > uint64(len(plain)) {
		return Content{}, fmt.Errorf("%w: a segment is shorter than its writes", ErrInconsistent)
	}
	return Content{Writes: plain[:split:split], Transactions: plain[split:len(plain):len(plain)]}, nil
}
