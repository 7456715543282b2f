package engineapi

import (
	"bytes"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

func TestAReorgLeavesNoGapWhereASpeedUpCameTooLate(t *testing.T) {
	for _, c := range []struct{ versions, repeats, executed int }{{2, 1, 0}, {3, 1, 1}, {2, 2 * maxReplaced, 0}, {3 * maxReplaced, 1, 3*maxReplaced - 2}} {
		r := newForgetfulRollup(t)
		r.sendFirst(2)
		versions := []hexutil.Bytes{transfer(0)}
		for price := 1; price < c.versions; price++ {
			faster, _ := types.MustSignNewTx(senderKey, types.HomesteadSigner{}, &types.LegacyTx{GasPrice: big.NewInt(int64(price))}).MarshalBinary()
			versions = append(versions, faster)
			for range c.repeats {
				r.locked(func() { delete(r.pool, 0) })
				check(t, r.wallet.Call(nil, sendMethod, hexutil.Bytes(faster)))
			}
		}
		executed := versions[c.executed]
		r.after("a block with an earlier version", func() { r.head, r.nonce, r.noReceipts, r.executed = 2, 1, true, crypto.Keccak256Hash(executed) }, 1)
		r.after("a deep reorg", func() { r.branch, r.nonce = 1, 0 }, 2)
		if kept := r.ledger.at(slot{crypto.PubkeyToAddress(senderKey.PublicKey), 0}); kept == nil || !bytes.Equal(kept.raw, executed) {
			t.Errorf("%+v: the version whose receipt the wallet saw is not the one that is sent again", c)
		}
		last := crypto.Keccak256Hash(versions[len(versions)-1])
		r.after("a block with the last version", func() { r.nonce, r.executed = 1, last }, 1)
		r.after("another deep reorg", func() { r.branch, r.nonce = 2, 0 }, 2)
		r.after("a final block with both", func() { r.head, r.final, r.nonce = 3, 3, 2 }, 0)
		if r.ledger.bytes != 0 {
			t.Errorf("%+v: %d bytes are still kept", c, r.ledger.bytes)
		}
	}
}
