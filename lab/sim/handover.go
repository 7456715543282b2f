package sim

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/signer"
	"github.com/tessel-network/tessel/segment"
)

// handOver is the signer's connection to one run of its node. As over RPC, calls
// are made one after another, and each takes the time that the node needs for it.
// A signer can do nothing about a refusal, which its defects invite.
type handOver struct {
	core  *core.Core
	calls []call // the first is under way
}

type call struct {
	cost machine.Cost
	do   func(*core.Core) // may be nil
}

// readChallenge has the signer ask for the publisher's status. If that is away, its blocks cover no nonce.
func (s *simulation) readChallenge() {
	var challenge chain.Challenge
	if s.publisher.listening() {
		challenge = s.publisher.core.Prover.Challenge()
		s.checker.Challenged(challenge, s.publisher.core.Stages.Status().Certified)
	}
	s.signer.Cover(challenge)
}

// submit queues calls to the publisher, which must be running.
func (s *simulation) submit(calls ...call) {
	if s.handOver == nil || s.handOver.core != s.publisher.core {
		s.handOver = &handOver{core: s.publisher.core}
	}
	s.handOver.submit(s.publisher, calls...)
}

func (h *handOver) submit(n *node, calls ...call) {
	n.host.Call(func() {
		idle := len(h.calls) == 0
		h.calls = append(h.calls, calls...)
		if idle {
			h.next()
		}
	})
}

func (h *handOver) next() {
	if len(h.calls) == 0 {
		return
	}
	first := h.calls[0]
	h.core.Env.Do(machine.Job{Queue: machine.Compute, Cost: first.cost, Run: func() {}}, func() {
		if first.do != nil {
			first.do(h.core)
		}
		h.calls = h.calls[1:]
		h.next()
	})
}

// segmentCall has the node code a segment again, to get its chunks.
func segmentCall(part *segment.Segment) call {
	return call{
		cost: machine.Cost{CodedBytes: part.Len(), Signatures: 1},
		do:   func(c *core.Core) { _ = c.SubmitSegment(part) },
	}
}

// handEarly gives the publisher a segment of a block that is still being built. If the
// publisher is away, the segment is lost.
func (s *simulation) handEarly(part *segment.Segment) {
	if s.publisher.runs() {
		s.submit(segmentCall(part))
	}
}

// encryptCall is a signer's own coding of a block that it has signed already.
func encryptCall(b *chain.Block) call {
	return call{cost: machine.Cost{CodedBytes: b.Header.PayloadBytes()}}
}

// signAgain hands over a block in its encrypted run.
func (s *simulation) signAgain(b *chain.Block) []call {
	segments, err := segment.Encrypt(s.signer.SequencerKey, b)
	if err != nil {
		panic(err) // the key is in memory
	}
	return append([]call{encryptCall(b)}, blockCalls(signer.Signed{Block: b, Segments: segments})...)
}

// blockCalls hand over a block's segments, and then its header. Joining the block
// and hashing it costs about half as much as coding it.
//
// A streamed block's time is when the sequencer learns its last bytes. So it is also
// charged for coding those, for joining the block, and for the rest of the root.
func blockCalls(b signer.Signed) []call {
	var calls []call
	header := call{
		cost: machine.Cost{CodedBytes: b.Header.PayloadBytes() / 2, Signatures: 1},
		do:   func(c *core.Core) { _, _ = c.SubmitBlock(b.Block) },
	}
	for _, part := range b.Segments {
		next := segmentCall(part)
		if b.Streamed {
			next.cost.CodedBytes *= 2
			for range chain.WritesOf(part.Writes) {
				header.cost.StateWrites++
			}
		}
		calls = append(calls, next)
	}
	if b.Streamed {
		header.cost.CodedBytes *= 2
	}
	return append(calls, header)
}
