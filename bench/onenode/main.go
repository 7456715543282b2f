// Command onenode measures one real node at the tip of full blocks, on 3 GB of
// state and among as many neighbours as it would have. README.md says how to run it.
package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/alecthomas/kong"
)

func main() {
	var cli struct {
		Prepare     prepareCommand     `cmd:"" help:"Make the data directory of a node that has long been at the tip."`
		Run         runCommand         `cmd:"" help:"Watch a node on a copy of that directory, first left alone and then under queries."`
		Callers     callersCommand     `cmd:"" help:"Watch such a node from outside, under each hostile load on its RPC port."`
		Subscribers subscribersCommand `cmd:"" help:"Time how soon such a node tells its subscribers of each block."`
		Subscribe   subscribeCommand   `cmd:"" hidden:""`
		Abuse       abuseCommand       `cmd:"" hidden:""`
		Parts       partsCommand       `cmd:"" help:"Time the state alone on blocks that it has applied speculatively in part."`
		Coding      codingCommand      `cmd:"" help:"Time handing a full block to a node, encoding it and decoding it."`
		Scaled      scaledCommand      `cmd:"" help:"Be a node with default settings, whose state stands for a larger one. Give it to run in the place of tessel."`
		Ask         askCommand         `cmd:"" hidden:""`
	}
	ctx := kong.Parse(&cli)
	ctx.FatalIfErrorf(ctx.Run())
}

// quantiles words the median, the p99 and the worst of some times.
func quantiles(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	slices.Sort(times)
	at := func(q float64) float64 { return times[int(q*float64(len(times)-1)+0.5)].Seconds() * 1000 }
	return fmt.Sprintf("%.1f/%.1f/%.1f", at(0.5), at(0.99), at(1))
}
