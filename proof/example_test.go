package proof_test

import (
	"fmt"
	"log"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// The root of a small state is computed, and one key is proved against it.
func Example() {
	key, value := []byte("key0"), []byte("value0")
	root := proof.Root(map[string][]byte{"key0": value, "key1": []byte("value1")})
	fmt.Println(root)

	// A node makes proofs when asked. Here the tree has two leaves, whose paths part at
	// some bit, so above the other leaf every sibling is empty.
	own, other := proof.LeafOf(key, value), proof.LeafOf([]byte("key1"), []byte("value1"))
	branch := &proof.Branch{Key: key, Value: value}
	for depth := 0; proof.Bit(&own.Path, depth) == proof.Bit(&other.Path, depth); depth++ {
		branch.Siblings = append(branch.Siblings, chain.Hash{})
	}
	branch.Siblings = append(branch.Siblings, other.Hash)
	encoded, err := proof.Presence(branch)
	if err != nil {
		log.Fatal(err)
	}

	fmt.Println("the value is proved:", proof.Verify(root, key, value, encoded) == nil)
	fmt.Println("another is:", proof.Verify(root, key, []byte("other"), encoded) == nil)
	// Output:
	// 0x9f784e75a33c53120319786d25dcabb37338d1fc0ac7bb494704cb5618b69a32
	// the value is proved: true
	// another is: false
}
