package node

import "testing"

func TestCallersLeaveTheDescriptorsThatALargeStateAndPeersNeed(t *testing.T) {
	const state, blocks, ordinaryPeers, mostPeers = 480, 64, 200, 1024 + 512
	for limit, needed := range map[int]int{
		1024:    state + blocks + ordinaryPeers,
		4096:    3*state + blocks + mostPeers,
		16384:   3*state + blocks + mostPeers,
		1 << 20: 3*state + blocks + mostPeers,
	} {
		if callers := callersPartOf(limit); callers < 100 || limit-callers < needed {
			t.Errorf("of %d descriptors callers get %d, and the node needs %d", limit, callers, needed)
		}
	}
}
