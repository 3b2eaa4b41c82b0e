package pollcmd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

const standingRegisterHelp = "the standing roll's register `file` (default the one in this folder)"

// A standingRegister is open at a standing roll's own row.
type standingRegister struct {
	*organiser.Register
	made *api.VoterRoll
	spec *api.JobSpec
}

func parseRoll(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, command.Usagef(`%q is not a roll's number, which "roll create" gave`, text)
	}
	return id, nil
}

// openStanding is openRegister for a standing roll. It also settles which gateways the links name.
func (i *issuer) openStanding(ctx context.Context, s *command.Session, id uint64, config organiser.RegisterConfig) (r standingRegister, err error) {
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	if r.made, config.Nonce, err = organising.New(config.Client).StandingRollAsMade(ctx, id); err != nil {
		return r, err
	}
	if config.Job, err = organiser.RollRecord(ctx, config.Client, r.made); err != nil {
		return r, err
	}
	if r.spec = config.Job.Spec(); len(i.sites) == 0 {
		for _, gateway := range config.Job.GetRequested().GetGateways() {
			i.sites = append(i.sites, gateway.GetUrl())
		}
	}
	if len(i.sites) == 0 {
		i.sites = s.Gateways
	}
	r.Register, err = i.openRegisterOf(ctx, s, config)
	return r, err
}

// standingWords take the place of obstacleWords.
var standingWords = map[rollchange.Obstacle]struct{ what, hint string }{
	rollchange.StaleRoll: {"{file} is out of date: roll {roll} has been changed from another copy",
		nameLatest + `; if that is lost, give "roll update" the present members, with those who joined since in the order of their joining`},
	rollchange.BeingAmended:   {"a change to roll {roll} was cut short", "run that command again"},
	rollchange.OtherFirstRoll: {"these are not the members that roll {roll} began with", "give the same members in the same order, with the same weights and groups"},
	rollchange.WeightUnknown:  {"roll {roll}'s members have weights, and this file gives none", "name its column with --weight-column, or give --weight-column none for a weight of 1"},
	rollchange.HasNumber:      {"{voter} is a member already, with another name, address, weight or group", `change those with "roll replace" or "roll update"`},
	rollchange.NotListed:      {`"{voter}" is not a member of roll {roll}`, "give their member number, address or name"},
	rollchange.NeedsMemberNo:  obstacleWords[rollchange.NeedsMemberNo],
	rollchange.HasNoMemberNos: obstacleWords[rollchange.HasNoMemberNos],
	rollchange.NamesSeveral:   obstacleWords[rollchange.NamesSeveral],
	rollchange.Renumbered:     obstacleWords[rollchange.Renumbered],
	rollchange.HolderHasGiven: {"{voter} has given their own proxy, and so cannot hold one", "choose another holder, or withdraw that proxy first"},
	rollchange.GiverHolds:     {"{voter} holds a proxy, which cannot be passed on", "withdraw that first"},
	rollchange.HoldsEnough:    {"{voter} holds as many proxies as one member may, which is {count}", "choose another holder, or raise the --cap"},
	rollchange.OtherPollOpen:  {"poll {count} is open, and the holder could vote in it for {voter}, who no longer could", "wait for its close, or give --open-polls-too if it is one of the meeting's"},
	rollchange.ProxiesEndMidPoll: {"the proxies would end before poll {count} closes, and then neither holders nor givers could vote in it, so nothing was changed",
		`give a later --until; or "roll proxy {roll} --end" gives the givers new links`},
	rollchange.ProxiesLapsed:  {"the proxies of roll {roll} have ended with the meeting, and their givers have no links", `"roll proxy {roll} --end" gives them new ones; if the meeting is not over, then give the proxies again`},
	rollchange.AddressTaken:   {"{voter} is another member's address", ""},
	rollchange.LeaversAddress: {"{voter} was another member's address", `"roll add" brings that member back`},
	rollchange.InNoGroup:      {"{voter} is in none of the roll's groups", "those are fixed: {groups}"},
	rollchange.EndsMany:       {"this would end {count} members' links, so nothing was changed", "see that it is the right file, and give --many"},
	rollchange.MayHaveMoved: {"some leave and some join while poll {count} is open, and one whose address has changed could vote twice",
		`change an address with "roll replace --address"; if no newcomer is one of those who leave, give --different-people`},
	rollchange.Namesake: {"a newcomer has a name or address like that of the member {voter}, who could get a second link",
		`if it is one person, use "roll replace --address"; if they are two, give --different-people`},
	rollchange.MayBeBack: {"{voter} has left and may have voted in poll {count}, which is open, so under another address they could vote twice",
		`if a newcomer is that person, add them as they were and use "roll replace --address"; if none is, give --different-people`},
	rollchange.RemakeMustWait: {"{file} is out of date, and cannot tell which numbers these members have, so one could vote twice in poll {count}",
		nameLatest + "; if that is lost, run this command again once the poll has closed"},
	rollchange.RemakeEndsLinks: {"{file} is out of date, and cannot tell which numbers these members have, so nothing was changed",
		nameLatest + "; if that is lost, give --many: it ends {count} links, and gives new ones to those of their holders who are in the file"},
	rollchange.OpenPollFull: {"poll {count} is open, and has no room for so many more voters or so much more weight", "wait for its close; a poll gets more room with --spare and --max-weight"},
	rollchange.MovesAVoter:  {"{voter} has voted, and in another constituency could vote again, so nothing was changed", "leave their group as it is until the election has closed"},
	rollchange.MovesTooLate: {"{voter} may have voted in poll {count}, which has closed, and in another constituency could vote again, so nothing was changed", "leave their group as it is until the whole election has closed"},
	rollchange.MovesTooMany: {"a poll is open, and over {count} members would move to other constituencies or lose weight to others, so nothing was changed", "see that it is the right file, and move them in several updates"},
	rollchange.WeightVotesTwice: {"{voter} has voted, and voting is still open; with weight taken from them and given to others, it could vote twice, so nothing was changed",
		"make this change once voting has closed"},
	rollchange.Exposed:      obstacleWords[rollchange.Exposed],
	rollchange.Overtaken:    obstacleWords[rollchange.Overtaken],
	rollchange.TwoSpellings: {"{voter} and an earlier row have two spellings of one mailbox, so one person may vote twice", "delete one of the rows, or give --different-people if they are two people"},
}

// explain is explainObstacle for a standing roll.
func (r standingRegister) explain(err error) error {
	refusal, ok := errors.AsType[rollchange.Error](err)
	words, hasWords := standingWords[refusal.Obstacle]
	if !ok || !hasWords {
		return err
	}
	values := []string{"{file}", r.File, "{roll}", fmt.Sprint(r.made.GetId()), "{groups}", groupChoices(r.spec)}
	return command.WithHint(command.Usagef("%s", refusal.Fill(words.what, values...)), "%s", display.Plain(refusal.Fill(words.hint, values...)))
}

// prepareOnRoll is creation.prepare for a poll of a standing roll. The register stays open, so that the roll does not change meanwhile.
func (cr *creation) prepareOnRoll(ctx context.Context, s *command.Session, c *client.Client) (spec *api.JobSpec, err error) {
	p := &cr.plan
	p.Unweighted, p.Ungrouped = p.WeightColumn == roll.None, slices.Equal(p.GroupColumns, []string{roll.None})
	readsFile := p.Roll != "" || p.RoundWeights > 0 || p.WeightDecimals.Given || (p.WeightColumn != "" && !p.Unweighted) || (len(p.GroupColumns) > 0 && !p.Ungrouped)
	if readsFile || p.Voters > 0 || cr.issuer.path != "" {
		return nil, command.WithHint(command.Usagef("a poll of a standing roll takes its voters, weights, groups and passes from that roll"),
			"with --roll-id, give only --weight-column none to count each member once, or --group-column none for no results by group")
	}
	cr.standing, err = cr.issuer.openStanding(ctx, s, p.RollID, organiser.RegisterConfig{Client: c, File: cr.registerPath})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	cr.electorate = new(plan.Electorate)
	if *cr.electorate, err = cr.standing.Electorate(ctx); err != nil {
		return nil, cr.standing.explain(err)
	}
	if warning := cr.electorate.ProxyWarning(); warning != "" && !s.JSON {
		s.Note("%s", warning)
	}
	return p.specBy(func() (*api.JobSpec, error) { return p.SpecOn(*cr.electorate) })
}
