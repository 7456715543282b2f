// Command ethereum runs an Ethereum rollup on Tessel, on this machine. go-ethereum
// executes transactions at the signers, and nodes that execute nothing answer Ethereum's
// state queries. README.md walks through it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/big"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/log"
	"github.com/ethereum/go-ethereum/params"
)

// gasLimit keeps a block and its diff within Tessel's 1 MiB. A byte of calldata costs
// at least 10 gas (EIP-7623), and a byte of the diff about 50 or more.
const gasLimit = 8_000_000

// The faucet holds the first ether. Its key is the number 1, so it guards nothing.
var (
	faucetKey = crypto.ToECDSAUnsafe(common.BigToHash(common.Big1).Bytes())
	faucet    = crypto.PubkeyToAddress(faucetKey.PublicKey)
)

type options struct {
	nodes, port int
	interval    time.Duration
}

func main() {
	var o options
	flag.IntVar(&o.nodes, "nodes", 3, "how many nodes to start besides the signers'")
	flag.IntVar(&o.port, "port", 8545, "the sequencer's Ethereum JSON-RPC port; the nodes' gateways take those after it")
	flag.DurationVar(&o.interval, "interval", 2*time.Second, "the time between blocks")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()

	err := run(ctx, o, os.Stdout)
	if errors.Is(err, syscall.EADDRINUSE) {
		err = fmt.Errorf("%w; choose other ports with -port", err)
	}
	if err != nil && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, "ethereum:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options, out io.Writer) (err error) {
	if o.interval <= 0 {
		return errors.New("-interval must be above zero")
	}
	dir, err := os.MkdirTemp("", "tessel-ethereum")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	n, err := startNetwork(ctx, dir, developmentGenesis(), max(o.nodes, 1), o.port, o.interval)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.close()) }()

	// Until now go-ethereum would only have warned that it is new and has no peers.
	log.SetDefault(log.NewLogger(log.NewTerminalHandlerWithLevel(os.Stderr, log.LevelWarn, false)))
	if err := n.describe(out, o.interval); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// developmentGenesis stops at the Osaka fork, for whose prices gasLimit was chosen.
func developmentGenesis() *core.Genesis {
	genesis := core.DeveloperGenesisBlock(gasLimit, nil)
	genesis.Config.AmsterdamTime = nil
	genesis.Config.BogotaTime = nil
	genesis.Alloc[faucet] = types.Account{Balance: new(big.Int).Mul(big.NewInt(1_000_000), big.NewInt(params.Ether))}
	return genesis
}

// describe says what is where, and writes the genesis files with which other nodes and geths can join.
func (n *network) describe(out io.Writer, interval time.Duration) error {
	genesisFile, ethereumFile := filepath.Join(n.dir, "genesis.json"), filepath.Join(n.dir, "ethereum.json")
	if err := errors.Join(writeJSON(genesisFile, n.genesis), writeJSON(ethereumFile, n.ethereum)); err != nil {
		return err
	}
	sequencer := n.front
	fmt.Fprintf(out, "An Ethereum chain with id %d, and a block every %s. Ctrl-C stops it, and nothing is kept.\n\n", n.genesis.ChainID, interval)
	fmt.Fprintf(out, "  sequencer   %s  go-ethereum, at whichever of three signers leads\n", sequencer)
	for i, url := range n.gateways {
		fmt.Fprintf(out, "  node %-5d  %s  executes nothing; its status page is at %s\n", i, url, n.nodes[i].RPCURL())
	}
	const curl = `  curl -s %s -H content-type:application/json -d '{"jsonrpc":"2.0","id":1,"method":"%s","params":[%s]}'` + "\n"
	const payee = `"0x000000000000000000000000000000000000bEEF"`
	fmt.Fprintln(out, "\nSend 42 wei, and two seconds later ask a node for the balance:")
	fmt.Fprintf(out, curl, sequencer, "eth_sendTransaction", fmt.Sprintf(`{"from":"%s","to":%s,"value":"0x2a"}`, faucet, payee))
	fmt.Fprintf(out, curl, n.gateways[0], "eth_getBalance", payee+`,"latest"`)
	fmt.Fprintln(out, "\nAn ordinary node can join, from the top of the repository:")
	fmt.Fprintf(out, "  go run ./cmd/tessel node --genesis %s --datadir %s \\\n    --listen /ip4/127.0.0.1/udp/0/quic-v1 --allow-net 127.0.0.0/8 --bootstrap %s \\\n    --forward %s\n",
		genesisFile, filepath.Join(n.dir, "yours"), n.bootstrap[0], strings.Join(n.inboxes, ","))
	_, err := fmt.Fprintf(out, "\nYour own geth can follow that node, as docs/execution-clients.md says. Its genesis is %s\n", ethereumFile)
	return err
}

func writeJSON(name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(name, text, 0o644)
}
