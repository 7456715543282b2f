package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/dev/devnet"
)

// gasLimit is what geth's --miner.gaslimit moves a chain to by default.
const gasLimit = 60_000_000

// faucet's key is the number 1, so it guards nothing.
var faucet = common.HexToAddress("0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf")

type genesisCommand struct {
	ChainID uint64           `required:"" name:"chain-id" placeholder:"N" help:"The number that wallets know the chain by."`
	Fund    []common.Address `required:"" placeholder:"ADDRESS" help:"An account that begins with a billion ether. Repeat the flag, or use commas."`
}

func (c *genesisCommand) Run(out io.Writer) error {
	if c.ChainID == 0 {
		return cli.BadSettings(errors.New("--chain-id must be 1 or more"))
	}
	_, err := out.Write(c.text())
	return err
}

// text has every fork up to Osaka. A rollup has no beacon chain, so the contracts that would make requests of one take no money and make none.
func (c *genesisCommand) text() []byte {
	config := *params.AllDevChainProtocolChanges
	config.ChainID, config.AmsterdamTime, config.BogotaTime = new(big.Int).SetUint64(c.ChainID), nil, nil
	contract := func(code []byte) types.Account { return types.Account{Nonce: 1, Code: code, Balance: new(big.Int)} }
	inert := hexutil.MustDecode("0x34600557005b5f5ffd") // if it is sent any value, revert; otherwise stop
	alloc := types.GenesisAlloc{
		params.BeaconRootsAddress:          contract(params.BeaconRootsCode),
		params.HistoryStorageAddress:       contract(params.HistoryStorageCode),
		params.DeterministicFactoryAddress: contract(params.DeterministicFactoryCode),
		params.WithdrawalQueueAddress:      contract(inert),
		params.ConsolidationQueueAddress:   contract(inert),
	}
	for _, account := range c.Fund {
		alloc[account] = types.Account{Balance: new(big.Int).Mul(big.NewInt(1e9), big.NewInt(params.Ether))}
	}
	text, _ := json.MarshalIndent(map[string]any{"config": &config, "alloc": alloc, "gasLimit": hexutil.Uint64(gasLimit), "difficulty": "0x0",
		"timestamp": hexutil.Uint64(time.Now().Unix())}, "", "  ") // which cannot fail for these types
	return append(text, '\n')
}

type devnetCommand struct {
	Signers int    `default:"3" help:"1, 3 or 5. Each has a node and a geth of its own."`
	Dir     string `default:"evmnet" help:"Where to keep the chain. One that is there already carries on."`
	// Fresh is for starting over, and off because it deletes data. No gain was measured, and it has no journal entry.
	Fresh       bool   `help:"Discard the chain that is in the directory."`
	Port        int    `default:"8545" help:"Where wallets are answered. The 60 ports after it are used too."`
	FinalityLag uint64 `default:"100" help:"How many blocks finality trails the tip by."`
}

func (*devnetCommand) Help() string {
	return "It needs tessel, tessel-engine and geth on the PATH. Nothing leaves this machine. Ctrl-C stops everything; " +
		"a process that you kill stays down, and DIR/devnet.json has the command that starts it again."
}

// Validate is called by the parser.
func (c *devnetCommand) Validate() error {
	switch {
	case c.Signers != 1 && c.Signers != 3 && c.Signers != 5:
		return errors.New("--signers must be 1, 3 or 5")
	case c.Port < 1 || c.Port > math.MaxUint16-devnet.EVMPorts:
		return fmt.Errorf("--port must be from 1 to %d", math.MaxUint16-devnet.EVMPorts)
	case c.FinalityLag == 0:
		return errors.New("--finality-lag must be 1 or more")
	}
	return nil
}

func (c *devnetCommand) Run(ctx context.Context, out io.Writer) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	ctx, stop := devnet.UntilHangup(ctx)
	defer stop()
	ethereum := genesisCommand{ChainID: devnet.EVMChainID, Fund: []common.Address{faucet}}
	return devnet.RunEVM(ctx, devnet.Config{Signers: c.Signers, Dir: c.Dir, Fresh: c.Fresh, FinalityLag: c.FinalityLag, Program: program, Out: out}, c.Port, ethereum.text())
}
