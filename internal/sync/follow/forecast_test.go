package follow

import (
	"testing"

	"github.com/tessel-network/tessel/chain"
)

// costly is a relay whose chunks take a number of copies of each block.
type costly struct {
	Relay
	copies float64
}

func (c costly) Cost(h *chain.Header) (pushed, fetched float64) {
	return c.copies * float64(h.BodyLen), float64(h.BodyLen)
}

func TestTheForecastSaysWhetherTheStreamFits(t *testing.T) {
	const downlink = 125_000
	for _, c := range []struct {
		name   string
		copies float64
		sizes  []uint32 // of blocks 2 s apart, over and over
		fits   bool
	}{
		{"lean segments at half of the link", 1.2, []uint32{125_000}, true},
		{"a mean that leaves too little", 1.2, []uint32{166_000}, false},
		{"a low mean with peaks that fetching would carry", 4, []uint32{90_000, 90_000, 0, 0, 0, 0, 0, 0}, false},
		{"peaks that would hold up fetching too", 1.2, []uint32{500_000, 500_000, 0, 0, 0, 0, 0, 0}, true},
	} {
		var f forecast
		grow := func(count int, size func(int) uint32) {
			for i := range count {
				fields := chain.Fields{Weight: 1, BodyLen: size(i)}
				if f.newest != nil {
					fields.Weight, fields.TimeMs = f.newest.Weight+1, f.newest.TimeMs+2000
				}
				f.add(&chain.Header{Fields: fields}, costly{copies: c.copies})
			}
		}
		grow(40, func(i int) uint32 { return c.sizes[i%len(c.sizes)] })
		if got := f.on(downlink); got.fits != c.fits {
			t.Errorf("%s: %+v", c.name, got)
		}
		grow(31, func(int) uint32 { return 1000 })
		if got := f.on(downlink); !got.fits {
			t.Errorf("%s, after a quiet minute: %+v", c.name, got)
		}
	}
}
