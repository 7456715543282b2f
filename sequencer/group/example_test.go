package group_test

import (
	"context"
	"errors"
	"log"
	"os"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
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
