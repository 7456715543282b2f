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
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// dbBugNode is a real node that has been given 100 blocks, of which 90 are final.
type dbBugNode struct {
	place
	process *process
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
		sealed, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{
			Parent: n.head, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(map[string][]byte{"key": value})})
		check(t, err)
		check(t, admin.SubmitBlock(t.Context(), sealed.Block))
		if n.head = sealed.Header; n.head.Height == 90 {
			final = n.head.Ref()
		}
	}
	check(t, admin.SubmitCertificate(t.Context(), chain.SignCertificate(keys.Genesis.Network(), final, keys.FinalityKey)))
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

// `db unwind` takes finality from the state on disk, which after a crash is far behind the blocks.
func TestBugUnwindAfterACrashDeletesFinalBlocks(t *testing.T) {
	testmark.KnownBug(t, "B04")
	n := startDBBugNode(t)
	n.process.stop(syscall.SIGKILL)
	if code, said := n.db(t, "unwind", "--to", "5"); code == 0 {
		t.Errorf("block 90 is final, and `db unwind --to 5` says: %s", said)
	}
	launch(t, n.args("--history", "all")...)
	status := awaitStatus(t, n.Client, "the node", func(api.Status) bool { return true })
	if status.Finalized.Height < 90 {
		t.Errorf("the node had reported head 100 and finalized 90, and now reports %d and %d", status.Head.Height, status.Finalized.Height)
	}
}

// Opening the directory empties a state that is damaged, so only the first command to do so can tell.
func TestBugCheckSaysThatNothingIsDamagedOnceAnyCommandHasEmptiedTheState(t *testing.T) {
	testmark.KnownBug(t, "B12")
	for _, first := range []string{"stats", "check"} {
		n := startDBBugNode(t)
		n.process.stop(syscall.SIGTERM)
		trees, _ := filepath.Glob(filepath.Join(n.datadir, "state", "*.tree"))
		check(t, os.Remove(trees[0]))
		n.db(t, first)
		if code, said := n.db(t, "check"); code == 0 {
			t.Errorf("a file of the state is lost, and nothing was repaired. After `db %s`, `db check` exits with 0: %s", first, said)
		}
	}
}

// `db check` and `db unwind` visit every height up to that of the highest saved header.
// The second is what `tessel doctor` advises after an invalid block.
func TestBugOneInvalidHeaderWithAHugeHeightHangsCheckAndUnwind(t *testing.T) {
	testmark.KnownBug(t, "B35")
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
	n.process.stop(syscall.SIGTERM)
	for _, args := range [][]string{{"check"}, {"unwind", "--to", "95"}} {
		if code, said := n.db(t, args...); code != 0 {
			t.Errorf("`db %s` on 100 blocks has not ended well after 20 s (code %d): %s", args[0], code, said)
		}
	}
}
