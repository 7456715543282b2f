package engineapi

import (
	"bytes"
	"io"
	"sync"

	"github.com/tessel-network/tessel/api"
)

const (
	// Each connection may hold freeBytes of messages and receipts. Beyond that it draws on
	// sharedBytes, up to connectionBytes. Reading and decoding a message takes about five times its size.
	freeBytes, connectionBytes, sharedBytes = 64 << 10, 16 << 20, 32 << 20
	// stepBytes is how much of a message is reserved and read at a time. It also pays for the message's goroutine.
	stepBytes = 8 << 10
)

var (
	errNoRoom   = api.ErrLimit.With("too many large requests are under way; none of this one's calls was made, so send it again later")
	errTooLarge = api.ErrLimit.With("a request has at most %d bytes", maxMessageBytes)
)

// budget bounds the memory that callers can make the proxy hold. The client's replies take none, since they are streamed.
type budget struct {
	mu   sync.Mutex
	used int
}

// account is what one connection holds.
type account struct {
	budget   *budget
	used     int
	underWay sync.WaitGroup // its messages that are being answered in the background
}

// hold is what one message holds.
type hold struct {
	account *account
	bytes   int
}

func (h *hold) grow(bytes int) bool {
	a, b := h.account, h.account.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	shared := max(a.used+bytes, freeBytes) - max(a.used, freeBytes)
	if a.used+bytes > connectionBytes || b.used+shared > sharedBytes {
		return false
	}
	h.bytes, a.used, b.used = h.bytes+bytes, a.used+bytes, b.used+shared
	return true
}

func (h *hold) release() { h.grow(-h.bytes) }

// read reserves as a message comes. If there is no room, it first waits for the connection's earlier messages.
func (h *hold) read(from io.Reader) ([]byte, error) {
	var text bytes.Buffer
	for {
		if !h.grow(stepBytes) {
			if h.account.underWay.Wait(); !h.grow(stepBytes) {
				return nil, errNoRoom
			}
		}
		switch _, err := io.CopyN(&text, from, stepBytes); {
		case text.Len() > maxMessageBytes:
			return nil, errTooLarge
		case err == io.EOF:
			return text.Bytes(), nil
		case err != nil:
			return nil, err
		}
	}
}
