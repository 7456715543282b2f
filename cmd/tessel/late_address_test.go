package main

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/cli"
)

// deploy/tessel.service restarts a node after cli.ExitInUse, and never after cli.ExitSettings.
func TestANodeWhoseAddressIsNotUpYetAsksToBeStartedAgain(t *testing.T) {
	newShell(t).launchNetwork()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, flag := range []string{"--listen /ip4/192.0.2.1/udp/0/quic-v1", "--rpc 192.0.2.1:0", "--submit 192.0.2.1:0", "--metrics 192.0.2.1:0"} {
		const sound = "node --genesis genesis.json --datadir n --memory 64MiB --allow-net 127.0.0.0/8 --rpc off --listen /ip4/127.0.0.1/udp/0/quic-v1 "
		err := program.Run(ctx, new(commands), strings.Fields(sound+flag), nil, &cli.LogWriter{Out: io.Discard})
		if code, advice := program.Classify(err); code != cli.ExitInUse || !strings.Contains(advice, "no such address") {
			t.Errorf("%s ends with %d: %v. %s", flag, code, err, advice)
		}
	}
}
