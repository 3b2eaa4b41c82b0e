package pollcmd

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

// A rollSource is who is to get passes: so many nameless voters, or those in a file.
type rollSource struct {
	Voters         uint32        `yaml:"voters,omitempty"`
	Roll           string        `yaml:"roll,omitempty"`
	EmailColumn    string        `yaml:"email-column,omitempty"`
	NameColumn     string        `yaml:"name-column,omitempty"`
	SurnameColumn  string        `yaml:"surname-column,omitempty"`
	MemberColumn   string        `yaml:"member-column,omitempty"`
	LanguageColumn string        `yaml:"language-column,omitempty"`
	PostalColumns  plan.Names    `yaml:"postal-column,omitempty"`
	WeightColumn   string        `yaml:"weight-column,omitempty"`
	GroupColumns   plan.Names    `yaml:"group-column,omitempty"`
	RoundWeights   uint8         `yaml:"round-weights,omitempty"`
	WeightDecimals optionalCount `yaml:"weight-decimals,omitempty"`
	NoHeader       bool          `yaml:"no-header,omitempty"`
	SkipBadRows    bool          `yaml:"skip-bad-rows,omitempty"`

	roll.Decisions `yaml:",inline"`

	// first is how the roll that this file adds to was read.
	first roll.Columns
	// earlier is that roll, or nil.
	earlier *roll.Earlier
	// asVersion40 has a first file read as it was up to that version. See [roll.Columns.AsShown].
	asVersion40 bool
	// roundsAnew says that RoundWeights was given, even if as 0.
	roundsAnew bool
}

func (r *rollSource) addFlags(flags *pflag.FlagSet) {
	flags.Uint32Var(&r.Voters, "voters", 0, "how many passes to issue, each of weight 1")
	flags.StringVar(&r.Roll, "roll", "", `issue one for each row of this CSV or XLSX `+"`file`"+` instead; see "quorumglass roll check --help"`)
	r.addColumnFlags(flags)
}

func (r *rollSource) addColumnFlags(flags *pflag.FlagSet) {
	flags.StringVar(&r.EmailColumn, "email-column", "", "the roll's `column` of addresses: a heading, a number from 1, or none")
	flags.StringVar(&r.NameColumn, "name-column", "", "its `column` of names")
	flags.StringVar(&r.SurnameColumn, "surname-column", "", "its `column` of surnames, if they have one of their own")
	flags.StringVar(&r.MemberColumn, "member-column", "", "its `column` of member numbers, which then say who is who; all other columns are then kept for mail and exports")
	flags.StringVar(&r.LanguageColumn, "language-column", "", "its `column` of languages, such as en or fr, for mail and letters")
	flags.StringArrayVar((*[]string)(&r.PostalColumns), "postal-column", nil, "its `column` of postal addresses, for letters; repeat it for each line")
	flags.StringVar(&r.WeightColumn, "weight-column", "", "its `column` of weights")
	flags.StringArrayVar((*[]string)(&r.GroupColumns), "group-column", nil, "its `column` of groups, by which results are given too; repeat it for each breakdown")
	flags.Var(&r.WeightDecimals, "weight-decimals", "round each weight to so many `decimals`, up to 6 (default as they are written)")
	// Hides voters among others of the same weight. Off, because it changes the weights. Turn it on if
	// few have each weight, and the poll's rules allow it. Not measured, and no journal
	// entry.
	flags.Uint8Var(&r.RoundWeights, "round-weights", 0, "round each weight to so many significant `digits`, which makes voters harder to tell apart")
	// Reads a roll that has no headings; there is no gain to measure. Off, because a heading would get a vote.
	// Turn it on if the first row is a voter (journal/rolls.md).
	flags.BoolVar(&r.NoHeader, "no-header", false, "the roll's first row is a voter")
	// Starts a poll without mending the roll; there is no gain to measure. Off, because those members get no vote.
	// Turn it on once "roll check" has shown who they are (journal/rolls.md).
	flags.BoolVar(&r.SkipBadRows, "skip-bad-rows", false, `leave out the rows that "roll check" finds fault with, such as repeated and bad addresses`)
	// Each of these settles a doubt; there is no gain to measure. They are off, because a wrong answer changes who
	// votes. Give one when a refusal names it, having looked at the file (journal/rolls.md).
	flags.TextVar(&r.HiddenRows, "hidden-rows", roll.Verdict(""), "whether to `keep|skip` the rows that a workbook hides")
	flags.TextVar(&r.DecimalMark, "decimal-mark", roll.Mark(""), "whether a `point|comma` comes before the weights' decimals")
	flags.BoolVar(&r.AddUpWeights, "add-up-weights", false, "the rows of one address or member number are one voter, with the sum of their weights")
	flags.BoolVar(&r.OneHolder, "one-holder", false, "so are the rows of one member number whose names or addresses differ; the first of each is used")
	flags.BoolVar(&r.FirstSheet, "first-sheet", false, "a workbook's other sheets have no voters")
	flags.BoolVar(&r.NoTotals, "no-totals", false, "the rows that may be totals are voters")
	flags.BoolVar(&r.GroupsAsWritten, "groups-as-written", false, "each spelling of a group's name is a group of its own")
	flags.BoolVar(&r.DifferentPeople, "different-people", false, "go on even if a voter looks like another in the file, or like somebody who has had a link")
}

func addVotesMayShowFlag(flags *pflag.FlagSet, given *bool) {
	// Admits weights as they are. Off, because 16 votes of 16 were read from such a poll's public data. Turn it on
	// if the poll's rules need weights, and allow open votes (journal/safe-defaults.md).
	flags.BoolVar(given, "votes-may-show", false, "admit unequal weights, though the totals may show how somebody voted")
}

// settling says how to decide each doubt.
var settling = map[roll.Doubt]string{
	roll.OtherSheets:   "put all the voters in the first sheet, and give --first-sheet",
	roll.HiddenRows:    "give --hidden-rows skip to leave such rows out, or --hidden-rows keep if they are voters",
	roll.UnreadNumbers: "name the column of weights with --weight-column, or give --weight-column none for a weight of 1; name one of member numbers with --member-column",
	roll.MayBeTotals:   "delete any row of totals, and give --no-totals if those that are left are voters",
	roll.UnclearMark:   "give --decimal-mark point if 1,200 is twelve hundred and 1.200 is 1.2, or --decimal-mark comma if it is the other way round",
	roll.SameMailbox:   "delete one of the rows, or spell both alike and give --add-up-weights; or give --different-people if they are two people",
	roll.OtherHolder:   "mend the number, or give --one-holder if the rows are one member's",
	roll.SimilarGroups: "write the name in one way, or give --groups-as-written if they are two groups",
}

func (r *rollSource) load() (rollView, error) {
	switch {
	case r.Voters > 0 && r.Roll != "":
		return rollView{}, command.Usagef("give either a number of voters or a roll, not both")
	case r.Voters > records.MaxVoters:
		return rollView{}, command.Usagef(`a poll has at most %d voters, unless they are a standing roll: see "roll create"`, records.MaxVoters)
	case r.Roll != "":
		return r.read()
	}
	voters := make(roll.Roll, r.Voters)
	for i := range voters {
		voters[i].Weight = 1
	}
	return rollView{Voters: len(voters), Roll: voters}, nil
}

func (r *rollSource) read() (rollView, error) {
	data, err := os.ReadFile(r.Roll)
	if err != nil {
		return rollView{}, err
	}
	return r.readData(data)
}

func (r *rollSource) readData(data []byte) (rollView, error) {
	sheet, err := roll.Parse(data)
	if err != nil {
		return rollView{}, r.refusal(err, "")
	}
	return r.readSheet(sheet)
}

func (r *rollSource) readSheet(sheet *roll.Sheet) (rollView, error) {
	if r.WeightDecimals.Number > records.MaxWeightDecimals {
		return rollView{}, command.Usagef("weights can have at most %d decimals", records.MaxWeightDecimals)
	}
	if !r.NoHeader {
		sheet.DropTitles(r.MemberColumn, r.first.Member)
	}
	layout, err := r.layout(sheet)
	if err != nil {
		return rollView{}, r.refusal(err, " (--member-column, --email-column, --name-column, --weight-column, --group-column, --no-header)")
	}
	asShown := !r.asVersion40 && (r.earlier == nil || r.earlier.AsShown)
	if !asShown {
		sheet.DropFormats(layout)
	}
	if err := sheet.SpreadGroups(layout.Groups()...); err != nil {
		return rollView{}, r.refusal(err, "")
	}
	sheet.JoinNames(layout)
	var hidden, skipped []int
	if r.HiddenRows == roll.Skip {
		hidden = sheet.Hidden(layout)
		sheet.Take(hidden)
	}
	if r.earlier != nil {
		if layout, err = r.earlier.Follow(sheet, layout); err != nil {
			return rollView{}, err
		}
	}
	if r.asVersion40 {
		layout.ByFirstRow = func(roll.Voter) bool { return true }
	}
	layout.Decimals = min(layout.Decimals, sheet.Decimals(layout))
	voters, err := sheet.Read(layout)
	if problems, ok := errors.AsType[roll.Problems](err); ok && r.SkipBadRows {
		for _, problem := range problems {
			if problem.Doubt == "" {
				skipped = append(skipped, problem.Row)
			}
		}
		sheet.Take(skipped)
		voters, err = sheet.Read(layout)
	}
	form := sheet.Form(layout)
	if !r.GroupsAsWritten {
		voters = form.Regroup(voters, roll.Roll.JoinGroups)
	}
	problems, _ := errors.AsType[roll.Problems](err)
	if problems = append(problems, r.doubts(sheet, layout, voters)...); len(problems) > 0 {
		return rollView{}, r.refusal(problems, "")
	}
	if len(voters) > records.MaxVoters {
		return rollView{}, command.Usagef("%s has %d voters, and a poll has at most %d", r.Roll, len(voters), records.MaxVoters)
	}
	if r.RoundWeights > 0 {
		voters = voters.Rounded(int(r.RoundWeights))
	}
	v := newRollView(r.Roll, sheet, layout, voters)
	v.read.RoundWeights, v.read.RoundDecimals, v.read.DifferentPeople = r.RoundWeights, r.roundDecimals(), r.decided().DifferentPeople
	v.read.DecimalMark, v.read.AsShown = cmp.Or(layout.Mark, r.first.DecimalMark), asShown
	v.Skipped, v.Hidden, v.AddedUp = slices.Compact(skipped), hidden, sheet.Size(layout)-len(voters)
	err = v.rescale(voters.FewestDecimals(form.Decimals))
	return v, err
}

func (r *rollSource) layout(sheet *roll.Sheet) (roll.Layout, error) {
	choice := roll.Choice{Email: r.EmailColumn, Name: r.NameColumn, Weight: r.WeightColumn, NoHeader: r.NoHeader}
	choice.Member, choice.Language, choice.Surname, choice.Postal = r.MemberColumn, r.LanguageColumn, r.SurnameColumn, r.PostalColumns
	if len(r.GroupColumns) > 0 {
		choice.Group, choice.MoreGroups = r.GroupColumns[0], r.GroupColumns[1:]
	}
	layout, err := sheet.Layout(sheet.Like(r.first, choice))
	layout.Decimals, layout.Round, layout.AddUp = roll.MaxDecimals, r.RoundWeights > 0, r.AddUpWeights
	layout.Mark = r.DecimalMark
	if decimals := r.roundDecimals(); decimals != nil {
		layout.Decimals, layout.Round = counting.Decimals(*decimals), true
	}
	return layout, err
}

func (r *rollSource) roundDecimals() *uint32 {
	if r.WeightDecimals.Given {
		return new(r.WeightDecimals.Number)
	}
	return r.first.RoundDecimals
}

// decided does not ask again about the mailboxes that members share, since the flag that answers would also
// waive the checks on newcomers. Those checks find any newcomer who shares one.
func (r *rollSource) decided() roll.Decisions {
	decided := r.Decisions
	decided.DifferentPeople = decided.DifferentPeople || r.first.DifferentPeople
	return decided
}

func (r *rollSource) doubts(sheet *roll.Sheet, layout roll.Layout, voters roll.Roll) roll.Problems {
	decided := r.decided()
	decided.WeightChosen = r.WeightColumn != "" || r.first.LeftUnread(sheet.Columns(layout).Unread)
	return sheet.Doubts(layout, voters, decided)
}

// refusal gives the first problem and its remedy. "roll check" lists the others.
func (r *rollSource) refusal(err error, flags string) error {
	problems, _ := errors.AsType[roll.Problems](err)
	for i, problem := range problems {
		problems[i].Fix = cmp.Or(problem.Fix, settling[problem.Doubt])
	}
	return command.WithHint(command.Usagef("%s, %w", r.Roll, err), "%s%s", problems[0].Fix, flags)
}

type rollView struct {
	File        string      `json:"file"`
	Voters      int         `json:"voters"`
	TotalWeight json.Number `json:"total_weight"`
	Encoding    string      `json:"encoding"`
	Separator   string      `json:"separator"`
	Columns     roll.Layout `json:"columns"`
	Ignored     []string    `json:"ignored_columns"`
	Kept        []string    `json:"kept_columns,omitempty"`
	Skipped     []int       `json:"skipped_rows,omitempty"`
	Hidden      []int       `json:"skipped_hidden_rows,omitempty"`
	AddedUp     int         `json:"added_up_rows,omitempty"`
	NoAddress   int         `json:"without_address"`
	Distinctive int         `json:"distinctive_weights"`
	Roll        roll.Roll   `json:"-"`
	roll.Form

	read roll.Columns
}

// rescale holds the same weights with another number of decimals.
func (v *rollView) rescale(decimals counting.Decimals) (err error) {
	if v.Roll, err = v.Roll.Rescaled(v.Decimals, decimals); err != nil {
		return command.Usagef("%s, %w", v.File, err)
	}
	v.Decimals = decimals
	return nil
}

// conform puts latecomers in the form of the roll that they join.
func (v *rollView) conform(form roll.Form) error {
	for i, name := range v.Breakdowns {
		if place := slices.Index(form.Breakdowns, name); place >= 0 && place != i { // their groups may have the same names
			return command.Usagef("give the group columns in the poll's order: %s", display.Plain(strings.Join(form.Breakdowns, ", ")))
		}
	}
	return v.rescale(form.Decimals)
}

// MarshalJSON gives each weight as the number that it stands for.
func (v rollView) MarshalJSON() ([]byte, error) {
	type (
		fields rollView
		voter  struct {
			roll.Voter
			Weight json.Number `json:"weight"`
		}
		group struct {
			roll.Group
			Weight json.Number `json:"weight"`
		}
	)
	voters := func(r roll.Roll) (all []voter) {
		for _, one := range r {
			all = append(all, voter{one, v.weighed(one.Weight)})
		}
		return all
	}
	var groups []group
	for _, one := range v.Groups(v.Roll) {
		groups = append(groups, group{one, v.weighed(one.Weight)})
	}
	var text bytes.Buffer
	err := command.WriteJSON(&text, struct {
		fields
		MayBeTotals []voter `json:"may_be_totals,omitempty"`
		Groups      []group `json:"groups,omitempty"`
		Roll        []voter `json:"roll"`
	}{fields(v), voters(v.Roll.MayBeTotals()), groups, voters(v.Roll)})
	return text.Bytes(), err
}

func (v rollView) weighed(units uint64) json.Number { return resultview.Weighed(units, v.Decimals) }

func newRollView(file string, sheet *roll.Sheet, layout roll.Layout, voters roll.Roll) rollView {
	v := rollView{
		File: file, Voters: len(voters), TotalWeight: resultview.Weighed(voters.Weight(), layout.Decimals), Encoding: sheet.Encoding, Separator: sheet.Separator,
		Columns: layout, Ignored: []string{}, Distinctive: voters.Distinctive(), Form: sheet.Form(layout), Roll: voters, read: sheet.Columns(layout),
	}
	kept := sheet.Kept(layout)
	for i, cell := range sheet.Rows[0].Cells {
		if !layout.Header {
			cell = fmt.Sprint("column ", i+1)
		}
		if slices.Contains(kept, i+1) {
			v.Kept = append(v.Kept, cell)
		} else if cell != "" && !layout.Uses(i+1) {
			v.Ignored = append(v.Ignored, cell)
		}
	}
	for _, voter := range voters {
		if voter.Email == "" {
			v.NoAddress++
		}
	}
	return v
}

func (v rollView) WriteText(w io.Writer) {
	const shown = 20
	display.Table(w, func(w io.Writer) {
		fmt.Fprintln(w, "ROW\tNAME\tEMAIL\tWEIGHT\tGROUP")
		for _, voter := range v.Roll[:min(v.Voters, shown)] {
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\n", voter.Row, nameOf(voter), display.Plain(voter.Email), v.weighed(voter.Weight), display.Plain(voter.Group))
		}
	})
	if v.Voters > shown {
		fmt.Fprintf(w, "and %d more; --json lists them all\n", v.Voters-shown)
	}
	fmt.Fprintln(w)
	for _, group := range v.Groups(v.Roll) {
		fmt.Fprintf(w, "%s: %s, weighing %s.\n", cmp.Or(resultview.GroupLabel(group.Breakdown, group.Name), "In no group"), display.Count(group.Voters, "voter"), v.weighed(group.Weight))
	}
	v.writeSummary(w)
}

// nameOf is for a table that has their address beside it.
func nameOf(v roll.Voter) string {
	if v.MemberNo != "" {
		v.Email = ""
		return display.Plain(v.Label())
	}
	return display.Plain(v.Name)
}

func (v rollView) writeSummary(w io.Writer) {
	if v.Columns.Weight == 0 {
		fmt.Fprintf(w, "%s has %s, each of weight 1.\n", v.File, display.Count(v.Voters, "voter"))
	} else {
		fmt.Fprintf(w, "%s has %s, weighing %s in all.\n", v.File, display.Count(v.Voters, "voter"), v.TotalWeight)
	}
	if totals := v.Roll.MayBeTotals(); len(totals) > 0 {
		first := totals[0]
		fmt.Fprintf(w, "Taken for a voter, but may be totals: %s, such as row %d, %.100q, with weight %s. Check that before you send out passes.\n", display.Count(len(totals), "row"), first.Row, first.Name, v.weighed(first.Weight))
	}
	if v.Distinctive > 0 {
		fmt.Fprintln(w, "The weights are unequal. Weights are public, so the totals may show how somebody voted, and a poll needs --votes-may-show.")
	}
	if len(v.Skipped) > 0 {
		fmt.Fprintf(w, "Left out, and given no pass: %s, which \"roll check\" lists without --skip-bad-rows.\n", display.Count(len(v.Skipped), "row"))
	}
	if v.AddedUp > 0 {
		fmt.Fprintf(w, "Added to the weight of an earlier row with the same address or number: %s.\n", display.Count(v.AddedUp, "row"))
	}
	if len(v.Hidden) > 0 {
		fmt.Fprintf(w, "Hidden, and given no pass: %s.\n", display.Count(len(v.Hidden), "row"))
	}
	if len(v.Kept) > 0 {
		fmt.Fprintf(w, "Columns that are kept for mail and exports, and never sent to the network: %s.\n", display.Plain(strings.Join(v.Kept, ", ")))
	}
	if len(v.Ignored) > 0 {
		fmt.Fprintf(w, "Columns that are not read: %s.\n", display.Plain(strings.Join(v.Ignored, ", ")))
	}
	if v.Columns.Email != 0 && v.NoAddress > 0 {
		fmt.Fprintf(w, "Without an address: %s.\n", display.Count(v.NoAddress, "voter"))
	}
	if v.Encoding == roll.Windows1252 {
		fmt.Fprintf(w, "It was read as %s. If names look wrong, save it as \"CSV UTF-8\".\n", v.Encoding)
	}
}

type problemsView struct {
	File     string        `json:"file"`
	Problems roll.Problems `json:"problems"`
}

func (v problemsView) WriteText(w io.Writer) {
	for _, problem := range v.Problems {
		fmt.Fprintf(w, "%s: %s\n", display.Plain(problem.String()), problem.Fix)
	}
}

func RollCommand() *cobra.Command {
	var source rollSource
	check := &cobra.Command{
		Use:   "check FILE",
		Short: "Show the passes that a roll would get, with no network",
		Long: `Show the passes that a roll would get, or every row that stands in the way.

A roll is an XLSX workbook, or CSV with commas, semicolons or tabs. Its header names the columns
email, name, weight and group, in any order and case; it needs one of the first two.
Other columns are ignored, unless a flag chooses them. Without a weight column,
every voter has weight 1.

Voters are told apart by their addresses, or their names if they have none. If the roll has
member numbers, give --member-column. Those then say who is who, so two may share a name
or an address, and every other column is kept for mail and exports.

What could be read in two ways is refused until a flag decides it, such as a column
of numbers that is not read, or rows that a filter hides. Each refusal names its flag.`,
		Args: cobra.ExactArgs(1),
	}
	source.addColumnFlags(check.Flags())
	command.User(check, func(_ context.Context, s *command.Session, args []string) error {
		source.Roll = args[0]
		v, err := source.read()
		if err == nil {
			return s.Print(v)
		}
		if problems, ok := errors.AsType[roll.Problems](err); ok && (s.JSON || len(problems) > 1) {
			s.Print(problemsView{source.Roll, problems}) // the error matters more than a failure to print
		}
		return err
	})
	return command.Group("roll", "Check a list of voters, or keep a standing roll for many polls", check, createRollCommand(),
		addMembersCommand(), removeMembersCommand(), replaceLinkCommand(), updateRollCommand(), proxyCommand(), inviteCommand(ofRoll), votersCommand(ofRoll))
}
