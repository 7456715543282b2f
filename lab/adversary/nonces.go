package adversary

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/freshness"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

const (
	defaultHold    = 40 * time.Second
	digestsPerTick = 5
	// A padded path leaves leastRoom to twice that for the true one above it.
	leastRoom = 12
	maxPadded = 512 // digests of one victim
)

// churnNonces sends each victim new digests until the next tick. A few such peers fill each of its trees.
func (a *Adversary) churnNonces() {
	for i := range digestsPerTick {
		a.env.After(tickEvery*time.Duration(i)/digestsPerTick, func() {
			m := &wire.Nonces{Hops: 255}
			binary.BigEndian.PutUint64(m.Digest[:], a.env.Rand().Uint64())
			for _, c := range a.joined {
				if c.victim {
					a.env.Send(c.Peer, m)
				}
			}
		})
	}
}

func (a *Adversary) padding() []chain.Hash {
	return make([]chain.Hash, wire.MaxNoncePath-leastRoom-a.cfg.Index%leastRoom)
}

// bury hangs a victim's digest so deep in a tree that its path will be true, and nearly too long to extend.
func (a *Adversary) bury(c *contact, m wire.Message) wire.Message {
	asked, ok := m.(*wire.Nonces)
	if !ok || !c.victim || !a.does(scenario.PadPaths) {
		return m
	}
	if c.buried == nil || len(c.buried) == maxPadded {
		c.buried = make(map[chain.Hash]chain.Hash)
	}
	root := freshness.RootOf(asked.Digest, a.padding())
	c.buried[root] = asked.Digest
	return &wire.Nonces{Digest: root, Hops: asked.Hops}
}

// unbury turns the path for a buried digest into the victim's. If that would get it banned, it answers nothing that was asked.
func (a *Adversary) unbury(c *contact, m *wire.NoncePath) *wire.NoncePath {
	digest, ok := c.buried[m.Digest]
	if !ok || len(a.padding())+len(m.Path) > wire.MaxNoncePath {
		return m
	}
	return &wire.NoncePath{Digest: digest, Header: m.Header, Final: m.Final, Path: slices.Concat(a.padding(), m.Path)}
}
