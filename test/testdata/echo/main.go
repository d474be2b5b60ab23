// This guest prints its arguments, environment and input.
package main

import (
	"fmt"
	"io"
	"log"
	"os"
)

func main() {
	input, err := io.ReadAll(os.Stdin)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%q %q %q", os.Args, os.Environ(), input)
}
