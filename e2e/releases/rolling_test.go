package releases

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
)

// The steps are those of the changelog.
func TestANetworkUpgradesNodeByNodeUnderLoad(t *testing.T) {
	testmark.Slow(t)
	old, next := released(t, "d759740e"), current(t)
	w := newNetwork(t)
	archive := w.add("archive", old, "--history", "all")
	pin := w.add("pin", old, "--bootstrap", w.address(archive))
	own := w.add("signer's node", old, "--hidden", "--pin", w.address(archive), "--pin", w.address(pin))
	pruned := w.add("pruned", old, "--bootstrap", w.address(archive), "--history", "64")
	last := w.add("last", old, "--bootstrap", w.address(pin))
	early := w.add("early", old, "--hidden", "--pin", w.address(last))
	stopSigner := w.startSigner(old, own)
	final := archive.await(t, func(s api.Status) bool { return s.Finalized.Height > 0 }).Finalized
	fetched := w.add("from a checkpoint", old, "--bootstrap", w.address(pin), "--checkpoint", fmt.Sprintf("%d:%s", final.Height, final.Hash))
	w.awaitProgress()

	stopSigner()
	stopSigner = w.startSigner(next, own)
	w.awaitProgress()
	for i, m := range []*member{own, archive, pin, pruned, fetched} {
		w.restart(m, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[i%2], next)
		w.awaitProgress()
	}

	// No old node passes nonces on, so one that has only old peers follows the chain, but cannot prove that.
	w.restart(early, syscall.SIGTERM, next)
	w.awaitProgress(early)
	if err := w.query(t.Context(), early, keyOf(0)); !errors.Is(err, api.ErrNotLive) {
		t.Errorf("with only an old peer, a query gave %v", err)
	}
	w.restart(early, syscall.SIGTERM, next, "--allow-stale-start")
	w.awaitProgress(early)
	if s := early.await(t, func(s api.Status) bool { return s.State == api.Live }); !s.Stale {
		t.Error("with only an old peer, answers are not marked as stale")
	}
	w.restart(last, syscall.SIGTERM, next)
	w.awaitProgress()

	stopSigner()
	w.finish(next)
}

func TestANetworkOfTheLastReleaseUpgradesInAnyOrderAndCanGoBack(t *testing.T) {
	testmark.Slow(t)
	upgradeAndGoBack(t, "695a081f")
}

func TestANetworkOfTheReleaseBeforeUpgradesInAnyOrderAndCanGoBack(t *testing.T) {
	testmark.Slow(t)
	upgradeAndGoBack(t, "28fb20fa")
}

func upgradeAndGoBack(t *testing.T, release string) {
	old, next := released(t, release), current(t)
	w := newNetwork(t)
	archive := w.add("archive", old, "--history", "all")
	pin := w.add("pin", old, "--bootstrap", w.address(archive))
	own := w.add("signer's node", old, "--hidden", "--pin", w.address(archive), "--pin", w.address(pin))
	pruned := w.add("pruned", old, "--bootstrap", w.address(archive), "--history", "64")
	stopSigner := w.startSigner(old, own)
	w.awaitProgress()
	for i, m := range []*member{pruned, pin, own, archive} {
		w.restart(m, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[i%2], next)
		w.awaitProgress()
	}
	stopSigner()
	stopSigner = w.startSigner(next, own)
	w.awaitProgress()
	w.restart(pin, syscall.SIGTERM, old)
	w.awaitProgress()
	stopSigner()
	w.finish(next)
}

// network is real processes, each under a load of queries.
type network struct {
	history
	t                  *testing.T
	genesis, signerDir string
	members            []*member

	load     context.Context
	stopLoad func()
	loaders  sync.WaitGroup
}

func newNetwork(t *testing.T) *network {
	genesis := refchain.NewNetwork(1).Genesis
	w := &network{t: t, genesis: filepath.Join(t.TempDir(), "genesis.json"), signerDir: t.TempDir()}
	w.signed, w.answers = []*chain.Block{genesis.Block()}, map[string][]answer{}
	w.load, w.stopLoad = context.WithCancel(t.Context())
	text, err := json.Marshal(genesis)
	check(t, errors.Join(err, os.WriteFile(w.genesis, text, 0o644)))
	return w
}

func (w *network) add(name string, v version, flags ...string) *member {
	m := newMember(w.t, name, w.genesis, flags...)
	m.start(w.t, v)
	w.members = append(w.members, m)
	w.loaders.Go(func() { w.keepQuerying(w.load, m) })
	return m
}

func (w *network) address(m *member) string { return w.report(m).Addresses[0] }

// report fails if a node has banned anyone, or has logged an error such as damage.
func (w *network) report(m *member) api.Report {
	w.t.Helper()
	r, err := m.Report(w.t.Context())
	check(w.t, err)
	if _, failure, failed := strings.Cut(m.Said(), "level=ERROR"); failed || r.Banned > 0 {
		w.t.Fatalf("%s has banned %d peers, and its first error is %.300q", m.name, r.Banned, failure)
	}
	return r
}

func (w *network) startSigner(v version, own *member) (stop func()) {
	from, to := io.Pipe()
	recorded := make(chan error, 1)
	go func() { recorded <- errors.Join(w.recordBlocks(from), from.Close()) }()
	p := testproc.Start(w.t, to, v.sign, own.submit, w.signerDir)
	return func() { check(w.t, errors.Join(end(p, syscall.SIGTERM), to.Close(), <-recorded)) }
}

func (w *network) restart(m *member, signal syscall.Signal, v version, flags ...string) {
	w.t.Helper()
	was := w.report(m)
	if err := end(m.Process, signal); signal == syscall.SIGTERM {
		check(w.t, err)
	}
	// The signer's reorgs lower the head by one.
	if is := m.start(w.t, v, flags...); is.Head.Height+1 < was.Head.Height || is.Finalized.Height < was.Finalized.Height || is.Base != was.Base || len(is.Gaps) > 0 {
		w.t.Fatalf("%s started at\n%+v, and had stopped at\n%+v", m.name, is, was.Status)
	}
}

// awaitProgress waits until every node has finalized a block that is yet to be signed, which takes
// two reorgs, and until all but some answer without being stale.
func (w *network) awaitProgress(unproved ...*member) {
	w.t.Helper()
	began, signed := time.Now(), w.lastSigned()
	for _, m := range w.members {
		m.await(w.t, func(s api.Status) bool {
			return s.Finalized.Height > signed.Height && (slices.Contains(unproved, m) || (s.State == api.Live && !s.Stale))
		})
		w.report(m)
	}
	w.t.Logf("finality passed block %d everywhere after %.1f s", signed.Height, time.Since(began).Seconds())
}

// finish reads every key of every node at the last block, judges all answers, and checks the disks.
func (w *network) finish(v version) {
	w.stopLoad()
	w.loaders.Wait()
	var keys []chain.Bytes
	for i := range signedKeys {
		keys = append(keys, keyOf(i))
	}
	atOnce := len(keys)
	if testmark.UnderRaceDetector() { // all would take about a request's 2 s
		atOnce = 50
	}
	for _, m := range w.members {
		m.await(w.t, func(s api.Status) bool { return s.State == api.Live && s.Head == w.lastSigned() })
		for some := range slices.Chunk(keys, atOnce) {
			check(w.t, w.query(w.t.Context(), m, some...))
		}
		w.report(m)
	}
	for _, m := range w.members {
		check(w.t, end(m.Process, syscall.SIGTERM))
		run(w.t, v.tessel, append([]string{"db", "check"}, m.data...)...)
	}
	w.t.Logf("%d answers over %d blocks were right", w.judge(w.t), len(w.signed))
}
