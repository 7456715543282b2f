package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	ics23 "github.com/cosmos/ics23/go"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/devnet"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
	"github.com/tessel-network/tessel/proof"
)

// network is a running `tessel devnet`.
type network struct {
	devnet.Description
	process   *testproc.Process
	sequencer *client.Client
	nodes     []*client.Client
}

func startDevnet(t testing.TB, flags ...string) *network {
	return startDevnetIn(t, t.TempDir(), flags...)
}

// launchDevnet has the tests of all processes take turns until a devnet has its genesis.
// Two of the same millisecond would be one chain, whose signers have the same addresses (B4440).
func launchDevnet(t testing.TB, dir string, flags ...string) *testproc.Process {
	turn, err := os.Open(".")
	check(t, err)
	defer turn.Close()
	check(t, syscall.Flock(int(turn.Fd()), syscall.LOCK_EX))
	process := launch(t, append([]string{"devnet", "--dir", dir}, flags...)...)
	await(t, "genesis.json", func() bool {
		select {
		case <-process.Exited:
			return true
		default:
			_, err := os.Stat(filepath.Join(dir, "genesis.json"))
			return err == nil
		}
	})
	return process
}

func startDevnetIn(t testing.TB, dir string, flags ...string) *network {
	n := &network{process: launchDevnet(t, dir, flags...)}
	t.Cleanup(func() {
		if logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*")); t.Failed() {
			for _, log := range logs {
				t.Logf("%s:\n%s", filepath.Base(log), tail(log))
			}
		}
	})
	await(t, "devnet.json", func() bool {
		select {
		case <-n.process.Exited:
			t.Fatal("the devnet ended")
		default:
		}
		text, err := os.ReadFile(filepath.Join(dir, "devnet.json"))
		return err == nil && json.Unmarshal(text, &n.Description) == nil
	})
	n.sequencer = client.New(n.Sequencer.RPC)
	for _, node := range n.Nodes {
		n.nodes = append(n.nodes, client.New(node.RPC))
	}
	return n
}

func (n *network) tip(t testing.TB) uint64 {
	status, err := n.sequencer.Status(t.Context())
	check(t, err)
	return status.Head.Height
}

// The steps share one network, since making its history is most of the work.
func TestADevnet(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n := startDevnet(t, "--nodes", "5", "--history", fmt.Sprint(*history), "--interval", "200ms", "--block-bytes", "20000", "--finality-lag", "100")
	_ = t.Run("makes a written key readable on every node, with a proof", n.provesAPut) &&
		t.Run("lets a newcomer catch up, refusing queries until it has", n.admitsANewcomer) &&
		t.Run("lets a node without UDP follow, serve and relay", n.reachesThroughANodeWithoutUDP) &&
		t.Run("is exact on every node after a reorg", n.isExactAfterAReorg) &&
		t.Run("follows the tip without its bootstrap nodes", n.outlivesItsBootstraps) &&
		t.Run("stops all its nodes on SIGTERM", n.stopsCleanly)
}

func TestADevnetThatStreams(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n := startDevnet(t, "--nodes", "3", "--stream", "--history", "100", "--interval", "400ms", "--block-bytes", "200000", "--finality-lag", "100")
	_ = t.Run("makes a written key readable on every node, with a proof", n.provesAPut) &&
		t.Run("is exact on every node after a reorg", n.isExactAfterAReorg) &&
		t.Run("stops all its nodes on SIGTERM", n.stopsCleanly)
}

func (n *network) provesAPut(t *testing.T) {
	key, absent, value := chain.Bytes("greeting"), chain.Bytes("nothing"), chain.Bytes("hello")
	var result map[string]uint64
	check(t, n.sequencer.Call(t.Context(), "dev_put", map[string]any{"key": key, "value": value}, &result))
	for i, node := range n.nodes {
		var answer api.Answer
		await(t, "an answer", func() bool {
			var err error
			answer, err = node.State(t.Context(), api.Query{Keys: []chain.Bytes{key, absent}, Proof: true})
			return err == nil && answer.Height >= result["height"]
		})
		var signed *chain.Header
		var err error
		await(t, "the sequencer's node, which may apply a block after its peers", func() bool {
			signed, err = n.sequencer.Header(t.Context(), api.AtHash(answer.Hash))
			return !errors.Is(err, api.ErrUnknown)
		})
		check(t, err)
		var present, missing ics23.CommitmentProof
		check(t, errors.Join(present.Unmarshal(answer.Proofs[0]), missing.Unmarshal(answer.Proofs[1])))
		if answer.Values[0] == nil || !bytes.Equal(*answer.Values[0], value) || answer.Values[1] != nil ||
			!ics23.VerifyMembership(ics23.SmtSpec, signed.StateRoot[:], &present, key, value) ||
			!ics23.VerifyNonMembership(ics23.SmtSpec, signed.StateRoot[:], &missing, absent) {
			t.Errorf("node %d answered %+v", i, answer)
		}
	}
}

func (n *network) admitsANewcomer(t *testing.T) {
	tip, newcomer := n.tip(t), newPlace(t, n.Genesis)
	p := launch(t, newcomer.args("--bootstrap", n.Bootstrap[1])...)
	await(t, "the newcomer's first answer", func() bool {
		answer, err := newcomer.State(t.Context(), api.Query{Keys: []chain.Bytes{[]byte("greeting")}})
		if _, refused := errors.AsType[*api.Error](err); refused && !errors.Is(err, api.ErrNotLive) {
			t.Fatal(err)
		}
		if err == nil && (answer.Height <= tip || answer.Values[0] == nil) {
			t.Fatalf("it started with the tip at %d, and answered %+v", tip, answer)
		}
		return err == nil
	})
	awaitStatus(t, newcomer.Client, "more peers than its bootstrap", func(s api.Status) bool { return s.Peers.Outbound > 1 })
	if code := p.Stop(syscall.SIGTERM); code != 0 {
		t.Errorf("it exited with %d", code)
	}
}

func (n *network) isExactAfterAReorg(t *testing.T) {
	const depth = 20
	var old, tip chain.Ref
	check(t, n.sequencer.Call(t.Context(), "dev_pause", nil, &old))
	var keys []chain.Bytes // that either branch touches
	n.eachBlock(t, old, old.Height-depth+1, func(w chain.Write) { keys = append(keys, w.Key) })
	check(t, n.sequencer.Call(t.Context(), "dev_reorg", map[string]int{"depth": depth}, &tip))
	n.eachBlock(t, tip, old.Height-depth+1, func(w chain.Write) { keys = append(keys, w.Key) })
	replay := map[string][]byte{}
	n.eachBlock(t, tip, 1, func(w chain.Write) {
		replay[string(w.Key)] = w.Value
		if w.Value == nil {
			delete(replay, string(w.Key))
		}
	})
	root := proof.Root(replay)
	for i, node := range n.nodes {
		awaitStatus(t, node, "the new branch", func(s api.Status) bool { return s.Head == tip && s.State == api.Live })
		for some := range slices.Chunk(keys, 500) {
			answer, err := node.State(t.Context(), api.Query{Keys: some})
			check(t, err)
			if answer.Hash != tip.Hash || answer.StateRoot != root {
				t.Fatalf("node %d is at %s with root %s; the replay of %s has %s", i, answer.Hash, answer.StateRoot, tip, root)
			}
			for k, got := range answer.Values {
				if want := replay[string(some[k])]; (got == nil) != (want == nil) || (got != nil && !bytes.Equal(*got, want)) {
					t.Fatalf("node %d has %x at key %x, and the replay %x", i, got, some[k], want)
				}
			}
		}
	}
	check(t, n.sequencer.Call(t.Context(), "dev_resume", nil, nil))
}

// eachBlock visits the writes from a height up to the sequencer's tip.
func (n *network) eachBlock(t *testing.T, tip chain.Ref, from uint64, visit func(chain.Write)) {
	awaitStatus(t, n.sequencer, "the sequencer's node", func(s api.Status) bool { return s.Head == tip })
	for height := from; height <= tip.Height; height++ {
		b, err := n.sequencer.Block(t.Context(), api.AtHeight(height))
		check(t, err)
		for w := range b.Diff.Writes() {
			visit(w)
		}
	}
}

func (n *network) outlivesItsBootstraps(t *testing.T) {
	bootstraps := len(n.Bootstrap)
	for _, node := range n.nodes[bootstraps:] {
		awaitStatus(t, node, "peers besides the bootstraps", func(s api.Status) bool { return s.Peers.Inbound+s.Peers.Outbound > len(n.Nodes)-1 })
	}
	for _, node := range n.Nodes[:bootstraps] {
		check(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	later := n.tip(t) + 10
	for _, node := range n.nodes[bootstraps:] {
		awaitStatus(t, node, "ten more blocks", liveAt(later))
	}
	// One comes back, by the command that was written down, and finds the rest.
	launch(t, n.Nodes[1].Command[1:]...)
	awaitStatus(t, n.nodes[1], "a killed node's return", liveAt(n.tip(t)+1))
}

// A wiped node has a new identity, so the addresses of the bootstrap nodes may all be void.
func TestADevnetNodeCanBeWipedWhenItsBootstrapNodesAreGone(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n := startDevnet(t, "--nodes", "4", "--interval", "200ms", "--block-bytes", "1000")
	for _, node := range n.Nodes {
		check(t, syscall.Kill(node.PID, syscall.SIGKILL))
		await(t, "the node's end", func() bool { return syscall.Kill(node.PID, 0) != nil })
	}
	check(t, os.RemoveAll(n.Nodes[3].Datadir))
	launch(t, n.Nodes[3].Command[1:]...)
	awaitStatus(t, n.nodes[3], "the wiped node's return", liveAt(n.tip(t)+1))
}

func (n *network) stopsCleanly(t *testing.T) {
	if code := n.process.Stop(syscall.SIGTERM); code != 0 {
		t.Errorf("it exited with %d", code)
	}
	for i, node := range n.Nodes {
		// On a busy machine, another program may have taken the pid of a node that was killed earlier.
		command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID))
		reused := len(command) > 0 && !strings.Contains(string(command), node.Datadir)
		if !reused && syscall.Kill(node.PID, 0) == nil {
			t.Errorf("node %d is still running", i)
		}
	}
}
