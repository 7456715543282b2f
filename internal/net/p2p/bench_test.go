package p2p

import (
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBlock sends 80 chunks over 20 connections that were idle. Its CPU
// time is for both ends, and so is what a node pays to take a block and pass it on.
func BenchmarkBlock(b *testing.B) {
	const peers, chunks = 20, 80
	for name, cfg := range map[string]Config{"QUIC": {NoTCP: true}, "TCP": {NoUDP: true}} {
		b.Run(name, func(b *testing.B) {
			source, arrived := start(b, cfg), make(chan struct{}, chunks)
			var handles []*machine.Peer
			for range peers {
				h := start(b, cfg)
				h.Call(func() { h.received = func(*machine.Peer, *note) { arrived <- struct{}{} } })
				p, _ := connect(source, h)
				handles = append(handles, p)
			}
			chunk, before := &note{stream: wire.Live, Data: make([]byte, 16<<10)}, cpuTime()
			for b.Loop() {
				for i := range chunks {
					source.Call(func() { source.Send(handles[i%peers], chunk) })
					<-arrived
				}
			}
			b.ReportMetric(float64(cpuTime()-before)/float64(b.N)/1e6, "cpu-ms/block")
			b.ReportMetric(float64(source.Traffic().WireOut)/float64(b.N*chunks*len(chunk.Data)), "wire/payload")
		})
	}
}
