package chain_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

func TestAMovedChainBeginsAtItsFirstBlock(t *testing.T) {
	keys := refchain.NewNetwork(1)
	parse := func(block0 string, fromHeight int) (*chain.Genesis, error) {
		return chain.ParseGenesis(fmt.Appendf(nil, `{"chainId": 7, "block0": {"time": 1%s}, "sequencers": [{"fromHeight": %d, "publicKey": "%#x"}], "finalityKey": "%#x"}`,
			block0, fromHeight, keys.SequencerKey.Public(), keys.FinalityKey.Public()))
	}
	root := `, "stateRoot": "0x` + strings.Repeat("ab", 32) + `"`
	g, err := parse(`, "height": 100`+root, 101)
	if err != nil {
		t.Fatal(err)
	}
	first := g.Block().Header
	fields := first.Child()
	if err := g.VerifyHeader(fields.Sign(keys.SequencerKey)); err != nil || fields.Height != 101 || first.Ref() != g.First() || g.VerifyHeader(first) != nil {
		t.Fatalf("block %s, and its child %+v: %v", first.Ref(), fields, err)
	}
	fields.Height = 100
	for name, err := range map[string]error{
		"a signed rival":         g.VerifyHeader(fields.Sign(keys.SequencerKey)),
		"the first block signed": g.VerifyHeader(first.Sign(keys.SequencerKey)),
		"the placeholder":        g.VerifyHeader(g.Origin().Header),
		"an earlier certificate": g.VerifyCertificate(chain.SignCertificate(g.Network(), chain.Ref{Height: 99}, keys.FinalityKey)),
	} {
		if !errors.Is(err, chain.ErrMismatch) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for _, other := range []string{`, "height": 101` + root, `, "height": 100`} {
		if o, err := parse(other, 1); err != nil || o.Network() == g.Network() || o.Origin().Header.Hash() == g.Origin().Header.Hash() {
			t.Errorf("with%s it is the same network: %v", other, err)
		}
	}
	for bad, fromHeight := range map[string]int{root: 1, `, "height": 100`: 102, `, "height": 9007199254740992`: 1} {
		if _, err := parse(bad, fromHeight); err == nil {
			t.Errorf("%s passes", bad)
		}
	}
}
