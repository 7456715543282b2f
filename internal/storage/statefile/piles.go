package statefile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strconv"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

const (
	// fanBits of the path choose a pile. So one pass suffices for some fifty times as many bytes as there is memory.
	fanBits = 10
	// pileBufferBytes are written to a pile's file at a time.
	pileBufferBytes = 16 << 10
)

// pile is the pairs under a prefix, in no order, in a scratch file. Each is an entry of a chunk
// followed by its line's number as a varint.
type pile struct {
	path string

	mu                sync.Mutex
	buffer            []byte
	count, entryBytes int64
	fileBytes         int64
	err               error
}

// fan is the piles that make up a subtree, in path order.
type fan struct {
	depth, bits uint8
	piles       []pile
}

// newFan names its files after a stem.
func newFan(stem string, depth uint8) *fan {
	f := &fan{depth: depth, bits: min(fanBits, proof.MaxPrefixBits-depth)}
	f.piles = make([]pile, 1<<f.bits)
	for i := range f.piles {
		f.piles[i].path = stem + "." + strconv.Itoa(i)
	}
	return f
}

func pathBits(key []byte) uint64 {
	path := proof.PathOf(key)
	return binary.BigEndian.Uint64(path[:])
}

// add is safe for concurrent use.
func (f *fan) add(line uint64, w chain.Write) error {
	p := &f.piles[pathBits(w.Key)<<f.depth>>(64-f.bits)]
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.buffer)+w.EncodedBytes()+binary.MaxVarintLen64 > pileBufferBytes {
		p.flush()
	}
	if p.buffer == nil {
		p.buffer = make([]byte, 0, pileBufferBytes)
	}
	p.buffer = binary.AppendUvarint(w.Append(p.buffer), line)
	p.count, p.entryBytes = p.count+1, p.entryBytes+int64(w.EncodedBytes())
	if len(p.buffer) > pileBufferBytes {
		p.flush()
		p.buffer = nil
	}
	return p.err
}

// flush opens the file each time, as there are more piles than a process may have descriptors.
func (p *pile) flush() {
	if len(p.buffer) > 0 && p.err == nil {
		var f *os.File
		if f, p.err = os.OpenFile(p.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); p.err == nil {
			_, err := f.Write(p.buffer)
			p.err = errors.Join(err, f.Close())
		}
	}
	p.fileBytes, p.buffer = p.fileBytes+int64(len(p.buffer)), p.buffer[:0]
}

// finish puts everything on disk, and gives back the buffers.
func (f *fan) finish() error {
	for i := range f.piles {
		p := &f.piles[i]
		p.flush()
		if p.buffer = nil; p.err != nil {
			return p.err
		}
	}
	return nil
}

// drain calls visit for each pair, which it must not keep, and removes the file.
func (p *pile) drain(visit func(line uint64, w chain.Write) error) error {
	if p.count == 0 {
		return nil
	}
	f, err := os.Open(p.path)
	if err != nil {
		return err
	}
	defer f.Close()
	const longest = chain.WriteOverheadBytes + chain.MaxKeyBytes + chain.MaxValueBytes + binary.MaxVarintLen64
	in := bufio.NewReaderSize(f, int(min(p.fileBytes, 16*longest)))
	for left := p.fileBytes; left > 0; {
		ahead, err := in.Peek(int(min(left, longest)))
		if err != nil && err != io.EOF {
			return err
		}
		w := firstWrite(ahead)
		line, n := binary.Uvarint(ahead[min(len(ahead), w.EncodedBytes()):])
		if w.Value == nil || n <= 0 {
			return errors.New("the scratch file " + p.path + " was changed, or the disk is failing")
		}
		if err := visit(line, w); err != nil {
			return err
		}
		_, _ = in.Discard(w.EncodedBytes() + n) // they are in the buffer
		left -= int64(w.EncodedBytes() + n)
	}
	return os.Remove(p.path)
}

func firstWrite(entries []byte) chain.Write {
	for w := range chain.WritesOf(entries) {
		return w
	}
	return chain.Write{}
}
