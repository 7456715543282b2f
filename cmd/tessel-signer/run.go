package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/engineapi"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/group"
)

type runCommand struct {
	service
	FirstBlock uint64 `placeholder:"NUMBER" help:"The first Ethereum block to sign, for a chain that has earlier ones. All signers must always give the same."`

	Member    []group.Member `group:"In a group" placeholder:"KEY@HOST:PORT" help:"Each of the three or five members, including this one. They use that port and the next. Repeat the flag, or use commas."`
	MemberKey string         `group:"In a group" type:"path" placeholder:"FILE" help:"This member's own key. Keep it outside --dir and --keys."`
	Listen    string         `group:"In a group" placeholder:"HOST:PORT" help:"Where to listen for the others, if not at this member's address."`
	Timeout   time.Duration  `group:"In a group" default:"300ms" help:"The silence after which a leader is replaced: the same for all, and over twice their round trip (default ${default})."`

	// Alone is off so that a member whose list has been left out does not sign beside its group. See journal/a-signer-to-deploy.md.
	Alone    bool       `group:"Alone" help:"Sign with no group. Never run a second signer beside it."`
	Overrule chain.Hash `group:"Alone" placeholder:"HASH" help:"The block at which the signer has stopped, and that it is to go on without."`
	// Off by default: see sequencer.Config.AllowIsolated.
	AllowIsolated bool `group:"Alone" help:"Sign though the node hears no peer. Give it only if no other signer can have run."`

	JWTSecret    string         `group:"Building blocks" type:"path" placeholder:"FILE" help:"The file with the secret of the client's Engine API."`
	Engine       cli.URL        `group:"Building blocks" default:"http://127.0.0.1:8551" placeholder:"URL" help:"The execution client's Engine API (default ${default})."`
	HTTP         cli.URL        `group:"Building blocks" default:"http://127.0.0.1:8545" placeholder:"URL" help:"Its JSON-RPC, with eth, txpool, debug and testing (default ${default})."`
	Inbox        string         `group:"Building blocks" default:"127.0.0.1:7345" placeholder:"HOST:PORT" help:"Where to take the transactions that nodes forward (default ${default})."`
	Interval     time.Duration  `group:"Building blocks" default:"1s" help:"The time between blocks, in whole seconds (default ${default})."`
	FeeRecipient common.Address `group:"Building blocks" placeholder:"ADDRESS" help:"Who gets the transactions' tips. Without it nobody does."`

	From cli.URL `group:"Signing another sequencer's blocks" placeholder:"URL" help:"The JSON-RPC, with eth and debug, of a client whose blocks are to be signed as they are."`
}

func (*runCommand) Help() string { return settingsHelp }

func (c *runCommand) Run(ctx context.Context, from *cli.Sources, stderr *cli.LogWriter) (err error) {
	log, err := c.Start(from, stderr)
	if err != nil {
		return err
	}
	cfg, err := c.config()
	if err != nil {
		return from.Blame(err, "")
	}
	cfg.Log = log
	signer, err := engineapi.OpenSigner(cfg)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, signer.Close()) }()
	serving, stop := context.WithCancel(context.WithoutCancel(ctx)) // until the lead has been passed on
	defer stop()
	if err := c.monitor(serving, signer.Ready, signer.Metrics()...); err != nil {
		return err
	}
	if cfg.Source == nil {
		if err := serve(serving, "--inbox", c.Inbox, signer.Inbox()); err != nil {
			return err
		}
	}
	log.Info("started", "dir", c.Dir, "node", cfg.Node)
	if err := signer.Run(ctx); err != nil {
		return fmt.Errorf("the signer has stopped: %w", err)
	}
	log.Info("stopped")
	return nil
}

func (c *runCommand) config() (cfg engineapi.SignerConfig, err error) {
	copies := c.From != cli.URL{}
	switch {
	case c.Alone == (len(c.Member) > 0):
		return cfg, errors.New("give either --member for each of a group's members, or --alone")
	case c.Alone == (c.MemberKey != ""):
		return cfg, errors.New("--member-key goes with --member: a member needs both, and a lone signer neither")
	case !c.Alone && len(c.Member) != 3 && len(c.Member) != 5:
		return cfg, fmt.Errorf("--member names %d, and a group has three or five", len(c.Member))
	case !c.Alone && c.Overrule != chain.Hash{}:
		return cfg, errors.New("--overrule is for a lone signer; a group takes `tessel group overrule`")
	case c.Timeout <= 0:
		return cfg, errors.New("--timeout must be above zero")
	case copies == (c.JWTSecret != ""):
		return cfg, errors.New("give either --jwt-secret, to have a client build the blocks, or --from, to sign those of another sequencer")
	case c.Interval < time.Second || c.Interval%time.Second != 0:
		return cfg, errors.New("--interval must be whole seconds, since Ethereum's timestamps are, and each block needs a later one")
	}
	cfg = engineapi.SignerConfig{Node: client.New(c.Node.String()), Dir: c.Dir, FirstBlock: c.FirstBlock, Interval: c.Interval, FeeRecipient: c.FeeRecipient,
		AllowIsolated: c.AllowIsolated, Overrule: c.Overrule}
	if cfg.Genesis, err = cli.ReadGenesis(c.Genesis); err != nil {
		return cfg, err
	}
	var named []chain.Bytes
	for _, listed := range cfg.Genesis.Sequencers {
		named = append(named, listed.PublicKey)
	}
	if cfg.Keys, err = c.keys(cfg.Genesis, named...); err != nil {
		return cfg, err
	}
	if !c.Alone {
		cfg.Group = &group.Config{Members: c.Member, Listen: c.Listen, Timeout: c.Timeout}
		if cfg.Group.Key, err = seal.ReadKey(c.MemberKey); err != nil {
			return cfg, fmt.Errorf("--member-key: %w", err)
		}
	}
	if copies {
		cfg.Source, err = engineapi.Dial(c.From.String())
		return cfg, err
	}
	secret, err := engineapi.ReadSecret(c.JWTSecret)
	if err != nil {
		return cfg, err
	} else if cfg.Engine, err = engineapi.NewEngine(c.Engine.String(), secret); err != nil {
		return cfg, err
	}
	cfg.Client, err = engineapi.Dial(c.HTTP.String())
	return cfg, err
}

type unwindCommand struct {
	Height uint64 `arg:"" help:"The height of the last block to keep. It is that block's Ethereum number, unless the signers have --first-block."`
	Dir    string `required:"" type:"path" placeholder:"DIR" help:"The --dir of a signer that runs on this machine. Any member will do."`
}

func (c *unwindCommand) Run(ctx context.Context, out io.Writer) error {
	err := engineapi.Unwind(ctx, c.Dir, c.Height)
	if err == nil {
		_, err = fmt.Fprintln(out, "Unwound. The removed transactions go into the next blocks.")
	}
	return err
}
