package e2e

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// dbBugNode is a real node that has been given 100 blocks, of which 90 are final.
type dbBugNode struct {
	place
	process *testproc.Process
	keys    refchain.Network
	head    *chain.Header
}

func startDBBugNode(t *testing.T) *dbBugNode {
	keys := refchain.NewNetwork(1)
	text, err := json.Marshal(keys.Genesis)
	check(t, err)
	genesis := filepath.Join(t.TempDir(), "genesis.json")
	check(t, os.WriteFile(genesis, text, 0o644))
	n := &dbBugNode{place: newPlace(t, genesis), keys: keys, head: keys.Genesis.Block().Header}
	n.process = launch(t, n.args("--history", "all")...)
	awaitStatus(t, n.Client, "the node", func(api.Status) bool { return true })
	admin := n.admin(t)
	var final chain.Ref
	for i := range 100 {
		value := []byte{byte(i)}
		diff := chain.NewDiff([]chain.Write{{Key: []byte("key"), Value: value}})
		n.head = n.seal(t, keys, seal.Draft{Parent: n.head, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(map[string][]byte{"key": value})})
		if n.head.Height == 90 {
			final = n.head.Ref()
		}
	}
	check(t, admin.ForceCertificate(t.Context(), chain.SignCertificate(keys.Genesis.Network(), final, keys.FinalityKey)))
	awaitStatus(t, n.Client, "finality", func(s api.Status) bool { return s.Head == n.head.Ref() && s.Finalized == final })
	return n
}

func (n *dbBugNode) admin(t *testing.T) *client.Client {
	admin := client.NewAdmin(filepath.Join(n.datadir, "admin.sock"))
	t.Cleanup(admin.Close)
	return admin
}

// db returns the exit code, which is -1 if the command has not ended within 20 s.
func (n *dbBugNode) db(t *testing.T, args ...string) (int, string) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	command := exec.CommandContext(ctx, program, append(append([]string{"db"}, args...), "--genesis", n.genesis, "--datadir", n.datadir)...)
	out, _ := command.CombinedOutput()
	return command.ProcessState.ExitCode(), strings.Join(strings.Fields(string(out)), " ")
}

// After a crash the state on disk is far behind the blocks, and so says little of finality.
func TestUnwindAfterACrashKeepsFinalBlocks(t *testing.T) {
	testmark.Slow(t)
	n := startDBBugNode(t)
	n.process.Stop(syscall.SIGKILL)
	if code, said := n.db(t, "unwind", "--to", "5"); code == 0 {
		t.Errorf("block 90 is final, and `db unwind --to 5` says: %s", said)
	}
	launch(t, n.args("--history", "all")...)
	status := awaitStatus(t, n.Client, "the node", func(api.Status) bool { return true })
	if status.Finalized.Height < 90 {
		t.Errorf("the node had reported head 100 and finalized 90, and now reports %d and %d", status.Head.Height, status.Finalized.Height)
	}
}

func TestCheckReportsDamageThatAnEarlierCommandHasMet(t *testing.T) {
	testmark.Slow(t)
	for _, first := range []string{"stats", "check"} {
		n := startDBBugNode(t)
		n.process.Stop(syscall.SIGTERM)
		trees, _ := filepath.Glob(filepath.Join(n.datadir, "state", "*.values"))
		check(t, os.Remove(trees[0]))
		n.db(t, first)
		if code, said := n.db(t, "check"); code == 0 {
			t.Errorf("a file of the state is lost, and nothing was repaired. After `db %s`, `db check` exits with 0: %s", first, said)
		}
	}
}

// `tessel doctor` advises `db unwind` after an invalid block.
func TestCheckAndUnwindEndBesideAnInvalidHeaderWithAHugeHeight(t *testing.T) {
	testmark.Slow(t)
	n := startDBBugNode(t)
	diff := chain.NewDiff(nil)
	draft := seal.Draft{Parent: n.head, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: n.head.StateRoot}
	fields := draft.Fields()
	fields.Height = 1 << 50
	fields.TimeMs = uint64(time.Now().UnixMilli())
	// Any peer could pass this on as well, once the sequencer has signed it.
	err := n.admin(t).SubmitBlock(t.Context(), &chain.Block{Header: fields.Sign(n.keys.SequencerKey), Body: draft.Body, Diff: diff})
	t.Log("submitting it:", err)
	time.Sleep(time.Second)
	n.process.Stop(syscall.SIGTERM)
	for _, args := range [][]string{{"check"}, {"unwind", "--to", "95"}} {
		if code, said := n.db(t, args...); code != 0 {
			t.Errorf("`db %s` on 100 blocks has not ended well after 20 s (code %d): %s", args[0], code, said)
		}
	}
}

func TestWithTheBlocksLostNeitherAnImportNorAnotherGenesisHarmsWhatIsLeft(t *testing.T) {
	testmark.Slow(t)
	n, file := startDBBugNode(t), filepath.Join(t.TempDir(), "export")
	n.process.Stop(syscall.SIGTERM)
	if code, said := n.db(t, "export", file); code != 0 {
		t.Fatal(said)
	}
	blocks := filepath.Join(n.datadir, "blocks")
	check(t, os.RemoveAll(blocks))

	other, err := json.Marshal(refchain.NewNetwork(2).Genesis)
	check(t, err)
	wrong := n.place
	wrong.genesis = filepath.Join(t.TempDir(), "genesis.json")
	check(t, os.WriteFile(wrong.genesis, other, 0o644))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if out, _ := exec.CommandContext(ctx, program, wrong.args()...).CombinedOutput(); !strings.Contains(string(out), "another chain") {
		t.Errorf("a start with another genesis says: %s", out)
	}

	trees, _ := filepath.Glob(filepath.Join(n.datadir, "state", "*.values"))
	check(t, os.Remove(trees[0]))
	if _, said := n.db(t, "import", file); !strings.Contains(said, "nothing was changed") {
		t.Errorf("an import beside a damaged state says: %s", said)
	}
	if _, err := os.Stat(blocks); err == nil {
		t.Error("a block store has been made")
	}
}
