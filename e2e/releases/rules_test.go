package releases

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The signer is the release's, which knows of no record, and so goes on signing.
func TestNodesThatCannotTakeARulesRecordNeitherBanNorAreBanned(t *testing.T) {
	testmark.Slow(t)
	old, next, heir := released(t, "28fb20fa"), current(t), refchain.NewNetwork(2)
	w := newNetwork(t)
	plain, ruled, genesis := w.genesis, filepath.Join(t.TempDir(), "ruled.json"), refchain.NewNetwork(1).Genesis
	refchain.AddRules(genesis, 1)
	text, err := json.Marshal(genesis)
	check(t, errors.Join(err, os.WriteFile(ruled, text, 0o644)))
	w.genesis = ruled
	own := w.add("signer's node", next)
	upgraded := w.add("upgraded", next, "--bootstrap", w.address(own))
	w.genesis = plain
	left := []*member{w.add("released", old, "--bootstrap", w.address(upgraded)), w.add("with the older file", next, "--bootstrap", w.address(own))}
	stopSigner := w.startSigner(old, own)
	w.awaitProgress()

	signer := client.New(own.submit)
	defer signer.Close()
	r := genesis.NextRecord()
	r.Sequencers = append(r.Sequencers, chain.Sequencer{FromHeight: 1 << 30, PublicKey: refchain.Public(heir.SequencerKey)})
	check(t, signer.SubmitRules(t.Context(), refchain.SignRecord(r, 1), false))
	w.awaitProgress()

	stopSigner()
	last := own.await(t, func(s api.Status) bool { return s.Head == w.lastSigned() }).Head
	r.Number, r.FinalityKey = 2, refchain.Public(heir.FinalityKey)
	check(t, signer.SubmitRules(t.Context(), refchain.SignRecord(r, 1).Certified(chain.SignCertificate(r.Network(), last, heir.FinalityKey)), true))
	upgraded.await(t, func(s api.Status) bool { return s.Rules == 2 && s.Finalized == last })
	for _, m := range left {
		m.await(t, func(api.Status) bool {
			return slices.ContainsFunc(w.report(m).Findings, func(f api.Finding) bool { return f.Code == "old-genesis" })
		})
	}
	// By now the released node has dialled again, and has been sent the certificate that it cannot verify.
	left[0].await(t, func(api.Status) bool {
		return slices.ContainsFunc(w.report(left[0]).Findings, func(f api.Finding) bool { return strings.Contains(f.Summary, "cannot verify") })
	})
	for _, m := range w.members {
		w.report(m)
	}
	w.stopLoad()
	w.loaders.Wait()
	w.judge(t)
}
