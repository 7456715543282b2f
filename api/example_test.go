package api_test

import (
	"encoding/json"
	"fmt"
	"log"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// These types are the JSON of the RPC. Package client sends them for a Go program.
func Example() {
	query := api.Query{Keys: []chain.Bytes{chain.Bytes("alice")}, Block: api.AtHeight(42), Proof: true}
	params, err := json.Marshal(query)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(string(params))
	// Output: {"keys":["0x616c696365"],"block":42,"proof":true}
}
