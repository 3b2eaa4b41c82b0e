package job

import (
	"container/heap"
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/job/jobpb"
	"github.com/quorumglass/quorumglass/internal/write"
)

// maxAnswers bounds the memory of writes. Even when it is full, jobs get on.
const maxAnswers = 1 << 20

// planWrite sees to it that a write takes effect once, however often it comes.
func (s *State) planWrite(w *jobpb.Write, now int64) (plan, error) {
	if !isHash(w.GetId()) || !isKey(w.GetSigner()) {
		return refuse(api.Reason_REASON_MALFORMED, "the write lacks an id or a signer")
	}
	if err := checkExpiry(w.Write, now); err != nil {
		return plan{}, err
	}
	if answer, ok := s.answers.byID[hash(w.Id)]; ok {
		if answer.Refusal != nil {
			return plan{}, answer.Refusal
		}
		return plan{outcome: answer.Outcome}, nil
	}

	switch action := w.Write.GetAction().(type) {
	// A repeat of these shows in the job's own record, or does no harm.
	case *api.Write_Deal:
		return s.planDeal(w, action.Deal)
	case *api.Write_GiveShare:
		return s.planShare(w.Signer, action.GiveShare)
	case *api.Write_Heartbeat:
		return s.planHeartbeat(w.Signer)

	// A job accepts only one of these, so they need no bound of their own.
	case *api.Write_Publish:
		p, err := s.planPublish(w.Signer, action.Publish)
		return s.remembering(w, p), err
	case *api.Write_Cancel:
		p, err := s.planCancel(w.Signer, action.Cancel)
		return s.remembering(w, p), err
	}
	return s.planAccountWrite(w, now)
}

func checkExpiry(w *api.Write, now int64) error {
	lifetime := write.MaxLifetime
	if w.GetHeartbeat() != nil {
		lifetime = write.MaxHeartbeatLifetime
	}
	switch expires := w.GetExpiresMs(); {
	case expires <= now:
		return api.Refuse(api.Reason_REASON_EXPIRED, "the write expired at %s, and ledger time is %s", clock(expires), clock(now))
	case expires > now+lifetime.Milliseconds():
		return api.Refuse(api.Reason_REASON_MALFORMED,
			"the write expires at %s, over %v after ledger time, %s; check your clock", clock(expires), lifetime, clock(now))
	}
	return nil
}

// planAccountWrite plans the writes that belong to no job yet. Whether they are
// admissible can change from no to yes, so a refusal is remembered too, except
// from a signer with no account: those could fill the memory for free.
func (s *State) planAccountWrite(w *jobpb.Write, now int64) (plan, error) {
	if len(s.answers.byID) >= maxAnswers {
		return refuse(api.Reason_REASON_OVERLOADED, "the ledger remembers as many writes as it can")
	}
	p, err := s.planAction(w.Signer, w.Write, now)
	if err == nil {
		return s.remembering(w, p), nil
	}
	if _, known := s.accounts[key(w.Signer)]; !known || !mayChange(api.ReasonOf(err)) {
		return plan{}, err
	}
	return s.remembering(w, plan{commit: func() error { return err }}), nil
}

// mayChange reports whether a refusal is meant as final, yet rests on state that may change.
func mayChange(reason api.Reason) bool {
	return reason == api.Reason_REASON_INSUFFICIENT_FUNDS ||
		reason == api.Reason_REASON_NOT_ALLOWED ||
		reason == api.Reason_REASON_DUPLICATE
}

func (s *State) planAction(signer []byte, w *api.Write, now int64) (plan, error) {
	switch action := w.GetAction().(type) {
	case *api.Write_Transfer:
		return s.planTransfer(signer, action.Transfer)
	case *api.Write_Register:
		return s.planRegister(signer, action.Register)
	case *api.Write_Rotate:
		return s.planRotate(signer, action.Rotate)
	case *api.Write_Leave:
		return s.planLeave(signer)
	case *api.Write_Request:
		return s.planRequest(signer, action.Request, now)
	}
	return refuse(api.Reason_REASON_MALFORMED, "the write has no action that this ledger knows")
}

// remembering makes a plan keep its answer until the write expires.
func (s *State) remembering(w *jobpb.Write, p plan) plan {
	commit := p.commit
	if commit == nil {
		return p
	}
	p.commit = func() error {
		err := commit()
		answer := &jobpb.Answer{Id: w.Id, ExpiresMs: w.Write.ExpiresMs}
		if !errors.As(err, &answer.Refusal) {
			answer.Outcome = p.outcome
		}
		s.answers.add(answer)
		s.changed.answers = append(s.changed.answers, answer)
		return err
	}
	return p
}

func (s *State) forgetExpired() {
	for len(s.answers.queue) > 0 && s.answers.queue[0].ExpiresMs <= s.step.now {
		answer := heap.Pop(&s.answers.queue).(*jobpb.Answer)
		delete(s.answers.byID, hash(answer.Id))
		s.changed.forgotten = append(s.changed.forgotten, answer)
	}
}

// answers holds what the unexpired writes were told.
type answers struct {
	byID  map[hash]*jobpb.Answer
	queue expiryQueue
}

func (a *answers) add(answer *jobpb.Answer) {
	a.byID[hash(answer.Id)] = answer
	heap.Push(&a.queue, answer)
}

// An expiryQueue is a heap with the first answer to expire on top.
type expiryQueue []*jobpb.Answer

func (q expiryQueue) Len() int      { return len(q) }
func (q expiryQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *expiryQueue) Push(x any)   { *q = append(*q, x.(*jobpb.Answer)) }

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
