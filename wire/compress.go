package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// maxExpansion bounds what a compressed byte may stand for, and so what a peer
	// gains by it in the receiver's memory and CPU. Real diffs expand about twice.
	maxExpansion = 8
	// An answer is compressed only if that saves one part in leastSaving, since the
	// asker must then decompress it.
	leastSaving = 16
	// Each block of Zstandard may have the decoder build its tables anew, which takes as long as
	// hashing 10 KB. So there may be one frame or block for each bytesPerBlock, and freeBlocks
	// more. A block of the compressor's stands for 64 KiB, so with maxExpansion it has 8 KiB.
	bytesPerBlock = 4 << 10
	freeBlocks    = 4
	// compressionsAtOnce bounds the memory of the compressor, and of the decompressor.
	compressionsAtOnce = 4
	// skippableMagic opens a Zstandard frame that is only padding.
	skippableMagic = 0x184d2a50
)

var (
	compressor = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithSingleSegment(true), zstd.WithEncoderConcurrency(compressionsAtOnce), zstd.WithWindowSize(MaxAnswerBytes))
	})
	decompressor = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(compressionsAtOnce),
			zstd.WithDecoderMaxMemory(uint64(KindPayloads.Spec().MaxBytes)))
	})
)

// Compress makes the answer travel compressed, if that pays. It takes milliseconds,
// and must come before the message is sent.
func (m *Payloads) Compress() {
	encoder, err := compressor()
	if err != nil {
		return
	}
	size := Size(m)
	c := Codec{mode: encoding, buf: make([]byte, 0, size)}
	m.parts(&c)
	packed := encoder.EncodeAll(c.buf, nil)
	// An answer that compresses too well is padded, or its reader would refuse it.
	if lacking := len(c.buf)/maxExpansion + 1 - len(packed); lacking > 0 {
		packed = binary.LittleEndian.AppendUint32(packed, skippableMagic)
		packed = binary.LittleEndian.AppendUint32(packed, uint32(lacking))
		packed = append(packed, make([]byte, lacking)...)
	}
	if len(packed) < len(c.buf)-len(c.buf)/leastSaving {
		m.compressed = bytes.Clone(packed) // the compressor leaves room for the plain bytes
	}
}

// Shed returns an answer with the same encoding that is fit to wait in a queue. If it is
// compressed it lacks the parts, which may take eight times the memory.
func (m *Payloads) Shed() *Payloads {
	if m.compressed == nil {
		return m
	}
	return &Payloads{ID: m.ID, compressed: m.compressed, shedBytes: m.PlainBytes()}
}

// PlainBytes is the size of the answer's parts without compression.
func (m *Payloads) PlainBytes() int {
	return max(Size(&Payloads{Bodies: m.Bodies, Diffs: m.Diffs}), m.shedBytes)
}

// decompress fills in the parts. It allocates only what the frame declares, and
// only if that is within both limits.
func (m *Payloads) decompress(packed []byte) error {
	if len(m.Bodies)+len(m.Diffs) > 0 {
		return errors.New("payloads come both plain and compressed")
	}
	var frame zstd.Header
	if err := frame.Decode(packed); err != nil {
		return err
	}
	limit := min(KindPayloads.Spec().MaxBytes, maxExpansion*len(packed))
	if !frame.HasFCS || frame.FrameContentSize > uint64(limit) {
		return fmt.Errorf("compressed payloads must declare a size of at most %d bytes", limit)
	}
	if err := checkBlocks(packed); err != nil {
		return err
	}
	decoder, err := decompressor()
	if err != nil {
		return err
	}
	plain, err := decoder.DecodeAll(packed, make([]byte, 0, frame.FrameContentSize))
	if err != nil {
		return err
	}
	return decodeFields(plain, m.parts)
}

// checkBlocks refuses more frames and blocks than the size allows. It reads only their
// headers (RFC 8878, section 3.1), and leaves what is cut short to the decoder.
func checkBlocks(packed []byte) error {
	const (
		blockHeaderBytes = 3
		checksumBytes    = 4
		runLength        = 1 // the type of block that holds one byte, whatever its size
	)
	most := freeBlocks + len(packed)/bytesPerBlock
	skip := func(bytes uint64) { packed = packed[min(bytes, uint64(len(packed))):] }
	count := 0
	for len(packed) > 0 && count <= most {
		var frame zstd.Header
		if err := frame.Decode(packed); err != nil {
			return err
		}
		count++
		skip(uint64(frame.HeaderSize) + uint64(frame.SkippableSize))
		for last := frame.Skippable; !last && len(packed) >= blockHeaderBytes; count++ {
			header := uint64(packed[0]) | uint64(packed[1])<<8 | uint64(packed[2])<<16
			kind, size := header>>1&3, header>>3
			if kind == runLength {
				size = 1
			}
			last = header&1 != 0
			skip(blockHeaderBytes + size)
		}
		if frame.HasCheckSum {
			skip(checksumBytes)
		}
	}
	if count > most {
		return fmt.Errorf("compressed payloads of this size may have at most %d frames and blocks", most)
	}
	return nil
}
