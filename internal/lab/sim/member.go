package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// This file follows package operator.

// maxRecheck is the longest that a seat sleeps, since its idea of the time may be corrected meanwhile.
const maxRecheck = 10 * time.Minute

// A member is one process of an operator. It never loses its keys, and its epoch never ends.
type member struct {
	*process
	key   []byte
	pool  *pool
	seats []*seating
	// returning is false in its first process.
	returning bool
	// remembered has the polls that its earlier processes knew to be open, as the file of closes does.
	remembered []*api.JobSpec
}

// A seating drives one seat.
type seating struct {
	*member
	job      uint64
	core     *seat.Seat
	alarm    alarm
	running  map[int]func() // cancels each task's call
	prepared bool
	made     *api.GiveShare // its share, until that is refused
}

func bootMember(p *process) {
	m := &member{process: p, key: p.w.operators[p.index], pool: newPool(p, false)}
	if last := p.w.members[p.index]; last != nil {
		m.returning, m.remembered = true, last.closes()
	}
	p.w.members[p.index] = m
	m.pool.status(func(bool) {})
	m.pool.watch(m.key, func(news seat.News) { m.seatOn(news.Heard.Id).step(news) }, m.noteMissed)
}

func (m *member) closes() []*api.JobSpec {
	specs := slices.Clone(m.remembered)
	for _, s := range m.seats {
		if job := s.core.Proved(); job != nil && job.Stage <= api.Stage_STAGE_VOTING {
			specs = append(specs, job.Spec())
		}
	}
	return specs
}

// pressing reports whether a poll that it remembers is between its close and its seal's last moment.
func (m *member) pressing() bool {
	now := m.pool.now().UnixMilli()
	return slices.ContainsFunc(m.remembered, func(spec *api.JobSpec) bool { return spec.ClosesMs <= now && now <= records.SealsBy(spec) })
}

// noteMissed tells the seats of the polls that a new stream does not show, which may have ended.
func (m *member) noteMissed(shown []seat.News) {
	for _, s := range m.seats {
		if !slices.ContainsFunc(shown, func(news seat.News) bool { return news.Heard.Id == s.job }) {
			s.step(seat.News{Missed: true})
		}
	}
}

func (m *member) find(job uint64) *seating {
	if at := slices.IndexFunc(m.seats, func(s *seating) bool { return s.job == job && !s.core.Over() }); at >= 0 {
		return m.seats[at]
	}
	return nil
}

func (m *member) seatOn(job uint64) *seating {
	if s := m.find(job); s != nil {
		return s
	}
	s := &seating{member: m, job: job, running: map[int]func(){}}
	s.core = seat.New(seat.Config{
		Operator: m.key, Secrets: func(*api.Job) seat.Secrets { return seat.Secrets{Key: true, Opening: m.openings[job]} },
		RoundTrip:  func() time.Duration { return m.pool.roundTrip },
		SpareDelay: operator.DefaultSpareDelay, BackupDelay: operator.DefaultBackupDelay,
		Random: rand.New(rand.NewPCG(m.w.rand.Uint64(), 0)),
	})
	s.alarm = alarm{in: m.process, ring: func() { s.step(seat.Tick{}) }}
	m.seats = append(m.seats, s)
	return s
}

func (s *seating) step(event seat.Event) {
	if s.core.Over() {
		return
	}
	for _, action := range s.core.Step(event, s.pool.now()) {
		s.start(action)
	}
	if wake := s.core.Wake(); !wake.IsZero() {
		s.alarm.set(min(wake.Sub(s.pool.now()), maxRecheck))
	}
}

func (s *seating) start(a seat.Action) {
	switch a.Kind {
	case seat.Cancel:
		if cancel := s.running[a.ID]; cancel != nil {
			cancel()
		}
		delete(s.running, a.ID)
	case seat.Check:
		s.pool.checkNext()
		if a.ToLeader {
			s.pool.status(func(bool) {})
		}
	default:
		s.running[a.ID] = func() {}
		s.perform(a)
	}
}

func (s *seating) perform(a seat.Action) {
	switch a.Kind {
	case seat.Fetch:
		perform(s, a, getJob(s.job, a.Stage), func(done *seat.Done, news seat.News) { done.News = news })
	case seat.AskNeed:
		perform(s, a, awaitNeed(s.job, a.Stage), func(done *seat.Done, need *api.AwaitNeedResponse) { done.Need = need })
	case seat.Deal:
		deal := &api.Deal{Job: s.job, Hash: hashOf("dealing", s.w.rand.Uint64())}
		s.read(a, func() { s.write(a, costToDeal, &api.Write{Action: &api.Write_Deal{Deal: deal}}) })
	case seat.Keep:
		s.read(a, func() {
			s.syncKeys(func() {
				s.openings[s.job] = true
				s.step(seat.Done{ID: a.ID})
			})
		})
	case seat.Prepare, seat.Discard:
		s.compute(costToPrepare, func() {
			s.prepared = a.Kind == seat.Prepare
			s.step(seat.Done{ID: a.ID})
		})
	case seat.Share:
		s.share(a)
	case seat.Publish:
		counts := must(records.Tally(must(records.ParamsOf(profile, s.job, a.Job.Spec())), a.Job.Closed, a.Shares))
		s.write(a, 0, &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: s.job, Counts: counts}}})
	case seat.Forget:
		s.w.checkProved(s.name, "erases its secret", a.Job, a.Job.Final != nil)
		s.after(0, func() { s.step(seat.Done{ID: a.ID}) })
	default:
		s.w.stop("%s, which has its keys, is asked to %v", s.name, a.Kind)
	}
}

func (s *seating) share(a seat.Action) {
	s.w.checkProved(s.name, "gives a share", a.Job, a.Job.Closed != nil)
	if s.made != nil {
		s.write(a, 0, &api.Write{Action: &api.Write_GiveShare{GiveShare: s.made}})
		return
	}
	give := &api.GiveShare{Job: s.job, Value: zeroShare, ProofHash: hashOf("share", s.w.rand.Uint64())}
	write := &api.Write{Action: &api.Write_GiveShare{GiveShare: give}}
	switch {
	case s.prepared:
		s.prepared = false
		s.syncKeys(func() { s.write(a, costToShare, write) })
	case s.openings[s.job]:
		s.write(a, costToPrepare+costToShare, write)
	default:
		s.read(a, func() { s.write(a, costToPrepare+costToShare, write) })
	}
}

func (s *seating) routeOf(a seat.Action) route {
	by := route{first: s.pool.home}
	if a.Kind.Hasty() {
		by = s.pool.beforeSeal(s.pool.home)
	}
	switch {
	case a.Try > 0:
		by.first, by.insist = (s.pool.home+a.Try)%len(s.pool.peers), true
	case a.ToLeader:
		by.first = s.pool.leader
	}
	return by
}

// perform ends a task with a call to the ledger, unless it has been cancelled.
func perform[T any](s *seating, a seat.Action, serve request[T], fill func(*seat.Done, T)) {
	if s.running[a.ID] == nil {
		return
	}
	s.running[a.ID] = askBy(s.pool, s.routeOf(a), serve, func(answer T, err error) {
		if err != nil {
			s.tracef("fails to %v for job %d: %v", a.Kind, s.job, err)
		}
		if err != nil && a.Kind == seat.Share && !api.ReasonOf(err).Retryable() {
			s.made = nil
		}
		done := seat.Done{ID: a.ID, Err: err}
		fill(&done, answer)
		s.step(done)
	})
}

// read stands in for fetching the committee's keys, or the member's slice.
func (s *seating) read(a seat.Action, then func()) {
	serve := getJob(s.job, a.Job.Stage)
	if a.Kind == seat.Deal {
		serve = getKeys
	}
	s.running[a.ID] = askBy(s.pool, s.routeOf(a), serve, func(_ seat.News, err error) {
		if err != nil {
			s.step(seat.Done{ID: a.ID, Err: err})
			return
		}
		then()
	})
}

func (s *seating) write(a seat.Action, cost time.Duration, action *api.Write) {
	s.compute(cost, func() {
		write := s.w.newWrite(s.key, action)
		if a.Kind == seat.Deal {
			write.KeyPart = keyPart
		}
		s.made = action.GetGiveShare()
		s.tracef("sends its %v for job %d, try %d", a.Kind, s.job, a.Try)
		perform(s, a, submit(write), func(*seat.Done, *api.Outcome) {})
	})
}
