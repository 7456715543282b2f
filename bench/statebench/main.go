// Command statebench measures the state store alone, and go-ethereum's trie on the
// same writes. It is a module of its own so that the node never depends on
// go-ethereum. README.md says how to run it.
package main

import (
	"fmt"
	"os"
	"runtime/pprof"

	"github.com/alecthomas/kong"
)

func main() {
	var cli struct {
		Profile string `help:"Write a CPU profile to this file."`

		History historyCommand `cmd:"" help:"Write the diffs and roots of a reference history to a file."`
		Replay  replayCommand  `cmd:"" help:"Replay a history into a new state, checking every root."`
		Geth    gethCommand    `cmd:"" help:"Apply a history to go-ethereum's trie, with a root for every block."`
		Tip     tipCommand     `cmd:"" help:"Apply full blocks to a replayed state, then query and unwind it."`
		Export  exportCommand  `cmd:"" help:"Write a state's chunks to a file, as a server would send them."`
		Import  importCommand  `cmd:"" help:"Verify a file's chunks and build a new state of them."`
	}
	ctx := kong.Parse(&cli)
	if cli.Profile != "" {
		file, err := os.Create(cli.Profile)
		ctx.FatalIfErrorf(err)
		ctx.FatalIfErrorf(pprof.StartCPUProfile(file))
	}
	err := ctx.Run()
	pprof.StopCPUProfile()
	ctx.FatalIfErrorf(err)
}

// report prints one line of name=value pairs.
func report(what string, pairs ...any) {
	fmt.Print(what)
	for i := 0; i < len(pairs); i += 2 {
		if f, ok := pairs[i+1].(float64); ok {
			fmt.Printf(" %s=%.2f", pairs[i], f)
		} else {
			fmt.Printf(" %s=%v", pairs[i], pairs[i+1])
		}
	}
	fmt.Println()
}
