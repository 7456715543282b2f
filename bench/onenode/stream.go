package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
)

// feedPeriod is how often an open block gets what the sequencer has learnt.
const feedPeriod = 10 * time.Millisecond

// attempt streams one attempt at a block, as package sequencer would. That package
// needs a state, whose reads would fill the page cache for the watched node.
type attempt struct {
	node     seal.Node
	interval time.Duration
	fields   segment.Fields // of the next segment
	cutter   *segment.Cutter
	steps    []refchain.Step
	appended int // of the steps
	contents []segment.Content
}

func (n *neighbours) begin(steps []refchain.Step, signing time.Time) *attempt {
	fields := segment.Fields{ID: segment.ID{Attempt: rand.Uint64()}, Parent: n.head().Ref()}
	return &attempt{node: n.nodes[0], interval: n.interval, fields: fields, cutter: segment.NewCutter(segment.DefaultPace, time.Now(), signing), steps: steps}
}

// publishStreamed streams the next block through the interval before a time, and
// signs it then.
func (n *neighbours) publishStreamed(at time.Time) error {
	if (n.Workload.Height+1)%refchain.AbandonEvery == 0 {
		rival := n.Workload.Fork(1)
		if err := n.begin(rival.NextSteps(refchain.Full), at).feed(at.Add(-n.interval/2), at); err != nil {
			return err
		}
	}
	a := n.begin(n.Workload.NextSteps(refchain.Full), at)
	if err := a.feed(at, at); err != nil {
		return err
	}
	block, err := a.seal(seal.Draft{Parent: n.head(), StateRoot: n.Roots[0], Challenge: n.nodes[0].Status().Challenge}, at)
	if err != nil {
		return err
	}
	n.add(block)
	return a.node.SubmitHeader(context.Background(), block.Header)
}

// feed publishes what is learnt until some time, of a block that is to be signed at another.
func (a *attempt) feed(until, signing time.Time) error {
	for ; time.Until(until) >= feedPeriod; time.Sleep(feedPeriod) {
		elapsed := 1 - float64(time.Until(signing))/float64(a.interval)
		if err := a.appendUpTo(elapsed * (1 - refchain.LateShare)); err != nil {
			return err
		}
		if err := a.publish(a.cutter.Cut(time.Now())); err != nil {
			return err
		}
	}
	time.Sleep(time.Until(until))
	return nil
}

func (a *attempt) appendUpTo(share float64) error {
	for ; a.appended < int(share*float64(len(a.steps))); a.appended++ {
		step := a.steps[a.appended]
		if err := a.cutter.Append(step.Transactions(), step.Writes); err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) publish(contents []segment.Content) error {
	for _, content := range contents {
		a.fields.TimeMs = uint64(time.Now().UnixMilli())
		signed, err := segment.Sign(network.Genesis.Network(), network.SequencerKey, a.fields, content)
		if err != nil {
			return err
		}
		if err := a.node.SubmitSegment(context.Background(), signed); err != nil {
			return err
		}
		a.contents = append(a.contents, content)
		a.fields.Index++
	}
	return nil
}

// seal publishes the rest, and signs a draft that lacks only its payload.
func (a *attempt) seal(d seal.Draft, at time.Time) (*chain.Block, error) {
	if err := a.appendUpTo(1); err != nil {
		return nil, err
	}
	if err := a.publish(a.cutter.Finish()); err != nil {
		return nil, err
	}
	d.Body, d.Diff = segment.Join(a.contents)
	fields := d.Fields()
	fields.TimeMs = uint64(at.UnixMilli())
	fields.Attempt = a.fields.Attempt
	fields.Segments = uint16(len(a.contents))
	return d.Sign(fields, network.SequencerKey)
}
