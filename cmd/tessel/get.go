package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
)

type getCommand struct {
	target
	Genesis string   `type:"path" placeholder:"FILE" help:"The chain's genesis file, whose key the answer is checked against. Required."`
	Block   string   `default:"latest" help:"A height, a hash, latest or finalized."`
	Keys    []string `arg:"" name:"key" sep:"none" help:"As 0x hex, or as text."`
}

func (*getCommand) Help() string {
	return "The node need not be trusted: each value, or its absence, is proved against a header that the sequencer signed."
}

func (c *getCommand) Run(ctx context.Context, from *sources, out io.Writer) error {
	genesis, err := readGenesis(c.Genesis)
	if err != nil {
		return err
	}
	at, err := api.ParseBlockID(c.Block)
	if err != nil {
		return fmt.Errorf("--block: %w", err)
	}
	keys := make([][]byte, len(c.Keys))
	for i, text := range c.Keys {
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
		proved, err = client.Verifier{Client: node.Client, Genesis: genesis}.Get(ctx, at, keys...)
		return err
	}); err != nil {
		return err
	}
	return c.print(out, proved)
}

func (c *getCommand) print(out io.Writer, proved client.Proved) error {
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
	_, err := fmt.Fprintf(out, "Proved against block %s, which the sequencer signed.\n", proved.Header.Ref())
	return err
}
