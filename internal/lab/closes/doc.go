// Package closes has only tests. They play a fault across a poll's close, on real nodes and clients in simulated time.
package closes
