package group

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"time"

	"github.com/klauspost/reedsolomon"
)

// A parcel is an entry cut into datagrams. Its pieces are dealt in turn into rows of dataPieces, and each row
// gets parityPieces more. So a full block survives any four losses, or a run of 56.
//
// A datagram is the parcel's ID and the piece's index, which together are its nonce, and then,
// under AES-GCM, the entry's length and the piece.
const (
	dataPieces   = 64
	parityPieces = 4
	rowPieces    = dataPieces + parityPieces
	// maxPieceBytes keeps a datagram within the least MTU of IPv6.
	maxPieceBytes = 1200
	nonceBytes    = len(parcelID{}) + 2
	lengthBytes   = 4
	maxDatagram   = nonceBytes + lengthBytes + maxPieceBytes + aes.BlockSize
)

// parcelID is random.
type parcelID [10]byte

var parityCode, _ = reedsolomon.New(dataPieces, parityPieces, reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))

type parcel struct {
	id               parcelID
	length           int // of the entry
	rows, pieceBytes int
	bytes            []byte // the entry, padding and parity
}

// newParcel makes room for an entry, which must not be empty.
func newParcel(id parcelID, length int) *parcel {
	rows := (length-1)/(dataPieces*maxPieceBytes) + 1
	pieceBytes := (length-1)/(dataPieces*rows) + 1
	return &parcel{id, length, rows, pieceBytes, make([]byte, rows*rowPieces*pieceBytes)}
}

func (p *parcel) pieces() int        { return p.rows * rowPieces }
func (p *parcel) piece(i int) []byte { return p.bytes[i*p.pieceBytes:][:p.pieceBytes] }

func (p *parcel) fill(entry []byte) {
	copy(p.bytes, entry)
	_ = parityCode.Encode(slices.Collect(slices.Chunk(p.bytes, p.rows*p.pieceBytes))) // the shards are equal
}

func newSealer(key [32]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // its length is right
	sealer, _ := cipher.NewGCM(block)
	return sealer
}

// seal writes a piece's datagram over a buffer.
func (p *parcel) seal(buffer []byte, sealer cipher.AEAD, i int) []byte {
	return arrival{p.id, i, p.length, p.piece(i)}.seal(buffer, sealer)
}

func (a arrival) seal(buffer []byte, sealer cipher.AEAD) []byte {
	nonce := binary.BigEndian.AppendUint16(append(buffer[:0], a.id[:]...), uint16(a.index))
	whole := append(binary.BigEndian.AppendUint32(nonce, uint32(a.length)), a.piece...)
	return sealer.Seal(whole[:nonceBytes], nonce, whole[nonceBytes:], nil)
}

// arrival is one datagram, opened.
type arrival struct {
	id            parcelID
	index, length int
	piece         []byte
}

// openDatagram decrypts in place.
func openDatagram(datagram []byte, sealer cipher.AEAD) (_ arrival, ok bool) {
	if len(datagram) < nonceBytes {
		return arrival{}, false
	}
	nonce, sealed := datagram[:nonceBytes], datagram[nonceBytes:]
	plain, err := sealer.Open(sealed[:0], nonce, sealed, nil)
	if err != nil || len(plain) < lengthBytes {
		return arrival{}, false
	}
	a := arrival{parcelID(nonce), int(binary.BigEndian.Uint16(nonce[len(parcelID{}):])), int(binary.BigEndian.Uint32(plain)), plain[lengthBytes:]}
	return a, a.length > 0 && a.length <= maxEntryBytes
}

// assembly is a parcel that is arriving.
type assembly struct {
	*parcel
	arrived   []bool // by piece
	counts    []int  // by row
	wholeRows int
	heardAt   time.Time
	askAt     map[string]time.Time // for another repair, by the ID of a member that may have sent it
}

func newAssembly(a arrival) *assembly {
	p := newParcel(a.id, a.length)
	return &assembly{parcel: p, arrived: make([]bool, p.pieces()), counts: make([]int, p.rows), askAt: map[string]time.Time{}}
}

func (s *assembly) isWhole() bool { return s.wholeRows == s.rows }

// add reports whether a piece has completed the parcel, whose bytes then change no more.
func (s *assembly) add(a arrival) bool {
	row := a.index % s.rows
	if a.index >= s.pieces() || s.arrived[a.index] || s.counts[row] == dataPieces {
		return false
	}
	copy(s.piece(a.index), a.piece)
	s.arrived[a.index], s.heardAt = true, time.Now()
	clear(s.askAt)
	if s.counts[row]++; s.counts[row] < dataPieces {
		return false
	}
	shards := make([][]byte, 0, rowPieces)
	for i := row; i < s.pieces(); i += s.rows {
		if s.arrived[i] {
			shards = append(shards, s.piece(i))
		} else {
			shards = append(shards, s.piece(i)[:0]) // which is then rebuilt in place
		}
	}
	if parityCode.ReconstructData(shards) == nil {
		s.wholeRows++
	}
	return s.isWhole()
}
