package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/chain"
)

const (
	// MaxAttemptBytes bounds the content of one attempt, superseded writes included.
	MaxAttemptBytes = 2 * chain.MaxPayloadBytes
	// maxEarlySegments leaves enough indexes for all that an attempt can still hold.
	maxEarlySegments = MaxPerAttempt - 2*MaxAttemptBytes/CutBytes
	// fullBytes of waiting content are cut without delay. They are a little under
	// CutBytes, so that they usually still fit one segment.
	fullBytes = CutBytes - CutBytes/16
)

// ErrFull means that a block has no room for what was to be added to it.
var ErrFull = errors.New("the block is full")

// Pace says how often a block that is being built is cut into segments. Whatever is
// uncut at signing must still cross every link, while each segment costs every node
// a signature check, and every chunk a manifest and a proof.
//
// A sequencer that knows when it will sign gets both: each cut waits until half of
// the time to that deadline has passed. So segments are large at first and small at
// the end, and a link that carries the chain at all has each before the deadline.
type Pace struct {
	// Period is the least time between two cuts, unless a full segment is waiting.
	Period time.Duration
	// MinBytes is the least content that is worth sending early.
	MinBytes int
}

// DefaultPace was chosen by measurement; see journal/streaming.md.
var DefaultPace = Pace{Period: 100 * time.Millisecond, MinBytes: 48 << 10}

// Cutter divides a block into the contents of segments while it is being built. It
// has no clock of its own, and is for one goroutine at a time.
//
// What Cut and Finish return, in order, is always within the limits of an attempt,
// and Join makes a valid body and diff of it.
type Cutter struct {
	pace     Pace
	deadline time.Time
	lastCut  time.Time
	began    time.Time
	hurried  bool
	uncut    Content

	count, cutBytes int            // of the contents that have been returned
	payloadBytes    int            // of the block, were it to end here
	writeBytes      map[string]int // of each key's last write
}

// NewCutter begins a block that is expected to be signed at a deadline, or at any
// moment if that is zero. A wrong deadline costs only time or bandwidth.
func NewCutter(pace Pace, now, deadline time.Time) *Cutter {
	return &Cutter{pace: pace, deadline: deadline, began: now, lastCut: now, payloadBytes: chain.BodyOverheadBytes, writeBytes: map[string]int{}}
}

// Hurry is for a block that replaces an abandoned one, and so has less time to cross a thin
// link. Its first cut comes after half a period, and each later one before the block's age has doubled.
func (c *Cutter) Hurry() { c.hurried = true }

// Append copies transactions and writes into the block: all of them, or with an
// error none. A write replaces any earlier one of its key.
func (c *Cutter) Append(transactions [][]byte, writes []chain.Write) error {
	added := 0
	for _, tx := range transactions {
		added += chain.TransactionOverheadBytes + len(tx)
	}
	growth := added
	sizes := make(map[string]int, len(writes))
	for _, w := range writes {
		if err := checkWrite(w); err != nil {
			return err
		}
		replaced, again := sizes[string(w.Key)]
		if !again {
			replaced = c.writeBytes[string(w.Key)]
		}
		sizes[string(w.Key)] = w.EncodedBytes()
		added += w.EncodedBytes()
		growth += w.EncodedBytes() - replaced
	}
	if c.payloadBytes+growth > chain.MaxPayloadBytes || c.cutBytes+c.uncut.Len()+added > MaxAttemptBytes {
		return ErrFull
	}
	c.payloadBytes += growth
	for key, size := range sizes {
		c.writeBytes[key] = size
	}
	for _, w := range writes {
		c.uncut.Writes = w.Append(c.uncut.Writes)
	}
	for _, tx := range transactions {
		c.uncut.Transactions = binary.BigEndian.AppendUint32(c.uncut.Transactions, uint32(len(tx)))
		c.uncut.Transactions = append(c.uncut.Transactions, tx...)
	}
	return nil
}

func checkWrite(w chain.Write) error {
	if len(w.Key) == 0 || len(w.Key) > chain.MaxKeyBytes {
		return fmt.Errorf("a key has 1 to %d bytes, not %d", chain.MaxKeyBytes, len(w.Key))
	}
	if w.Value != nil && (len(w.Value) == 0 || len(w.Value) > chain.MaxValueBytes) {
		return fmt.Errorf("a value is nil or has 1 to %d bytes, not %d", chain.MaxValueBytes, len(w.Value))
	}
	return nil
}

// Due says when Cut will next return something, or false if that takes more content.
func (c *Cutter) Due() (time.Time, bool) {
	switch {
	case c.count >= maxEarlySegments:
		return time.Time{}, false
	case c.uncut.Len() >= fullBytes:
		return c.lastCut, true
	default:
		wait := max(c.pace.Period, c.deadline.Sub(c.lastCut)/2)
		if c.hurried {
			wait = min(wait, max(c.lastCut.Sub(c.began), c.pace.Period/2))
		}
		return c.lastCut.Add(wait), c.uncut.Len() >= max(c.pace.MinBytes, 1)
	}
}

// Cut returns the contents that are due by now, if any.
func (c *Cutter) Cut(now time.Time) []Content {
	due, ok := c.Due()
	if !ok || now.Before(due) {
		return nil
	}
	c.lastCut = now
	return c.cutAll()
}

// Finish returns the block's last contents. Even an empty block gets one segment.
func (c *Cutter) Finish() []Content {
	if c.uncut.Len() == 0 && c.count > 0 {
		return nil
	}
	return c.cutAll()
}

func (c *Cutter) cutAll() []Content {
	c.uncut.Writes, _ = lastWrites(c.uncut.Writes)
	parts := Cut(c.uncut)
	c.count += len(parts)
	c.cutBytes += c.uncut.Len()
	c.uncut = Content{}
	return parts
}
