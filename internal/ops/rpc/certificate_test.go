package rpc_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

func TestACertificateForAnotherBranchNeedsForceAndIsThenTheHighest(t *testing.T) {
	r := start(t)
	tr, genesis := newTree(r)
	trunk := tr.sign(genesis, 3, 1)
	give(r, trunk...)
	other := tr.sign(trunk[0], 1, 1)[0].Header.Ref()
	unheld := chain.SignCertificate(network.Genesis.Network(), other, network.FinalityKey)
	watcher := seal.Watcher{Network: network.Genesis.Network(), Key: network.FinalityKey, Settler: seal.SettlerFunc(func(context.Context, chain.Ref) error { return nil })}
	for _, err := range []error{watcher.Certify(t.Context(), r.signer, other), r.signer.SubmitCertificate(t.Context(), unheld)} {
		if !errors.Is(err, api.ErrRejected) {
			t.Errorf("without force it got %v", err)
		}
	}
	r.expect(api.ErrNoMethod, "tessel_checkCertifiable", params{"block": other})
	if c, err := r.Certificate(t.Context()); c != nil || err != nil {
		t.Errorf("before any certificate it got %v, %v", c, err)
	}

	r.check(watcher.Certify(t.Context(), r.signer, trunk[0].Header.Ref()))
	r.check(r.signer.ForceCertificate(t.Context(), unheld))
	highest, err := r.Certificate(t.Context())
	r.check(err)
	if r.check(network.Genesis.VerifyCertificate(highest)); highest.Block != other {
		t.Errorf("the highest certificate is for block %s", highest.Block)
	}
}

func TestAVerifierReadsFinalValuesWhileFinalityMovesAsFastAsItCan(t *testing.T) {
	testmark.Slow(t)
	r := start(t)
	r.step(finalityLag + 1)
	stepped := make(chan error)
	go func() {
		var err error
		for i := 0; i < 200 && err == nil; i++ {
			err = r.sequencer.Step(t.Context())
		}
		stepped <- err
	}()
	for v := (client.Verifier{Client: r.Client, Genesis: network.Genesis}); ; {
		proved, err := v.Get(t.Context(), api.Finalized, []byte("a"))
		if err != nil || proved.Header.Height > r.node.Status().Certified.Height {
			t.Errorf("got %+v, %v", proved, err)
		}
		select {
		case err := <-stepped:
			r.check(err)
			return
		default:
		}
	}
}
