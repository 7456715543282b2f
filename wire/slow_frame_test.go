package wire

import (
	"encoding/binary"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-network/tessel/chain"
)

// slowFrameBlock is a Zstandard block of 19 bytes that stands for 3. It brings three
// tables of the largest size, which the decoder must build before it reads the one sequence.
func slowFrameBlock(last bool) []byte {
	table := func(log uint) []byte { // of two symbols, of which the second has one place
		bits := uint32(log-5) | (2<<log-2)<<4 | 3<<(4+log+1)
		return binary.LittleEndian.AppendUint32(nil, bits)[:(4+log+1+2+7)/8]
	}
	content := []byte{0, 1, 2<<6 | 2<<4 | 2<<2} // no literals, one sequence, and its own tables
	content = append(append(append(content, table(9)...), table(8)...), table(9)...)
	content = binary.LittleEndian.AppendUint32(content, 1<<(9+8+9))
	return append(slowFrameHeader(2, len(content), last), content...)
}

func slowFrameHeader(kind, size int, last bool) []byte {
	header := uint32(size<<3 | kind<<1)
	if last {
		header |= 1
	}
	return binary.LittleEndian.AppendUint32(nil, header)[:3]
}

// The threat model says of Payloads that "compression gains it eight times at most". That bounds
// the bytes that come out, and not the time. This answer is well formed, and could carry true
// blocks in front of its unknown field, so its sender is not banned.
func TestACompressedAnswerCostsEightTimesAPlainOneAtMost(t *testing.T) {
	blocks := MaxAnswerBytes / len(slowFrameBlock(false))
	opening := protowire.AppendVarint(protowire.AppendTag(nil, 15, protowire.BytesType), uint64(8+3*blocks))
	opening = append(opening, make([]byte, 8)...)
	frame := binary.LittleEndian.AppendUint32([]byte{0x28, 0xb5, 0x2f, 0xfd, 2<<6 | 1<<5}, uint32(len(opening)+3*blocks))
	frame = append(append(frame, slowFrameHeader(0, len(opening), false)...), opening...)
	for i := range blocks {
		frame = append(frame, slowFrameBlock(i == blocks-1)...)
	}
	quickest := func(m *Payloads) (least time.Duration, err error) {
		encoded := Append(nil, m)
		least = time.Hour
		for range 5 {
			began := time.Now()
			_, err = Decode(encoded)
			least = min(least, time.Since(began))
		}
		return least, err
	}
	plain, _ := quickest(&Payloads{ID: 1, Diffs: []*chain.Diff{chain.DiffOf(make([]byte, MaxAnswerBytes))}})
	slow, err := quickest(&Payloads{ID: 1, compressed: frame})
	if slow > 3*maxExpansion*plain { // three times, for noise
		t.Errorf("a megabyte takes %v to decode if it is plain, and %v (%d times that) if it is compressed; the error is %v", plain, slow, slow/plain, err)
	}
}
