package node

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

// recordOf is the next record for a node, with some changes.
func recordOf(n *Node, edits ...func(*chain.Record)) *chain.Record {
	r := n.genesis().NextRecord()
	for _, edit := range edits {
		edit(r)
	}
	return refchain.SignRecord(r, 1)
}

func withFinalHeight(height uint64) func(*chain.Record) {
	return func(r *chain.Record) { r.FinalHeight = height }
}

func withSequencer(from uint64, key chain.Bytes) func(*chain.Record) {
	return func(r *chain.Record) {
		r.Sequencers = append(r.Sequencers, chain.Sequencer{FromHeight: from, PublicKey: key})
	}
}

func withFinalityKey(key ed25519.PrivateKey, block chain.Ref) func(*chain.Record) {
	return func(r *chain.Record) {
		r.FinalityKey, r.Certificate = refchain.Public(key), chain.SignCertificate(r.Network(), block, key).Encode()
	}
}

func wantRecordRefused(t *testing.T, n *Node, words string, edits ...func(*chain.Record)) {
	t.Helper()
	before := n.Status().Rules
	err := n.SubmitRules(t.Context(), recordOf(n, edits...), false)
	if !errors.Is(err, api.ErrRejected) || !strings.Contains(err.Error(), words) || n.Status().Rules != before {
		t.Fatalf("want a refusal with %q, got %v, and record %d", words, err, n.Status().Rules)
	}
}

func TestANodeRefusesTheMistakesThatTheSignersDo(t *testing.T) {
	fs := vfs.NewMem()
	n := run(t, ruledConfig(fs))
	final := grow(t, keys.SequencerKey, "true", 3, n).Ref()
	must(t, n.SubmitCertificate(t.Context(), certificateFor(final)))
	await(t, "finality", func() bool { return n.Status().Finalized == final })

	wantRecordRefused(t, n, "finalHeight is above 3", withSequencer(900, refchain.Public(heir.SequencerKey)), withFinalHeight(900))
	wantRecordRefused(t, n, "far above", func(r *chain.Record) { r.Number = 5000 })
	wantRecordRefused(t, n, "small order", withSequencer(900, make(chain.Bytes, 32)))
	must(t, n.SubmitRules(t.Context(), recordOf(n, withFinalHeight(3), withFinalityKey(heir.FinalityKey, final)), false))
	wantRecordRefused(t, n, "finalHeight is below", withFinalHeight(2))
	wantRecordRefused(t, n, "its certificate is for block", withFinalityKey(heir.FinalityKey, chain.Ref{Height: 2, Hash: final.Hash}))
	wantRecordRefused(t, n, "used before", withFinalityKey(keys.FinalityKey, final))

	must(t, n.SubmitRules(t.Context(), recordOf(n, withFinalityKey(refchain.NewNetwork(3).FinalityKey, final)), false))
	must(t, n.Close())
	n = run(t, ruledConfig(fs))
	grow(t, keys.SequencerKey, "true", 1, n)
	wantRecordRefused(t, n, "used before", withFinalityKey(heir.FinalityKey, final))
}

func TestANodeThatMayBeBehindApprovesNoRecord(t *testing.T) {
	for _, staleStart := range []bool{false, true} {
		cfg := ruledConfig(vfs.NewMem())
		cfg.AllowStaleStart = staleStart
		n, rotation := run(t, cfg), withSequencer(10, refchain.Public(heir.SequencerKey))
		wantRecordRefused(t, n, "how far the chain has come", rotation)

		fields := grow(t, keys.SequencerKey, "true", 1, n).Child()
		fields.Height, fields.Parent, fields.Weight = 12, chain.Hash{1}, 12
		must(t, n.call(func() error { n.core.Stages.OfferHeaders(fields.Sign(keys.SequencerKey)); return nil }))
		wantRecordRefused(t, n, "block 12 may be confirmed", rotation)
	}
}

// Each start has the file that was published with a record, and the second record came with other rules keys.
func TestAnOlderGenesisFileUndoesNoRecordThoughItHasOtherRulesKeys(t *testing.T) {
	fs := vfs.NewMem()
	older := ruledConfig(fs)
	n := run(t, older)
	grow(t, keys.SequencerKey, "true", 2, n)
	first := recordOf(n)
	must(t, n.SubmitRules(t.Context(), first, false))
	older.Genesis = n.genesis()
	must(t, n.Close())

	current := ruledConfig(fs)
	refchain.AddRules(current.Genesis, 2)
	var err error
	current.Genesis, err = current.Genesis.With(refchain.SignRecord(first, 2))
	must(t, err)
	n = run(t, current)
	revocation := n.genesis().NextRecord()
	withSequencer(3, refchain.Public(heir.SequencerKey))(revocation)
	must(t, n.SubmitRules(t.Context(), refchain.SignRecord(revocation, 2), true))
	head := grow(t, heir.SequencerKey, "heir", 3, n)
	must(t, n.Close())

	n = run(t, older)
	if _, _, err := n.Get(api.Latest, []byte("k")); !errors.Is(err, api.ErrNotLive) || !strings.Contains(err.Error(), "has had rules record 2") || n.head().Ref() != head.Ref() {
		t.Fatalf("with the older file it is at %s, and answers: %v", n.head().Ref(), err)
	}
	must(t, n.Close())
	awaitAnswer(t, run(t, current), "heir5")
}
