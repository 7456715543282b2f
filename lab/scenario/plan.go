package scenario

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// Plan is a scenario with every random choice about nodes and events made.
type Plan struct {
	*Scenario
	Seed      uint64
	Nodes     []Node
	Steps     []Step // in order of time
	Sequencer int    // the node to which the sequencer hands its blocks at first
	Subnets   int    // how many are in use
}

// Node is one placed node.
type Node struct {
	Index  int
	Group  *Group
	Region int // index into Network.Regions
	Link   Link

	NAT, BlockedUDP bool
	// Subnet and Host number the node's /16 and its address there, from 0.
	// Identity tells apart the nodes that share an address. Each backend maps
	// the three onto addresses and ports of its own.
	Subnet, Host, Identity int

	Key        ed25519.PrivateKey
	Bootstraps []int // the nodes whose addresses it is given
	// StartAt is when it first starts, unless its group is offline.
	StartAt time.Duration
}

// ID is the node's identity among its peers.
func (n *Node) ID() wire.PeerID { return wire.PeerID(n.Key.Public().(ed25519.PublicKey)) }

// Honest reports whether the node runs the real software.
func (n *Node) Honest() bool { return n.Group.Role != Hostile }

// Rand returns the random source that the plan's seed gives for a purpose.
func (p *Plan) Rand(purpose string) *rand.Rand {
	return rand.New(rand.NewChaCha8(p.secret(purpose)))
}

func (p *Plan) secret(purpose string) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "tessel-lab/%d/%s", p.Seed, purpose))
}

// Plan places the nodes and schedules the events. The same seed gives the same plan.
func (s *Scenario) Plan(seed uint64) *Plan {
	p := &Plan{Scenario: s, Seed: seed}
	book := &subnetBook{rand: p.Rand("subnets"), shared: make([][]int, len(s.Network.Regions))}
	for i := range s.Nodes {
		p.place(&s.Nodes[i], book)
	}
	p.Subnets = len(book.hosts)
	p.Sequencer = slices.IndexFunc(p.Nodes, func(n Node) bool { return n.Group.Role == Sequencer })
	p.introduce(p.Rand("bootstraps"))
	p.schedule(p.Rand("events"))
	return p
}

func (p *Plan) place(g *Group, book *subnetBook) {
	r := p.Rand("group/" + g.Name)
	addresses := (g.Count + g.Identities - 1) / g.Identities
	regions := deal(addresses, p.Network.Regions, func(x Region) float64 { return x.Share }, r)
	links := deal(addresses, g.Links, func(l Link) float64 { return l.Share }, r)
	itself := func(x float64) float64 { return x }
	nat := deal(addresses, []float64{1 - g.NAT, g.NAT}, itself, r)
	blocked := deal(addresses, []float64{1 - g.BlockedUDP, g.BlockedUDP}, itself, r)
	book.packed = nil
	var n Node
	for i := range g.Count {
		if a := i / g.Identities; i%g.Identities == 0 {
			n = Node{Group: g, Region: regions[a], Link: g.Links[links[a]], NAT: nat[a] == 1, BlockedUDP: blocked[a] == 1}
			if g.Region != "" {
				n.Region = p.region(g.Region)
			}
			n.Subnet, n.Host = book.address(g.Subnets, n.Region)
		}
		n.Index, n.Identity = len(p.Nodes), i%g.Identities
		secret := p.secret(fmt.Sprint("key/", n.Index))
		n.Key = ed25519.NewKeyFromSeed(secret[:])
		// Nodes arrive over the first tenth of the warm-up, not in lockstep.
		n.StartAt = -p.Warmup + time.Duration(r.Float64()*float64(p.Warmup)/10)
		p.Nodes = append(p.Nodes, n)
	}
}

// deal gives each of n nodes the index of a choice, in the exact proportions of
// the shares, so that small networks are not at the mercy of the seed.
func deal[T any](n int, choices []T, share func(T) float64, r *rand.Rand) []int {
	total := 0.0
	for _, c := range choices {
		total += share(c)
	}
	dealt := make([]int, n)
	offset := r.Float64()
	choice := 0
	upTo := share(choices[0])
	for i := range dealt {
		for (float64(i)+offset)/float64(n)*total >= upTo && choice < len(choices)-1 {
			choice++
			upTo += share(choices[choice])
		}
		dealt[i] = choice
	}
	r.Shuffle(n, func(i, j int) { dealt[i], dealt[j] = dealt[j], dealt[i] })
	return dealt
}

// subnetBook hands out addresses.
type subnetBook struct {
	rand   *rand.Rand
	hosts  []int   // addresses used in each subnet
	shared [][]int // for each region, the subnet of each address in the common pool
	packed []int   // the subnets of the group that is being placed
}

// newSubnetChance makes the common pool look like real node networks: half of
// the addresses open a subnet and the rest follow an earlier one, so there are
// a few large hosting providers and a long tail.
const newSubnetChance = 0.5

func (b *subnetBook) address(spread Subnets, region int) (subnet, host int) {
	subnet = len(b.hosts)
	switch pool := b.shared[region]; {
	case spread == 0:
		if len(pool) > 0 && b.rand.Float64() >= newSubnetChance {
			subnet = pool[b.rand.IntN(len(pool))]
		}
		b.shared[region] = append(pool, subnet)
	case spread == OwnSubnets:
	case len(b.packed) < int(spread):
		b.packed = append(b.packed, subnet)
	default:
		subnet = b.packed[b.rand.IntN(len(b.packed))]
	}
	if subnet == len(b.hosts) {
		b.hosts = append(b.hosts, 0)
	}
	b.hosts[subnet]++
	return subnet, b.hosts[subnet] - 1
}

// introduce gives each node its bootstrap addresses, and starts those first.
func (p *Plan) introduce(r *rand.Rand) {
	var common []int
	for _, g := range p.Scenario.Nodes {
		common = append(common, p.reachable(g.Name, g.Bootstraps, r)...)
	}
	if len(common) == 0 {
		common = p.reachable("", 3, r)
	}
	if len(common) == 0 {
		common = []int{p.Sequencer}
	}
	for _, i := range append([]int{p.Sequencer}, common...) {
		p.Nodes[i].StartAt = -p.Warmup
	}
	for i := range p.Nodes {
		n := &p.Nodes[i]
		if len(n.Group.BootstrapFrom) == 0 {
			n.Bootstraps = slices.Clone(common)
		}
		for _, name := range slices.Sorted(maps.Keys(n.Group.BootstrapFrom)) {
			n.Bootstraps = append(n.Bootstraps, p.reachable(name, n.Group.BootstrapFrom[name], r)...)
		}
		n.Bootstraps = slices.DeleteFunc(n.Bootstraps, func(b int) bool { return b == i })
	}
}

// reachable draws up to count nodes of a group that others can dial.
func (p *Plan) reachable(group string, count int, r *rand.Rand) []int {
	pool := slices.DeleteFunc(p.Select(Target{Group: group}, r), func(i int) bool {
		return p.Nodes[i].NAT || (group == "" && p.Nodes[i].Group.Offline)
	})
	return pool[:min(count, len(pool))]
}

// Signers lists the nodes that have a member of the group of signers. It is nil if there is no group.
func (p *Plan) Signers() (nodes []int) {
	for i := range p.Nodes {
		if p.Nodes[i].Group.Signer {
			nodes = append(nodes, i)
		}
	}
	return nodes
}
