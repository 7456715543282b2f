package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// slowRefuser says "not held", after a second, in place of every answer with headers.
type slowRefuser struct{ machine.Env }

func (e slowRefuser) Send(p *machine.Peer, m wire.Message) {
	if answer, ok := m.(*wire.Headers); ok {
		e.After(time.Second, func() { e.Env.Send(p, &wire.Refusal{ID: answer.ID}) })
		return
	}
	e.Env.Send(p, m)
}

// Real nodes on loopback. A new node has ten peers that refuse headers slowly, and then an honest
// archive that is just as near. It needs 30 empty blocks.
func TestRealPeersThatRefuseHeadersSlowlyDoNotHideAnHonestArchive(t *testing.T) {
	testmark.Long(t)
	blocks := []*chain.Block{child(keys.Genesis.Block().Header)}
	for len(blocks) < 30 {
		blocks = append(blocks, child(blocks[len(blocks)-1].Header))
	}
	holder := func(cfg Config) *Node {
		cfg.MemoryBytes = 256 << 20
		n := run(t, cfg)
		for _, b := range blocks {
			if err := n.SubmitBlock(t.Context(), b); err != nil {
				t.Fatal(err)
			}
		}
		await(t, "the blocks", func() bool { return n.head().Height == 30 })
		return n
	}
	cfg := config(vfs.NewMem())
	for range 10 {
		liar := config(vfs.NewMem())
		seams.Of(&liar).Machine = func(env machine.Env, honest func(machine.Env) machine.Machine) machine.Machine {
			return honest(slowRefuser{env})
		}
		cfg.Pinned = append(cfg.Pinned, holder(liar).Addresses()[0]) // only so that it connects to them
	}
	victim := run(t, cfg)
	peers := func() int { return victim.PeerCounts().Inbound + victim.PeerCounts().Outbound }
	await(t, "the liars", func() bool { return peers() == 10 })

	cfg = config(vfs.NewMem())
	cfg.History, cfg.Pinned = AllHistory, victim.Addresses()[:1]
	holder(cfg)
	await(t, "the honest peer", func() bool { return peers() == 11 })
	for deadline := time.Now().Add(40 * time.Second); victim.head().Height < 30; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("40 s after the honest peer connected, the head is %d of 30: %s", victim.head().Height, victim.core.Stages.Status().Reason)
		}
	}
}
