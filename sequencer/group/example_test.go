package group_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/sequencer/group"
)

// Each of three machines runs this, with all three members as its arguments. Then, once,
// the operator runs `tessel group init --dir group` on any of them.
func Example() {
	ctx := context.Background()
	text, readErr := os.ReadFile("genesis.json")
	genesis, parseErr := chain.ParseGenesis(text)
	signingKey, signingErr := seal.ReadKey("sequencer.key")
	memberKey, err := seal.ReadKey("member.key")
	members := make([]group.Member, len(os.Args[1:]))
	for i, arg := range os.Args[1:] {
		err = errors.Join(err, members[i].UnmarshalText([]byte(arg)))
	}
	if err := errors.Join(readErr, parseErr, signingErr, err); err != nil {
		log.Fatal(err)
	}

	g, err := group.Open(group.Config{Genesis: genesis, Dir: "group", Key: memberKey, Members: members})
	if err != nil {
		log.Fatal(err)
	}
	defer g.Close()
	s, err := sequencer.Open(ctx, sequencer.Config{Genesis: genesis, Key: signingKey, Node: client.NewAdmin("node/admin.sock"), Dir: "state", Group: g})
	if err != nil {
		log.Fatal(err)
	}
	defer s.Close()
	for range time.Tick(time.Second) {
		if err := s.Lead(ctx); err != nil { // a standby waits here
			log.Fatal(err)
		}
		if _, err := s.Begin(ctx, time.Now()).Seal(ctx); err != nil {
			log.Println(err)
		}
	}
}

// Three members in one process found a group.
func ExampleControl_Init() {
	ctx, genesis := context.Background(), refchain.NewNetwork(1).Genesis
	var members []group.Member
	var keys []ed25519.PrivateKey
	for range 3 {
		public, key, _ := ed25519.GenerateKey(nil)
		port, claim, err := testport.Claim() // a real member has a port that its operator chose
		if err != nil {
			log.Fatal(err)
		}
		defer claim.Close()
		members, keys = append(members, group.Member{Key: public, Address: fmt.Sprint("127.0.0.1:", port)}), append(keys, key)
	}
	var g *group.Group
	for _, key := range keys {
		var err error
		if g, err = group.Open(group.Config{Genesis: genesis, FS: vfs.NewMem(), Dir: "group", Key: key, Members: members}); err != nil {
			log.Fatal(err)
		}
		defer g.Close()
	}
	for g.Init(ctx) != nil { // until all answer
		time.Sleep(100 * time.Millisecond)
	}
	var status group.Status
	waits := func(m group.MemberStatus) bool { return m.State != group.Leading && m.State != group.Following }
	for ; status.Leader == "" || slices.ContainsFunc(status.Members, waits); status, _ = g.Status(ctx) {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Println(len(status.Members), "members vote")
	// Output: 3 members vote
}
