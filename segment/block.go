package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/tessel-network/tessel/chain"
)

// CutBytes is the most that Cut aims to put in one segment. Smaller segments pass
// through a relay sooner, and larger ones spend less on manifests and proofs.
const CutBytes = 256 << 10

// Cut divides content into parts of about equal length, at least one, that each fit
// a segment. The writes come first, so that a node can apply them while the
// transactions are still arriving.
func Cut(c Content) []Content {
	var parts []Content
	for {
		count := max(1, (c.Len()+CutBytes-1)/CutBytes)
		size := (c.Len() + count - 1) / count
		writes := 0
		for w := range chain.WritesOf(c.Writes) {
			if writes >= size {
				break
			}
			writes += w.EncodedBytes()
		}
		if writes < size {
			writes = min(size, len(c.Writes)) // all the rest, even if it is malformed
		}
		transactions := min(max(size-writes, 0), len(c.Transactions))
		parts = append(parts, Content{c.Writes[:writes], c.Transactions[:transactions]})
		c = Content{c.Writes[writes:], c.Transactions[transactions:]}
		if c.Len() == 0 {
			return parts
		}
	}
}

// ContentOf is a whole block's content.
func ContentOf(body *chain.Body, diff *chain.Diff) Content {
	raw := body.Bytes()
	return Content{Writes: diff.Bytes(), Transactions: raw[min(len(raw), chain.BodyOverheadBytes):]}
}

// Join makes the body and the diff that some contents stand for. The diff has the
// last write of each key, in the order in which those came.
func Join(contents []Content) (*chain.Body, *chain.Diff) {
	var writes [][]byte
	transactions := [][]byte{make([]byte, chain.BodyOverheadBytes)}
	for _, c := range contents {
		writes = append(writes, c.Writes)
		transactions = append(transactions, c.Transactions)
	}
	body := bytes.Join(transactions, nil)
	diff, count := lastWrites(bytes.Join(writes, nil))
	joined := chain.DiffOf(diff)
	hash := joined.Hash()
	copy(body, hash[:])
	binary.BigEndian.PutUint32(body[len(hash):], uint32(count))
	return chain.BodyOf(body), joined
}

// lastWrites keeps the last write of each key, and counts those.
func lastWrites(writes []byte) (kept []byte, keys int) {
	count, err := chain.CheckWrites(writes)
	if err == nil {
		return writes, count
	}
	last := make(map[string]int, count) // where each key's last write begins
	at := 0
	for w := range chain.WritesOf(writes) {
		last[string(w.Key)] = at
		at += w.EncodedBytes()
	}
	if len(last) == count {
		return writes, count
	}
	return withoutSuperseded(writes, last), len(last)
}

func withoutSuperseded(writes []byte, last map[string]int) []byte {
	kept, at := make([]byte, 0, len(writes)), 0
	for w := range chain.WritesOf(writes) {
		if last[string(w.Key)] == at {
			kept = append(kept, writes[at:][:w.EncodedBytes()]...)
		}
		at += w.EncodedBytes()
	}
	return kept
}

// Assemble makes a header's block from the segments of either of its runs, in order. Body and diff are
// the signed ones, or else the error is ErrInconsistent. The block has not been
// checked in any other way.
func Assemble(h *chain.Header, segments []*Segment) (*chain.Block, error) {
	if len(segments) == 0 {
		return nil, fmt.Errorf("%w: block %s has none", ErrInconsistent, h.Ref())
	}
	final := segments[len(segments)-1]
	final = cmp.Or(final.encrypted, final)
	if b := final.assembled.Load(); b != nil && b.Header == h && len(segments) == int(final.Index)+1 {
		return b, nil
	}
	contents := make([]Content, len(segments))
	for i, s := range segments {
		plain, err := s.Decrypt(h)
		if err != nil {
			return nil, err
		}
		contents[i] = plain.Content
	}
	b := &chain.Block{Header: h}
	b.Body, b.Diff = Join(contents)
	if b.Body.Hash() != h.BodyHash || b.Diff.Hash() != h.DiffHash {
		return nil, fmt.Errorf("%w: they do not make block %s", ErrInconsistent, h.Ref())
	}
	// Simulated nodes share their segments, and so also share one copy of the block.
	if !final.assembled.CompareAndSwap(nil, b) && final.assembled.Load().Header == h {
		return final.assembled.Load(), nil
	}
	return b, nil
}
