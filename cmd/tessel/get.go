package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/cli"
)

type getCommand struct {
	target
	Genesis    string         `type:"path" placeholder:"FILE" help:"The chain's genesis file, whose key the answer is checked against. Required."`
	Block      string         `default:"latest" help:"A height, a hash, latest or finalized."`
	MaxAge     *time.Duration `placeholder:"DURATION" help:"Refuse an answer from a block that was signed longer ago; 0 accepts any (default 1m for latest, 24h for finalized, and 0 for a height or a hash)."`
	Checkpoint checkpoint     `placeholder:"HEIGHT:HASH" help:"A block that you know to be final, for --block finalized on a node that has no certificate yet."`
	Keys       []string       `arg:"" name:"key" sep:"none" help:"As 0x hex, or as text."`
}

func (*getCommand) Help() string {
	return "The node need not be trusted: each value, or its absence, is proved against a header that the sequencer signed, " +
		"and a finalized block against a certificate of the finality key. " +
		"No proof can show that a block is the newest, or that one which is not final has not been replaced, so --max-age bounds how old a block the node can pass off."
}

func (c *getCommand) Run(ctx context.Context, from *cli.Sources, out io.Writer) error {
	genesis, err := readGenesis(c.Genesis)
	if err != nil {
		return err
	}
	if c.MaxAge != nil && *c.MaxAge < 0 {
		return errors.New("--max-age cannot be negative")
	}
	at, err := api.ParseBlockID(c.Block)
	if err != nil {
		return fmt.Errorf("--block: %w", err)
	}
	verifier := client.Verifier{Genesis: genesis}
	if c.MaxAge != nil {
		verifier.MaxAge = cmp.Or(*c.MaxAge, client.AnyAge)
	}
	if c.Checkpoint.block != nil {
		verifier.Checkpoint = *c.Checkpoint.block
	}
	keys := make([][]byte, len(c.Keys))
	for i, text := range c.Keys {
		// The parser of flags has already replaced any byte that is not UTF-8.
		if strings.ContainsRune(text, utf8.RuneError) {
			return fmt.Errorf("key %q is not plain UTF-8 text; give it as 0x hex", text)
		}
		keys[i] = []byte(text)
		if strings.HasPrefix(text, "0x") {
			if err := (*chain.Bytes)(&keys[i]).UnmarshalText([]byte(text)); err != nil {
				return fmt.Errorf("key %s: %w", text, err)
			}
		}
	}
	node := c.find(ctx, from)
	var proved client.Proved
	if err := node.do(ctx, func(ctx context.Context) error {
		verifier.Client = node.Client
		proved, err = verifier.Get(ctx, at, keys...)
		if errors.Is(err, api.ErrTooOld) {
			return fmt.Errorf("%w; the node is behind or is lying, or the chain has stopped. --max-age 0 accepts any block", err)
		}
		return err
	}); err != nil {
		return fmt.Errorf("nothing is proved: %w", err)
	}
	return c.print(out, proved, at.Finalized)
}

func (c *getCommand) print(out io.Writer, proved client.Proved, final bool) error {
	if c.JSON {
		values := make([]*chain.Bytes, len(proved.Values))
		for i, value := range proved.Values {
			values[i] = api.OrNull(value)
		}
		return printJSON(out, struct {
			Header api.Header     `json:"header"`
			Values []*chain.Bytes `json:"values"`
		}{api.HeaderOf(proved.Header), values})
	}
	for i, value := range proved.Values {
		switch {
		case value == nil:
			fmt.Fprintf(out, "%s is absent\n", c.Keys[i])
		case utf8.Valid(value) && !strings.ContainsFunc(string(value), func(r rune) bool { return !unicode.IsPrint(r) }):
			fmt.Fprintf(out, "%s = %#x (%q)\n", c.Keys[i], value, value)
		default:
			fmt.Fprintf(out, "%s = %#x\n", c.Keys[i], value)
		}
	}
	shown := "the sequencer signed"
	if final {
		shown += " and which is final"
	}
	_, err := fmt.Fprintf(out, "Proved against block %s, which %s.\n", proved.Header.Ref(), shown)
	return err
}
