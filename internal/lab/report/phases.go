package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/check"
)

// steps names what a closed poll waits for, in order.
var steps = [...]string{"seal", "total", "shares", "result", "check"}

// A course is one complete poll's way from its close to its checked tally.
type course struct {
	*check.Poll
	// ends has when each of the steps ended.
	ends [len(steps)]float64
}

func (c course) wait() float64 { return c.Tally.At - c.Closes }

// began returns when a step began.
func (c course) began(step int) float64 {
	if step == 0 {
		return c.Closes
	}
	return c.ends[step-1]
}

// coursesOf returns the quickest first. It leaves out polls that waited for members to return.
func coursesOf(j *check.Judgement) (courses []course) {
	for _, p := range j.Polls {
		if !p.Complete() || p.Tally == nil || p.WaitedForThreshold {
			continue
		}
		if r := p.Record; r.Closed != nil && r.Ended != nil && len(r.Shares) >= p.Group.Threshold {
			ends := [...]float64{*cmp.Or(r.Sealed, r.Closed), *r.Closed, r.Shares[p.Group.Threshold-1].At, *r.Ended, p.Tally.At}
			courses = append(courses, course{p, ends})
		}
	}
	slices.SortStableFunc(courses, func(a, b course) int { return cmp.Compare(a.wait(), b.wait()) })
	return courses
}

// Finish is when half, nine tenths and all of some things had finished.
type Finish struct {
	Half float64 `json:"half"`
	Most float64 `json:"p90"`
	Last float64 `json:"last"`
}

func finishOf(seconds []float64) Finish {
	if len(seconds) == 0 {
		return Finish{}
	}
	rank := ranks(seconds)
	return Finish{rank(0.5), rank(0.9), rank(1)}
}

// Phase is the seconds from a poll's request to its key, or from its close to the end of a step.
// A shard has finished when its last poll has, and an operators' machine when its last dealing or share is logged.
type Phase struct {
	Name      string `json:"name"`
	Polls     Finish `json:"polls"`
	Shards    Finish `json:"shards"`
	Operators Finish `json:"operators_machines,omitzero"`
}

// phaseTimes gathers a phase.
type phaseTimes struct {
	polls  []float64
	shards map[int]float64
	hosts  map[string]float64
}

func newPhaseTimes() *phaseTimes {
	return &phaseTimes{shards: map[int]float64{}, hosts: map[string]float64{}}
}

func (t *phaseTimes) add(shard int, seconds float64) {
	t.polls, t.shards[shard] = append(t.polls, seconds), max(t.shards[shard], seconds)
}

func (t *phaseTimes) phase(name string) Phase {
	return Phase{name, finishOf(t.polls), finishOf(slices.Collect(maps.Values(t.shards))), finishOf(slices.Collect(maps.Values(t.hosts)))}
}

func (r *Report) phasesOf(courses []course) []Phase {
	hosts := map[string]string{}
	for _, node := range r.history.Run.Nodes {
		hosts[node.Name] = node.Host
	}
	keys := newPhaseTimes()
	for _, p := range r.judgement.Polls {
		if p.Opened == nil || p.Record == nil {
			continue
		}
		keys.add(p.Record.Shard, p.Opened.At-p.Requested)
		for _, dealing := range p.Record.Dealings {
			keys.hosts[hosts[dealing.Member]] = max(keys.hosts[hosts[dealing.Member]], dealing.At-p.Requested)
		}
	}
	phases := []Phase{keys.phase("key")}
	for step, name := range steps {
		times := newPhaseTimes()
		for _, c := range courses {
			times.add(c.Record.Shard, c.ends[step]-c.Closes)
			for _, share := range c.Record.Shares {
				if name == "shares" {
					times.hosts[hosts[share.Member]] = max(times.hosts[hosts[share.Member]], share.At-c.Closes)
				}
			}
		}
		phases = append(phases, times.phase(name))
	}
	return phases
}

// Traits are the means of some polls, by which to see why the last were last.
type Traits struct {
	// Steps has the seconds of each step.
	Steps     [len(steps)]float64 `json:"steps"`
	Ballots   float64             `json:"ballots"`
	Committee float64             `json:"committee"`
	// These are the shares that had a member, or a box of their shard, under a fault while they waited.
	MemberStruck float64 `json:"member_struck"`
	BoxStruck    float64 `json:"box_struck"`
	// Commonest says which shard, and which member, had the most of them.
	Commonest string `json:"commonest"`
}

func (r *Report) traitsOf(courses []course) (t Traits) {
	boxes, shards, members := map[int][]string{}, map[string]int{}, map[string]int{}
	for _, node := range r.history.Run.Nodes {
		if node.Kind == keeperOfBallots(r.history) {
			boxes[node.Shard] = append(boxes[node.Shard], node.Name)
		}
	}
	each := 1 / float64(max(1, len(courses)))
	for _, c := range courses {
		for step, end := range c.ends {
			t.Steps[step] += each * (end - c.began(step))
		}
		t.Ballots += each * float64(c.Record.Ballots)
		t.Committee += each * float64(len(c.Record.Committee))
		t.MemberStruck += each * float64(min(1, len(r.struck(c.Poll, c.Record.Committee))))
		t.BoxStruck += each * float64(min(1, len(r.struck(c.Poll, boxes[c.Record.Shard]))))
		shards[fmt.Sprint("shard ", c.Record.Shard)]++
		for _, share := range c.Record.Shares {
			members[share.Member]++
		}
	}
	t.Commonest = commonest(shards, each) + ", " + commonest(members, each)
	return t
}

func commonest(counts map[string]int, each float64) string {
	most := ""
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] > counts[most] {
			most = name
		}
	}
	return fmt.Sprintf("%s in %.0f%%", most, 100*each*float64(counts[most]))
}
