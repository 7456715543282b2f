package e2e

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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

// keyholders follow docs/keys.md on a devnet that has a group of signers.
type keyholders struct {
	*signerGroup
	first   *chain.Genesis
	records uint64
}

func (k *keyholders) key(name string) string {
	return filepath.Join(filepath.Dir(k.Genesis), "keys", name+".key")
}

func (k *keyholders) tessel(args ...string) string {
	k.t.Helper()
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		k.t.Fatalf("tessel %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return string(out)
}

// record makes and signs the next one, and returns its file.
func (k *keyholders) record(changes ...string) string {
	k.t.Helper()
	file := filepath.Join(k.t.TempDir(), "rules.json")
	check(k.t, os.WriteFile(file, []byte(k.tessel(append([]string{"rules", "new", "--genesis", k.Genesis, "--rpc", k.Sequencer.RPC}, changes...)...)), 0o644))
	k.tessel("rules", "sign", file, "--key", k.key("rules2"))
	k.tessel("rules", "sign", file, "--key", k.key("rules0"))
	return file
}

// atSigners repeats a command until a member has carried it out.
func (k *keyholders) atSigners(args ...string) {
	k.t.Helper()
	var out []byte
	defer func() {
		if k.t.Failed() {
			k.t.Logf("%s: %s", args, out)
		}
	}()
	tries := 0
	await(k.t, "the signers", func() bool {
		var err error
		tries++
		out, err = exec.Command(program, append(args, "--dir", filepath.Join(k.Signers[tries%len(k.Signers)].Datadir, "group"))...).CombinedOutput()
		return err == nil
	})
}

func (k *keyholders) submit(file string, flags ...string) {
	k.t.Helper()
	k.atSigners(append([]string{"rules", "submit", file}, flags...)...)
	k.records++
	awaitStatus(k.t, k.sequencer, "the record", func(s api.Status) bool { return s.Rules == k.records })
}

// pause stops the signers, and returns their last block once every node has it.
func (k *keyholders) pause() (last chain.Ref) {
	await(k.t, "a pause", func() bool { return k.sequencer.Call(k.t.Context(), "dev_pause", nil, &last) == nil })
	for _, n := range append(slices.Clone(k.nodes), k.sequencer) {
		awaitStatus(k.t, n, "the last block", func(s api.Status) bool { return s.Head == last })
	}
	return last
}

func (k *keyholders) resume() {
	await(k.t, "a resumption", func() bool { return k.sequencer.Call(k.t.Context(), "dev_resume", nil, nil) == nil })
}

func (k *keyholders) admin(node int) *client.Client {
	c := client.NewAdmin(filepath.Join(k.Nodes[node].Datadir, "admin.sock"))
	k.t.Cleanup(c.Close)
	return c
}

// crash kills a node, and starts it again.
func (k *keyholders) crash(i int) {
	check(k.t, syscall.Kill(k.Nodes[i].PID, syscall.SIGKILL))
	await(k.t, "the node's end", func() bool { return syscall.Kill(k.Nodes[i].PID, 0) != nil })
	k.Nodes[i].PID = launch(k.t, k.Nodes[i].Command[1:]...).Process.Pid
}

// watch has a client with the first genesis read from each node, and checks that the node announces every block.
// Its result ends that, and reports the longest wait for a block.
func (k *keyholders) watch() (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(k.t.Context())
	var running sync.WaitGroup
	gaps := make([]time.Duration, len(k.nodes))
	for i, n := range k.nodes {
		heads, err := n.Heads(ctx)
		check(k.t, err)
		running.Go(func() {
			defer heads.Close()
			for last, at := uint64(0), time.Now(); ; at = time.Now() {
				event, err := heads.Next(ctx)
				if ctx.Err() != nil {
					return
				} else if err != nil || event.Type != "head" || (last > 0 && event.Height != last+1) {
					k.t.Errorf("after block %d node %d announces %+v: %v", last, i, event, err)
					return
				}
				last, gaps[i] = event.Height, max(gaps[i], time.Since(at))
			}
		})
		running.Go(func() {
			for v := (client.Verifier{Client: n, Genesis: k.first, MaxAge: client.AnyAge}); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				// A starved node may be too far behind to answer.
				if _, err := v.Get(ctx, api.Latest, k.confirmed[0]); err != nil && ctx.Err() == nil && !(errors.Is(err, api.ErrNotLive) && strings.Contains(err.Error(), "blocks")) {
					k.t.Errorf("node %d: %v", i, err)
					return
				}
			}
		})
	}
	return func() time.Duration {
		cancel()
		running.Wait()
		return slices.Max(gaps)
	}
}

func (k *keyholders) awaitFinal(height uint64) {
	for _, n := range k.nodes {
		awaitStatus(k.t, n, "finality", func(s api.Status) bool { return s.Finalized.Height >= height && s.Rules == k.records })
	}
}

// The steps share one chain, so that the last ones meet a history of several keys. The times are logged, and are no limits.
func TestKeysChangeByTheRunbookWhileEveryNodeRuns(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := &keyholders{signerGroup: &signerGroup{t: t, network: startDevnet(t, "--signers", "3", "--nodes", "4", "--interval", "100ms", "--block-bytes", "20000", "--finality-lag", "30")}}
	file, err := os.ReadFile(k.Genesis)
	check(t, err)
	k.first, err = chain.ParseGenesis(file)
	check(t, err)
	k.goesOn()
	for _, name := range []string{"second", "third", "finality2", "finality3"} {
		k.tessel("keygen", k.key(name))
	}
	away := newPlace(t, k.Genesis)
	p := launch(t, away.args("--bootstrap", k.Bootstrap[0])...)
	awaitStatus(t, away.Client, "a node that will be away", liveAt(1))
	p.Stop(syscall.SIGTERM)
	oldDisk := filepath.Join(t.TempDir(), "old")
	check(t, os.CopyFS(oldDisk, os.DirFS(away.datadir)))

	k.rotate()
	k.revoke()
	k.changeTheFinalityKey()
	k.leaveAWrongCertificate()

	comesBack := func(what string, p place, flags ...string) {
		process := launch(t, p.args(append(flags, "--bootstrap", k.Bootstrap[0])...)...)
		tip := k.tip(t)
		awaitStatus(t, p.Client, what, func(s api.Status) bool { return liveAt(tip)(s) && s.Rules == k.records })
		await(t, "a proof from "+what, func() bool {
			out, err := exec.Command(program, "get", "--rpc", p.rpc, "--genesis", k.Genesis, "--max-age", "0", "--block", "finalized", string(k.confirmed[0])).CombinedOutput()
			// A starved node may be live below its newest certificate.
			if err != nil && !(strings.Contains(string(out), "to the certificate for block") && strings.Contains(string(out), "not yet here")) {
				t.Fatalf("%s proves nothing: %v\n%s", what, err, out)
			}
			return err == nil
		})
		process.Stop(syscall.SIGTERM)
		k.tessel("db", "check", "--genesis", p.genesis, "--datadir", p.datadir)
	}
	comesBack("a node that has missed every record", away)
	check(t, errors.Join(os.RemoveAll(away.datadir), os.Rename(oldDisk, away.datadir)))
	comesBack("a node on an old disk", away)
	comesBack("a new node with the first genesis", newPlace(t, k.Genesis))
	published := filepath.Join(t.TempDir(), "genesis.json")
	check(t, os.WriteFile(published, []byte(k.tessel("rules", "show", "--rpc", k.Sequencer.RPC, "--genesis", k.Genesis, "--as-genesis")), 0o644))
	comesBack("a new node with the published genesis", newPlace(t, published))
	k.goesOn()
	for i := range k.nodes {
		if r, err := k.admin(i).Report(t.Context()); err != nil || len(r.Bans) > 0 {
			t.Errorf("node %d has banned %+v: %v", i, r.Bans, err)
		}
	}
}

// A standby is down meanwhile.
func (k *keyholders) rotate() {
	standby := (k.leader() + 1) % len(k.Signers)
	k.kill(standby)
	stop, from := k.watch(), k.tip(k.t)+100
	k.submit(k.record("--sequencer", fmt.Sprint(from, ":", k.key("second"))))
	k.awaitFinal(from)
	k.submit(k.record("--final-height", fmt.Sprint(from)))
	k.awaitFinal(k.tip(k.t))
	k.t.Log("the longest wait for a block during the rotation:", stop())
	k.start(standby)
	k.leader()
	k.goesOn()
}

// The thief goes on signing, and a node is killed as the record comes.
func (k *keyholders) revoke() {
	stolen, err := seal.ReadKey(k.key("second"))
	check(k.t, err)
	last := k.pause()
	forged, err := k.sequencer.Header(k.t.Context(), api.AtHash(last.Hash))
	check(k.t, err)
	forge := func(outlet *client.Client) error {
		diff := chain.NewDiff(nil)
		b, err := seal.Sequencer{Key: stolen}.Seal(seal.Draft{Parent: forged, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: forged.StateRoot, AddWeight: 1 << 40})
		check(k.t, err)
		forged = b.Header
		return outlet.SubmitBlock(k.t.Context(), b.Block)
	}
	outlet := k.admin(1)
	for range 20 {
		check(k.t, forge(outlet))
	}
	for _, n := range k.nodes {
		awaitStatus(k.t, n, "the thief's branch", func(s api.Status) bool { return s.Head == forged.Ref() })
	}
	k.atSigners("group", "settle", fmt.Sprint(last.Height, ":", last.Hash))
	check(k.t, k.admin(0).ForceCertificate(k.t.Context(), chain.SignCertificate(k.first.Network(), last, refchain.NewNetwork(1).FinalityKey)))
	file := k.record("--sequencer", fmt.Sprint(last.Height+1, ":", k.key("third")), "--final-height", fmt.Sprint(last.Height))
	var thief sync.WaitGroup
	thief.Go(func() {
		for forge(outlet) == nil {
			time.Sleep(50 * time.Millisecond)
		}
	})
	began := time.Now()
	k.submit(file, "--force")
	k.crash(2)
	k.resume()
	for _, n := range k.nodes {
		awaitStatus(k.t, n, "the true chain", func(s api.Status) bool { return liveAt(last.Height+1)(s) && s.Best.Weight < 1<<40 })
	}
	k.t.Log("from the revocation until every node answers on the true chain:", time.Since(began))
	thief.Wait()
	k.goesOn()
}

func (k *keyholders) finalityRecord(key string, block chain.Ref) string {
	file := k.record("--finality", k.key(key))
	k.tessel("rules", "sign", file, "--key", k.key(key), "--certify", fmt.Sprint(block.Height, ":", block.Hash))
	return file
}

// The devnet's watcher cannot be stopped, so the certificate is for the head, which is well above its last.
func (k *keyholders) changeTheFinalityKey() {
	stop := k.watch()
	status, err := k.sequencer.Status(k.t.Context())
	check(k.t, err)
	k.atSigners("group", "settle", fmt.Sprint(status.Head.Height, ":", status.Head.Hash))
	k.submit(k.finalityRecord("finality2", status.Head), "--force")
	k.awaitFinal(status.Head.Height + 20)
	k.t.Log("the longest wait for a block during the change of the finality key:", stop())
}

// The leader is killed before the record is submitted.
func (k *keyholders) leaveAWrongCertificate() {
	key, err := seal.ReadKey(k.key("finality2"))
	check(k.t, err)
	leader, last := k.leader(), k.pause()
	wrong := chain.SignCertificate(k.first.Network(), chain.Ref{Height: last.Height - 2, Hash: chain.Hash{1}}, key)
	check(k.t, k.admin(3).ForceCertificate(k.t.Context(), wrong))
	for _, n := range k.nodes {
		awaitStatus(k.t, n, "the wrong certificate", func(s api.Status) bool { return s.Certified == wrong.Block && s.State != api.Live })
	}
	k.kill(leader)
	file, began := k.finalityRecord("finality3", last), time.Now()
	k.submit(file, "--force")
	k.resume()
	for _, n := range k.nodes {
		awaitStatus(k.t, n, "the way back", liveAt(last.Height+1))
	}
	k.t.Log("from the record until every node has left the wrong certificate:", time.Since(began))
	k.start(leader)
	if err := k.admin(0).ForceCertificate(k.t.Context(), wrong); !errors.Is(err, api.ErrRejected) {
		k.t.Errorf("the wrong certificate again: %v", err)
	}
	k.goesOn()
	k.awaitFinal(k.tip(k.t))
}

// restartSigners stops them all, and starts them again after something else.
func (k *keyholders) restartSigners(meanwhile func()) {
	for i := range k.Signers {
		k.kill(i)
	}
	meanwhile()
	for i := range k.Signers {
		k.start(i)
	}
}

// awaitStop returns the block that the status names. For 2 s after that, which is twenty intervals, it must stay the head and get no certificate.
func (k *keyholders) awaitStop() (block string) {
	await(k.t, "advice to adopt or overrule a block", func() bool {
		text, _ := k.command(0, "status")
		_, rest, found := strings.Cut(string(text), "`tessel group adopt ")
		block, _, _ = strings.Cut(rest, "`")
		return found && strings.Contains(rest, "`tessel group overrule ")
	})
	began := time.Now()
	awaitStatus(k.t, k.sequencer, "the end of the watch", func(s api.Status) bool {
		if s.Certified == s.Head || fmt.Sprint(s.Head.Height, ":", s.Head.Hash) != block {
			k.t.Fatalf("the head is block %s, block %s is certified, and nobody has adopted block %s", s.Head, s.Certified, block)
		}
		return time.Since(began) > 2*time.Second
	})
	return block
}

func TestRestartedSignersStopBesideAForeignBlockUntilItsKeyIsRevokedOrItIsAdopted(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := &keyholders{signerGroup: &signerGroup{t: t, network: startDevnet(t, "--signers", "3", "--nodes", "1", "--history", "15", "--interval", "100ms", "--block-bytes", "4000", "--finality-lag", "10")}}
	k.goesOn()
	k.awaitFinal(20) // past the blocks that the devnet has signed before it founded the group
	k.tessel("keygen", k.key("second"))
	k.tessel("keygen", k.key("finality2"))
	// forge signs a heavy child of a block with a key of the devnet's, as its thief would, and as signers would that then lost it.
	forge := func(key crypto.Signer, height uint64) string {
		parent, err := k.sequencer.Header(t.Context(), api.AtHeight(height))
		check(t, err)
		diff := chain.NewDiff(nil)
		b, err := seal.Sequencer{Key: key}.Seal(seal.Draft{Parent: parent, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: parent.StateRoot, AddWeight: 1 << 20})
		check(t, err)
		check(t, k.admin(0).SubmitBlock(t.Context(), b.Block))
		awaitStatus(t, k.sequencer, "the foreign block", func(s api.Status) bool { return s.Head == b.Header.Ref() })
		return fmt.Sprint(b.Header.Height, ":", b.Header.Hash())
	}
	wantNamed := func(want string) {
		if named := k.awaitStop(); named != want {
			t.Fatalf("the status names block %s, and not %s", named, want)
		}
	}

	var foreign string
	last := k.pause()
	k.restartSigners(func() { foreign = forge(refchain.NewNetwork(1).SequencerKey, last.Height-2) })
	wantNamed(foreign)
	file := k.record("--sequencer", fmt.Sprint(last.Height+1, ":", k.key("second")), "--final-height", fmt.Sprint(last.Height), "--finality", k.key("finality2"))
	k.tessel("rules", "sign", file, "--key", k.key("finality2"), "--certify", fmt.Sprint(last.Height, ":", last.Hash))
	k.submit(file, "--force")
	k.awaitFinal(last.Height + 5)
	if h, err := k.nodes[0].Header(t.Context(), api.AtHeight(last.Height)); err != nil || h.Ref() != last {
		t.Fatalf("the confirmed block %s is not final: %v", last, err)
	}
	k.goesOn()

	second, err := seal.ReadKey(k.key("second"))
	check(t, err)
	last = k.pause()
	k.restartSigners(func() { foreign = forge(second, last.Height) })
	wantNamed(foreign)
	k.atSigners("group", "adopt", foreign)
	k.awaitFinal(k.tip(t))
	k.goesOn()
}

func TestALoneSignerAndANodeWithoutPeersTakeARecord(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	k := &keyholders{signerGroup: &signerGroup{t: t, network: startDevnet(t, "--nodes", "1", "--interval", "100ms", "--block-bytes", "4000", "--finality-lag", "10")}}
	k.tessel("keygen", k.key("second"))
	awaitStatus(t, k.nodes[0], "a proof, without which it approves no record", func(s api.Status) bool { return s.State == api.Live && !s.Stale })
	from := k.pause().Height + 20
	file := k.record("--sequencer", fmt.Sprint(from, ":", k.key("second")))
	k.tessel("rules", "submit", file, "--datadir", k.Nodes[0].Datadir)
	awaitStatus(t, k.sequencer, "the record", func(s api.Status) bool { return s.Rules == 1 })
	k.records++
	k.resume()
	k.awaitFinal(from)

	server := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(file))))
	defer server.Close()
	alone := newPlace(t, k.Genesis)
	launch(t, alone.args("--rules", server.URL+"/rules.json")...)
	awaitStatus(t, alone.Client, "the record from its URL", func(s api.Status) bool { return s.Rules == 1 })

	// A devnet carries on under the record that its node has saved.
	k.process.Stop(syscall.SIGTERM)
	check(t, os.Remove(filepath.Join(filepath.Dir(k.Genesis), "devnet.json")))
	k.network = startDevnetIn(t, filepath.Dir(k.Genesis), "--nodes", "1", "--interval", "100ms", "--block-bytes", "4000", "--finality-lag", "10")
	k.awaitFinal(k.tip(t))
}
