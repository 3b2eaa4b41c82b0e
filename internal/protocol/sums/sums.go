// Package sums keeps amounts by time, and adds up those before any time without going through them.
package sums

import "math/rand/v2"

// A Tree is a treap whose nodes know the sum below them. Its shape is random, so that nobody
// can choose times that make it deep, and no answer depends on that. The zero value is empty.
// A copy may be read until the original changes. Sums wrap around.
type Tree struct{ root *node }

type node struct {
	ms          int64
	amount, sum uint64
	priority    uint32
	left, right *node
}

func (n *node) total() uint64 {
	if n == nil {
		return 0
	}
	return n.sum
}

func (n *node) summed() *node {
	n.sum = n.left.total() + n.amount + n.right.total()
	return n
}

// split parts the nodes before some time from the rest.
func split(n *node, ms int64) (before, rest *node) {
	switch {
	case n == nil:
		return nil, nil
	case n.ms < ms:
		n.right, rest = split(n.right, ms)
		return n.summed(), rest
	}
	before, n.left = split(n.left, ms)
	return before, n.summed()
}

// join undoes split.
func join(before, rest *node) *node {
	switch {
	case before == nil:
		return rest
	case rest == nil:
		return before
	case before.priority > rest.priority:
		before.right = join(before.right, rest)
		return before.summed()
	}
	rest.left = join(before, rest.left)
	return rest.summed()
}

// Add adds an amount at some time. A time whose amount comes to zero is forgotten.
func (t *Tree) Add(ms int64, amount uint64) {
	if amount == 0 {
		return
	}
	before, rest := split(t.root, ms)
	at, after := split(rest, ms+1)
	if at == nil {
		at = &node{ms: ms, priority: rand.Uint32()}
	}
	if at.amount += amount; at.amount != 0 {
		before = join(before, at.summed())
	}
	t.root = join(before, after)
}

// Subtract undoes [Tree.Add].
func (t *Tree) Subtract(ms int64, amount uint64) { t.Add(ms, -amount) }

// Below returns the sum of the amounts before some time.
func (t *Tree) Below(ms int64) (sum uint64) {
	for n := t.root; n != nil; {
		if n.ms < ms {
			sum, n = sum+n.left.total()+n.amount, n.right
		} else {
			n = n.left
		}
	}
	return sum
}

// FirstFrom returns the first time that has an amount, from some time on.
func (t *Tree) FirstFrom(ms int64) (first int64, found bool) {
	for n := t.root; n != nil; {
		if n.ms < ms {
			n = n.right
		} else {
			first, found, n = n.ms, true, n.left
		}
	}
	return first, found
}
