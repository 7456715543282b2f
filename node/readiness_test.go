package node

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func (n *Node) isReady(t *testing.T) bool {
	probe := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	reply, err := probe.Get(strings.TrimSuffix(n.RPCURL(), "/") + "/readyz")
	must(t, err)
	reply.Body.Close()
	return reply.StatusCode == http.StatusOK
}

func TestANodeWhoseLoopHangsIsNotReadyAndSaysWhy(t *testing.T) {
	testmark.Slow(t)
	cfg := config(vfs.NewMem())
	cfg.MaxHeadAge = time.Hour
	n := run(t, cfg)
	submitCovering(t, n, n.Status().Challenge)
	await(t, "readiness", func() bool { return n.isReady(t) })

	n.network.Call(func() {
		await(t, "the watchdog", func() bool { time.Sleep(50 * time.Millisecond); return !n.isReady(t) })
		if f := n.finding("not-ready"); f.Severity != api.Problem || !strings.Contains(f.Summary, "event loop") {
			t.Errorf("the finding is %+v", f)
		}
	})
	await(t, "readiness again", func() bool { return n.isReady(t) })
}

func TestNodesAskForProofsAndAreReadyWhenTheSignersClockStepsBack(t *testing.T) {
	testmark.Slow(t)
	signer, cfg := run(t, config(vfs.NewMem())), config(vfs.NewMem())
	cfg.MaxHeadAge, cfg.Pinned = 10*time.Second, signer.Addresses()[:1]
	n := run(t, cfg)
	sign := func(behind time.Duration) {
		b := *child(signer.head())
		fields := b.Header.Fields
		fields.TimeMs, fields.Challenge = uint64(time.Now().Add(-behind).UnixMilli()), signer.Status().Challenge
		b.Header = fields.Sign(keys.SequencerKey)
		must(t, signer.SubmitBlock(t.Context(), &b))
		await(t, "the block", func() bool { return n.head().Hash() == b.Header.Hash() && signer.head().Hash() == b.Header.Hash() })
	}
	await(t, "readiness", func() bool { sign(0); return n.isReady(t) })
	await(t, "a halt", func() bool { time.Sleep(50 * time.Millisecond); return !n.isReady(t) })
	await(t, "readiness on old dates", func() bool { sign(time.Hour); return n.isReady(t) })
	await(t, "the diagnosis", func() bool { sign(time.Hour); return n.finding("signer-clock").Code != "" })
}
