package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// An answer that is too long is garbage to its receiver, who bans the sender.
func TestHeadersThatUnderstateTheirPayloadsCannotSwellAnAnswer(t *testing.T) {
	for _, size := range []int{chain.MaxPayloadBytes / 2, 2 * chain.MaxPayloadBytes} {
		w, n, tip := following(t, 2)
		var wants []wire.Want
		for i := range 3 {
			b := w.grow(tip, 1)
			body, fields := chain.NewBody([][]byte{make([]byte, size+i)}, b.Diff), b.Header.Fields
			fields.BodyHash = body.Hash()
			h := fields.Sign(network.SequencerKey)
			if _, err := n.OfferPayload(h, body, b.Diff); err != nil {
				t.Fatal(err)
			}
			wants = append(wants, wire.Want{Block: h.Ref(), Body: true, Diff: true})
		}
		n.pass(time.Second)
		var answer *wire.Payloads
		n.ReadPayloads(wants, wire.MaxAnswerBytes, func(bodies []*chain.Body, diffs []*chain.Diff) {
			answer = &wire.Payloads{Bodies: bodies, Diffs: diffs}
		})
		n.pass(time.Second)
		if _, err := wire.Decode(wire.Append(nil, answer)); err != nil {
			t.Error(err)
		}
		if len(answer.Bodies) == 0 && size < chain.MaxPayloadBytes {
			t.Error("peers cannot learn that the block is invalid")
		}
	}
}
