package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// Event is something that happens to the network.
type Event struct {
	Name string `yaml:"name"` // for limits and plots; default: the action
	Do   Action `yaml:"do"`

	// At is the time, which is negative during the warm-up. AfterSigning moves
	// it to that long after the next signing. Progress holds the event back,
	// from then on, until half of the running nodes of the group Of have
	// applied that share of the blocks that they lacked when they started.
	At           time.Duration `yaml:"at"`
	AfterSigning time.Duration `yaml:"after_signing"`
	Progress     float64       `yaml:"progress"`
	Of           string        `yaml:"of"`
	// Every repeats the event, with nodes drawn afresh, until Until or the end.
	Every time.Duration `yaml:"every"`
	Until time.Duration `yaml:"until"`
	// For undoes the event after so long. Zero leaves it in force.
	For time.Duration `yaml:"for"`

	Target `yaml:",inline"`

	// Others is the far side for partition, reach and path; by default every
	// node that is not a target.
	Others Target `yaml:"others"`
	OneWay bool   `yaml:"one_way"` // partition: lose only what the targets send

	RTT  time.Duration `yaml:"rtt"`  // path: added round trip
	Loss float64       `yaml:"loss"` // path: added loss
	Rate Rate          `yaml:"rate"` // path: cap on each pair; cross-traffic: taken from each link; link: its new rate
	// Direction confines cross-traffic or link to the downlink or the uplink.
	Direction Direction `yaml:"direction"`

	Skew    time.Duration `yaml:"skew"`    // clock-skew
	Age     time.Duration `yaml:"age"`     // old-disk, harm-files: how old the copy is
	Running bool          `yaml:"running"` // harm-files: do not stop the node
	Depth   int           `yaml:"depth"`   // reorg, bad-branch: blocks replaced
	Length  int           `yaml:"length"`  // reorg, bad-branch: blocks signed; default Depth+1
	// Fork, in place of Depth, forks a reorg at or just below the finalized block.
	Fork   Fork   `yaml:"fork"`
	Defect Defect `yaml:"defect"` // bad-block, bad-branch
	Attack Attack `yaml:"attack"` // attack
}

// Action is what an event does.
type Action string

const (
	// Kill, PowerCut, Wipe, OldDisk, FlipBytes and NewAddress all leave a node
	// down, and are undone by starting it. The last four start it at once
	// unless the event has a For.
	Start      Action = "start"
	Kill       Action = "kill"
	PowerCut   Action = "power-cut" // drops unsynced writes, and tells no peer
	Wipe       Action = "wipe"
	OldDisk    Action = "old-disk"
	FlipBytes  Action = "flip-bytes"
	NewAddress Action = "new-address"
	// HarmFiles deletes, truncates, swaps or overwrites a few files of the stores,
	// or brings back the copies from Age ago. It is like FlipBytes, unless Running.
	HarmFiles Action = "harm-files"
	Churn     Action = "churn" // like Kill, but each target at its own time within Every
	Pause     Action = "pause"
	FullDisk  Action = "full-disk" // undone by freeing space and starting the node again
	FailFsync Action = "fail-fsync"
	ClockSkew Action = "clock-skew"

	Partition    Action = "partition" // targets and others cannot reach each other
	Reach        Action = "reach"     // targets can reach only others
	Path         Action = "path"
	CrossTraffic Action = "cross-traffic"
	SetLink      Action = "link" // steps the rate of each target's link

	HaltSequencer Action = "halt-sequencer"
	MoveSequencer Action = "move-sequencer" // it hands its blocks to the first target
	HaltFinality  Action = "halt-finality"
	Reorg         Action = "reorg"
	Rotate        Action = "rotate"     // a real group changes its key by a rules record
	FlipBack      Action = "flip-back"  // makes the last abandoned branch the heaviest again
	BadBlock      Action = "bad-block"  // signs a child of the tip with a defect, and carries on without it
	BadBranch     Action = "bad-branch" // the same with a heavier branch whose middle block has the defect

	SwitchAttack Action = "attack" // gives hostile targets a new Attack
)

var (
	nodeActions = []Action{
		Start, Kill, PowerCut, Wipe, OldDisk, FlipBytes, HarmFiles, NewAddress, Churn, Pause, FullDisk, FailFsync,
		ClockSkew, Partition, Reach, Path, CrossTraffic, SetLink, MoveSequencer, SwitchAttack,
	}
	chainActions = []Action{HaltSequencer, HaltFinality, Reorg, Rotate, FlipBack, BadBlock, BadBranch}
)

// Fork places a reorg's common ancestor relative to finality.
type Fork string

const (
	AtFinality    Fork = "at-finality"
	BelowFinality Fork = "below-finality" // which nodes must refuse; the sequencer carries on without it
)

// Defect is what is wrong with a signed block.
type Defect string

const (
	WrongRoot    Defect = "wrong-root"
	WrongCount   Defect = "wrong-count"   // the body declares another number of writes
	DuplicateKey Defect = "duplicate-key" // the diff writes a key twice
	NoWeight     Defect = "no-weight"
	BadSignature Defect = "bad-signature"
	// The last two leave the block valid, and the sequencer builds on it.
	WrongChunks  Defect = "wrong-chunks" // the segments do not make the block
	Equivocation Defect = "equivocation" // a second block at the same height and weight
)

// Defects lists them all.
var Defects = []Defect{WrongRoot, WrongCount, DuplicateKey, NoWeight, BadSignature, WrongChunks, Equivocation}

// Target chooses nodes: those of Group (by default, all honest full nodes) that
// are in Region, and of those all, or Count or Share of them, at random unless
// Busiest asks for the ones that have sent the most. Leader chooses only the node whose signer leads at the time.
type Target struct {
	Group   string  `yaml:"group"`
	Region  string  `yaml:"region"`
	Count   int     `yaml:"count"`
	Share   float64 `yaml:"share"`
	Busiest bool    `yaml:"busiest"`
	Leader  bool    `yaml:"leader"`
}

// Step is one occurrence of an event. A backend waits for At, then for the
// event's Progress if it has one, acts, and undoes it after the event's For.
type Step struct {
	At    time.Duration
	Event *Event

	pool, others []int // pool is in the order in which nodes are taken
	take         int
}

// Nodes returns the indices of the step's targets. It calls sent, which gives
// the bytes that a node has sent lately, only to find the busiest. Only a backend knows the leader.
func (s Step) Nodes(sent func(node int) int64) []int {
	pool := slices.Clone(s.pool)
	if s.Event.Busiest {
		slices.SortStableFunc(pool, func(a, b int) int { return cmp.Compare(sent(b), sent(a)) })
	}
	return pool[:s.take]
}

// Others returns the far side, or nil if that is every node but the targets.
func (s Step) Others() []int { return s.others }

// Select returns the indices of the nodes that t chooses at random.
func (p *Plan) Select(t Target, r *rand.Rand) []int {
	pool, take := p.draw(t, r)
	return pool[:take]
}

func (p *Plan) draw(t Target, r *rand.Rand) (pool []int, take int) {
	pool = []int{}
	for _, n := range p.Nodes {
		inGroup := n.Group.Name == t.Group || (t.Group == "" && n.Group.Role == Full)
		if inGroup && (t.Region == "" || p.Network.Regions[n.Region].Name == t.Region) {
			pool = append(pool, n.Index)
		}
	}
	r.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	switch {
	case t.Count > 0:
		return pool, min(t.Count, len(pool))
	case t.Share > 0:
		return pool, min(max(1, int(t.Share*float64(len(pool))+0.5)), len(pool))
	}
	return pool, len(pool)
}

// schedule expands the events into steps, in order of time.
func (p *Plan) schedule(r *rand.Rand) {
	for i := range p.Events {
		e := &p.Events[i]
		until := cmp.Or(e.Until, p.Duration())
		for at := e.At; at == e.At || at < until; at += e.Every {
			p.occur(e, at, r)
			if e.Every == 0 {
				break
			}
		}
	}
	slices.SortStableFunc(p.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
}

func (p *Plan) occur(e *Event, at time.Duration, r *rand.Rand) {
	step := Step{At: at, Event: e}
	if e.AfterSigning > 0 {
		step.At = p.SigningTime(p.FirstBlockFrom(at)) + e.AfterSigning
	}
	if slices.Contains(nodeActions, e.Do) {
		step.pool, step.take = p.draw(e.Target, r)
	}
	if e.Others != (Target{}) {
		step.others = p.Select(e.Others, r)
	}
	if e.Do != Churn {
		p.Steps = append(p.Steps, step)
		return
	}
	for _, node := range step.pool[:step.take] {
		if when := at + time.Duration(r.Int64N(int64(e.Every))); when < p.Duration() {
			p.Steps = append(p.Steps, Step{At: when, Event: e, pool: []int{node}, take: 1})
		}
	}
}
