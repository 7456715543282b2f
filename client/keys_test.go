package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// ruledNode says what it is set to.
type ruledNode struct {
	story       atomic.Pointer[story]
	record      atomic.Pointer[chain.Record]
	certificate atomic.Pointer[chain.Certificate]
}

func (n *ruledNode) verifier(t *testing.T) client.Verifier {
	say := func(result func() any) jsonrpc.Method {
		return jsonrpc.Typed(func(context.Context, map[string]any) (any, error) { return result(), nil })
	}
	v := verifierOf(t, jsonrpc.Methods{
		"tessel_getState":       say(func() any { return n.story.Load().answer }),
		"tessel_getHeader":      say(func() any { return n.story.Load().block.Header }),
		"tessel_getRules":       say(func() any { return n.record.Load() }),
		"tessel_getCertificate": say(func() any { return api.CertificateOf(n.certificate.Load()) }),
	})
	v.Genesis = refchain.NewNetwork(1).Genesis
	refchain.AddRules(v.Genesis, 1)
	return v
}

func rotatedFrom(g *chain.Genesis, height uint64, heir refchain.Network) *chain.Record {
	r := g.NextRecord()
	r.Sequencers = []chain.Sequencer{{PublicKey: g.Sequencers[0].PublicKey}, {FromHeight: height, PublicKey: refchain.Public(heir.SequencerKey)}}
	return r
}

func TestAVerifierFollowsARecordAndIsNotLedBack(t *testing.T) {
	var n ruledNode
	v, heir := n.verifier(t), refchain.NewNetwork(2)
	stolen, truth := tell(t, network, "stolen", time.Now()), tell(t, heir, "true", time.Now())
	for i, step := range []struct {
		story  *story
		record *chain.Record
		want   error
	}{
		{&stolen, nil, nil},
		{&truth, refchain.SignRecord(rotatedFrom(v.Genesis, 1, heir), 2), client.ErrUnverified},
		{&truth, refchain.SignRecord(rotatedFrom(v.Genesis, 1, heir), 1), nil},
		{&stolen, nil, client.ErrUnverified},
		{&truth, nil, nil},
	} {
		n.story.Store(step.story)
		n.record.Store(step.record)
		if _, err := v.Get(t.Context(), api.Latest, []byte("k")); !errors.Is(err, step.want) {
			t.Errorf("step %d: %v", i, err)
		}
	}
	if current, err := v.Current(t.Context()); err != nil || current.Record().ID().Number != 1 {
		t.Errorf("it has record %s: %v", current.Record().ID(), err)
	}
}

func TestUnderARecordAKeyIsBelievedUntilFinalityRetiresIt(t *testing.T) {
	var n ruledNode
	v, heir, old := n.verifier(t), refchain.NewNetwork(2), tell(t, network, "old", time.Now())
	n.story.Store(&old)
	n.record.Store(refchain.SignRecord(rotatedFrom(v.Genesis, 10, heir), 1))
	for _, final := range []uint64{8, 9, 2} { // the last is a node that hides what it has shown
		n.certificate.Store(chain.SignCertificate(v.Genesis.Network(), chain.Ref{Height: final}, network.FinalityKey))
		_, latestErr := v.Get(t.Context(), api.Latest, []byte("k"))
		_, hashErr := v.Get(t.Context(), api.AtHash(old.answer.Hash), []byte("k"))
		if hashErr != nil || (final == 8) != (latestErr == nil) || (final != 8 && !errors.Is(latestErr, client.ErrUnverified)) {
			t.Errorf("with block %d final: %v, and by hash: %v", final, latestErr, hashErr)
		}
	}
}

func TestNoRecordMakesAKeyGoodAgainThatTheFileHasRetired(t *testing.T) {
	var n ruledNode
	v, forged := n.verifier(t), tell(t, network, "forged", time.Now())
	v.Genesis.Sequencers = rotatedFrom(v.Genesis, 20, refchain.NewNetwork(2)).Sequencers
	r := v.Genesis.NextRecord()
	r.Sequencers = append(r.Sequencers, chain.Sequencer{FromHeight: 1000, PublicKey: refchain.Public(refchain.NewNetwork(3).SequencerKey)})
	n.story.Store(&forged)
	n.record.Store(refchain.SignRecord(r, 1))
	if _, err := v.Get(t.Context(), api.Latest, []byte("k")); !errors.Is(err, client.ErrUnverified) {
		t.Error("it has answered", err)
	}
}

func TestAVerifierTakesOnlyTheRecordsFinalityKey(t *testing.T) {
	var n ruledNode
	v, heir, s := n.verifier(t), refchain.NewNetwork(2), tell(t, network, "true", time.Now())
	block, r := chain.Ref{Height: 1, Hash: s.answer.Hash}, v.Genesis.NextRecord()
	fresh := chain.SignCertificate(r.Network(), block, heir.FinalityKey)
	r.FinalityKey = refchain.Public(heir.FinalityKey)
	n.story.Store(&s)
	n.record.Store(refchain.SignRecord(r, 1).Certified(fresh))
	for c, want := range map[*chain.Certificate]error{fresh: nil, chain.SignCertificate(r.Network(), block, network.FinalityKey): client.ErrUnverified} {
		n.certificate.Store(c)
		if _, err := v.Get(t.Context(), api.Finalized, []byte("k")); !errors.Is(err, want) {
			t.Errorf("want %v, got %v", want, err)
		}
	}
}

func TestAnHonestBlockOfARetiredKeyIsRefusedButNotCalledALie(t *testing.T) {
	testmark.KnownBug(t, "B5514")
	var n ruledNode
	v, old := n.verifier(t), tell(t, network, "old", time.Now())
	n.story.Store(&old)
	n.record.Store(refchain.SignRecord(rotatedFrom(v.Genesis, 10, refchain.NewNetwork(2)), 1))
	n.certificate.Store(chain.SignCertificate(v.Genesis.Network(), chain.Ref{Height: 50}, network.FinalityKey))
	if _, err := v.Header(t.Context(), api.AtHeight(1)); err == nil || errors.Is(err, client.ErrUnverified) {
		t.Error("it has answered", err)
	}
}
