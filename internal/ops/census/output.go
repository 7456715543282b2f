package census

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/peers/crawl"
	"github.com/tessel-network/tessel/internal/util/units"
)

const claimsNote = "These are the nodes' own claims, and nothing is verified. Hidden nodes and those behind NAT are not counted."

// maxShares bounds the rows and the metrics that liars can add. The rest are counted together.
const maxShares = 20

// share is how many nodes have said the same.
type share struct {
	value string
	nodes int
}

// facets are the ways in which a census is summed up.
var facets = []struct {
	name, title string
	of          func(crawl.Node) string
}{
	{"version", "VERSION", func(n crawl.Node) string { return cmp.Or(n.Version, "unknown") }},
	{"rules", "RULES", rulesOf},
	{"behind", "BLOCKS BEHIND", func(n crawl.Node) string {
		switch {
		case n.Behind <= 3:
			return "0-3"
		case n.Behind <= 64:
			return "4-64"
		}
		return "65+"
	}},
}

func rulesOf(n crawl.Node) string {
	if n.Rules == 0 {
		return "none"
	}
	return fmt.Sprintf("%d:%x", n.Rules, n.RulesHash[:4])
}

// shares lists the largest first.
func shares(nodes []crawl.Node, of func(crawl.Node) string) (list []share) {
	counts := map[string]int{}
	for _, n := range nodes {
		counts[of(n)]++
	}
	for _, value := range slices.Sorted(maps.Keys(counts)) {
		list = append(list, share{value, counts[value]})
	}
	slices.SortStableFunc(list, func(a, b share) int { return b.nodes - a.nodes })
	if len(list) <= maxShares {
		return list
	}
	rest := share{value: "all others"} // no version has a space
	for _, s := range list[maxShares:] {
		rest.nodes += s.nodes
	}
	return append(list[:maxShares], rest)
}

func medianHeight(nodes []crawl.Node) uint64 {
	return slices.SortedFunc(slices.Values(nodes), func(a, b crawl.Node) int { return cmp.Compare(a.Height, b.Height) })[len(nodes)/2].Height
}

// Print sums up a census that has nodes, and lists them too if each is set.
func Print(out io.Writer, c *crawl.Census, each bool) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if each {
		fmt.Fprintln(table, "NODE\tADDRESS\tVERSION\tRULES\tHEIGHT\tBEHIND")
		for _, n := range c.Nodes {
			height, address := strconv.FormatUint(n.Height, 10), "-"
			if n.Estimated {
				height = "~" + height
			}
			if n.At.IsValid() {
				address = n.At.String()
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\n", p2p.LibP2PID(n.ID), address, cmp.Or(n.Version, "unknown"), rulesOf(n), height, n.Behind)
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintf(table, "%d nodes answered in %s, and %d addresses did not. The median height is %d.\n", len(c.Nodes), units.Ms(c.DurationMs), c.Unanswered, medianHeight(c.Nodes))
	if !c.Complete {
		fmt.Fprintln(table, "Some addresses were not tried: the time ran out, or one host named too many.")
	}
	for _, facet := range facets {
		fmt.Fprintf(table, "\n%s\tNODES\n", facet.title)
		for _, s := range shares(c.Nodes, facet.of) {
			fmt.Fprintf(table, "%s\t%d\n", s.value, s.nodes)
		}
	}
	fmt.Fprintln(table, "\n"+claimsNote)
	table.Flush()
}

// JSON is a value that marshals as a census.
func JSON(c *crawl.Census) any {
	type named struct {
		ID      string `json:"id"`
		Address string `json:"address,omitzero"`
		crawl.Node
	}
	nodes := make([]named, len(c.Nodes))
	for i, n := range c.Nodes {
		if nodes[i] = (named{ID: p2p.LibP2PID(n.ID).String(), Node: n}); n.At.IsValid() {
			nodes[i].Address = n.At.String()
		}
	}
	return struct {
		Note  string  `json:"note"`
		Nodes []named `json:"nodes"`
		*crawl.Census
	}{claimsNote, nodes, c}
}
