// Command quorumglass runs every kind of node, and is how people use a network.
package main

import (
	"os"

	"github.com/quorumglass/quorumglass/internal/cli"
)

func main() { os.Exit(cli.Main()) }
