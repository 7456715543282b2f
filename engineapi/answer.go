package engineapi

import (
	"bufio"
	"cmp"
	"context"
	"io"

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
func (p *Proxy) act(ctx context.Context, m message, held *hold) []*answer {
	answers := make([]*answer, len(m.calls))
	for i, c := range m.calls {
		a := new(answer)
		if !c.served {
			a.err = api.ErrNoMethod.With("%.80q", c.Method)
		} else if c.sends() {
			a.result, a.err = p.send(ctx, c, m.arrived)
		} else if account := c.pendingNonceOf(); account != nil {
			a.result, a.err = p.pendingNonce(ctx, *account)
		} else if c.makesFilter() {
			a.result, a.err = p.newFilter(ctx, c)
		} else if p.filters.lack(c) {
			a.err = errNoFilter
		} else if c.searchesLogs() && p.mayHaveFaultyIndex() {
			a = p.avoidIndex(ctx, c, held)
		} else {
			continue
		}
		answers[i] = a
	}
	return answers
}

// relayRest sends the client the calls that still need an answer, or as many as fit beside the witness. If that fails, it answers them.
func (p *Proxy) relayRest(ctx context.Context, m message, answers []*answer) *replies {
	var batch []call
	for i, c := range m.calls {
		if c.ID != nil && answers[i] == nil {
			batch = append(batch, c)
		}
	}
	if batch == nil {
		return nil
	}
	r, err := p.relay(ctx, batch[:min(len(batch), maxBatchCalls-1)]...)
	if err != nil {
		refuseRest(answers, err)
	}
	return r
}

func refuseRest(answers []*answer, why error) {
	for i := range answers {
		answers[i] = cmp.Or(answers[i], &answer{err: why})
	}
}

// reply writes the proxy's answers, and between them the client's to the other calls, as they come. After an error the reply is not whole.
func (p *Proxy) reply(ctx context.Context, to io.Writer, m message, answers []*answer, clients *replies) (err error) {
	defer func() {
		if clients.close(); err != nil {
			p.filters.end(m.calls...)
		}
	}()
	if m.err != nil {
		_, err := to.Write(replyTo(nil, nil, m.err))
		return err
	}
	out := bufio.NewWriter(to) // which keeps its first error for Flush
	separator, room, relayed := "[", maxReplyBytes, 0
	for i, c := range m.calls {
		if c.ID == nil {
			continue
		} else if m.batch {
			_, _ = out.WriteString(separator)
			separator = ","
		}
		if answers[i] == nil {
			if relayed++; relayed == maxBatchCalls {
				clients.close()
				clients = p.relayRest(ctx, message{calls: m.calls[i:]}, answers[i:])
			}
		}
		if a := answers[i]; a != nil {
			_, _ = out.Write(replyTo(c.ID, a.result, a.err))
		} else if room <= 0 {
			p.filters.end(c)
			_, _ = out.Write(replyTo(c.ID, nil, errReplyTooLarge))
		} else if written, err := clients.copyNext(out); err != nil {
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
