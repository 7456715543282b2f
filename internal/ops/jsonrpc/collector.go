package jsonrpc

import (
	"net"
	"runtime/metrics"
	"time"
)

// heapOverLimit reports whether the memory in use, with its garbage, is more than the soft limit of Go's runtime.
func heapOverLimit() bool {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	total, released, free, limit := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()
	return total > released+free+limit
}

// awaitCollector gives up the worker while the heap is over its limit, before an upload makes a larger buffer.
// The budget bounds what uploads hold, but not the buffers that they have dropped, and Go stops slowing
// those who allocate once the collector has used half of the processor.
//
// It refuses nothing: the excess may not be garbage, so after collectorTimeout the upload goes on.
// Like a read, it returns with a worker unless the connection has been aborted.
func (t *task) awaitCollector() error {
	for began := time.Now(); t.conn.server.heapOverLimit() && time.Since(began) < collectorTimeout; {
		t.leave()
		select {
		case <-t.conn.ctx.Done():
			return net.ErrClosed
		case <-time.After(collectorRetry):
		}
		if _, entered := t.enterUnless(t.conn.ctx.Done()); !entered {
			return net.ErrClosed
		}
	}
	return nil
}
