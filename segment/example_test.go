package segment_test

import (
	"crypto/ed25519"
	"fmt"
	"log"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// Any half of a segment's chunks rebuild it.
func Example() {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public := chain.Bytes(key.Public().(ed25519.PublicKey))
	genesis := &chain.Genesis{ChainID: 7, Sequencers: []chain.Sequencer{{PublicKey: public}}, FinalityKey: public}
	diff := chain.NewDiff([]chain.Write{{Key: []byte("alice"), Value: []byte("10")}})
	body := chain.NewBody([][]byte{[]byte("mint 10")}, diff)
	sent, err := segment.Sign(genesis.Network(), key, segment.Fields{Parent: genesis.Block().Header.Ref()}, segment.ContentOf(body, diff))
	if err != nil {
		log.Fatal(err)
	}

	var held [segment.Chunks]*segment.Chunk
	for stripe := 1; stripe < segment.Chunks; stripe += 2 {
		held[stripe] = sent.Chunk(stripe)
	}
	manifest := held[1].Manifest
	if err := manifest.Verify(genesis); err != nil {
		log.Fatal(err)
	}
	received, err := segment.Rebuild(manifest, &held)
	if err != nil {
		log.Fatal(err)
	}
	_, joined := segment.Join([]segment.Content{received.Content})
	for write := range joined.Writes() {
		fmt.Printf("%s = %s\n", write.Key, write.Value)
	}
	// Output: alice = 10
}
