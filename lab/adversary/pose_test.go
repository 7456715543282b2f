package adversary

import (
	"reflect"
	"testing"

	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func TestAPoseChangesOnlyItsOwnPartOfAnOffer(t *testing.T) {
	honest := func() *wire.Offer {
		return &wire.Offer{Ready: [segment.Chunks]wire.Delay{7}, Whole: 9, Following: true, UploadKbps: 5, Depths: &wire.Depths{wire.Unrouted}}
	}
	for behaviour, change := range map[scenario.Behaviour]func(*wire.Offer){
		scenario.FeignImports:   func(m *wire.Offer) { m.Depths[0], m.UploadKbps = 0, boastedKbps },
		scenario.DenySite:       func(m *wire.Offer) { m.Depths = nil },
		scenario.FeignPublisher: func(m *wire.Offer) { m.Ready[0], m.Whole, m.Following = 0, 0, false },
		scenario.PushUp:         func(*wire.Offer) {},
	} {
		a, want := &Adversary{attack: scenario.Attack{Behaviours: []scenario.Behaviour{behaviour}}}, honest()
		change(want)
		if got := a.falseOffer(honest()); !reflect.DeepEqual(got, want) {
			t.Errorf("%s offers %+v, and not %+v", behaviour, got, want)
		}
	}
}
