// Package workloads holds the public workloads, which docs/lab.md describes.
package workloads

import _ "embed"

// The workloads that the lab's commands of the same names play.
var (
	//go:embed whale.json
	Whale []byte
	//go:embed rush.json
	Rush []byte
)
