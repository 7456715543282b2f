package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"gopkg.in/yaml.v3"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/segment"
)

// Reference returns the reference network and chain, with no nodes.
func Reference() *Scenario {
	return &Scenario{
		Warmup: 60 * time.Second, Blocks: 60, Settle: 10 * time.Second, Relay: Tessel, Degree: usualDegree, Storage: Modelled,
		Network: Network{
			Regions: []Region{
				{Name: "eu", Share: 0.40, RTTMs: []float64{20, 90, 145, 230, 160, 205}},
				{Name: "us-east", Share: 0.25, RTTMs: []float64{20, 65, 150, 215, 115}},
				{Name: "us-west", Share: 0.10, RTTMs: []float64{20, 100, 165, 175}},
				{Name: "tokyo", Share: 0.10, RTTMs: []float64{20, 70, 255}},
				{Name: "singapore", Share: 0.10, RTTMs: []float64{20, 325}},
				{Name: "sao-paulo", Share: 0.05, RTTMs: []float64{20}},
			},
			Links: []Link{{Share: 0.2, Down: Gbit}, {Share: 0.5, Down: 100 * Mbit}, {Share: 0.3, Down: 50 * Mbit}},
			Loss:  0.001, LossBurst: 1, Queue: 100 * time.Millisecond, Punchable: 0.7,
		},
		Chain: Chain{
			Interval: 2 * time.Second, Eras: []Era{{}},
			KeySkew: 0.99, MinValue: 32, MaxValue: 160, Overwrites: 0.33, Deletes: 0.02,
			MaxWeight: 1, FinalityLag: 900,
			LateShare: refchain.LateShare, AbandonEvery: refchain.AbandonEvery,
			SegmentPeriod: segment.DefaultPace.Period, SegmentMinBytes: Bytes(segment.DefaultPace.MinBytes), SegmentDeadline: true,
		},
		Queries: Queries{Absent: 0.1, Proofs: 0.1},
	}
}

// Load reads a scenario file. Its name is the file's, unless it gives one.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	s.Name = cmp.Or(s.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	return s, nil
}

// Parse reads a scenario. An unknown key is an error.
func Parse(text []byte) (*Scenario, error) {
	s := Reference()
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(s); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if s.Network.RoundTrips != "" {
		if err := s.UseRoundTrips(s.Network.RoundTrips); err != nil {
			return nil, err
		}
	}
	return s, s.Complete()
}

// Complete fills in what a scenario leaves out, and checks the result. It is
// for scenarios that are built in code, starting from Reference.
func (s *Scenario) Complete() error {
	if len(s.Nodes) == 0 || len(s.Network.Regions) == 0 {
		return errors.New("a scenario needs nodes and regions")
	}
	if !slices.ContainsFunc(s.Nodes, func(g Group) bool { return g.Role == Sequencer }) {
		s.Nodes = slices.Insert(s.Nodes, 0, Group{Role: Sequencer})
	}
	s.completeLinks(s.Network.Links)
	for i := range s.Nodes {
		s.completeGroup(&s.Nodes[i])
	}
	for _, eras := range [][]Era{s.Chain.History, s.Chain.Eras} {
		for i := range eras {
			eras[i].complete()
		}
	}
	for i := range s.Events {
		e := &s.Events[i]
		e.Name = cmp.Or(e.Name, string(e.Do))
		if e.Do == Churn {
			e.Every, e.For = cmp.Or(e.Every, time.Minute), cmp.Or(e.For, 5*time.Second)
		}
		if e.Do == BadBlock || e.Do == BadBranch {
			e.Defect = cmp.Or(e.Defect, WrongRoot)
		}
	}
	return s.validate()
}

func (s *Scenario) completeGroup(g *Group) {
	g.Role = cmp.Or(g.Role, Full)
	g.Name = cmp.Or(g.Name, string(g.Role))
	g.Count = cmp.Or(g.Count, 1)
	g.Identities = cmp.Or(g.Identities, 1)
	g.Cores = cmp.Or(g.Cores, 4)
	g.Data = cmp.Or(g.Data, AllData)
	if g.Role == Sequencer {
		if g.Region == "" && s.region("us-east") >= 0 {
			g.Region = "us-east"
		}
		if g.Links == nil {
			g.Links = []Link{{Down: Gbit}}
		}
	}
	if g.Links == nil {
		g.Links = s.Network.Links
	}
	s.completeLinks(g.Links)
}

func (s *Scenario) completeLinks(links []Link) {
	for i := range links {
		l := &links[i]
		l.Share, l.Up = cmp.Or(l.Share, 1), cmp.Or(l.Up, l.Down)
		l.Queue = cmp.Or(l.Queue, s.Network.Queue)
	}
}

func (e *Era) complete() {
	e.Blocks = cmp.Or(e.Blocks, 1)
	e.Size.complete()
	for i := range e.Mix {
		e.Mix[i].complete()
	}
}

func (z *Size) complete() {
	const fullWrites = 4000
	z.Share = cmp.Or(z.Share, 1)
	switch z.Kind {
	case HistoryBlock:
		z.Bytes, z.Writes = cmp.Or(z.Bytes, 76_000), cmp.Or(z.Writes, 400)
	case EmptyBlock:
		z.Bytes, z.Writes = cmp.Or(z.Bytes, 256), cmp.Or(z.Writes, 1)
	default:
		z.Bytes = cmp.Or(z.Bytes, chain.MaxPayloadBytes)
		z.Writes = cmp.Or(z.Writes, max(1, int(z.Bytes*fullWrites/chain.MaxPayloadBytes)))
	}
}

func (s *Scenario) region(name string) int {
	return slices.IndexFunc(s.Network.Regions, func(r Region) bool { return r.Name == name })
}

// Group returns the group with a name, or nil.
func (s *Scenario) Group(name string) *Group {
	for i := range s.Nodes {
		if s.Nodes[i].Name == name {
			return &s.Nodes[i]
		}
	}
	return nil
}

// NodeCount is the number of nodes in all groups.
func (s *Scenario) NodeCount() (n int) {
	for _, g := range s.Nodes {
		n += g.Count
	}
	return n
}

// Scale changes the number of nodes to about total, for a quick run. Groups of
// a few nodes, such as the sequencer and the archives, keep their size.
func (s *Scenario) Scale(total int) {
	const few = 8
	fixed := 0
	for _, g := range s.Nodes {
		if g.Count <= few {
			fixed += g.Count
		}
	}
	factor := float64(total-fixed) / float64(s.NodeCount()-fixed)
	for i := range s.Nodes {
		if g := &s.Nodes[i]; g.Count > few {
			g.Count = max(1, g.Bootstraps, int(float64(g.Count)*factor+0.5))
		}
	}
}

// SizeOf returns the size of block i of a list of eras, which repeats. Pick, in
// [0, 1), chooses from a mix.
func SizeOf(eras []Era, i int, pick float64) Size {
	total := 0
	for _, era := range eras {
		total += era.Blocks
	}
	era := eras[0]
	for i, next := max(i, 0)%total, 1; i >= era.Blocks; next++ {
		i -= era.Blocks
		era = eras[next]
	}
	if len(era.Mix) == 0 {
		return era.Size
	}
	shares := 0.0
	for _, z := range era.Mix {
		shares += z.Share
	}
	pick *= shares
	for _, z := range era.Mix {
		pick -= z.Share
		if pick < 0 {
			return z
		}
	}
	return era.Mix[len(era.Mix)-1]
}
