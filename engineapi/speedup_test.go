package engineapi

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The fake has receipts for all or for none. A fix that keeps the first version needs it to have that one's.
func TestAReorgLeavesNoGapWhereASpeedUpCameTooLate(t *testing.T) {
	testmark.KnownBug(t, "B1216")
	r := newForgetfulRollup(t)
	r.sendFirst(2)
	faster, _ := types.MustSignNewTx(senderKey, types.HomesteadSigner{}, &types.LegacyTx{GasPrice: big.NewInt(9)}).MarshalBinary()
	r.locked(func() { delete(r.pool, 0) })
	check(t, r.wallet.Call(nil, sendMethod, hexutil.Bytes(faster)))
	r.after("a block with the first version", func() { r.head, r.nonce, r.noReceipts = 2, 1, true }, 1)
	r.after("a deep reorg", func() { r.branch, r.nonce = 1, 0 }, 2)
}
