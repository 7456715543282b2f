package serve

import (
	"bytes"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

// This file shares out the memory that the Env has for answers. Half of it is a pool, in which
// answers are held whole, and which any crowd can fill. The other half is a reserve for each
// peer. An answer for which the pool has no room passes through that reserve in excerpts, and is
// read again each time that the peer has taken one. Its peer cannot tell the difference.
const (
	// The reserves are shared out as if at least usualPeers were asking. With more they shrink,
	// but what is held cannot be taken back. So if ever more peers come and none reads, the reserves
	// can pass their half: at 400 peers by 1.2 times sharedReserveBytes at most.
	usualPeers         = 128
	sharedReserveBytes = 32 << 20
	// With little memory they are shared out for fewer, since a distant peer needs usualReserveBytes for full blocks.
	usualReserveBytes = 192 << 10
	// With more memory they are shared out for mostPeers, which is more than the peer set admits.
	mostPeers = 512
	// leastReserveBytes holds a chunk of state with the largest entry.
	leastReserveBytes = 72 << 10
	// slackBytes covers what the Env charges for a place in a queue, and what a chunk has besides its entries.
	slackBytes = 4 << 10
	// The last quickBytes of the pool are for peers that took their last answer within
	// quickTime, or have had none. A slow herd then does not hold a quick peer to its reserve.
	quickBytes = 8 << 20
	quickTime  = 2 * time.Second
	// The very last provenBytes are for peers that have just taken an answer's worth, which is more than a
	// kernel takes for a program that never reads, and left nothing of it waiting for over stallTime.
	provenBytes = quickBytes / 2
	stallTime   = 2 * quickTime
)

// room is what the Env can hold of further answers.
type room struct {
	reserve int // bytes for each peer; zero if the Env has no limit
	pool    int // bytes that are neither held nor kept for an answer that is being read
}

var wholeBytes = wire.KindPayloads.Spec().MaxBytes

func (s *Server) room() room {
	link := s.env.Link()
	if link.BulkLimit == 0 {
		return room{pool: math.MaxInt}
	}
	half := link.BulkLimit / 2
	r := room{
		reserve: max(min(half, sharedReserveBytes)/max(len(s.clients), min(usualPeers, half/usualReserveBytes), 1), half/mostPeers, leastReserveBytes),
		pool:    half - link.BulkHeld,
	}
	for _, c := range s.clients {
		r.pool += min(s.env.BulkHeld(c.peer), r.reserve)
		for _, j := range c.reading {
			if j.whole {
				r.pool -= wholeBytes
			}
		}
	}
	return r
}

// holdsWhole reports whether the pool has room for any answer to c.
func (r room) holdsWhole(c *client, proven bool) bool {
	slow := c.slow || (c.begun != nil && c.begun.partial.slow)
	// Defence: a slow herd leaves room for quick peers.
	if slow && r.pool < quickBytes && !proven {
		return false
	}
	// Defence: peers that never read leave room for those that do.
	if !proven {
		r.pool -= provenBytes
	}
	// Defence: an answer is held whole only if there is room for it.
	return r.pool >= wholeBytes
}

// proven reports that c may use the last of the pool. Without a limit there is no pool.
func (s *Server) proven(c *client, r room) bool {
	return r.reserve > 0 && c.unstalled-s.env.BulkHeld(c.peer) >= wire.MaxAnswerBytes
}

// excerptBytes lets one excerpt be read while another is under way.
func (r room) excerptBytes() int { return (r.reserve - slackBytes) / 2 }

// reserveIsFree reports whether c's reserve has room for some of its next answer.
func (s *Server) reserveIsFree(c *client, r room) bool {
	if r.reserve == 0 || len(c.reading) > 0 {
		return false
	}
	if c.head().request.Kind() == wire.KindGetSnapshot {
		return s.env.BulkHeld(c.peer) == 0
	}
	return s.env.BulkHeld(c.peer) <= r.reserve/2
}

// chunkBytes bounds the entries of a chunk of state. Finality moves on, so a chunk cannot be read
// again. One that is not to be held in the pool is cut to fit a reserve.
func (s *Server) chunkBytes(j *job) int {
	if j.whole {
		return min(s.answerBytes(), proof.MaxChunkBytes)
	}
	return min(s.answerBytes(), s.room().reserve-slackBytes, proof.MaxChunkBytes)
}

// partial is how far an answer has been sent.
type partial struct {
	sent, size int    // bytes of its encoding
	checksum   uint32 // of that
	slow       bool   // its peer was, over the answer before
}

// unread is the bytes that remain to be sent of an answer that has been begun.
func (c *client) unread() int {
	if c.begun == nil {
		return 0
	}
	return c.begun.partial.size - c.begun.partial.sent
}

// send sends an answer of a size, or as much of it as there is room for, and returns how many bytes that is.
func (s *Server) send(c *client, j *job, answer wire.Message, size int) int {
	if j.whole || j.class == ofState || s.env.BulkHeld(c.peer)+size <= s.room().reserve {
		s.env.Send(c.peer, answer)
		return size
	}
	encoded := wire.Append(make([]byte, 0, size), answer)
	j.partial.size, j.partial.checksum = size, crc32.ChecksumIEEE(encoded)
	j.request = repeatable(j.request, answer)
	c.begun = j
	return s.sendExcerpts(c, wire.Stub(answer), encoded)
}

// repeatable returns a request for exactly what an answer has, whatever the node comes to hold.
func repeatable(request, answer wire.Message) wire.Message {
	if m, ok := answer.(*wire.Headers); ok {
		last := m.Headers[len(m.Headers)-1]
		return &wire.GetHeaders{ID: m.ID, Tip: last.Ref(), First: m.Headers[0].Height, Count: uint32(len(m.Headers)), Probe: request.(*wire.GetHeaders).Probe}
	}
	m := *request.(*wire.GetPayloads)
	m.Wants = slices.Clone(m.Wants[:wantsMet(&m, answer.(*wire.Payloads))])
	return &m
}

// wantsMet counts the blocks of a request that an answer has.
func wantsMet(m *wire.GetPayloads, answer *wire.Payloads) (count int) {
	for parts := len(answer.Bodies) + len(answer.Diffs); parts > 0 && count < len(m.Wants); count++ {
		if m.Wants[count].Body {
			parts--
		}
		if m.Wants[count].Diff {
			parts--
		}
	}
	return count
}

// mayResume reports that a core is free to read an answer again. That takes all the work of the first
// time, and its peer's link pays only for an excerpt.
func (s *Server) mayResume() bool {
	resumed := 0
	for _, c := range s.clients {
		for _, j := range c.reading {
			if j.partial.size > 0 {
				resumed++
			}
		}
	}
	return s.config.Cores == 0 || resumed < max(s.config.Cores/2, 1)
}

// resume reads an answer again, of which the peer has room for more.
func (s *Server) resume(c *client, whole bool) {
	s.takeTurn(c)
	s.beginReading(c, c.begun, whole)
}

// sendRest goes on with an answer that has been read again. It may have been pruned, or found
// damaged, and any other bytes than the first time would have the peer take this node for a liar.
func (s *Server) sendRest(c *client, answer wire.Message) int {
	var encoded []byte
	p := c.begun.partial
	if answer != nil {
		encoded = wire.Append(make([]byte, 0, p.size), answer)
	}
	if len(encoded) == p.size && crc32.ChecksumIEEE(encoded) == p.checksum {
		return s.sendExcerpts(c, wire.Stub(answer), encoded)
	}
	if !s.withdraw(c, wire.NotHeld) {
		c.begun, c.queue, c.gone = nil, nil, true
		s.env.Close(c.peer)
	}
	return 0
}

// sendExcerpts sends at least one, and returns their bytes.
func (s *Server) sendExcerpts(c *client, stub wire.Message, encoded []byte) int {
	j, r := c.begun, s.room()
	from := j.partial.sent
	for {
		rest := encoded[j.partial.sent:]
		// No excerpt may be of one byte.
		if !j.whole && len(rest) > r.excerptBytes()+1 {
			rest = rest[:r.excerptBytes()]
		}
		e := wire.Excerpt{Answer: stub, Size: len(encoded), Offset: j.partial.sent, Bytes: bytes.Clone(rest)}
		j.partial.sent += len(rest)
		s.env.SendExcerpt(c.peer, e)
		if e.Last() {
			c.begun = nil
		}
		if e.Last() || j.partial.sent-from > r.excerptBytes() || s.env.BulkHeld(c.peer) > r.reserve/2 {
			return j.partial.sent - from
		}
	}
}

// withdraw refuses the request whose answer has been begun. It reports false if that is
// too late, as it is in a stream.
func (s *Server) withdraw(c *client, why wire.Why) bool {
	id := c.begun.id
	if !s.recall(c, func(m wire.Message) bool { return wire.AnswerID(m) == id }) {
		return false
	}
	c.begun = nil
	s.refuse(c, id, why)
	return true
}
