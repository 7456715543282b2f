package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/seal"
)

// emptyBlocks is a chain by height, whose state stays empty. The weight of each block tells it from its rivals.
func emptyBlocks(t *testing.T, count int, weight uint64) []*chain.Block {
	blocks, diff := []*chain.Block{network.Genesis.Block()}, chain.NewDiff(nil)
	for i := range count {
		b, err := seal.Sequencer{Key: network.SequencerKey}.Seal(seal.Draft{Parent: blocks[i].Header, Body: chain.NewBody(nil, diff), Diff: diff, AddWeight: weight, Uncoded: true})
		if err != nil {
			t.Fatal(err)
		}
		blocks = append(blocks, b.Block)
	}
	return blocks
}

func certificateOf(b *chain.Block) *api.Certificate {
	return api.CertificateOf(chain.SignCertificate(network.Genesis.Network(), b.Header.Ref(), network.FinalityKey))
}

// claim is what a node says of finality.
type claim struct {
	finalized   *chain.Block
	certificate *api.Certificate
	held        []*chain.Block
	passedOff   *chain.Block // as any block that it does not hold
}

// claiming is a node that moves on to its next claim, if it has one, after it has shown a certificate.
func claiming(t *testing.T, claims ...claim) client.Verifier {
	var shown atomic.Int64
	now := func() claim { return claims[min(int(shown.Load()), len(claims)-1)] }
	type params struct {
		Block api.BlockID `json:"block"`
	}
	return verifierOf(t, jsonrpc.Methods{
		"tessel_getCertificate": jsonrpc.Typed(func(context.Context, jsonrpc.None) (*api.Certificate, error) {
			defer shown.Add(1)
			return now().certificate, nil
		}),
		"tessel_getState": jsonrpc.Typed(func(context.Context, api.Query) (api.Answer, error) {
			return api.Answer{Hash: now().finalized.Header.Hash(), Values: []*chain.Bytes{nil}, Proofs: []chain.Bytes{{}}}, nil
		}),
		"tessel_getBlock": jsonrpc.Typed(func(context.Context, params) (api.Block, error) { return api.BlockOf(now().finalized), nil }),
		"tessel_getHeader": jsonrpc.Typed(func(_ context.Context, p params) (api.Header, error) {
			for _, b := range append([]*chain.Block{now().finalized}, now().held...) {
				if p.Block.Finalized || *p.Block.Hash == b.Header.Hash() {
					return api.HeaderOf(b.Header), nil
				}
			}
			if b := now().passedOff; b != nil {
				return api.HeaderOf(b.Header), nil
			}
			return api.Header{}, api.ErrUnknown
		}),
	})
}

func TestABlockIsFinalOnlyByACertificateOrTheCallersCheckpoint(t *testing.T) {
	b, rival, stranger := emptyBlocks(t, 80, 1), emptyBlocks(t, 3, 2), refchain.NewNetwork(2)
	relabelled := certificateOf(b[2])
	relabelled.Certificate = certificateOf(b[1]).Certificate
	signed := func(on chain.Network, key []byte) *api.Certificate {
		return api.CertificateOf(chain.SignCertificate(on, b[2].Header.Ref(), key))
	}
	for name, c := range map[string]struct {
		claim
		checkpoint chain.Ref
		want       error
	}{
		"its certificate":                 {claim: claim{b[2], certificateOf(b[2]), nil, nil}},
		"a descendant's certificate":      {claim: claim{b[2], certificateOf(b[9]), b, nil}},
		"the caller's checkpoint":         {claim{b[2], nil, nil, nil}, b[2].Header.Ref(), nil},
		"an older checkpoint":             {claim{b[2], nil, b, nil}, b[1].Header.Ref(), client.ErrUnverified},
		"no certificate":                  {claim: claim{b[2], nil, b, nil}, want: client.ErrUnverified},
		"an older certificate":            {claim: claim{b[2], certificateOf(b[1]), b, nil}, want: client.ErrUnverified},
		"an older one under its name":     {claim: claim{b[2], relabelled, b, nil}, want: client.ErrUnverified},
		"one of the sequencer's key":      {claim: claim{b[2], signed(network.Genesis.Network(), network.SequencerKey), b, nil}, want: client.ErrUnverified},
		"one of another chain":            {claim: claim{b[2], signed(stranger.Genesis.Network(), network.FinalityKey), b, nil}, want: client.ErrUnverified},
		"its rival's certificate":         {claim: claim{rival[2], certificateOf(b[2]), b, nil}, want: client.ErrUnverified},
		"one above its rival":             {claim: claim{rival[2], certificateOf(b[9]), b, nil}, want: client.ErrUnverified},
		"a false link to the certificate": {claim: claim{rival[2], certificateOf(b[3]), nil, rival[3]}, want: client.ErrUnverified},
		"no link to the certificate":      {claim: claim{rival[2], certificateOf(b[3]), nil, nil}, want: api.ErrUnknown},
		"a certificate that is far above": {claim: claim{b[2], certificateOf(b[80]), b, nil}, want: api.ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := claiming(t, c.claim)
			v.Checkpoint = c.checkpoint
			_, getErr := v.Get(t.Context(), api.Finalized, []byte("k"))
			_, headerErr := v.Header(t.Context(), api.Finalized)
			_, blockErr := v.Block(t.Context(), api.Finalized)
			if !errors.Is(getErr, c.want) || !errors.Is(headerErr, c.want) || !errors.Is(blockErr, c.want) {
				t.Errorf("got %v, %v and %v; want %v", getErr, headerErr, blockErr, c.want)
			}
		})
	}
}

func TestAVerifierWaitsForANodeThatIsBehindItsCertificate(t *testing.T) {
	b := emptyBlocks(t, 80, 1)
	top := certificateOf(b[80])
	at := func(height int) claim { return claim{b[height], top, b[:height+1], nil} }
	v := claiming(t, at(1), at(70), at(75), at(80))
	if proved, err := v.Get(t.Context(), api.Finalized, []byte("k")); err != nil || proved.Header.Height != 75 {
		t.Errorf("got %+v, %v", proved, err)
	}
}
