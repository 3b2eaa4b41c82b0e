package pollcmd

import (
	"context"
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// What a register is of, and the command for that.
const ofPoll, ofRoll = "poll", "roll"

// openRegister opens that of a poll which exists. Config needs only to say where it is, and what it is for.
func (i *issuer) openRegister(ctx context.Context, s *command.Session, job *api.Job, config organiser.RegisterConfig) (r *organiser.Register, err error) {
	config.Job = job
	if job.Spec().GetRoll() != 0 {
		_, config.Nonce, err = organising.New(config.Client).StandingRollAsMade(ctx, job.RollID())
	} else {
		config.Nonce, err = organising.New(config.Client).RequestNonce(ctx, job.GetId())
	}
	if err != nil {
		return nil, err
	}
	return i.openRegisterOf(ctx, s, config)
}

// openRegisterOf is for a caller who has the poll's request. Both come after readKey.
func (i *issuer) openRegisterOf(ctx context.Context, s *command.Session, config organiser.RegisterConfig) (*organiser.Register, error) {
	config.Key = i.key
	config.Payer, _ = s.Key() // which one who names a registrar need not have
	r, err := organiser.OpenRegister(ctx, config)
	kind := ofPoll
	if config.Job.Spec().GetRoll() != 0 {
		kind = ofRoll
	}
	switch id := config.Job.RollID(); {
	case errors.Is(err, organising.ErrNotRegistrar):
		return nil, command.Usagef("%s %d's registrar is %x; name its key file, or that of the key that created the %[1]s, with --registrar", kind, id, config.Job.Spec().GetRegistrar())
	case errors.Is(err, organiser.ErrNoRegister):
		return nil, command.WithHint(command.UsageError{Err: err}, `"%s create" wrote it beside the passes; name it with --register`, kind)
	case errors.Is(err, organiser.ErrOtherRegister):
		return nil, command.UsageError{Err: err}
	case err != nil:
		return nil, explainLostPoll(err, id)
	case r.SetAside != "":
		s.Warn("%s comes from elsewhere, and lacks changes that were made here; the register that had them is now %s", r.File, r.SetAside)
	}
	return r, nil
}

func explainLostPoll(err error, id uint64) error {
	if !errors.Is(err, organiser.ErrLostPasses) {
		return err
	}
	return command.WithHint(err, `no passes were written; "quorumglass poll cancel %d", and create the poll again with no --registrar, or with a new key as that`, id)
}

// Words that several obstacles share.
const (
	cannotTell   = ", so it cannot tell who has a pass already"
	nameTheFile  = "name that file with --register; if it is lost, make it again with --first 0 and the very --roll or --voters that the poll began with"
	nameLatest   = "name the latest register with --register"
	useOtherCopy = "use only that copy from now on, with --register, and while spare numbers are left add there, with no address and a name that it does not list, any of these voters who has no pass that works"
)

// obstacleWords are filled in by explainObstacle.
var obstacleWords = map[rollchange.Obstacle]struct{ what, hint string }{
	rollchange.NoRoll:         {"it is not known who has a pass already without {file}, which was written beside the poll's first passes", nameTheFile},
	rollchange.NeedsMemberNo:  {"the roll goes by member numbers, and {voter} has none", "name their column with --member-column"},
	rollchange.HasNoMemberNos: {"the roll was made without member numbers, and cannot be given them", "leave out --member-column, or make a new roll from this file"},
	rollchange.NamesSeveral:   {`several members have "{voter}"`, `give a member number or an address that only one has, or a voter number in the form "#7"; "voters --csv" lists those`},
	rollchange.Renumbered: {"{voter} is in this file under another number, with the same name and address, so one person could vote twice",
		"if a spreadsheet has changed the number, mend it; if they are to vote under the new one, give --different-people"},
	rollchange.WeightUnknown: {"voter number {number}'s weight is not known without {file}, which was written beside the poll's first passes",
		nameTheFile + ", with its weight column"},
	rollchange.UnlistedVoters: {"{file} is out of date: poll {poll} has {voters} whom it does not list" + cannotTell,
		nameLatest + "; if that is lost, say who was added since, at the addresses that they have now, with --recall and --roll or --voters"},
	rollchange.UntoldReplacement: {"{file} is out of date: the pass of voter number {number} ({voter}) has been revoked, and it does not say where a new one went" + cannotTell,
		nameLatest + `; if that is lost, give --recall --replace "#{number}", with the new pass's --address if that was another`},
	rollchange.HalfReplaced: {"the pass of voter number {number} ({voter}) has been revoked, and {file} has no new one for them",
		`a replacement was cut short: finish it with --replace "#{number}"`},
	rollchange.RevokedElsewhere: {"voter number {number} has been revoked already, and this register does not know who replaced it",
		nameLatest + `; if that is lost, the voter keeps the pass that they were given then, and --recall --replace "#{number}" notes that`},
	rollchange.OtherHolder: {"{row}voter number {number} was issued to {voter} with {terms}, and that cannot change",
		"leave out --first, and new voters get new numbers"},
	rollchange.OtherFirstRoll: {"this is not the roll that poll {poll} began with, so its voters would get each other's passes",
		"give the same voters in the same order, with the same weights and groups; the poll's first file of passes will do as --roll"},
	rollchange.NameOrNumber: {`"{voter}" is the name of voter number {number}, and could also be a voter number`,
		`write "#{number}" for the voter of that name, or "#{voter}" for that number`},

	rollchange.OtherList:       {"{file} is out of date: poll {poll} has voters whom it does not list" + cannotTell, nameLatest + "; if that is lost, name all who are missing at once, with --recall and --roll or --voters"},
	rollchange.Overtaken:       {"another copy of the register has just changed the roll, so nothing was changed", "run the command again, and use only one copy"},
	rollchange.NumberWithdrawn: {"voter number {number} has been revoked for good", ""},
	rollchange.OtherCopy:       {"passes have been issued from another copy of the register meanwhile, so this one cannot tell whose the next number is", useOtherCopy},
	rollchange.NoSpareNumber:   {"poll {poll} has only voter numbers 0 to {last}, and too few are spare, so nothing was changed; a poll gets more with --spare", ""},
	rollchange.FirstNeeded:     {"poll {poll} began with no roll, so only you know which numbers are free: give --first", "give a number above the serial of every pass that has been made for it, here or elsewhere"},
	rollchange.FirstNotWanted:  {"poll {poll} began with a roll, so a new pass gets its next spare number: leave out --first", ""},
	rollchange.NumberSkipped:   {"the next free voter number of poll {poll} is {number}", ""},
	rollchange.NumbersUnseen:   {"{file} would give out voter number {number} next, so it may lack passes that were made elsewhere, and {voter} may have one", nameLatest + "; if nobody here has a pass from elsewhere, give --different-people"},
	rollchange.NumberTaken:     {"voter number {number} has been given out, so the pass was not revoked", ""},
	rollchange.NumberRetired:   {"voter number {number} has been replaced already", "name the voter by their address, or by their new number"},
	rollchange.NumberUnused:    {"voter number {number} has had no pass; add voters with --voters or --roll", ""},
	rollchange.HolderUnknown:   {"voter number {number} has been given out, and {file} does not say to whom", nameLatest},
	rollchange.HasNumber:       {"{row}{voter} has voter number {number} already", "delete the row; a lost pass is replaced with --replace {number}"},
	rollchange.Namesake:        {"{row}this newcomer has a name or address like that of the voter {voter}, who could get a second pass", "if it is one person, use --replace with --address; if they are two, give --different-people"},
	rollchange.TwoSpellings:    {"{row}{voter} and an earlier row have two spellings of one mailbox, so one person may vote twice", "delete one of the rows, or give --different-people if they are two people"},
	rollchange.HasLink:         {"{row}{voter} has a pass already", "delete the row"},
	rollchange.AddressTaken:    {"{voter} is another voter's address, so the pass was not revoked", ""},
	rollchange.InNoGroup:       {"{voter} is in none of the poll's groups", "give --group, or a roll whose group column has one of: {groups}"},
	rollchange.TooHeavy:        {"poll {poll} has room for only {count} more in weight: with these passes, whoever voted last would be turned away", ""},
	rollchange.Exposed:         {"weights are public, and these would be unequal, so the totals may show how somebody voted", "give --votes-may-show to accept that"},
	rollchange.NotListed:       {`{file} does not list "{voter}"`, "give the voter's number, or their address if the roll has one"},
	rollchange.TooManyRecalled: {"{file} lacks only {voters}", ""},
	rollchange.NothingToRecall: {"{file} lacks no replacement of voter number {number}'s pass, so there is none to recall", ""},
}

// explainObstacle puts a refusal to change the roll in terms of the command's flags. It leaves any other error as it is.
func (l *lateIssue) explainObstacle(err error) error {
	refusal, ok := errors.AsType[rollchange.Error](err)
	words, hasWords := obstacleWords[refusal.Obstacle]
	if !ok || !hasWords {
		return err
	}
	spec, v := l.job.Spec(), refusal.Voter
	var row string
	if l.list.File != "" {
		row = fmt.Sprintf("%s, row %d: ", l.list.File, v.Row)
	}
	values := []string{
		"{file}", l.register.File, "{poll}", fmt.Sprint(l.job.GetId()), "{last}", fmt.Sprint(spec.GetMaxVoters() - 1), "{groups}", groupChoices(spec),
		"{row}", row, "{terms}", fmt.Sprintf("weight %d and group %q", v.Weight, v.Group), "{voters}", display.Count(int(refusal.Count), "voter"),
	}
	return command.WithHint(command.Usagef("%s", refusal.Fill(words.what, values...)), "%s", display.Plain(refusal.Fill(words.hint, values...)))
}
