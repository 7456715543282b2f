package segment

import (
	"runtime"
	"testing"
)

// The compressor kept its buffers once for each core (B965).
func TestTheCompressorsMemoryDoesNotGrowWithTheCores(t *testing.T) {
	const cores, boundBytes = 32, 48 << 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	liveBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before, encoder := liveBytes(), newCompressor()
	for range cores {
		encoder.EncodeAll(make([]byte, MaxContentBytes), nil)
	}
	held := liveBytes() - before
	runtime.KeepAlive(encoder)
	t.Logf("the compressor holds %d MiB", held>>20)
	if held > boundBytes {
		t.Errorf("the bound is %d MiB", boundBytes>>20)
	}
}
