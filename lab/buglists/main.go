// Command buglists writes the index of bugs, the table of open ones and the README's known issues
// from the pages in journal/bugs. Run it as "go generate ." at the top of the checkout.
package main

import (
	"log"
	"os"
)

func main() {
	log.SetFlags(0)
	files, err := outdated(os.DirFS("."))
	if err != nil {
		log.Fatal(err)
	}
	for name, text := range files {
		if err := os.WriteFile(name, []byte(text), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}
