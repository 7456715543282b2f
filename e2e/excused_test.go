package e2e

// These tests hold the node to what a check's rules were changed to excuse, or
// what a run found and the documents then listed as a limit.

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

var excusedKey = chain.Bytes("balance")

// excusedGrow signs blocks that each overwrite the state's only key, and hands them to a node.
func excusedGrow(t *testing.T, keys refchain.Network, to place, parent *chain.Header, branch string, count int) (headers []*chain.Header) {
	for range count {
		value := fmt.Appendf(nil, "%s%d", branch, parent.Height+1)
		diff := chain.NewDiff([]chain.Write{{Key: excusedKey, Value: value}})
		path, hashed := sha256.Sum256(excusedKey), sha256.Sum256(value)
		root := sha256.Sum256(slices.Concat([]byte{0}, path[:], hashed[:]))
		parent = to.seal(t, keys, seal.Draft{Parent: parent, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: root})
		headers = append(headers, parent)
	}
	return headers
}

func excusedCertify(t *testing.T, keys refchain.Network, to place, h *chain.Header) {
	admin := client.NewAdmin(filepath.Join(to.datadir, "admin.sock"))
	defer admin.Close()
	check(t, admin.ForceCertificate(t.Context(), chain.SignCertificate(keys.Genesis.Network(), h.Ref(), keys.FinalityKey)))
	awaitStatus(t, to.Client, "finality", func(s api.Status) bool { return s.Finalized == h.Ref() })
}

func excusedCheckpoint(r chain.Ref) string { return fmt.Sprintf("%d:0x%x", r.Height, r.Hash[:]) }

// excusedWithin reports whether a status meets a condition within some time, and returns the last one.
func excusedWithin(t *testing.T, c *client.Client, d time.Duration, condition func(api.Status) bool) (s api.Status, met bool) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		var err error
		if s, err = c.Status(t.Context()); err == nil && condition(s) {
			return s, true
		}
	}
	return s, false
}

// An operator who finds that a node was begun from a false checkpoint starts it again with the
// true one, which is lower. The node must not go on answering from a chain that excludes it.
func TestALowerCheckpointThatContradictsTheChainStopsAnswers(t *testing.T) {
	testmark.Slow(t)
	keys := refchain.NewNetwork(1)
	genesis := writeGenesis(t, keys.Genesis)
	source, home := newPlace(t, genesis), newPlace(t, genesis)
	launch(t, source.args("--history", "all")...)
	address := awaitStatus(t, source.Client, "the source", anyStatus).Addresses[0]
	blocks := excusedGrow(t, keys, source, keys.Genesis.Block().Header, "a", 30)
	awaitStatus(t, source.Client, "the blocks", liveAt(30))
	excusedCertify(t, keys, source, blocks[19])

	node := launch(t, home.args("--bootstrap", address, "--checkpoint", excusedCheckpoint(blocks[19].Ref()))...)
	awaitStatus(t, home.Client, "the state", func(s api.Status) bool { return s.Head.Height == 30 })
	node.Stop(syscall.SIGTERM)

	other := chain.Ref{Height: 10, Hash: sha256.Sum256([]byte("block 10 of another branch"))}
	node = launch(t, home.args("--bootstrap", address, "--checkpoint", excusedCheckpoint(other))...)
	excusedWithin(t, home.Client, 10*time.Second, func(s api.Status) bool { return s.Peers != api.PeerCounts{} })
	tip := blocks[29]
	excusedWithin(t, home.Client, 10*time.Second, func(s api.Status) bool { // so that it lacks no proof
		tip = excusedGrow(t, keys, source, tip, "a", 1)[0]
		return liveAt(31)(s)
	})
	if answer, err := home.State(t.Context(), api.Query{Keys: []chain.Bytes{excusedKey}}); err == nil {
		t.Errorf("with --checkpoint %v it answers %q at block %d, whose chain has %v at that height; its log mentions the checkpoint: %v",
			other, *answer.Values[0], answer.Height, blocks[9].Ref(), said(node, "checkpoint"))
	}
}

// The node sees at its start that its newest log is short, so it knows that it has been further.
func TestAStaleStartThatHasLostBlocksDoesNotAnswerFromThePast(t *testing.T) {
	testmark.Slow(t)
	keys := refchain.NewNetwork(1)
	home := newPlace(t, writeGenesis(t, keys.Genesis))
	node := launch(t, home.args("--allow-stale-start")...)
	awaitStatus(t, home.Client, "the node", anyStatus)
	tip := keys.Genesis.Block().Header
	for height := uint64(1); height <= 30; height++ {
		tip = excusedGrow(t, keys, home, tip, "a", 1)[0]
		awaitStatus(t, home.Client, "a block", liveAt(height))
	}
	node.Stop(syscall.SIGTERM)
	logs, _ := filepath.Glob(filepath.Join(home.datadir, "blocks", "*.log"))
	info, err := os.Stat(slices.Max(logs))
	check(t, err)
	check(t, os.Truncate(slices.Max(logs), info.Size()/2))

	launch(t, home.args("--allow-stale-start")...)
	s, _ := excusedWithin(t, home.Client, 10*time.Second, liveAt(0))
	if answer, err := home.State(t.Context(), api.Query{Keys: []chain.Bytes{excusedKey}}); err == nil && answer.Height < 30 {
		t.Errorf("it had answered at block 30, and now answers %q at block %d, with stale %v and the gaps %v", *answer.Values[0], answer.Height, answer.Stale, s.Gaps)
	}
}

func TestSIGTERMAfterTheScrubHasFoundDamageExitsWithZero(t *testing.T) {
	testmark.Slow(t)
	keys := refchain.NewNetwork(1)
	home := newPlace(t, writeGenesis(t, keys.Genesis))
	node := launch(t, home.args()...)
	awaitStatus(t, home.Client, "the node", anyStatus)
	excusedGrow(t, keys, home, keys.Genesis.Block().Header, "value of block ", 1)
	awaitStatus(t, home.Client, "the block", liveAt(1))
	node.Stop(syscall.SIGTERM)
	trees, _ := filepath.Glob(filepath.Join(home.datadir, "state", "*"))
	for _, path := range trees {
		data, err := os.ReadFile(path)
		check(t, err)
		check(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(data), "value of block", "VALUE OF BLOCK")), 0o600))
	}

	node = launch(t, home.args("--allow-stale-start")...)
	await(t, "the scrub", func() bool { return said(node, "damaged") })
	if code := node.Stop(syscall.SIGTERM); code != 0 {
		t.Errorf("it exited with %d", code)
	}
}

// The spill holds nothing but copies of saved diffs, so the node can always write it again.
func TestADamagedSpillIsWrittenAgainAndDoesNotStopTheNode(t *testing.T) {
	testmark.Long(t)
	const blocks = 5000
	n := startDevnet(t, "--nodes", "1", "--history", fmt.Sprint(blocks), "--block-bytes", "4096", "--interval", "500ms", "--finality-lag", "20")
	home := newPlace(t, n.Genesis)
	node := launch(t, home.args("--bootstrap", n.Bootstrap[0], "--memory", "32MiB")...)
	var spill *os.File
	await(t, "a spill", func() bool {
		path := filepath.Join(home.datadir, "state", "window.spill")
		if info, err := os.Stat(path); err == nil && info.Size() > 1<<20 {
			spill, _ = os.OpenFile(path, os.O_WRONLY, 0)
		}
		if s, err := home.Status(t.Context()); err == nil && liveAt(blocks)(s) {
			t.Skip("it reached the tip without a spill")
		}
		return spill != nil
	})
	for at := int64(100); at < 1<<20; at += 4096 {
		spill.WriteAt([]byte("garbled"), at)
	}
	spill.Close()
	await(t, "the tip", func() bool {
		select {
		case <-node.Exited:
			t.Fatalf("it stopped by itself, with the exit code %d", node.ProcessState.ExitCode())
		default:
		}
		s, err := home.Status(t.Context())
		return err == nil && liveAt(blocks)(s)
	})
}
