// Package hedge gets answers from peers of which any may be slow or dead, by asking
// another when one is late, without giving up on the first.
//
// A [Race] is the rule, with no I/O, for cores to use. [Run] plays one with goroutines
// and a clock. [Health] remembers between races which peers to ask last. A [Pool] puts
// these beneath Connect, so that several servers look like one that does not fail.
package hedge
