package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

type keygenCommand struct {
	File string `arg:"" help:"Where to write the secret key."`
	// Show is for reading a key again, and off because the command is for making one. No gain was
	// measured, and it has no journal entry.
	Show bool `help:"Make nothing, and print the public key of a file that exists."`
}

func (*keygenCommand) Help() string {
	return "It prints the public key. A network needs the sequencer's key and one for finality, and should have rules keys. Nodes make their own identities."
}

func (c *keygenCommand) Run(out io.Writer) error {
	obtain := seal.GenerateKey
	if c.Show {
		obtain = seal.ReadKey
	}
	key, err := obtain(c.File)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, and was left alone; --show prints its public key", c.File)
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "%#x\n", key.Public())
	return err
}

type genesisCommand struct {
	ChainID   uint64   `required:"" name:"chain-id" placeholder:"N" help:"A number, from 1 up, that names the chain."`
	Sequencer []string `required:"" placeholder:"[HEIGHT:]KEY" help:"The key that signs blocks. Repeat it with heights to plan rotations."`
	Finality  string   `required:"" placeholder:"KEY" help:"The key that signs finality."`
	Height    uint64   `placeholder:"N" help:"For a chain that moves here: the height of its last block, which becomes the first one here."`
	State     string   `placeholder:"FILE" help:"Its state after that block, from 'tessel snapshot build' or 'save'."`

	RulesKey       []string `placeholder:"KEY" help:"A cold key that may help to change the other two while nodes run. Repeat it for each."`
	RulesThreshold uint64   `placeholder:"N" help:"How many of those must sign (default a majority)."`

	MaxFinalAge time.Duration `default:"24h" placeholder:"DURATION" help:"A node's answers are stale while the highest final block that it knows is older than this (default 24h). 0 sets no limit."`
}

func (*genesisCommand) Help() string {
	return "It prints the file. A KEY is a public key in 0x hex, or a file from `tessel keygen`. The secret keys need never be on this machine."
}

func (c *genesisCommand) Run(ctx context.Context, out io.Writer) (err error) {
	genesis := chain.Genesis{ChainID: c.ChainID, Block0: chain.Block0{TimeMs: uint64(time.Now().UnixMilli()), Height: c.Height}}
	genesis.MaxFinalAge = chain.Duration(c.MaxFinalAge)
	if (c.Height == 0) != (c.State == "") {
		return cli.BadSettings(errors.New("--state and --height go together, and the height must be 1 or more, since 0 stands for the empty state"))
	}
	if c.State != "" {
		if genesis.Block0.StateRoot, err = rootOf(ctx, c.State, c.Height); err != nil {
			return err
		}
	}
	genesis.FinalityKey, err = publicKey(c.Finality)
	if err != nil {
		return fmt.Errorf("--finality: %w", err)
	}
	for _, text := range c.Sequencer {
		sequencer, err := parseSequencer(text, c.Height+1)
		if err != nil {
			return fmt.Errorf("--sequencer: %w", err)
		}
		genesis.Sequencers = append(genesis.Sequencers, sequencer)
	}
	if len(c.RulesKey) > 0 || c.RulesThreshold > 0 {
		genesis.Rules = &chain.Rules{Threshold: cmp.Or(c.RulesThreshold, uint64(len(c.RulesKey)/2+1))}
	}
	for _, text := range c.RulesKey {
		key, err := publicKey(text)
		if err != nil {
			return fmt.Errorf("--rules-key: %w", err)
		}
		genesis.Rules.Keys = append(genesis.Rules.Keys, key)
	}
	if err := cmp.Or(genesis.Validate(), genesis.CheckNewKeys(nil)); err != nil {
		return err
	}
	return printJSON(out, &genesis)
}

// parseSequencer reads [HEIGHT:]KEY.
func parseSequencer(text string, defaultHeight uint64) (s chain.Sequencer, err error) {
	s.FromHeight = defaultHeight
	height, key, _ := strings.Cut(text, ":")
	if from, err := strconv.ParseUint(height, 10, 64); err == nil && key != "" {
		s.FromHeight, text = from, key
	}
	s.PublicKey, err = publicKey(text)
	return s, err
}

// rootOf returns the root of a state file whose first chunk bears it out. A file that names its block must be of the height.
func rootOf(ctx context.Context, path string, height uint64) (chain.Hash, error) {
	file, err := statefile.Open(ctx, path, nil)
	if err != nil {
		return chain.Hash{}, err
	}
	defer file.Close()
	if h := file.Header; h != nil && h.Height != height {
		return chain.Hash{}, cli.BadSettings(fmt.Errorf("%s holds the state after block %d, and --height is %d; "+
			"save the state again from a node that has finalized the block that you mean, or correct --height", file.Name, h.Height, height))
	}
	chunk, err := file.ChunkAt(proof.Prefix{})
	if err == nil && chunk.Verify(file.Root) != nil {
		err = file.Damaged(chunk.Prefix)
	}
	return file.Root, err
}

func publicKey(text string) (key chain.Bytes, err error) {
	if strings.HasPrefix(text, "0x") {
		err = key.UnmarshalText([]byte(text))
		return key, err
	}
	secret, err := seal.ReadKey(text)
	if err != nil {
		return nil, err
	}
	return publicOf(secret), nil
}

func publicOf(key ed25519.PrivateKey) chain.Bytes {
	return chain.Bytes(key.Public().(ed25519.PublicKey))
}
