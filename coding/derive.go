package coding

import (
	"runtime"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// The code is a polynomial P of degree below Needed over GF(2^8): chunk i is
// P(i)/w(i), where w(i) is the product of i+c over the other data indexes c. So
// Lagrange's formula gives any chunk from any Needed others, and no matrix need
// be inverted. The library is left the arithmetic on the chunks themselves.

const (
	// polynomial is the field's, in which 2 generates all but zero.
	polynomial = 0x11d
	units      = 255
	// splitBytes of each chunk are worth a goroutine.
	splitBytes = 4 << 10
)

var power, logarithm = func() (power [units]byte, logarithm [units + 1]int) {
	for n, x := 0, 1; n < units; n++ {
		power[n], logarithm[x] = byte(x), n
		x = x<<1 ^ x>>7*polynomial
	}
	return power, logarithm
}()

// derive fills in the wanted shards from Needed known ones, on up to so many cores.
func derive(shards *[Total][]byte, known, wanted Set, cores int) {
	if wanted.Empty() {
		return
	}
	// weight[i] is the logarithm of the product of i+k over the other known k,
	// divided by w(i). The table has zero for the logarithm of i+i.
	var weight [Total]int
	for i := range known.Or(wanted).All() {
		for k := range known.All() {
			weight[i] += logarithm[i^k]
		}
		for c := range Needed {
			weight[i] -= logarithm[i^c]
		}
	}
	var rows [][]byte
	for i := range wanted.All() {
		row := make([]byte, 0, Needed)
		for k := range known.All() {
			row = append(row, power[((weight[i]-weight[k]-logarithm[i^k])%units+units)%units])
		}
		rows = append(rows, row)
	}
	code, err := reedsolomon.New(Needed, len(rows), reedsolomon.WithCustomMatrix(rows),
		reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err) // only for a matrix of the wrong shape
	}
	inParallel(cores, func(core int) {
		columns := make([][]byte, 0, Total)
		for _, set := range []Set{known, wanted} {
			for i := range set.All() {
				size := len(shards[i])
				columns = append(columns, shards[i][size*core/cores:size*(core+1)/cores])
			}
		}
		if err := code.Encode(columns); err != nil {
			panic(err) // only for shards of unequal size
		}
	})
}

// coresFor says how many cores are worth waking for chunks of a size.
func coresFor(chunkBytes int) int { return max(1, min(chunkBytes/splitBytes, runtime.GOMAXPROCS(0))) }

func inParallel(cores int, work func(core int)) {
	var others sync.WaitGroup
	for core := 1; core < cores; core++ {
		others.Go(func() { work(core) })
	}
	work(0)
	others.Wait()
}
