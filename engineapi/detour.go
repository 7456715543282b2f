package engineapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"strconv"
	"sync"

	"github.com/coder/websocket"
)

// markWithin is how much of each of the client's messages is searched for a detour's mark.
const markWithin = 1024

// detour takes the calls that subscribe or unsubscribe out of a batch whose reply the proxy puts together.
// Its other reads go to the client by HTTP, but these work only on the wallet's own WebSocket.
type detour struct {
	mu       sync.Mutex          // is held by the one batch that is under way
	mark     string              // begins the ids of its calls, and is not known to the wallet
	replies  chan []clientsReply // closed once the client has hung up
	passedOn chan struct{}
}

func (d *detour) owns(message *bufio.Reader) bool {
	start, _ := message.Peek(markWithin) // the next read will fail too
	return bytes.Contains(start, []byte(d.mark))
}

// deliver returns once the wallet has the replies, so that no notification overtakes its subscription's id.
func (d *detour) deliver(ctx context.Context, message io.Reader) error {
	var replies []clientsReply
	text, err := io.ReadAll(message)
	if err == nil {
		err = json.Unmarshal(text, &replies)
	}
	if err != nil {
		return err
	}
	select {
	case d.replies <- replies:
		<-d.passedOn
	case <-ctx.Done():
	}
	return ctx.Err()
}

// subscribeAndReply makes the calls of a message that need the detour, and then writes the whole reply.
func (s *socket) subscribeAndReply(ctx context.Context, m message, answers []*answer) error {
	d, byID := &s.detour, map[string]*answer{}
	var batch []call
	for i, c := range m.calls {
		if answers[i] == nil && c.ID != nil && (c.Method == "eth_subscribe" || c.Method == "eth_unsubscribe") {
			id := d.mark + strconv.Itoa(i)
			c.ID, answers[i] = encode(id), &answer{err: errCatchingUp}
			batch, byID[id] = append(batch, c), answers[i]
		}
	}
	if epoch := s.cfg.Epoch(); batch != nil && s.admit(ctx) == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		s.joinEpoch(ctx, m, epoch)
		if err := s.upstream.Write(ctx, websocket.MessageText, encode(batch)); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case replies, open := <-d.replies:
			if !open {
				return errClientDown
			}
			defer func() { d.passedOn <- struct{}{} }()
			for _, reply := range replies {
				if a := byID[reply.ID]; a != nil && reply.Error != nil {
					a.err = reply.Error
				} else if a != nil {
					*a = answer{result: reply.Result}
				}
			}
		}
	}
	return s.write(ctx, func(to io.Writer) error { return s.reply(ctx, to, m, answers, s.relayRest(ctx, m, answers)) })
}
