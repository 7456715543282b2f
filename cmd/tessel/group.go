package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/group"
)

type groupCommand struct {
	Dir string `required:"" type:"path" placeholder:"DIR" help:"The group directory of a member that runs on this machine. Any member will do. For a lone signer it is the journal's."`

	Status   groupStatus   `cmd:"" default:"withargs" help:"Show each member, and fail if the group has a problem. This is the default."`
	Init     groupInit     `cmd:"" help:"Start a new group, once all its members run."`
	Handover groupHandover `cmd:"" help:"Pass the lead to another member."`
	Add      groupAdd      `cmd:"" help:"Admit a member, or change the address of one."`
	Remove   groupRemove   `cmd:"" help:"Expel a member. To replace one, add the new one first."`
	Release  groupRelease  `cmd:"" help:"Stop waiting for a member that is gone for good."`
	Settle   groupSettle   `cmd:"" help:"Commit the signers to a block, before a certificate is signed for it."`
	Adopt    groupAdopt    `cmd:"" help:"Settle blocks that the signers have carried on from, and have no record of signing."`
	Overrule groupOverrule `cmd:"" help:"Go on without the block at which the signers have stopped."`
}

type groupStatus struct {
	// JSON is for scripts, and off because people read text. No gain was measured, and it has no journal entry.
	JSON bool `help:"Print JSON."`
}

func (s groupStatus) Run(ctx context.Context, c *groupCommand, out io.Writer) error {
	status, err := group.At(c.Dir).Status(ctx)
	if err != nil {
		return err
	}
	if s.JSON {
		err = printJSON(out, status)
	} else {
		printGroup(out, status)
	}
	if status.Problem != "" {
		return errors.New(status.Problem)
	}
	return err
}

func printGroup(out io.Writer, status group.Status) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ADDRESS\tSTATE\tHEIGHT\tTERM\tENTRY\tKEY")
	for _, m := range status.Members {
		if m.State == group.Silent {
			fmt.Fprintf(table, "%s\t%s\t-\t-\t-\t%s\n", m.Address, m.State, m.ID)
		} else {
			fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%s\n", m.Address, m.State, m.Height, m.Term, m.Index, m.ID)
		}
	}
	table.Flush()
	for _, m := range status.Members {
		if m.Reason != "" {
			fmt.Fprintf(out, "%s is %s: %s\n", m.Address, m.State, m.Reason)
		}
	}
	if status.Unadopted != "" {
		fmt.Fprintln(out, "Finality waits:", status.Unadopted)
	}
}

// announce prints what a command has done, unless it failed.
func announce(out io.Writer, err error, done string) error {
	if err == nil {
		_, err = fmt.Fprintln(out, done)
	}
	return err
}

type groupInit struct{}

func (groupInit) Run(ctx context.Context, c *groupCommand, out io.Writer) error {
	return announce(out, group.At(c.Dir).Init(ctx), "The group is founded, and will elect a leader.")
}

type groupHandover struct {
	Member string `arg:"" optional:"" help:"Its address or its key. The default is the next that has caught up."`
}

func (h groupHandover) Run(ctx context.Context, c *groupCommand, out io.Writer) error {
	return announce(out, group.At(c.Dir).Handover(ctx, h.Member), "The lead is handed over.")
}

type groupAdd struct {
	Member group.Member `arg:"" help:"KEY@HOST:PORT, with the public key that tessel keygen printed."`
}

func (a groupAdd) Run(ctx context.Context, c *groupCommand, out io.Writer) error {
	return announce(out, group.At(c.Dir).Add(ctx, a.Member), "Added. It gets its vote once it has caught up, and the status then shows it as following.")
}

type groupRemove struct {
	Member string `arg:"" help:"Its address or its key."`
}

func (r groupRemove) Run(ctx context.Context, c *groupCommand, out io.Writer) error {
	return announce(out, group.At(c.Dir).Remove(ctx, r.Member), "Removed. Stop it, and take the signing key off its machine.")
}

type groupRelease struct{}

func (groupRelease) Help() string {
	return "The members that answer then trust their own disks. A confirmed block is lost if none of those has it, " +
		"so first try to bring the missing member back. docs/signers.md has the steps."
}

func (groupRelease) Run(ctx context.Context, c *groupCommand, out io.Writer) error {
	return announce(out, group.At(c.Dir).Release(ctx), "Released. Empty the group directory of any missing member before it runs again.")
}

type groupSettle struct {
	Block checkpoint `arg:"" placeholder:"HEIGHT:HASH" help:"HEIGHT:HASH of a block on the signers' chain."`
}

func (s groupSettle) Run(ctx context.Context, c *groupCommand, out io.Writer) error {
	return announce(out, group.At(c.Dir).Settle(ctx, *s.Block.block), "Settled. Only a certificate can now take the chain off that block.")
}

type groupAdopt groupSettle

func (groupAdopt) Help() string {
	return "The signers cannot tell blocks that they have lost from those of a stolen key, so they wait for your word. " +
		"They give up any blocks of their own that are off the adopted chain. No rules record voids an adopted block, so read docs/signers.md first."
}

func (a groupAdopt) Run(ctx context.Context, c *groupCommand, out io.Writer) error {
	return announce(out, group.At(c.Dir).Adopt(ctx, *a.Block.block), "Adopted and settled, with its ancestors.")
}

type groupOverrule struct {
	Hash chain.Hash `arg:"" help:"The block's hash, as the status or the signer's error names it."`
}

func (groupOverrule) Help() string {
	return "An invalid block is given up, with its descendants. Another signer's header is outweighed by the next block. " +
		"Either may be a confirmed block, so read docs/signers.md first."
}

func (o groupOverrule) Run(ctx context.Context, c *groupCommand, out io.Writer) error {
	return announce(out, group.At(c.Dir).Overrule(ctx, o.Hash), "Overruled.")
}
