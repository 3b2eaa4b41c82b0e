package rules

import (
	"cmp"
	"iter"

	"github.com/RaduBerinde/btreemap"
)

// An agenda has the open jobs by deadline, and then by id. A job's deadline must not change while it is on it.
type agenda struct {
	jobs *btreemap.BTreeMap[appointment, *openJob]
}

type appointment struct {
	deadlineMs int64
	id         uint64
}

func (j *openJob) appointment() appointment { return appointment{j.record.DeadlineMs, j.record.Id} }

func (a appointment) compare(b appointment) int {
	return cmp.Or(cmp.Compare(a.deadlineMs, b.deadlineMs), cmp.Compare(a.id, b.id))
}

func byDeadline(a, b *openJob) int { return a.appointment().compare(b.appointment()) }

func newAgenda() agenda { return agenda{btreemap.New[appointment, *openJob](16, appointment.compare)} }

func (a agenda) add(j *openJob)    { a.jobs.ReplaceOrInsert(j.appointment(), j) }
func (a agenda) remove(j *openJob) { a.jobs.Delete(j.appointment()) }

// first returns nil if no job is open.
func (a agenda) first() *openJob {
	_, j, _ := a.jobs.Min()
	return j
}

// all must not be used while jobs are added or removed.
func (a agenda) all() iter.Seq2[appointment, *openJob] {
	return a.jobs.Ascend(btreemap.Min[appointment](), btreemap.Max[appointment]())
}
