package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// reconnectWithin so long of a restart, subscribers come back one by one. That spreads them over the blocks.
const reconnectWithin = 500 * time.Millisecond

// subscriber has an address of its own. It only notes its events, which are checked at the end.
type subscriber struct {
	filter         api.Filter
	bytesPerSecond int    // zero unless it is slow
	first          *block // after which it subscribes

	mu     sync.Mutex
	events []event
	err    error
}

type event struct {
	undo   bool
	block  chain.Hash
	digest uint64
	at     time.Time
}

type crowd struct {
	all    []*subscriber
	blocks []*block
}

func (o *options) makeCrowd(random *rand.Rand, p plan, head *block) *crowd {
	c := &crowd{blocks: slices.Concat(p.trunk, p.removed, p.rival, p.missed, p.after)}
	for i := range o.Narrow + o.Wide + o.Whole + o.Slow {
		s := &subscriber{first: head}
		switch {
		case i < o.Narrow:
			for taken := map[string]bool{}; len(s.filter.Keys) < o.Keys; {
				if key := p.workload.popularKey(random); !taken[string(key)] {
					s.filter.Keys, taken[string(key)] = append(s.filter.Keys, key), true
				}
			}
		case i < o.Narrow+o.Wide:
			for _, first := range random.Perm(256)[:o.Width] {
				s.filter.Prefixes = append(s.filter.Prefixes, chain.Bytes{byte(first)})
			}
		case i >= o.Narrow+o.Wide+o.Whole:
			s.bytesPerSecond, s.first = 10_000+random.IntN(1_000_000), p.trunk[random.IntN(len(p.trunk))]
		}
		c.all = append(c.all, s)
	}
	random.Shuffle(len(c.all), func(i, j int) { c.all[i], c.all[j] = c.all[j], c.all[i] })
	return c
}

// connect subscribes all, evenly through some time.
func (c *crowd) connect(ctx context.Context, address string, within time.Duration) error {
	var dialling sync.WaitGroup
	failures, room, began := make([]error, len(c.all)), make(chan struct{}, 64), time.Now()
	for i, s := range c.all {
		time.Sleep(time.Until(began.Add(within * time.Duration(i) / time.Duration(len(c.all)))))
		room <- struct{}{}
		dialling.Go(func() {
			failures[i] = s.connect(ctx, address, net.IPv4(127, 1, byte(i/250), byte(1+i%250)))
			<-room
		})
	}
	dialling.Wait()
	return firstOf(failures)
}

func firstOf(failures []error) error {
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		return fmt.Errorf("%d subscribers have failed, the first with: %w", len(failures), failures[0])
	}
	return nil
}

func (s *subscriber) connect(ctx context.Context, address string, from net.IP) error {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	ws, _, err := websocket.Dial(ctx, "ws://"+address, &websocket.DialOptions{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}})
	if err != nil {
		return err
	}
	ws.SetReadLimit(-1)
	params := api.Subscription{Topic: api.TopicChanges, Filter: s.filter, After: []chain.Hash{s.first.header.Hash()}, Finalized: network.Genesis.Block().Header.Ref()}
	call, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": "tessel_subscribe", "params": params})
	if err := errors.Join(err, ws.Write(ctx, websocket.MessageText, call)); err != nil {
		return err
	}
	if _, reply, err := ws.Read(ctx); err != nil || !bytes.Contains(reply, []byte(`"result"`)) {
		return errors.Join(err, fmt.Errorf("it could not subscribe: %s", reply))
	}
	go func() {
		var text bytes.Buffer
		for err := error(nil); err == nil; {
			var e event
			if err = s.read(ws, &text); err == nil {
				e, err = parse(text.Bytes())
			}
			s.mu.Lock()
			if s.err = err; err == nil {
				s.events = append(s.events, e)
			}
			s.mu.Unlock()
		}
	}()
	return nil
}

func (s *subscriber) read(ws *websocket.Conn, text *bytes.Buffer) error {
	text.Reset()
	_, message, err := ws.Reader(context.Background()) // one that can end costs more than an event does
	for err == nil && s.bytesPerSecond > 0 {
		time.Sleep(100 * time.Millisecond)
		if _, err = io.CopyN(text, message, int64(s.bytesPerSecond/10)); err == io.EOF {
			return nil
		}
	}
	if err == nil {
		_, err = text.ReadFrom(message)
	}
	return err
}

// parse relies on the order in which the node writes an event's members. Decoding would take longer than the node takes.
func parse(text []byte) (event, error) {
	head, changes, whole := bytes.Cut(text, []byte(`"changes":[`))
	_, hash, _ := bytes.Cut(head, []byte(`"hash":"`))
	hash, _, _ = bytes.Cut(hash, []byte(`"`))
	e := event{undo: bytes.Contains(head, []byte(`"undo"`)), at: time.Now()}
	if err := e.block.UnmarshalText(hash); err != nil || !whole {
		return e, fmt.Errorf("it was sent %.300s", text)
	}
	for change := range bytes.SplitSeq(changes, []byte("}")) {
		if _, members, found := bytes.Cut(change, []byte("{")); found {
			e.digest += maphash.Bytes(digestSeed, members)
		}
	}
	return e, nil
}

// await waits until all but the slow have had a block.
func (c *crowd) await(ctx context.Context, b *block) error {
	for _, s := range c.all {
		for s.bytesPerSecond == 0 && s.appliedAt(b).IsZero() {
			s.mu.Lock()
			err := errors.Join(s.err, ctx.Err())
			s.mu.Unlock()
			if err != nil {
				return fmt.Errorf("a subscriber lacks block %s: %w", b.header.Ref(), err)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
	return nil
}

// appliedAt is zero if the subscriber has not had a block.
func (s *subscriber) appliedAt(b *block) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range slices.Backward(s.events) {
		if e.block == b.header.Hash() && !e.undo {
			return e.at
		}
	}
	return time.Time{}
}

// delays are from when each of some blocks was seen to be the head until each quick subscriber had it.
func (c *crowd) delays(blocks []*block) (delays []time.Duration) {
	for _, s := range c.all {
		for i := 0; i < len(blocks) && s.bytesPerSecond == 0 && blocks[i].header != nil; i++ {
			if at := s.appliedAt(blocks[i]); !at.IsZero() {
				delays = append(delays, at.Sub(blocks[i].headAt))
			}
		}
	}
	return delays
}

// check holds every event to the plan: it is of the right block, and has just that block's changes for the filter.
func (c *crowd) check() error {
	byHash := map[chain.Hash]*block{}
	for _, b := range c.blocks {
		if b.header != nil {
			byHash[b.header.Hash()] = b
		}
	}
	failures, events := make([]error, len(c.all)), 0
	for i, s := range c.all {
		s.mu.Lock()
		at := s.first
		failures[i], events = s.err, events+len(s.events)
		for _, e := range s.events {
			b := byHash[e.block]
			if b == nil || (e.undo && b != at) || (!e.undo && b.parent != at) || e.digest != b.digest(s.filter, e.undo) {
				failures[i] = fmt.Errorf("after block %s it had a wrong event: %+v", at.header.Ref(), e)
				break
			}
			if at = b; e.undo {
				at = b.parent
			}
		}
		s.mu.Unlock()
	}
	fmt.Printf("subscribers=%d events_checked=%d\n", len(c.all), events)
	return firstOf(failures)
}
