// Package whole plays the schedules of package sim on real nodes, in a bubble: no driver is
// written again, and the proofs, the disks and the audit are real. Package judge judges the run.
//
// It has only tests. docs/simulation.md says how to sweep seeds, and how to replay one.
package whole
