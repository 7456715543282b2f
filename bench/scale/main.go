// Command scale makes large states and fast chains, and times real nodes that catch up with them. README.md says how to run it.
package main

import "github.com/alecthomas/kong"

func main() {
	var cli struct {
		Make  makeCommand  `cmd:"" help:"Make a chain that begins with a large state, and the data directory of a node at its genesis."`
		Roots rootsCommand `cmd:"" help:"Work out the roots of its blocks, so that a signer needs no state."`
		Clone cloneCommand `cmd:"" help:"Copy that data directory, and save blocks in the copy."`
		Sign  signCommand  `cmd:"" help:"Sign the blocks that follow a node's best header, and submit them to it."`
		Open  openCommand  `cmd:"" help:"Time the opening of the state alone, from a cold disk."`
		Join  joinCommand  `cmd:"" help:"Time a new node that joins it, and that then is away for a while."`
	}
	ctx := kong.Parse(&cli)
	ctx.FatalIfErrorf(ctx.Run())
}
