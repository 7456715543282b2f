package core_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// In two minutes the supplier could send 150 of the old blocks. The newcomers' subscriptions alone would take more than it has.
func TestNewcomersBehindOneCappedSupplierSpendItsUploadOnBlocksThatTheyCanUse(t *testing.T) {
	testmark.Slow(t)
	a := newArena(t, 1, 76_000, twoNodes+"  - {name: supplier, subnets: own, upload_limit: 0.8Mbit}\n  - {name: new, count: 6, subnets: own}\n")
	publisher, supplier := a.one("publisher"), a.one("supplier")
	publisher.start(0, nil)
	supplier.start(0, func(cfg *core.Config) {
		pinning(publisher)(cfg)
		cfg.UploadBytesPerSecond = 100_000
	})
	a.produce(17*time.Minute, publisher)
	a.interval, a.blockBytes = time.Second, 20_000
	a.produce(10*time.Second, publisher)
	for _, n := range a.group("new") {
		n.start(0, onlyWith(supplier))
	}
	a.produce(2*time.Minute, publisher)
	var blocks uint64
	for _, n := range a.group("new") {
		blocks += n.height()
	}
	if blocks < 150/2 {
		t.Errorf("together they have %d blocks", blocks)
	}
}
