// Package timerslack makes a process's wake-ups cheaper.
//
// While any goroutine runs, the Go runtime's monitor thread naps for 20 µs at a
// time. A node does its work in many short bursts, and on a virtual machine those
// wakings can cost more than the work.
package timerslack

import "time"

// Allow lets the kernel wake this process's sleeping threads up to slack late.
// Every timer may then be that late, but input is noticed as soon as ever. A
// goroutine that blocks on the disk may keep its processor for twice the slack.
//
// It does nothing except on Linux, in a build without cgo.
func Allow(slack time.Duration) { allow(slack) }
