package engineapi

import (
	"bufio"
	"context"
	"io"
	"slices"

	"github.com/tessel-network/tessel/api"
)

// errReplyTooLarge is geth's answer to the reads of a batch beyond maxReplyBytes.
var errReplyTooLarge = ethereumError{Code: -32003, Message: "response too large"}

// answer is the proxy's own to a call. It is nil for one that the client answers.
type answer struct {
	result any
	err    error
}

// act makes, in order, the calls of a message that the proxy answers itself.
func (p *Proxy) act(ctx context.Context, m message) []*answer {
	answers := make([]*answer, len(m.calls))
	for i, c := range m.calls {
		a := new(answer)
		if !c.isServed() {
			a.err = api.ErrNoMethod.With("%.80q", c.Method)
		} else if c.sends() {
			a.result, a.err = p.send(ctx, c, m.arrived)
		} else if account := c.pendingNonceOf(); account != nil {
			a.result, a.err = p.pendingNonce(ctx, *account)
		} else if c.Method == newFilterMethod {
			a.result, a.err = p.newFilter(ctx, c)
		} else {
			continue
		}
		answers[i] = a
	}
	return answers
}

func refusing(m message, why error) []*answer {
	return slices.Repeat([]*answer{{err: why}}, len(m.calls))
}

// reply writes the proxy's answers, and between them the client's to the other calls, as they come. After an error the reply is not whole.
func (p *Proxy) reply(ctx context.Context, to io.Writer, m message, answers []*answer) error {
	if m.err != nil {
		_, err := to.Write(replyTo(nil, nil, m.err))
		return err
	}
	out := bufio.NewWriter(to) // which keeps its first error for Flush
	separator, room := "[", int64(maxReplyBytes)
	clients := p.relay(ctx, m, answers)
	defer clients.close()
	for i, c := range m.calls {
		if c.ID == nil {
			continue
		} else if m.batch {
			_, _ = out.WriteString(separator)
			separator = ","
		}
		if a := answers[i]; a != nil {
			_, _ = out.Write(replyTo(c.ID, a.result, a.err))
		} else if room <= 0 {
			_, _ = out.Write(replyTo(c.ID, nil, errReplyTooLarge))
		} else if written, err := clients.copyNext(out, c); err != nil {
			return err
		} else {
			room -= written
		}
	}
	if separator == "," {
		_ = out.WriteByte(']')
	}
	return out.Flush()
}
