package adversary

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// Roster is what colluding nodes know: where every node is, and who is on
// their side. One Roster may be shared by any number of goroutines.
type Roster struct {
	plan      *scenario.Plan
	addresses []wire.Address
	honest    map[wire.PeerID]*scenario.Node

	// These list the nodes that can be dialled.
	everyone, allies     []int
	regions, allyRegions [][]int

	mu      sync.Mutex
	targets map[scenario.Target]*victims
}

type victims struct {
	ids       map[wire.PeerID]bool
	reachable []int
}

// NewRoster surveys a plan, given where a backend puts each node.
func NewRoster(plan *scenario.Plan, address func(*scenario.Node) wire.Address) *Roster {
	r := &Roster{
		plan:        plan,
		honest:      make(map[wire.PeerID]*scenario.Node),
		regions:     make([][]int, len(plan.Network.Regions)),
		allyRegions: make([][]int, len(plan.Network.Regions)),
		targets:     make(map[scenario.Target]*victims),
	}
	for i := range plan.Nodes {
		n := &plan.Nodes[i]
		r.addresses = append(r.addresses, address(n))
		if n.Honest() {
			r.honest[r.addresses[i].ID] = n
		}
		if n.NAT || (!n.Honest() && moves(plan, n.Group)) {
			continue
		}
		r.everyone, r.regions[n.Region] = append(r.everyone, i), append(r.regions[n.Region], i)
		if !n.Honest() {
			r.allies, r.allyRegions[n.Region] = append(r.allies, i), append(r.allyRegions[n.Region], i)
		}
	}
	return r
}

// moves reports whether a group rents addresses, which are then not worth naming.
func moves(plan *scenario.Plan, g *scenario.Group) bool {
	return slices.ContainsFunc(plan.Events, func(e scenario.Event) bool { return e.Do == scenario.NewAddress && e.Group == g.Name })
}

func (r *Roster) hostileCount() int { return len(r.addresses) - len(r.honest) }

// choose gives every attacker the same victims for the same target.
func (r *Roster) choose(t scenario.Target) *victims {
	r.mu.Lock()
	defer r.mu.Unlock()
	if v := r.targets[t]; v != nil {
		return v
	}
	chosen := r.plan.Select(t, r.plan.Rand(fmt.Sprint("victims/", t)))
	if t == (scenario.Target{}) {
		chosen = append(chosen, r.plan.Sequencer)
	}
	v := &victims{ids: make(map[wire.PeerID]bool)}
	for _, i := range chosen {
		v.ids[r.addresses[i].ID] = true
		if !r.plan.Nodes[i].NAT {
			v.reachable = append(v.reachable, i)
		}
	}
	r.targets[t] = v
	return v
}
