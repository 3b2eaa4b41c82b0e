package rules_test

// The scenarios' directives that need edition 3 or later.

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func (s *scenario) isBoxed() bool { return s.genesis.Edition >= rules.ThirdEdition }

func (s *scenario) boxedCommand(id uint64) *rulespb.Command {
	switch s.directive.Cmd {
	case "vote":
		var rows []*api.Row
		for i, serial := range s.numbers("serials") {
			row := ofGeneration(uint32(s.number("generation", 0)), rowOf(id, uint32(serial), uint32(s.number("turn", 0))))
			if weights := s.numbers("weights"); i < len(weights) {
				row.Weight = weights[i]
			}
			rows = append(rows, row)
		}
		return s.bundle(s.text("by", "a"), rows...)
	case "work":
		return s.askedWork(id)
	case "total":
		return s.total(id, int(s.number("version", 1)))
	case "move":
		return s.move(id, uint32(len(s.disk.job(id).GetMoves())+1), epoch.Add(s.duration("closes", 0)).Sub(s.now))
	case "roll":
		made := &api.MakeRoll{Registrar: keyOf("registrar"), Size: uint32(s.number("size", 0))}
		return s.write(keyOf("alice"), &api.Write{Action: &api.Write_MakeRoll{MakeRoll: made}})
	case "replace":
		roll := s.number("roll", 1)
		change := raising(roll, s.state.Roll(roll).GetRevision(), uint32(s.number("serial", 0)), uint32(s.number("generation", 1)))
		if !s.directive.HasArg("serial") && s.directive.HasArg("proxies-end") {
			change.Generations = nil
		}
		if s.directive.HasArg("proxies-end") {
			change.ProxiesEndMs = epoch.Add(s.duration("proxies-end", 0)).UnixMilli()
		}
		return s.changeRoll("alice", change)
	}
	s.t.Fatalf("%s: no such directive", s.directive.Pos)
	return nil
}

// askedWork has the dealings of the members in deal=, the shares of those in share=, and a result if it has counts=.
// Its words are as old as age=.
func (s *scenario) askedWork(id uint64) *rulespb.Command {
	var writes []*rulespb.Command
	for _, member := range s.numbers("deal") {
		writes = append(writes, s.deal(s.member(id, member), id, int(s.number("version", 1))))
	}
	for _, member := range s.numbers("share") {
		writes = append(writes, s.share(s.member(id, member), id, 1))
	}
	if s.directive.HasArg("counts") {
		writes = append(writes, s.publish("op1", id, s.numbers("counts")))
	}
	command := s.work(writes...)
	word := command.GetWork().Work.Words[0]
	word.TimeMs, word.Behind = word.TimeMs-s.duration("age", 0).Milliseconds(), s.directive.HasArg("behind")
	return command
}

func (s *scenario) addBoxedTerms(spec *api.JobSpec) {
	spec.Version, spec.Changes, spec.MaySetAside = records.Version, uint32(s.number("changes", 0)), s.directive.HasArg("may-set-aside")
	spec.Roll, spec.RollSize = s.number("roll", 0), uint32(s.number("roll-size", 0))
	spec.RollRevision = s.state.Roll(spec.Roll).GetRevision()
	spec.DecryptWindowMs = s.duration("window", time.Duration(spec.DecryptWindowMs)*time.Millisecond).Milliseconds()
	if s.directive.HasArg("latest") {
		spec.LatestCloseMs = epoch.Add(s.duration("latest", 0)).UnixMilli()
	}
}

// serve has a tick each second until some time, and a beat from each gateway in by=, which is by default a and b.
// If it is "working", the first shard shows each second that it serves. It returns all the leaves that those make.
func (s *scenario) serve(until time.Time) (all rules.Result) {
	gateways := []string{"a", "b"}
	if s.directive.Cmd == "serve" && s.directive.HasArg("by") {
		gateways = s.texts("by")
	}
	for {
		all.Events = append(all.Events, s.apply(nil, 0).Events...)
		if s.directive.HasArg("working") {
			s.must(s.work())
		}
		for _, name := range gateways {
			all.Events = append(all.Events, s.apply(s.servingBeat(name), 0).Events...)
		}
		if !s.now.Before(until) {
			return all
		}
		s.now = s.now.Add(min(time.Second, until.Sub(s.now)))
	}
}

// servingBeat is of a run that began with its gateway's first. Those in awaiting= await a voter of job=.
// The one in dead= fails every knock, the shards in out= do not work, and those in crowded= have no room.
func (s *scenario) servingBeat(gateway string) *rulespb.Command {
	command, now := s.beat(gateway, 1), s.now.UnixMilli()
	beat := command.GetBeats().Beats[0]
	if s.services[gateway] == nil {
		s.services[gateway] = &api.Service{SinceMs: now}
	}
	service := s.services[gateway]
	for _, dead := range s.texts("dead") {
		if last := len(service.Breaks) - 1; last < 0 || service.Breaks[last].UntilMs != service.UntilMs {
			service.Breaks = append(service.Breaks, &api.Service_Break{Gateway: keyOf(dead), FromMs: now})
		}
		service.Breaks[len(service.Breaks)-1].UntilMs = now
	}
	service.UntilMs, service.ShardsOut, service.ShardsCrowded = now, s.shards("out"), s.shards("crowded")
	beat.Service = proto.CloneOf(service)
	for _, name := range s.texts("awaiting") {
		if name == gateway {
			beat.Polls = []*api.Beat_Poll{{Job: s.number("job", 1), Awaited: 1}}
		}
	}
	return command
}

func (s *scenario) shards(name string) (shards []uint32) {
	for _, shard := range s.numbers(name) {
		shards = append(shards, uint32(shard))
	}
	return shards
}
