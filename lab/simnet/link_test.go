package simnet

import (
	"testing"
	"time"
)

// bottlenecked has a hub outside a site of five nodes, which share 8 Mbit/s.
func bottlenecked(t *testing.T) (n *Network, outside *probe, inside []*probe) {
	n, probes := build(t, `
network:
  loss: 0
  queue: 2s
  regions: [{name: out, share: 1, rtt_ms: [2, 20]}, {name: in, share: 1, rtt_ms: [60, 2], bottleneck: 8Mbit}]
  links: [{down: 1Gbit}]
nodes: [{role: sequencer, region: out}, {count: 5, region: in}]`, Options{})
	return n, probes[0], probes[1:]
}

func lastOf(probes []*probe) (last time.Duration) {
	for _, p := range probes {
		last = max(last, p.lastAt)
	}
	return last
}

func TestASiteSharesItsBottleneckEachWay(t *testing.T) {
	n, outside, inside := bottlenecked(t)
	for _, p := range inside {
		p.dial(outside)
	}
	n.RunUntil(0)
	outside.send(1, 200_000)
	n.RunUntil(5 * time.Second)
	within(t, "a megabyte inwards", lastOf(inside), 1040, 1100)
	for _, p := range inside {
		p.send(1, 200_000)
	}
	n.RunUntil(10 * time.Second)
	within(t, "a megabyte outwards", outside.lastAt-5*time.Second, 1040, 1120)
}

func TestTrafficWithinASitePassesNoBottleneck(t *testing.T) {
	n, _, inside := bottlenecked(t)
	inside[0].dial(inside[1])
	n.RunUntil(0)
	inside[0].send(1, 1_000_000)
	n.RunUntil(5 * time.Second)
	within(t, "a megabyte", inside[1].lastAt, 8, 60)
}

func TestEachDirectionTakesHalfOfItsOwnRoundTrip(t *testing.T) {
	n, outside, inside := bottlenecked(t)
	inside[0].dial(outside)
	n.RunUntil(0)
	outside.send(1, 10)
	inside[0].send(1, 10)
	n.RunUntil(time.Second)
	within(t, "the way in", inside[0].lastAt, 10, 12)
	within(t, "the way out", outside.lastAt, 30, 32)
}
