package engineapi

import (
	"bufio"
	"context"
	"net/http"
)

// replies are the client's to its share of a message. They are read as they come, since one can be of any size.
type replies struct {
	refusal error // of all the calls
	body    *bufio.Reader
	close   func()
}

// relay sends the client, as one batch, the calls of a message that still need an answer.
func (p *Proxy) relay(ctx context.Context, m message, answers []*answer) replies {
	epoch := p.cfg.Epoch()
	var batch []call
	for i, c := range m.calls {
		if c.ID != nil && answers[i] == nil {
			batch = append(batch, epoch.unmarked(c))
		}
	}
	if batch == nil {
		return replies{close: func() {}}
	}
	response, err := p.post(ctx, encode(batch))
	if err != nil {
		return replies{refusal: err, close: func() {}}
	}
	r := replies{body: bufio.NewReader(response.Body)}
	r.close = func() {
		_, _ = r.body.Discard(r.body.Size()) // a connection is used again only if its reply was read to the end
		response.Body.Close()
	}
	if first, _ := r.body.ReadByte(); epoch.hasEnded() {
		r.refusal = errCatchingUp
	} else if response.StatusCode != http.StatusOK || first != '[' {
		r.refusal = errClientDown
	}
	return r
}

// copyNext copies the next object of the array, or writes the refusal of a call. It returns the object's size.
// A JSON decoder would hold a whole string in memory, so this only counts the braces outside strings.
func (r replies) copyNext(to *bufio.Writer, c call) (size int64, err error) {
	if r.refusal != nil {
		_, err = to.Write(replyTo(c.ID, nil, r.refusal))
		return 0, err
	}
	for depth, quoted, escaped := 0, false, false; err == nil && (size == 0 || depth > 0); {
		b, readErr := r.body.ReadByte()
		switch {
		case readErr != nil:
			return size, readErr
		case quoted:
			quoted, escaped = escaped || b != '"', !escaped && b == '\\'
		case b == '{':
			depth++
		case depth == 0:
			continue // a comma, or white space
		case b == '}':
			depth--
		case b == '"':
			quoted = true
		}
		size, err = size+1, to.WriteByte(b)
	}
	return size, err
}
