package scenario

import "slices"

// Direction is the side of an access link that an event changes.
type Direction string

const (
	BothWays Direction = ""
	Downlink Direction = "down"
	Uplink   Direction = "up"
)

// LinkChanges are the link and cross-traffic events that are in force on one
// node, oldest first. Its methods leave it as it was.
type LinkChanges []*Event

// With adds an occurrence of an event.
func (c LinkChanges) With(e *Event) LinkChanges { return append(slices.Clone(c), e) }

// Without takes away the oldest occurrence of an event.
func (c LinkChanges) Without(e *Event) LinkChanges {
	i := slices.Index(c, e)
	if i < 0 {
		return c
	}
	return slices.Delete(slices.Clone(c), i, i+1)
}

// leastSpareDivisor leaves a node a twentieth of its link under any cross
// traffic. A real queue, too, lets some of every flow through.
const leastSpareDivisor = 20

// Apply returns the link at its newest rates, and what cross traffic leaves of that.
func (c LinkChanges) Apply(base Link) (whole, spare Link) {
	whole, spare = base, base
	whole.Down, spare.Down = c.rates(base.Down, Downlink)
	whole.Up, spare.Up = c.rates(base.Up, Uplink)
	return whole, spare
}

func (c LinkChanges) rates(base Rate, side Direction) (whole, spare Rate) {
	var taken Rate
	whole = base
	for _, e := range c {
		switch {
		case e.Direction != BothWays && e.Direction != side:
		case e.Do == SetLink:
			whole = e.Rate
		default:
			taken += e.Rate
		}
	}
	return whole, max(whole-taken, whole/leastSpareDivisor)
}
