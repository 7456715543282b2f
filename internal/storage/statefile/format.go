// Package statefile reads and writes a whole state as one file, and builds such a file from
// pairs in any order. docs/protocol/state.md has the format.
//
// A file is a run of the same chunks that peers send each other, so nothing in it need be
// believed: a reader checks each chunk against a root that it has from elsewhere.
package statefile

import (
	"encoding/binary"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// magic opens and closes a file. Its last byte is the format's version.
const magic = "tessel/snapshot\x01"

const (
	lengthBytes = 4                       // before the header, and before each chunk
	markBytes   = 8 + 8                   // in the index
	tailBytes   = 8 + int64(len(magic))   // where the index begins
	rootOffset  = int64(len(magic))       // in the head
	maxRecord   = 2 * proof.MaxChunkBytes // a chunk, with room for what precedes its entries
)

// Head says which state a file claims to hold.
type Head struct {
	Root chain.Hash
	// Header is that of the block that the state was saved at. It is nil if the file was built from pairs.
	Header *chain.Header
}

// mark is an entry of the index: the lowest path of a chunk, and where its length stands.
type mark struct{ Bits, Offset uint64 }

func appendRecord(to, record []byte) []byte {
	return append(binary.BigEndian.AppendUint32(to, uint32(len(record))), record...)
}
