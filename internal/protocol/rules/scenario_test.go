package rules_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// TestScenarios plays the latest edition; -rewrite records the files' output anew. Those in testdata/any
// read the same in editions 1 and 2, and those in testdata/batches are of these alone.
// Each begins with alice holding 1000, bob 50, and op1 to op6 100 each. The latest edition has gateways a and b.
//
// A directive is named for its command, and [scenario.command] and [scenario.boxedCommand] show the
// arguments. Any may have at=TIME, from the start, and outage=DURATION. One with
// as=NAME can be sent once more by "again as=NAME". "reach stage=STAGE" quietly
// requests a job and takes it to that stage. "tick" is an entry with no command.
func TestScenarios(t *testing.T) { playScenarios(t, rules.LatestEdition, "any", "boxes") }

// A log of an earlier edition must replay as it always did.
func TestScenariosInTheFourthEdition(t *testing.T) { playScenarios(t, rules.FourthEdition, "any") }

func TestScenariosInTheSecondEdition(t *testing.T) {
	playScenarios(t, rules.SecondEdition, "any", "batches")
}

func TestScenariosInTheFirstEdition(t *testing.T) { playScenarios(t, 0, "any", "batches") }

func playScenarios(t *testing.T, edition uint32, folders ...string) {
	for _, folder := range folders {
		datadriven.Walk(t, filepath.Join("testdata", folder), func(t *testing.T, path string) {
			g := newGenesis(bfv.Toy, 6)
			if g.Edition = edition; edition >= rules.ThirdEdition {
				g.Gateways = networkGateways("a", "b")
				g.Replicas = boxedGenesis().Replicas
			}
			if edition > 0 && slices.Contains([]string{"deadline_order.txt", "keygen_timeout.txt", "randomness_timeout.txt"}, filepath.Base(path)) {
				g.MinWindowMs = 1000 // these have polls that close within seconds
			}
			s := &scenario{world: newWorld(t, g), named: make(map[string]*rulespb.Command), services: make(map[string]*api.Service)}
			s.shardsAreSilent = filepath.Base(path) == "served_time.txt"
			datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
				s.t, s.directive = t, d
				return s.play()
			})
			s.checkUnchanged()
		})
	}
}

type scenario struct {
	*world
	directive *datadriven.TestData
	named     map[string]*rulespb.Command
	// services has what each gateway's beats have said so far.
	services map[string]*api.Service
}

func (s *scenario) play() string {
	at := epoch.Add(s.duration("at", s.now.Sub(epoch)))
	s.require(!at.Before(s.now), "%s: time goes back", s.directive.Pos)
	s.now = at

	switch s.directive.Cmd {
	case "operators":
		for i := range s.number("count", 3) {
			s.must(s.register(fmt.Sprint("op", i+1), 10, 1))
		}
		return "ok"
	case "reach":
		return s.reach(s.text("stage", ""))
	case "serve":
		return describe(s.serve(epoch.Add(s.duration("until", 0))))
	case "show":
		return s.show(s.texts("accounts"))
	case "again":
		return describe(s.submit(s.named[s.text("as", "")], 0))
	}
	command := s.command()
	if w := command.GetWrite(); w != nil && s.directive.HasArg("expires") {
		w.Write.ExpiresMs = epoch.Add(s.duration("expires", 0)).UnixMilli()
	}
	s.named[s.text("as", "")] = command
	said := describe(s.submit(command, s.duration("outage", 0)))
	if reason, isBare := strings.CutSuffix(said, bareVerdict); isBare && strings.HasPrefix(s.directive.Expected, reason) {
		return s.directive.Expected // whose words the earlier editions are held to
	}
	return said
}

func (s *scenario) command() *rulespb.Command {
	id, by, op := s.number("job", 1), s.text("by", "alice"), s.text("op", "")
	member, version := s.member(id, s.number("member", 0)), int(s.number("version", 1))
	switch s.directive.Cmd {
	case "tick":
		return nil
	case "transfer":
		return s.transfer(by, s.text("to", ""), s.number("amount", 0))
	case "register":
		return s.register(op, s.number("stake", 10), s.number("epoch", 0))
	case "rotate":
		return s.rotate(op, s.number("epoch", 0))
	case "leave":
		return s.leave(op)
	case "entrust":
		return s.write(keyOf(op), &api.Write{Action: &api.Write_Entrust{Entrust: &api.Entrust{Job: id, Keeper: keyOf(s.text("to", ""))}}})
	case "keep":
		return s.write(keyOf(op), &api.Write{Action: &api.Write_Keep{Keep: &api.Keep{Job: id}}})
	case "handed-over":
		until := s.state.Operator(keyOf(op)).GetKeepsUntilMs() - int64(s.number("stale_ms", 0))
		return s.write(keyOf(op), &api.Write{Action: &api.Write_HandedOver{HandedOver: &api.HandedOver{KeepsUntilMs: until}}})
	case "heartbeat":
		return s.heartbeat(op)
	case "away":
		return s.away(s.texts("ops")...)
	case "silence":
		until := s.now.Add(-time.Duration(s.number("seconds_ago", 0)) * time.Second)
		return silence(until, s.texts("first"), s.texts("second"))
	case "request":
		return s.request(by, s.askedFor())
	case "amend":
		return s.amend(s.number("number", s.state.Amended().GetNumber()+1), s.changedSettings())
	case "cancel":
		return s.cancel(by, id)
	case "draw":
		return s.orderlyDraw(s.numbers("job", 1)...)
	case "deal":
		command := s.deal(member, id, version)
		command.GetWrite().KeyPart = s.spoil(command.GetWrite().KeyPart)
		return command
	case "batch":
		command := s.batch(id, s.specOf(id), s.numbers("serials"), s.numbers("weights"), s.numbers("signers", 1, 2))
		command.GetBatch().Sum = s.spoil(command.GetBatch().Sum)
		return s.attaching(command, s.specOf(id), s.numbers("attach"))
	case "revoke":
		return s.revoke(s.text("by", "registrar"), id, s.numbers("serials"))
	case "seal":
		return s.seal(id, s.texts("holds"))
	case "count":
		return s.countLine(by, id, s.number("ballots", 0))
	case "anchor":
		command := s.anchor(member, id, version)
		set := command.GetWrite().Write.GetSetAnchor()
		set.Hash = s.spoil(set.Hash)
		return command
	case "lose":
		return s.reportLoss(member, id)
	case "share":
		command := s.share(member, id, version)
		if on := s.numbers("anchor"); on != nil { // a member and a version
			restingOn(anchorHash(s.member(id, on[0]), id, int(on[1])), command)
		}
		give := command.GetWrite().Write.GetGiveShare()
		give.Value = s.spoil(give.Value)
		return command
	case "publish":
		return s.publish(by, id, s.numbers("counts"))
	}
	return s.boxedCommand(id)
}

// orderlyDraw looks for beacons that seat the first operators by name, in order.
// Otherwise every change to the genesis or the request would change every scenario.
func (s *scenario) orderlyDraw(ids ...uint64) *rulespb.Command {
	command := draw(ids...)
	for _, entry := range command.GetDraw().Entries {
		requested := s.disk.job(entry.Job).GetRequested()
		if requested == nil {
			continue
		}
		registry, err := records.ParseRegistry(requested.RegistryHash, []byte(s.disk.rows[row{"registry", string(requested.RegistryHash)}]))
		s.require(err == nil, "%s: %v", s.directive.Pos, err)
		var best [][]byte
		for try := range 5000 {
			beacon := &api.Beacon{Signature: hashOf("beacon", try)}
			committee, _ := registry.Draw(requested, beacon)
			if best == nil || slices.CompareFunc(committee, best, bytes.Compare) < 0 {
				best, entry.Beacon = committee, beacon
			}
		}
	}
	return command
}

func (s *scenario) spoil(data []byte) []byte {
	if s.directive.HasArg("truncated") {
		return data[1:]
	}
	return data
}

func (s *scenario) askedFor() *api.JobSpec {
	spec := s.spec()
	spec.Committee, spec.Threshold = uint32(s.number("n", 3)), uint32(s.number("t", 2))
	spec.Fee, spec.MaxWeight = s.number("fee", spec.Fee), s.number("max-weight", spec.MaxWeight)
	spec.MinBallots, spec.MinWeight = uint32(s.number("min-ballots", 2)), s.number("min-weight", 0)
	if s.directive.HasArg("opens") {
		spec.OpensMs = epoch.Add(s.duration("opens", 0)).UnixMilli()
	}
	spec.MaxVoters, spec.MaxCharge = uint32(s.number("voters", 20)), s.number("max-charge", 0)
	spec.MaxWeight = max(spec.MaxWeight, s.number("voters", 0))
	withGateways(spec, s.number("gateways", 0))
	spec.ClosesMs = epoch.Add(s.duration("closes", s.now.Sub(epoch)+time.Minute)).UnixMilli()
	if s.isBoxed() {
		s.addBoxedTerms(spec)
	}
	return spec
}

// reach has members 1 and 2 do all the work, and serials 0 to 2 vote.
func (s *scenario) reach(stage string) string {
	id := s.must(s.request("alice", s.askedFor())).Job
	for s.state.Job(id).GetStage().Name() != stage {
		switch j := s.state.Job(id); j.GetStage() {
		case api.Stage_STAGE_DRAWING:
			s.must(s.orderlyDraw(id))
		case api.Stage_STAGE_KEYGEN:
			s.must(s.deal(s.member(id, uint64(len(j.Dealings)+1)), id, 1))
		case api.Stage_STAGE_VOTING:
			if s.isBoxed() {
				s.must(s.bundle("a", rowOf(id, 0, 0), rowOf(id, 1, 0), rowOf(id, 2, 0)))
				s.serve(time.UnixMilli(j.DeadlineMs))
				s.must(s.total(id, 1))
				break
			}
			s.must(s.batch(id, j.Spec(), []uint64{0, 1, 2}, nil, []uint64{1, 2}))
			s.now = time.UnixMilli(j.DeadlineMs)
			s.apply(nil, 0)
		case api.Stage_STAGE_DECRYPTING:
			s.must(s.share(s.member(id, uint64(len(j.Shares)+1)), id, 1))
		default:
			s.t.Fatalf("%s: the job never gets there", s.directive.Pos)
		}
	}
	return describeJob(s.state.Job(id))
}

func (s *scenario) show(accounts []string) string {
	var lines []string
	for _, name := range accounts {
		line := fmt.Sprintf("%s holds %d", name, s.state.Balance(keyOf(name)))
		if op := s.disk.operator(keyOf(name)); op != nil {
			line += fmt.Sprintf("; %s, earned %d, open jobs %d", describeOperator(op), op.Earned, op.OpenJobs)
		}
		lines = append(lines, line)
	}
	for _, j := range s.state.OpenJobs() {
		lines = append(lines, describeJob(j))
	}
	if len(lines) == 0 {
		return "no open job"
	}
	return strings.Join(lines, "\n")
}

func (s *scenario) texts(name string) []string {
	arg, _ := s.directive.Arg(name)
	return arg.Vals
}

func (s *scenario) text(name, otherwise string) string {
	return append(s.texts(name), otherwise)[0]
}

func (s *scenario) numbers(name string, otherwise ...uint64) []uint64 {
	if !s.directive.HasArg(name) {
		return otherwise
	}
	var numbers []uint64
	for _, text := range s.texts(name) {
		number, err := strconv.ParseUint(text, 10, 64)
		s.require(err == nil, "%s: %v", s.directive.Pos, err)
		numbers = append(numbers, number)
	}
	return numbers
}

func (s *scenario) number(name string, otherwise uint64) uint64 {
	return s.numbers(name, otherwise)[0]
}

func (s *scenario) duration(name string, otherwise time.Duration) time.Duration {
	d, err := time.ParseDuration(s.text(name, otherwise.String()))
	s.require(err == nil, "%s: %v", s.directive.Pos, err)
	return d
}
