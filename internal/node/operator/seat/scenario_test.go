package seat_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

var start = time.UnixMilli(1_800_000_000_000)

// TestScenarios plays the files in testdata; -rewrite records their output anew.
// Each follows one poll of 3 of 7. It is drawn at 0s with a key window of 20s,
// keyed at 1s, closes at 1h, and has 20s to decrypt.
//
//	seat member=N [rtt=D] [v3] [boxes]   a new seat, whose epoch key is in its folder
//	news [heard=STAGE] [proved=STAGE] [dealings=…] [anchors=…] [shares=…] [lost=…] [missed] [moves=MINUTES,…] [sealed] [total=TIME] [wanted]
//	done KIND [err=REASON] [missing=N] [and, for Fetch, as news]
//	secrets [key] [opening] [over]
//	wait until=TIME              ticks whenever the seat asks to be woken
//
// Any may have at=TIME, which passes with no ticks.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &scenario{now: start}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.t, s.directive, s.lines = t, d, nil
			s.play()
			return cmp.Or(strings.Join(s.lines, "\n"), "nothing")
		})
	})
}

type scenario struct {
	t         *testing.T
	directive *datadriven.TestData
	lines     []string

	seat      *seat.Seat
	v3, boxes bool
	now       time.Time
	secrets   seat.Secrets
	running   map[int]seat.Kind
}

func (s *scenario) play() {
	s.now = start.Add(s.duration("at", s.now.Sub(start)))
	switch d := s.directive; d.Cmd {
	case "seat":
		s.secrets, s.running = seat.Secrets{Key: true}, make(map[int]seat.Kind)
		s.v3 = d.HasArg("v3")
		config := configOf(int(s.numbers("member")[0]), &s.secrets, s.duration("rtt", 0), 1)
		if s.boxes = d.HasArg("boxes"); s.boxes {
			config.LeftToBoxes = func() bool { return true }
		}
		s.seat = seat.New(config)
	case "news":
		s.step(s.news())
	case "done":
		s.secrets.Opening = s.secrets.Opening || (s.v3 && d.HasArg("Keep") && !d.HasArg("err"))
		s.step(s.done())
	case "secrets":
		s.secrets = seat.Secrets{Key: d.HasArg("key"), Opening: d.HasArg("opening"), EpochOver: d.HasArg("over")}
		s.step(seat.Tick{})
	case "wait":
		until := start.Add(s.duration("until", 0))
		for !s.seat.Wake().IsZero() && !s.seat.Wake().After(until) {
			s.now = s.seat.Wake()
			s.step(seat.Tick{})
		}
		s.now = until
	default:
		s.t.Fatalf("%s: no such directive", d.Pos)
	}
}

func newSeat(member int, secrets *seat.Secrets, roundTrip time.Duration, seed uint64) *seat.Seat {
	return seat.New(configOf(member, secrets, roundTrip, seed))
}

func configOf(member int, secrets *seat.Secrets, roundTrip time.Duration, seed uint64) seat.Config {
	return seat.Config{
		Operator:   []byte{byte(member)},
		Secrets:    func(*api.Job) seat.Secrets { return *secrets },
		RoundTrip:  func() time.Duration { return roundTrip },
		SpareDelay: 250 * time.Millisecond, BackupDelay: 150 * time.Millisecond,
		Random: rand.New(rand.NewPCG(seed, 0)),
	}
}

func (s *scenario) step(event seat.Event) {
	for _, action := range s.seat.Step(event, s.now) {
		line := fmt.Sprint(s.now.Sub(start).Round(time.Millisecond), ": ", action.Kind)
		switch action.Kind {
		case seat.Cancel:
			line += " " + s.running[action.ID].String()
			delete(s.running, action.ID)
		case seat.Check, seat.DoubtBox, seat.DoubtShard:
		default:
			s.running[action.ID] = action.Kind
		}
		s.lines = append(s.lines, line+details(action))
	}
	if s.seat.Over() {
		s.lines = append(s.lines, "over")
	}
}

func details(action seat.Action) (text string) {
	if action.Kind == seat.Fetch && action.Stage != 0 {
		text += " at least " + action.Stage.Name()
	}
	if action.StandBy {
		text += " in case it is wanted"
	} else if action.Kind == seat.Listen && action.Stage == api.Stage_STAGE_DECRYPTING {
		text += " for the total"
	}
	if action.Kind == seat.Share && action.Anchor != nil {
		text += " on its anchor"
	}
	if action.ToLeader {
		text += ", to the leader"
	}
	if action.Try > 0 {
		text += fmt.Sprint(", try ", action.Try)
	}
	return text
}

func (s *scenario) done() seat.Done {
	done := seat.Done{News: s.news(), Need: new(api.AwaitNeedResponse)}
	for _, missing := range s.numbers("missing") {
		done.Need.Missing = missing
	}
	if name := s.text("err"); name != "" {
		known := map[string]error{"Undecryptable": seat.ErrUndecryptable, "Answered": seat.ErrAnswered, "NoAnchor": seat.ErrNoAnchor}
		done.Err, done.Need = cmp.Or(known[name], errors.New(name)), nil
	}
	for id, kind := range s.running {
		if kind.String() == s.directive.CmdArgs[0].Key {
			done.ID = id
			delete(s.running, id)
			return done
		}
	}
	s.t.Fatalf("%s: that is not running", s.directive.Pos)
	return done
}

func (s *scenario) news() seat.News {
	news := seat.News{Heard: record(stageNamed(s.text("heard"))), Proved: record(stageNamed(s.text("proved")))}
	news.Missed, news.Wanted = s.directive.HasArg("missed"), s.directive.HasArg("wanted")
	if s.v3 && news.Proved != nil {
		makeVersion3(news.Proved, s.numbers("moves"), s.directive.HasArg("sealed"))
	}
	if s.boxes && news.Proved != nil {
		news.Proved.Edition = genesis.FifthEdition
	}
	if s.directive.HasArg("total") {
		news.TotalAt = start.Add(s.duration("total", 0))
	}
	if heard := news.Heard; heard != nil {
		heard.Lost = s.numbers("lost")
		for _, member := range s.numbers("dealings") {
			heard.Dealings = append(heard.Dealings, &api.Dealing{Member: member})
		}
		for _, member := range s.numbers("anchors") {
			heard.Anchors = append(heard.Anchors, &api.Anchor{Member: member, Hash: []byte{1}})
		}
		for _, member := range s.numbers("shares") {
			heard.Shares = append(heard.Shares, &api.Share{Member: member})
		}
	}
	return news
}

// makeVersion3 also moves a record's close to each of some minutes in turn.
func makeVersion3(job *api.Job, minutes []uint32, sealed bool) {
	job.Spec().Version = records.Version
	for _, minute := range minutes {
		job.Moves = append(job.Moves, &api.Moved{ClosesMs: start.Add(time.Duration(minute) * time.Minute).UnixMilli()})
	}
	job.Leaves = make([]uint64, len(minutes))
	if sealed {
		job.Sealed, job.Leaves = new(api.Sealed), append(job.Leaves, 0)
	}
	if job.Closed != nil {
		job.Closed.TimeMs = job.ClosesMs()
	}
}

func stageNamed(name string) api.Stage {
	return api.Stage(api.Stage_value["STAGE_"+strings.ToUpper(name)])
}

// record returns the poll with the milestones of a stage, or nil for no stage.
func record(stage api.Stage) *api.Job {
	if stage == 0 {
		return nil
	}
	at := func(d time.Duration) int64 { return start.Add(d).UnixMilli() }
	spec := &api.JobSpec{Committee: 7, Threshold: 3, ClosesMs: at(time.Hour), KeygenWindowMs: 20_000, DecryptWindowMs: 20_000}
	job := &api.Job{Id: 1, Stage: stage, Requested: &api.Requested{Spec: spec}}
	if stage >= api.Stage_STAGE_KEYGEN {
		job.Drawn = &api.Drawn{TimeMs: at(0)}
		for member := range byte(spec.Committee) {
			job.Drawn.Committee = append(job.Drawn.Committee, &api.Member{Operator: []byte{member + 1}})
		}
	}
	if stage >= api.Stage_STAGE_VOTING {
		job.Keyed = &api.Keyed{TimeMs: at(time.Second)}
	}
	if stage >= api.Stage_STAGE_DECRYPTING {
		job.Closed = &api.Closed{TimeMs: at(time.Hour)}
	}
	if stage.Final() {
		job.Final = &api.Final{TimeMs: at(time.Hour)}
	}
	return job
}

func (s *scenario) text(name string) string {
	arg, _ := s.directive.Arg(name)
	return strings.Join(arg.Vals, "")
}

func (s *scenario) numbers(name string) (numbers []uint32) {
	arg, _ := s.directive.Arg(name)
	for _, text := range arg.Vals {
		number, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			s.t.Fatalf("%s: %v", s.directive.Pos, err)
		}
		numbers = append(numbers, uint32(number))
	}
	return numbers
}

func (s *scenario) duration(name string, otherwise time.Duration) time.Duration {
	d, err := time.ParseDuration(cmp.Or(s.text(name), otherwise.String()))
	if err != nil {
		s.t.Fatalf("%s: %v", s.directive.Pos, err)
	}
	return d
}
