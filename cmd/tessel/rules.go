package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/group"
)

type rulesCommand struct {
	New    rulesNew    `cmd:"" help:"Print the next record, unsigned."`
	Sign   rulesSign   `cmd:"" help:"Add a signature to a record's file. It needs no network."`
	Submit rulesSubmit `cmd:"" help:"Publish a signed record."`
	Show   rulesShow   `cmd:"" help:"Describe a record's file, or the record that a node has."`
}

func (*rulesCommand) Help() string {
	return "A rules record changes the sequencer's key or the finality key while nodes run. docs/keys.md has the steps."
}

type rulesNew struct {
	target
	Genesis     string   `type:"path" placeholder:"FILE" help:"The chain's genesis file. Required."`
	After       string   `placeholder:"FILE|URL|none" help:"The record in force, or none. The default is to ask a node."`
	Sequencer   []string `placeholder:"HEIGHT:KEY" help:"The key that signs from a height. It replaces every entry from there up."`
	Finality    string   `placeholder:"KEY" help:"A new finality key. The record then needs a certificate of it; see 'tessel rules sign'."`
	FinalHeight uint64   `placeholder:"N" help:"A height that is final. It retires the keys of the heights up to there."`
	Number      uint64   `placeholder:"N" help:"The default is one above the record in force. Give a higher one if that number has been signed before."`
}

func (c *rulesNew) Run(ctx context.Context, from *cli.Sources, out io.Writer) error {
	genesis, err := readGenesis(c.Genesis)
	if err != nil {
		return err
	} else if genesis.Rules == nil {
		return cli.BadSettings(fmt.Errorf("%s lists no rules keys; docs/keys.md says how to add them", c.Genesis))
	}
	if c.After != "none" {
		last, err := c.record(ctx, from, c.After)
		if err == nil {
			genesis, err = under(genesis, last)
		}
		if err != nil {
			return err
		}
	}
	r := genesis.NextRecord()
	if r.Number = cmp.Or(c.Number, r.Number); r.Number <= genesis.Record().ID().Number {
		return cli.BadSettings(fmt.Errorf("--number must be above %d, that of the record in force", genesis.Record().Number))
	}
	r.FinalHeight = cmp.Or(c.FinalHeight, r.FinalHeight)
	for _, text := range c.Sequencer {
		s, err := parseSequencer(text, 0)
		if first := r.Sequencers[0].FromHeight; err == nil && s.FromHeight <= first {
			err = fmt.Errorf("give HEIGHT:KEY, with a height above %d, where the founding key begins", first)
		}
		if err != nil {
			return cli.BadSettings(fmt.Errorf("--sequencer: %w", err))
		}
		r.Sequencers = append(slices.DeleteFunc(r.Sequencers, func(old chain.Sequencer) bool { return old.FromHeight >= s.FromHeight }), s)
	}
	if c.Finality != "" {
		if r.FinalityKey, err = publicKey(c.Finality); err != nil {
			return fmt.Errorf("--finality: %w", err)
		} else if !bytes.Equal(r.FinalityKey, genesis.CurrentFinalityKey()) {
			r.Certificate = nil
		}
	}
	listed := chain.Genesis{Sequencers: r.Sequencers, FinalityKey: r.FinalityKey}
	if err := cmp.Or(r.Validate(), listed.CheckNewKeys(genesis)); err != nil {
		return cli.BadSettings(err)
	}
	return printJSON(out, r)
}

// record reads the one at a location or, if that is empty, asks the node, which may have none.
func (t *target) record(ctx context.Context, from *cli.Sources, location string) (r *chain.Record, err error) {
	if location != "" {
		return readRecord(ctx, location)
	}
	node := t.find(ctx, from)
	err = node.do(ctx, func(ctx context.Context) error {
		r, err = node.Rules(ctx)
		return err
	})
	if err == nil && r != nil {
		err = r.Validate()
	}
	return r, err
}

type rulesSign struct {
	File    string     `arg:"" type:"path" help:"The record's file, which is rewritten."`
	Key     string     `required:"" type:"path" placeholder:"FILE" help:"A rules key, from 'tessel keygen'. With --certify, the record's finality key."`
	Certify checkpoint `placeholder:"HEIGHT:HASH" help:"Attach a certificate for this block, which the signers must have settled. The other signatures stay good."`
}

func (*rulesSign) Help() string {
	return "Read the file first, with `tessel rules show`. Once enough keys have signed, anybody who has the file can publish it."
}

func (c *rulesSign) Run(ctx context.Context, out io.Writer) error {
	r, err := readRecord(ctx, c.File)
	if err != nil {
		return err
	}
	key, err := seal.ReadKey(c.Key)
	if err != nil {
		return err
	}
	switch isFinalityKey := bytes.Equal(r.FinalityKey, publicOf(key)); {
	case c.Certify.block == nil:
		r, err = r.Signed(key)
	case isFinalityKey:
		r = r.Certified(chain.SignCertificate(r.Network(), *c.Certify.block, key))
	default:
		err = cli.BadSettings(fmt.Errorf("--certify needs the record's finality key, and %s is another", c.Key))
	}
	if err == nil {
		err = durable.Replace(vfs.Default, c.File+".new", c.File, func(f vfs.File) error { return errors.Join(printJSON(f, r), f.Sync()) })
	}
	return announce(out, err, describeRecord(r))
}

type rulesSubmit struct {
	target
	File string `arg:"" help:"The record's file."`
	Dir  string `type:"path" placeholder:"DIR" help:"Give it to the signers, through the group directory of a member on this machine or a lone signer's journal. The default is to give it to a node."`
	// Force is for a revocation or a wrong certificate, and off because a mistake would then void blocks. See journal/rules-record.md.
	Force bool `help:"Also void blocks that have been confirmed, replace a higher certificate, or lower the final height. At a node it skips every check but the signatures."`
}

func (c *rulesSubmit) Run(ctx context.Context, from *cli.Sources, out io.Writer) error {
	r, err := readRecord(ctx, c.File)
	if err != nil {
		return err
	}
	done := fmt.Sprintf("Record %s is saved and published.", r.ID())
	if c.Dir != "" {
		return announce(out, group.At(c.Dir).SubmitRules(ctx, r, c.Force), done)
	}
	node := c.find(ctx, from)
	if err = node.SubmitRules(ctx, r, c.Force); errors.Is(err, api.ErrNoMethod) {
		err = fmt.Errorf("%s takes no rules record; give --dir, or name the admin socket or the --submit port of a node that is up to date", node.where)
	}
	return announce(out, err, done)
}

type rulesShow struct {
	target
	File    string `arg:"" optional:"" help:"The record's file or URL. The default is to ask a node."`
	Genesis string `type:"path" placeholder:"FILE" help:"Also check the record against this genesis file."`
	// AsGenesis is another form of output. No gain was measured, and it has no journal entry.
	AsGenesis bool `help:"Print that genesis file with the record in it, for publishing."`
}

func (c *rulesShow) Run(ctx context.Context, from *cli.Sources, out io.Writer) error {
	r, err := c.record(ctx, from, c.File)
	if err != nil {
		return err
	}
	var genesis *chain.Genesis
	var verdict error
	if c.Genesis != "" || c.AsGenesis {
		if genesis, err = readGenesis(c.Genesis); err != nil {
			return err
		}
		if r != nil && r.ID() != genesis.Record().ID() {
			genesis, verdict = genesis.With(r)
		} else if r != nil && uint64(genesis.Rules.SignedBy(r)) < genesis.Rules.Threshold {
			genesis, verdict = nil, errors.New("the genesis file has this record, but too few of its rules keys have signed this copy")
		}
	}
	switch {
	case c.AsGenesis && verdict == nil:
		err = printJSON(out, genesis)
	case c.AsGenesis:
	case c.JSON:
		err = printJSON(out, r)
	case r == nil:
		err = announce(out, nil, "The node has no rules record.")
	case genesis != nil:
		err = announce(out, nil, describeRecord(r)+"\nEnough of the genesis file's rules keys have signed it.")
	default:
		err = announce(out, nil, describeRecord(r))
	}
	return cmp.Or(verdict, err)
}

func describeRecord(r *chain.Record) string {
	lines := []string{fmt.Sprintf("record %d of chain %d, whose first block is %s", r.Number, r.ChainID, r.GenesisHash), fmt.Sprint("hash          ", r.ID().Hash)}
	for _, s := range r.Sequencers {
		lines = append(lines, fmt.Sprintf("sequencer     %#x from height %d", []byte(s.PublicKey), s.FromHeight))
	}
	lines = append(lines, fmt.Sprintf("finality key  %#x", []byte(r.FinalityKey)), fmt.Sprint("final height  ", r.FinalHeight))
	if c := r.FinalityCertificate(); c != nil {
		lines = append(lines, fmt.Sprintf("certificate   for %d:%s", c.Block.Height, c.Block.Hash))
	}
	for _, s := range r.Signatures {
		verb := "signed by     "
		if (&chain.Rules{Keys: []chain.Bytes{s.PublicKey}}).SignedBy(r) == 0 {
			verb = "NOT signed by "
		}
		lines = append(lines, fmt.Sprintf("%s%#x", verb, []byte(s.PublicKey)))
	}
	return strings.Join(lines, "\n")
}
