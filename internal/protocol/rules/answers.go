package rules

import (
	"container/heap"

	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// No account holds 2^63, so these bound the remembered writes to about half a
// million. Writes for existing jobs, and heartbeats, are taken regardless.
const (
	freeAnswers        = 1 << 18
	answersPerDoubling = 1 << 12
)

func (s *State) forgetExpired() {
	for len(s.answers.queue) > 0 && s.answers.queue[0].ExpiresMs <= s.step.now {
		s.changed.forgotten = append(s.changed.forgotten, s.answers.removeFirst())
	}
}

// answers holds what the unexpired writes were told.
type answers struct {
	byID     map[hash]*rulespb.Answer
	bySigner map[key]uint64 // how many
	queue    expiryQueue
}

func newAnswers() answers {
	return answers{byID: make(map[hash]*rulespb.Answer), bySigner: make(map[key]uint64)}
}

// haveRoom reports whether one more write can be remembered for a signer that
// will hold so much afterward.
//
// A limit for each account would not do, since one coin can pass through any
// number of them. So beyond freeAnswers a signer must keep some money for each
// of its writes, and that amount doubles with every answersPerDoubling. A flood
// thus shuts out its author long before those who hold as much.
func (a *answers) haveRoom(signer key, holds uint64) bool {
	crowd := len(a.byID) - freeAnswers
	return crowd < 0 || holds>>(crowd/answersPerDoubling) > a.bySigner[signer]
}

func (a *answers) add(answer *rulespb.Answer) {
	a.byID[hash(answer.Id)] = answer
	a.bySigner[key(answer.Signer)]++
	heap.Push(&a.queue, answer)
}

func (a *answers) hasID(of *rulespb.Answer) bool { return a.byID[hash(of.Id)] != nil }

func (a *answers) removeFirst() *rulespb.Answer {
	answer := heap.Pop(&a.queue).(*rulespb.Answer)
	delete(a.byID, hash(answer.Id))
	signer := key(answer.Signer)
	if a.bySigner[signer]--; a.bySigner[signer] == 0 {
		delete(a.bySigner, signer)
	}
	return answer
}

// An expiryQueue is a heap with the first answer to expire on top.
type expiryQueue []*rulespb.Answer

func (q expiryQueue) Len() int      { return len(q) }
func (q expiryQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *expiryQueue) Push(x any)   { *q = append(*q, x.(*rulespb.Answer)) }

func (q expiryQueue) Less(i, j int) bool {
	if q[i].ExpiresMs != q[j].ExpiresMs {
		return q[i].ExpiresMs < q[j].ExpiresMs
	}
	return string(q[i].Id) < string(q[j].Id)
}

func (q *expiryQueue) Pop() any {
	last := len(*q) - 1
	answer := (*q)[last]
	(*q)[last] = nil
	*q = (*q)[:last]
	return answer
}
