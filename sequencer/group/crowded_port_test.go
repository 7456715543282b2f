package group

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// holdSilently keeps so many connections to an address until the test ends, and sends nothing on them.
func holdSilently(t *testing.T, address string, connections int) {
	var dialled, ended sync.WaitGroup
	t.Cleanup(ended.Wait)
	dialled.Add(connections)
	for range connections {
		ended.Go(func() {
			dialer, tried := net.Dialer{Timeout: 10 * time.Second}, sync.OnceFunc(dialled.Done)
			for {
				conn, err := dialer.DialContext(t.Context(), "tcp", address)
				if tried(); err != nil {
					return
				}
				stop := context.AfterFunc(t.Context(), func() { conn.Close() })
				_, _ = io.Copy(io.Discard, conn) // until either end closes it
				stop()
				conn.Close()
			}
		})
	}
	dialled.Wait()
}

func TestSilentStrangersDoNotKeepMembersFromCallingEachOther(t *testing.T) {
	testmark.KnownBug(t, "B1265")
	c := runningCluster(t, 3)
	from, to := c.machines[0], c.machines[1]
	call := func() error {
		_, err := from.group().call(t.Context(), to.Member, request{Op: opReport})
		return err
	}
	c.eventually("a call succeeds in calm", func() bool { return call() == nil })
	holdSilently(t, to.Address, 5*maxInbound)
	if err := call(); err != nil {
		t.Errorf("beside the strangers: %v", err)
	}
}
