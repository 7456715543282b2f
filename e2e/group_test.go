package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/devnet"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/group"
)

// signerGroup is a devnet with a group, and the keys that it has confirmed.
type signerGroup struct {
	*network
	t         *testing.T
	confirmed []chain.Bytes
}

// command runs `tessel group` at a member.
func (g *signerGroup) command(at int, args ...string) ([]byte, error) {
	return exec.Command(program, slices.Concat([]string{"group"}, args, []string{"--dir", filepath.Join(g.Signers[at].Datadir, "group")})...).Output()
}

// leader waits until the group has no problem.
func (g *signerGroup) leader() int {
	var status group.Status
	await(g.t, "a healthy group", func() bool {
		text, err := g.command(0, "status", "--json")
		return err == nil && json.Unmarshal(text, &status) == nil
	})
	leader := status.Members[slices.IndexFunc(status.Members, func(m group.MemberStatus) bool { return m.ID == status.Leader })]
	return slices.IndexFunc(g.Signers, func(s devnet.Signer) bool { return s.Group == leader.Address })
}

func (g *signerGroup) kill(i int) {
	check(g.t, syscall.Kill(g.Signers[i].PID, syscall.SIGKILL))
	await(g.t, "the signer's end", func() bool { return syscall.Kill(g.Signers[i].PID, 0) != nil })
}

func (g *signerGroup) start(i int) {
	g.Signers[i].PID = launch(g.t, g.Signers[i].Command[1:]...).Process.Pid
}

// goesOn has one more put confirmed, and checks that every node has all that were.
func (g *signerGroup) goesOn() {
	g.t.Helper()
	key := chain.Bytes(fmt.Sprint("put ", len(g.confirmed)))
	var result map[string]uint64
	await(g.t, "a confirmed put", func() bool {
		return g.sequencer.Call(g.t.Context(), "dev_put", map[string]any{"key": key, "value": key}, &result) == nil
	})
	g.confirmed = append(g.confirmed, key)
	for i, node := range g.nodes {
		await(g.t, "an answer", func() bool {
			answer, err := node.State(g.t.Context(), api.Query{Keys: g.confirmed})
			reached := err == nil && answer.Height >= result["height"]
			if lost := slices.Index(answer.Values, nil); reached && lost >= 0 {
				g.t.Fatalf("node %d lacks %q at height %d", i, g.confirmed[lost], answer.Height)
			}
			return reached
		})
	}
}

func TestAGroupOfSignersFailsOverAndLosesNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	g := &signerGroup{t: t, network: startDevnet(t, "--signers", "3", "--nodes", "2", "--interval", "200ms", "--block-bytes", "20000", "--finality-lag", "10")}
	g.goesOn()

	killed := g.leader()
	g.kill(killed)
	g.goesOn()
	check(t, os.RemoveAll(g.Signers[killed].Datadir))
	g.start(killed)

	paused := g.Signers[g.leader()].PID
	check(t, syscall.Kill(paused, syscall.SIGSTOP))
	t.Cleanup(func() { syscall.Kill(paused, syscall.SIGCONT) })
	g.goesOn()
	check(t, syscall.Kill(paused, syscall.SIGCONT))

	await(t, "a handover to the member that was wiped", func() bool {
		_, err := g.command(0, "handover", g.Signers[killed].Group)
		return err == nil
	})
	g.goesOn()

	g.leader()
	g.kill(0)
	g.kill(1)
	g.start(1)
	await(t, "advice to release the group", func() bool {
		text, err := g.command(2, "status")
		return err != nil && strings.Contains(string(text), "tessel group release")
	})
	await(t, "the release", func() bool {
		_, err := g.command(2, "release")
		return err == nil
	})
	g.goesOn()
	tip := g.tip(t)
	awaitStatus(t, g.nodes[0], "finality", func(s api.Status) bool { return s.Finalized.Height >= tip })
}

func TestAGroupOfFiveGoesOnWithoutTwo(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	g := &signerGroup{t: t, network: startDevnet(t, "--signers", "5", "--nodes", "1", "--interval", "200ms", "--block-bytes", "20000")}
	g.goesOn()
	first := g.leader()
	wiped := (first + 1) % 5
	g.kill(first)
	g.kill(wiped)
	g.goesOn()
	check(t, os.RemoveAll(g.Signers[wiped].Datadir))
	g.start(wiped)
	await(t, "the wiped member's vote", func() bool {
		text, _ := g.command(wiped, "status", "--json")
		return strings.Contains(string(text), "only 4 of 5")
	})
	g.kill((first + 2) % 5)
	g.goesOn()
}

func TestADevnetWithAGroupThatStreams(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	dir := t.TempDir()
	flags := []string{"--signers", "3", "--nodes", "2", "--stream", "--history", "50", "--interval", "400ms", "--block-bytes", "200000", "--finality-lag", "30"}
	n := startDevnetIn(t, dir, flags...)
	g := &signerGroup{t: t, network: n}
	g.goesOn()
	g.confirmed = nil // the reorg takes it back
	if t.Run("is exact on every node after a reorg", n.isExactAfterAReorg) && t.Run("stops all its nodes on SIGTERM", n.stopsCleanly) {
		if text, err := exec.Command(program, "devnet", "--dir", dir).CombinedOutput(); err == nil || !strings.Contains(string(text), "--signers 3") {
			t.Errorf("a lone sequencer was not refused: %s", text)
		}
		g.network = startDevnetIn(t, dir, flags...)
		g.goesOn()
	}
}
