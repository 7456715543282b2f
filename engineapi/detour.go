package engineapi

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"strconv"
	"sync"

	"github.com/coder/websocket"
)

// detour is a wallet's second WebSocket to the client, for its subscriptions alone. That is always read at once, into a queue:
// geth takes no block while any subscriber has yet to take its logs. The first socket may wait for the wallet, as large replies need.
type detour struct {
	mu       sync.Mutex          // is held by the one batch that is under way
	upstream *websocket.Conn     // nil before the first
	replies  chan []clientsReply // closed once the client has hung up
	passedOn chan struct{}
}

func (c call) needsDetour() bool { return c.Method == "eth_subscribe" || c.Method == "eth_unsubscribe" }

// openDetour passes the client's messages on until either side ends.
func (s *socket) openDetour(ctx context.Context) error {
	d := &s.detour
	upstream, err := s.dial(ctx, false)
	if err != nil {
		return err
	}
	d.upstream, d.replies, d.passedOn = upstream, make(chan []clientsReply), make(chan struct{}, 1)
	queue := s.queues.open(func() {
		upstream.CloseNow()
		_ = s.wallet.Close(websocket.StatusTryAgainLater, "notifications come faster than they are read") // it ends either way
	})
	go func() {
		defer upstream.CloseNow()
		defer queue.finish()
		for {
			if _, message, err := upstream.Read(ctx); err != nil || !queue.put(message) {
				return
			}
		}
	}()
	go func() {
		defer close(d.replies)
		defer queue.close()
		for message := queue.next(); message != nil && s.passOn(ctx, message) == nil; {
			message = queue.next()
		}
		if !queue.hasOverflowed() {
			s.hangUp()
		}
	}()
	return nil
}

// passOn returns once the wallet has a message, so that no notification overtakes its subscription's id.
func (s *socket) passOn(ctx context.Context, message []byte) error {
	if epoch := s.epoch.Load(); epoch != nil && epoch.hasEnded() {
		return errCatchingUp
	} else if !bytes.HasPrefix(message, []byte("[")) {
		return s.write(ctx, func(to io.Writer) error {
			_, err := to.Write(message)
			return err
		})
	}
	var replies []clientsReply
	if err := json.Unmarshal(message, &replies); err != nil {
		return err
	}
	select {
	case s.detour.replies <- replies:
		<-s.detour.passedOn
	case <-ctx.Done():
	}
	return ctx.Err()
}

// subscribeAndReply makes the calls of a message that need the detour, and then writes the whole reply.
func (s *socket) subscribeAndReply(ctx context.Context, m message, answers []*answer) error {
	d, byID := &s.detour, map[string]*answer{}
	var batch []call
	for i, c := range m.calls {
		if answers[i] == nil && c.ID != nil && c.needsDetour() {
			id := strconv.Itoa(i)
			c.ID, answers[i] = encode(id), &answer{err: errCatchingUp}
			batch, byID[id] = append(batch, c), answers[i]
		}
	}
	if epoch := s.cfg.Epoch(); batch != nil && s.admit(ctx) == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.upstream == nil && s.openDetour(ctx) != nil {
			return s.writeReply(ctx, m, answers)
		}
		s.joinEpoch(ctx, m, epoch)
		if err := d.upstream.Write(ctx, websocket.MessageText, encode(batch)); err != nil {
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
	return s.writeReply(ctx, m, answers)
}

func (s *socket) writeReply(ctx context.Context, m message, answers []*answer) error {
	return s.write(ctx, func(to io.Writer) error { return s.reply(ctx, to, m, answers, s.relayRest(ctx, m, answers)) })
}
