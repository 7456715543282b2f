package wire_test

import (
	"fmt"
	"log"

	"github.com/tessel-network/tessel/wire"
)

// A message is encoded for a peer, which decodes it.
func Example() {
	encoded := wire.Append(nil, &wire.GetHeaders{ID: 1, First: 100, Count: 64})

	message, err := wire.Decode(encoded)
	if err != nil {
		log.Fatal(err)
	}
	if request, ok := message.(*wire.GetHeaders); ok {
		fmt.Println(request.Kind(), "asks for", request.Count, "from height", request.First)
	}
	// Output: get-headers asks for 64 from height 100
}
