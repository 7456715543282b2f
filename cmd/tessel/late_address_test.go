package main

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"
)

// deploy/tessel.service restarts a node after exitInUse, and never after exitSettings.
func TestANodeWhoseAddressIsNotUpYetAsksToBeStartedAgain(t *testing.T) {
	newShell(t).launchNetwork()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, flag := range []string{"--listen /ip4/192.0.2.1/udp/0/quic-v1", "--rpc 192.0.2.1:0", "--submit 192.0.2.1:0", "--metrics 192.0.2.1:0"} {
		const sound = "node --genesis genesis.json --datadir n --memory 64MiB --allow-net 127.0.0.0/8 --rpc off --listen /ip4/127.0.0.1/udp/0/quic-v1 "
		err := run(ctx, strings.Fields(sound+flag), nil, &logWriter{out: io.Discard})
		if code, advice := classify(err); code != exitInUse || !strings.Contains(advice, "no such address") {
			t.Errorf("%s ends with %d: %v. %s", flag, code, err, advice)
		}
	}
}
