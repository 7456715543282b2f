package jsonrpc

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// InPieces is a result or a notification whose JSON is made only as fast as the caller takes it. What the kernel
// does not take of a piece is dropped, and made again later. So a caller that reads slowly, or never, holds
// no more than an idle one, provided that the value keeps only its position, and reads from what all callers share.
type InPieces interface {
	// Piece prepares about PieceBytes from the present position on. Asked again, it may end elsewhere, but
	// the text must be the same. Its error is the caller's answer if nothing has been sent yet, and
	// otherwise ends the connection.
	Piece(context.Context) (Piece, error)
	// Advance moves the position to the end of the piece that was last appended.
	Advance()
}

// Piece appends its text, and says how many bytes at least will follow: none if it is the last, and one if it cannot tell.
// It is called at once, and must not wait.
type Piece func([]byte) (_ []byte, more int)

// framer is how a transport carries a message in frames: HTTP's chunks, or a WebSocket's fragments.
type framer interface {
	// claim waits until no other message is being sent. It may be called again for the same message.
	claim(context.Context, *task) error
	unclaim(*task)
	openFrame(b []byte, length int, first, last bool) []byte
	closeFrame(b []byte, length int, last bool) []byte
	// offer is conn.offer.
	offer(part) (taken int, err error)
}

// part is some of a frame. Its text is bytes[start:end], and around that stands whatever opens or closes the frame.
type part struct {
	bytes      []byte
	start, end int
	owed       int  // text of the frame that has yet to be sent, with this
	last       bool // the frame ends its message
	flags      int  // for the system
}

// message is a reply or a notification that is being made and sent.
//
// Invariant: whenever its task is without a worker, unsent has at most FreeBytes, or has been reserved for.
type message struct {
	task   *task
	to     framer
	unsent *bytes.Buffer
	sent   int
	broken error // why it cannot be finished

	calls context.Context // if not nil, methods get it in place of the context of the sending

	// The newest frame has frameBytes of text, of which some are owed.
	frameBytes, owed int
	lastFrame        bool
}

func (m *message) length() int { return m.sent + m.unsent.Len() }

// truncate takes back all beyond some length, unless that has been sent.
func (m *message) truncate(length int, why error) {
	if m.sent <= length {
		m.unsent.Truncate(length - m.sent)
	} else if m.broken == nil {
		m.broken = why
	}
}

// writeValue adds a value's JSON. After an error the caller must truncate.
func (m *message) writeValue(ctx context.Context, value any) error {
	if pieces, ok := value.(InPieces); ok {
		return m.writePieces(ctx, pieces)
	}
	before := m.unsent.Len()
	if err := json.MarshalWrite(m.unsent, value, jsontext.AllowInvalidUTF8(true)); err != nil {
		return err
	}
	if !m.task.reply.resize(beyondFree(m.unsent.Len() - before)) {
		return errMemoryTaken
	}
	return nil
}

func (m *message) writePieces(ctx context.Context, value InPieces) error {
	err := m.to.claim(ctx, m.task)
	for skip, done := 0, false; err == nil && !done; {
		var piece Piece
		piece, err = value.Piece(ctx)
		if err != nil {
			return err
		}
		size, written, last := m.writePiece(piece, skip)
		if skip += written; skip >= size {
			skip, done = skip-size, last
			value.Advance()
		}
		if !done || m.sent > 0 {
			m.awaitTaken(ctx)
		}
		err = m.broken
	}
	return err
}

// writePiece leaves out the bytes that were written before. It returns the piece's size, and how many more have been written.
func (m *message) writePiece(piece Piece, skip int) (size, written int, last bool) {
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	before := m.unsent.Len()
	text, more := piece(append((*scratch)[:0], m.unsent.Bytes()...))
	*scratch, size = text, len(text)-before
	text = slices.Delete(text, before, before+min(skip, size))
	taken := 0
	for room := len(text) > FreeBytes; room && taken < len(text) && m.broken == nil; room = m.task.conn.queuedAt.Load() == 0 {
		taken += m.offer(text[taken:], max(more-1, 0), false)
	}
	kept := text[taken:]
	if taken > 0 { // the rest of the piece is made again, but what came before it cannot be
		kept = kept[:max(0, before-taken)]
	}
	m.unsent.Reset()
	m.unsent.Write(kept)
	return size, taken + len(kept) - before, more == 0
}

// scratches are used only with a worker, so there are few.
var scratches = sync.Pool{New: func() any { return new([]byte) }}

// offer sends as much of a text as the kernel takes now, and always some. It returns how much that was.
// At least more bytes follow the text, and with last none do.
//
// Frames grow with their message, since many clients copy all that they have of it for each one.
func (m *message) offer(text []byte, more int, last bool) (taken int) {
	if m.broken != nil {
		return len(text)
	}
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	b := (*scratch)[:0]
	if m.owed == 0 {
		m.frameBytes = len(text) + min(more, m.sent/frameGrowth)
		m.owed, m.lastFrame = m.frameBytes, last
		b = m.to.openFrame(b, m.frameBytes, m.sent == 0, last)
	}
	text = text[:min(len(text), m.owed, unsentBytes)]
	p := part{append(b, text...), len(b), len(b) + len(text), m.owed, m.lastFrame, m.task.sendFlags}
	if len(text) == m.owed {
		p.bytes = m.to.closeFrame(p.bytes, m.frameBytes, m.lastFrame)
	}
	*scratch = p.bytes
	taken, m.broken = m.to.offer(p)
	m.sent, m.owed = m.sent+taken, m.owed-taken
	m.task.stall.moved += taken
	return taken
}

func (m *message) awaitTaken(ctx context.Context) {
	if m.broken == nil {
		m.broken = m.task.awaitTaken(ctx)
	}
}

// flush sends all that has been written, and with last ends the message.
func (m *message) flush(ctx context.Context, last bool) error {
	if m.broken == nil {
		m.broken = m.to.claim(ctx, m.task)
	}
	for m.broken == nil {
		m.unsent.Next(m.offer(m.unsent.Bytes(), 0, last))
		if m.unsent.Len() == 0 && m.lastFrame == last {
			break
		}
		m.awaitTaken(ctx)
	}
	m.dropLargeBuffer()
	if m.broken == nil {
		m.task.release(&m.task.reply)
	}
	return m.broken
}

// endCall gives back what one call of a batch has reserved, once its answer has been sent or needs no reservation.
func (m *message) endCall(ctx context.Context) {
	if m.unsent.Len() > FreeBytes {
		_ = m.flush(ctx, false) // it is kept in broken
		m.awaitTaken(ctx)
		return
	}
	m.dropLargeBuffer()
	m.task.release(&m.task.reply)
	if m.sent == 0 {
		m.to.unclaim(m.task) // the next call may wait long
	}
}

func (m *message) dropLargeBuffer() {
	if m.unsent.Cap() > keptBufferBytes {
		*m.unsent = *bytes.NewBuffer(bytes.Clone(m.unsent.Next(FreeBytes)))
	}
}

const keptBufferBytes = 2 * FreeBytes

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func borrow() *bytes.Buffer { return buffers.Get().(*bytes.Buffer) }

func giveBack(b *bytes.Buffer) {
	if b.Cap() <= keptBufferBytes {
		b.Reset()
		buffers.Put(b)
	}
}
