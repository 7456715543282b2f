package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"
)

// The limits of a batch, from docs/rpc.md.
const batchCalls, batchReplyBytes = 100, 16 << 20

// flood is one client that never waits. All such clients turn on the same node
// for a second at a time. A burst repeats a few calls, and equal replies are
// recorded once, so that the node's load is many times the checker's.
func (r *run) flood(ctx context.Context, rng *rand.Rand) {
	for ctx.Err() == nil {
		node := rand.New(rand.NewPCG(r.seed, uint64(now()/1000))).IntN(r.nodes)
		url := r.net.Nodes[node].RPC
		before, s := statusOf(url)
		if s.State != "live" && !sleep(ctx, 50*time.Millisecond) {
			return
		}
		var few []call
		for len(few) < 4 {
			if c := r.draw(rng, s); c.Method == "tessel_getState" && c.WantCode == 0 {
				few = append(few, c)
			}
		}
		calls := make([]call, batchCalls)
		for i := range calls {
			calls[i] = few[i%len(few)]
		}
		burst(url, calls, pick(rng, batched, pipelined, oneByOne))
		after, s := statusOf(url)
		r.witness(s.Head.Hash, url)
		r.mu.Lock()
		for i, c := range calls {
			if i < len(few) || !sameReply(c, calls[i-len(few)]) {
				r.rec.Probes = append(r.rec.Probes, probe{node, before, c, after})
			}
			if c.ok() {
				r.rec.FloodAnswers++
			}
		}
		r.mu.Unlock()
	}
}

func sameReply(a, b call) bool {
	return a.Code == b.Code && a.Failure == b.Failure && bytes.Equal(a.Result, b.Result)
}

// A carrier sends calls, numbered from first, and fills in the replies that it gets.
type carrier func(url string, first int64, calls []call) error

func burst(url string, calls []call, carry carrier) {
	sent := now()
	err := carry(url, ids.Add(int64(len(calls)))-int64(len(calls))+1, calls)
	for i := range calls {
		c := &calls[i]
		c.Sent, c.Got = sent, now()
		if err != nil && ((c.Result == nil && c.Code == 0) || garbled(err.Error())) {
			c.Failure = err.Error()
		}
	}
}

func oneByOne(url string, _ int64, calls []call) error {
	for i := range calls {
		if err := exchange(url, &calls[i]); err != nil {
			return err
		}
	}
	return nil
}

func batched(url string, first int64, calls []call) error {
	var requests []json.RawMessage
	for i, c := range calls {
		requests = append(requests, c.request(first+int64(i)))
	}
	text, err := post(url, encode(requests))
	if err != nil {
		return err
	}
	var replies []reply
	if json.Unmarshal(text, &replies) != nil || len(replies) != len(calls) {
		return fmt.Errorf("%s: %d calls got %.100s", notAReply, len(calls), text)
	}
	byID := map[int64]reply{}
	for _, r := range replies {
		byID[r.ID] = r
	}
	for i := range calls {
		if err := calls[i].take(byID[first+int64(i)], first+int64(i)); err != nil {
			return err
		}
		if calls[i].Code == -32005 && len(text) >= batchReplyBytes {
			calls[i].WantCode = -32005
		}
	}
	return nil
}

// pipelined writes every request to one connection without waiting for a reply.
func pipelined(url string, first int64, calls []call) error {
	host := strings.TrimPrefix(url, "http://")
	conn, err := net.DialTimeout("tcp", host, web.Timeout)
	if err != nil {
		return err
	}
	var requests []byte
	for i, c := range calls {
		body := c.request(first + int64(i))
		requests = fmt.Appendf(requests, "POST / HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", host, len(body), body)
	}
	_ = conn.SetDeadline(time.Now().Add(web.Timeout)) // a broken connection fails the reads
	written := make(chan struct{})
	go func() { _, _ = conn.Write(requests); close(written) }()
	defer func() { conn.Close(); <-written }()
	in := bufio.NewReader(conn)
	for i := range calls {
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return err
		}
		text, err := io.ReadAll(response.Body)
		if err != nil {
			return err
		}
		if err := calls[i].read(text, first+int64(i)); err != nil {
			return err
		}
	}
	return nil
}
