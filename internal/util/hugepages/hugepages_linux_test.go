package hugepages

import (
	"fmt"
	"os"
	"runtime"
	"testing"
)

func residentBytes(t *testing.T) int {
	var size, pages int
	statm, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(statm), &size, &pages); err != nil {
		t.Fatal(err)
	}
	return pages * os.Getpagesize()
}

var garbage []byte

func TestAskingForHugePagesLeavesThemUntouched(t *testing.T) {
	const used, asked = 32 << 20, 320 << 20
	runtime.GC() // whose first run allocates, and would do so beyond the garbage
	garbage = make([]byte, used)
	garbage = nil
	runtime.GC()
	before := residentBytes(t)
	Prefer(asked)
	if grown := residentBytes(t) - before; grown > used+asked/2 {
		t.Errorf("%d MB became resident", grown>>20)
	}
}
