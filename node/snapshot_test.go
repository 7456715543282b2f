package node

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/wire"
)

// snapBugChain signs the blocks that put some keys, and a certificate for the last.
func snapBugChain(t *testing.T, writes []chain.Write) (blocks []*chain.Block, final *chain.Certificate) {
	parent, state := keys.Genesis.Block().Header, map[string][]byte{}
	for len(writes) > 0 {
		n, size := 0, 0
		for n < len(writes) && size+writes[n].EncodedBytes() < chain.MaxPayloadBytes-1024 {
			size += writes[n].EncodedBytes()
			state[string(writes[n].Key)] = writes[n].Value
			n++
		}
		diff := chain.NewDiff(writes[:n])
		b, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{
			Parent: parent, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(maps.Clone(state)), Uncoded: true,
		})
		if err != nil {
			t.Fatal(err)
		}
		blocks, parent, writes = append(blocks, b.Block), b.Header, writes[n:]
	}
	return blocks, chain.SignCertificate(keys.Genesis.Network(), parent.Ref(), keys.FinalityKey)
}

func snapBugWrites(count, valueBytes int) (writes []chain.Write) {
	noise := rand.NewChaCha8([32]byte{})
	for i := range count {
		value := make([]byte, valueBytes)
		_, _ = noise.Read(value)
		writes = append(writes, chain.Write{Key: fmt.Append(nil, "key", i), Value: value})
	}
	return writes
}

// snapBugServer starts a node that has a chain, all of it final.
func snapBugServer(t *testing.T, cfg Config, blocks []*chain.Block, final *chain.Certificate) *Node {
	cfg.AllowStaleStart = true
	n := run(t, cfg)
	for _, b := range blocks {
		if err := n.SubmitBlock(t.Context(), b); err != nil {
			t.Fatal(err)
		}
	}
	if err := n.ForceCertificate(t.Context(), final); err != nil {
		t.Fatal(err)
	}
	await(t, "the server's chain", func() bool { return n.core.Stages.View().Status().Finalized.Ref() == final.Block })
	return n
}

// snapBugFetch starts a node from a checkpoint, and fails unless it has the state in time.
func snapBugFetch(t *testing.T, final *chain.Certificate, stateBytes int, limit time.Duration, servers ...*Node) {
	cfg := config(vfs.NewMem())
	cfg.Checkpoint, cfg.AllowStaleStart = &final.Block, true
	for _, s := range servers {
		cfg.Pinned = append(cfg.Pinned, s.Addresses()[0])
	}
	n, start := run(t, cfg), time.Now()
	for n.head().Ref() != final.Block && time.Since(start) < limit {
		time.Sleep(50 * time.Millisecond)
	}
	var missing []proof.Prefix
	n.network.Call(func() { _, missing = n.core.Stages.MissingState() })
	status := n.core.Stages.View().Status()
	report := fmt.Sprintf("after %v it has imported %d bytes of a state of %d, and lacks %d parts",
		time.Since(start).Round(100*time.Millisecond), status.Counters.StateBytesImported, stateBytes, len(missing))
	if n.head().Ref() != final.Block {
		t.Fatalf("%s; it is %.1f%% done, and the first part is %v", report, 100*status.SnapshotShare, missing[:min(1, len(missing))])
	}
	t.Log(report)
}

// The only peer is honest, and sends 200 kB a second, so 2 MB of state should take 10 s.
func TestASlowHonestPeerCanSupplyAStateOfLargeValues(t *testing.T) {
	testmark.Long(t)
	const stateBytes = 30 * chain.MaxValueBytes
	for _, valueBytes := range []int{1024, chain.MaxValueBytes} {
		t.Run(fmt.Sprint("values of ", valueBytes), func(t *testing.T) {
			blocks, final := snapBugChain(t, snapBugWrites(stateBytes/valueBytes, valueBytes))
			cfg := config(vfs.NewMem())
			cfg.UploadBytesPerSecond = 200_000
			snapBugFetch(t, final, stateBytes, 45*time.Second, snapBugServer(t, cfg, blocks, final))
		})
	}
}

// snapBugNarrower is an honest node but for one thing: where the leftmost key of a
// prefix is the large one, it answers for the prefix's leftmost part of 64 bits.
type snapBugNarrower struct {
	machine.Machine
	corner proof.Prefix
}

func (m snapBugNarrower) Received(p *machine.Peer, message wire.Message) {
	if get, ok := message.(*wire.GetSnapshot); ok && m.corner.Covers(proof.Prefix{Bits: get.Path, Len: proof.MaxPrefixBits}) {
		narrowed := *get
		narrowed.Len = proof.MaxPrefixBits
		message = &narrowed
	}
	m.Machine.Received(p, message)
}

// The state is 4 MB of small values, and one of 64 KiB that any user could have written.
// The honest peer has no limit, and alone supplies it in about a second.
func TestOneLargeValueDoesNotLetAPeerMakeASnapshotEndless(t *testing.T) {
	testmark.Long(t)
	corner := proof.Prefix{Len: 20}
	large := chain.Write{Value: snapBugWrites(1, chain.MaxValueBytes)[0].Value}
	for i := uint64(0); ; i++ {
		large.Key = binary.BigEndian.AppendUint64(nil, i)
		if path := proof.PathOf(large.Key); corner.Holds(&path) {
			break
		}
	}
	blocks, final := snapBugChain(t, append(snapBugWrites(20_000, 200), large))
	for _, hostile := range []int{0, 1, 3} {
		t.Run(fmt.Sprint(hostile, " hostile"), func(t *testing.T) {
			servers := []*Node{}
			for range hostile {
				cfg := config(vfs.NewMem())
				seams.Of(&cfg).Machine = func(env machine.Env, honest func(machine.Env) machine.Machine) machine.Machine {
					return snapBugNarrower{honest(env), corner}
				}
				servers = append(servers, snapBugServer(t, cfg, blocks, final))
			}
			servers = append(servers, snapBugServer(t, config(vfs.NewMem()), blocks, final))
			snapBugFetch(t, final, 4_400_000, 25*time.Second, servers...)
		})
	}
}
