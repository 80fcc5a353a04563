// Command coot is a Puddlewick node.
package main

import (
	"fmt"
	"os"

	"puddlewick.example/puddlewick/clients/coot/internal/runner"
)

func main() {
	if len(os.Args) != 2 || os.Args[1] != "vector-runner" {
		fmt.Fprintln(os.Stderr, "usage: coot vector-runner")
		os.Exit(1)
	}
	if err := runner.Run(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
