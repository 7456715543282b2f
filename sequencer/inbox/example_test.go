package inbox_test

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"

	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/sequencer/inbox"
)

func ExampleHandler() {
	pool := make(chan []byte, 1) // which the loop that builds blocks would empty
	server := httptest.NewServer(inbox.Handler{Accept: func(_ context.Context, transaction []byte) error {
		select {
		case pool <- transaction:
			return nil
		default:
			return errors.New("the pool is full")
		}
	}})
	defer server.Close()

	sender := client.New(server.URL) // as a node with --forward calls it
	fmt.Println(sender.SendTransaction(context.Background(), []byte("first")))
	fmt.Println(sender.SendTransaction(context.Background(), []byte("second")))
	fmt.Printf("%s\n", <-pool)
	// Output:
	// <nil>
	// the pool is full
	// first
}
