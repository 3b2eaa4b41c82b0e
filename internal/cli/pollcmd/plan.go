package pollcmd

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

const thresholdHelp = "how many members it takes to decrypt (default a bare majority)"

// pollFlags is a poll as it is written in flags, or in a YAML file whose keys are the flags' names.
type pollFlags struct {
	plan.Poll  `yaml:",inline"`
	rollSource `yaml:",inline"`
	GivenSpare optionalCount `yaml:"spare,omitempty"`
	RollID     uint64        `yaml:"roll-id,omitempty"`
	Callback   string        `yaml:"callback,omitempty"`

	// flagged is the one question that flags can give.
	flagged questionFlags
}

// An optionalCount is a flag or a key for which zero is not the default.
type optionalCount struct {
	Number uint32
	Given  bool
}

func (o *optionalCount) Set(text string) error {
	number, err := strconv.ParseUint(text, 10, 31)
	o.Number, o.Given = uint32(number), true
	return err
}

func (o *optionalCount) UnmarshalText(text []byte) error { return o.Set(string(text)) }

func (o optionalCount) MarshalYAML() (any, error) { return o.Number, nil }

func (o *optionalCount) String() string { return fmt.Sprint(o.Number) }

func (o *optionalCount) Type() string { return "uint32" }

func (p *pollFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&p.Title, "title", "", "the poll's title")
	flags.StringVar(&p.Description, "description", "", "what voters read before the questions")
	flags.StringVar(&p.Organiser, "organiser", "", "the `name` of whoever runs the poll, for voters to see")
	flags.StringVar(&p.Contact, "contact", "", "how voters can reach the organiser")
	addQuestionFlags(flags, &p.flagged)
	// Takes away the advantage of being listed first. Off, because an order often means something. Turn it on for
	// candidates. Not measured, and no journal entry.
	flags.BoolVar(&p.Shuffle, "shuffle", false, "show each voter the options in an order of their own")
	// Keeps a poll from passers-by. Off, because it hides nothing from those who look. Turn it on for a trial, or
	// a small group. Not measured, and no journal entry.
	flags.BoolVar(&p.Unlisted, "unlisted", false, "leave the poll out of the explorer's list, which does not make it secret")
	// Lets the organiser see the result first. Off, because voters can then check no result unless the organiser
	// lets them. Turn it on for an embargo (journal/locked-results.md).
	flags.BoolVar(&p.Locked, "locked", false, `keep the result for --key alone until "poll release"`)
	flags.StringVar(&p.Closes, "closes", "1h", "when voting ends: a `time` from now such as 90m or 7d, or \"2030-05-01 18:00\" in this machine's zone")
	flags.StringVar(&p.Opens, "opens", "", "the `time` when voting begins; links can go out before (default at once)")
	flags.StringVar(&p.EarliestClose, "earliest-close", "", "the `time` from which \"poll close\" may end it; 0s is any time (default only once everybody has voted)")
	flags.StringVar(&p.LatestClose, "latest-close", "", "the `time` up to which \"poll extend\" may keep it open, which is paid for (default as long again, up to a week)")
	// Lets voters think again. Off, because a dishonest voting page could change a vote after it was checked. Turn it
	// on if the body's rules require it. There is no gain to measure (journal/a-polls-life.md).
	flags.Uint32Var(&p.Changes, "changes", 0, "how many `times` each voter may change their vote")
	flags.Uint64Var(&p.RollID, "roll-id", 0, "the `number` of a standing roll, whose members vote with the links that they have")
	flags.StringVar(&p.Callback, "callback", "", "the `URL` that \"poll notify\" tells when the poll ends; only the register keeps it")
	p.rollSource.addFlags(flags)
	addVotesMayShowFlag(flags, &p.VotesMayShow)
	flags.Var(&p.GivenSpare, "spare", "how many more voters may be added later (default a tenth of the roll)")
	flags.Uint64Var(&p.MaxWeight, "max-weight", 0, "the cap on all ballots' weight (default that of the passes, with their mean for each spare)")
	flags.Uint32Var(&p.MinBallots, "min-ballots", 0, "with fewer ballots the poll fails and is never decrypted (default ten, or half of a roll under 20 but at least 3, or a twentieth of one over 200 up to 100)")
	flags.Uint32Var(&p.GroupMinimum, "group-minimum", 0, "a group of the roll with fewer ballots gets no results of its own (default 20)")
	flags.Uint32Var(&p.CellMinimum, "cell-min", 0, "with several group columns, the fewest ballots that an answer can be traced to (default 5)")
	flags.StringVar(&p.Present, "present", "", "the `weight` that is present or represented, for a motion whose majority is of that")
	flags.StringVar(&p.Quorum, "quorum", "", "with less `weight` the counts are published and nobody wins: a number, or a share of the roll such as 50%")
	flags.StringVar(&p.TieBreak, "tie-break", "", "give `lot` to break ties by the network's beacon (default they are only reported)")
	flags.Uint32Var(&p.Committee, "committee", 0, "how many members (default 21 if 30 operators are present, and otherwise 11; for a poll of over a week, 31 if 45 are)")
	flags.Uint32Var(&p.Threshold, "threshold", 0, thresholdHelp)
	flags.Uint64Var(&p.Fee, "fee", 0, "what the committee is paid; refunded if the poll fails (default the network's least)")
	flags.DurationVar(&p.KeyWindow, "key-window", 0, "how long the committee has to make the key (default 1m)")
	flags.DurationVar(&p.DecryptWindow, "decrypt-window", 0, "how long after the close it has to decrypt (default half the poll's length, from 10m to 12h; for a poll of over a week, 24h)")
}

// underFlags calls load, and then puts back what flags gave, as they outrank what it loads.
func underFlags(flags *pflag.FlagSet, load func() error) error {
	given, lists := map[string]string{}, map[pflag.SliceValue][]string{}
	flags.Visit(func(flag *pflag.Flag) {
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			lists[list] = list.GetSlice()
		} else {
			given[flag.Name] = flag.Value.String()
		}
	})
	if err := load(); err != nil {
		return err
	}
	for list, values := range lists {
		if err := list.Replace(values); err != nil {
			return err
		}
	}
	for name, value := range given {
		if err := flags.Set(name, value); err != nil {
			return err
		}
	}
	return nil
}

func (p *pollFlags) load(path string) error {
	if err := loadInto(p, p, path, "poll"); err != nil {
		return err
	}
	return readPictures(&p.Poll, path)
}

// loadInto reads the file of a poll or of an election, which is what has p.
func loadInto[File any](file *File, p *pollFlags, path, kind string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	hasRollFlag := p.Roll != ""
	if err := decodeInto(file, text); err != nil {
		if typeErr, ok := err.(*yaml.TypeError); ok {
			return command.WithHint(command.Usagef("%s: %s", path, withoutGoTypes(typeErr.Errors[0])), `"quorumglass %s create --help" lists what the file may have`, kind)
		}
		if errors.Is(err, io.EOF) {
			return command.Usagef("%s is empty", path)
		}
		return command.Usagef("%s: %s", path, strings.TrimPrefix(err.Error(), "yaml: "))
	}
	if hasRollFlag || p.Roll == "" || filepath.IsAbs(p.Roll) {
		return nil
	}
	return checkOneRoll(p.Roll, filepath.Join(filepath.Dir(path), p.Roll))
}

// checkOneRoll refuses to take the working folder's roll while another of that name lies beside the poll's file.
func checkOneRoll(here, beside string) error {
	first, noFirst := os.Stat(here)
	second, noSecond := os.Stat(beside)
	if noFirst != nil || noSecond != nil || os.SameFile(first, second) {
		return nil
	}
	return command.WithHint(command.Usagef("the roll could be %s or %s", here, beside), "name it with --roll, or run this in the folder of the poll's file")
}

func decodeInto[File any](into *File, text []byte) error {
	if err := checkFewItems(text); err != nil {
		return err
	}
	var tree yaml.Node
	file := yaml.NewDecoder(bytes.NewReader(text))
	if err := file.Decode(&tree); err != nil {
		return explainSlip(err, text)
	}
	if err := cmp.Or(checkFewKeys(&tree), checkFewAliases(&tree), checkNoMore(file)); err != nil {
		return err
	}
	strict := yaml.NewDecoder(bytes.NewReader(text))
	strict.KnownFields(true) // which a tree cannot be decoded with
	if err := checkNotCut(&tree, ""); err != nil {
		return err
	}
	if err := strict.Decode(new(File)); err != nil {
		return err
	}
	if err := keepAsWritten(&tree); err != nil {
		return err
	}
	return tree.Decode(into)
}

// slips are what editors and web pages put in a file, and YAML cannot parse.
var slips = []struct {
	pattern *regexp.Regexp
	what    string
}{
	{regexp.MustCompile(`(?m)^[ -]*\t[ \t]*[^\s#]`), "is indented with a tab; use spaces"},
	{regexp.MustCompile(`(?m)^[ -]*([\w-]+:)?\x{a0}`), "has a no-break space where YAML needs a plain one; type it again"},
	{regexp.MustCompile("(?m)^```"), "is a Markdown fence; delete it"},
}

// explainSlip names the likely cause of a file that cannot be parsed, which the parser's words do not.
func explainSlip(err error, text []byte) error {
	for _, slip := range slips {
		if at := slip.pattern.FindIndex(text); at != nil {
			return fmt.Errorf("%w: line %d %s", err, 1+bytes.Count(text[:at[0]], []byte("\n")), slip.what)
		}
	}
	return err
}

const mostKeys = 10_000

// checkFewKeys comes before decoding, which compares every pair of a mapping's keys, and keeps a complaint for each that match.
func checkFewKeys(node *yaml.Node) error {
	if node.Kind == yaml.MappingNode {
		seen := map[string]int{}
		for pair := range slices.Chunk(node.Content, 2) {
			key := pair[0]
			if line, ok := seen[key.Value]; ok {
				return fmt.Errorf("line %d: mapping key %.40q already defined at line %d", key.Line, key.Value, line)
			}
			if seen[key.Value] = key.Line; len(seen) > mostKeys {
				return fmt.Errorf("line %d: a mapping has over %d keys", node.Line, mostKeys)
			}
		}
	}
	for _, child := range node.Content {
		if err := checkFewKeys(child); err != nil {
			return err
		}
	}
	return nil
}

// checkFewItems comes before the parser, which takes some 500 bytes for each. Every item follows one of these marks.
func checkFewItems(text []byte) error {
	const mostMarks = 500_000
	marks := 0
	for _, mark := range []byte(",:-?[{") {
		marks += bytes.Count(text, []byte{mark})
	}
	if marks > mostMarks {
		return errors.New("it is too large to be a poll or an election; voters go in a file of their own")
	}
	return nil
}

// checkFewAliases bounds those pairs in all, since a mapping's are compared again for each of its aliases.
func checkFewAliases(tree *yaml.Node) error {
	const tooMany = 2 * mostKeys * mostKeys
	known := map[*yaml.Node]int64{nil: 0}
	var pairsIn func(*yaml.Node) int64
	pairsIn = func(node *yaml.Node) int64 {
		pairs, isKnown := known[node]
		if isKnown {
			return pairs
		}
		known[node] = 0 // the decoder refuses a node that contains itself
		if keys := int64(len(node.Content) / 2); node.Kind == yaml.MappingNode {
			pairs = keys * keys
		}
		for _, child := range node.Content {
			pairs += pairsIn(child)
		}
		known[node] = min(pairs+pairsIn(node.Alias), tooMany)
		return known[node]
	}
	if pairsIn(tree) == tooMany {
		return errors.New("it has too many keys, counting those that its aliases repeat")
	}
	return nil
}

// checkNoMore refuses anything after a line of three dashes, which would not be read.
func checkNoMore(file *yaml.Decoder) error {
	for {
		var rest yaml.Node
		switch err := file.Decode(&rest); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case rest.Content[0].ShortTag() != "!!null":
			return errors.New("it has a second document, after a line of ---; a file is one poll, with all its questions in one list")
		}
	}
}

// shownKeys have the texts that voters read.
var shownKeys = []string{"title", "description", "organiser", "contact", "text", "category", "for", "against", "abstain"}

// restOfAText is a comment with no space after its mark, as in "Accept offer #2".
var restOfAText = regexp.MustCompile(`^#+[^\s#]`)

// checkNotCut refuses a text for voters that YAML has cut at a # or a comma. The node is the value of key.
func checkNotCut(node *yaml.Node, key string) error {
	isShown := slices.Contains(shownKeys, key) || key == "options" || key == "labels" || key == "translations"
	if isShown && node.Kind == yaml.ScalarNode && node.Style == 0 && restOfAText.MatchString(node.LineComment) {
		return fmt.Errorf("line %d: %q would be left out as a comment; put the whole text in quotes, or a space after the # of a comment", node.Line, node.LineComment)
	}
	if node.Kind == yaml.MappingNode || (isShown && node.Kind == yaml.SequenceNode) {
		if err := checkNoSplitNumber(node.Content); err != nil {
			return err
		}
	}
	isPhrasebook := key == "translations" // all of whose keys and values are texts
	for i, child := range node.Content {
		if isPhrasebook && child.ShortTag() == "!!null" && node.Style == yaml.FlowStyle {
			return fmt.Errorf("line %d: a text has no translation; put one that has a comma in quotes", child.Line)
		}
		if node.Kind == yaml.MappingNode && i%2 == 0 && !isPhrasebook {
			key = child.Value
		}
		if err := checkNotCut(child, key); err != nil {
			return err
		}
	}
	return nil
}

var bareInteger = regexp.MustCompile(`^(0|-?[1-9]\d*)$`)

// checkNoSplitNumber refuses a comma between two digits, as in [$1,500, $2,750], which may be within a number or between
// two. Only a list of bare integers in order, with no space after any comma, as [10,20,50], is taken as it stands,
// and only if no item could be the thousands' end of the one before, as in [5,250,500].
func checkNoSplitNumber(items []*yaml.Node) error {
	var split *yaml.Node
	var text string
	isBare := true
	for i := 1; i < len(items); i++ {
		left, right := items[i-1], items[i]
		isTight := left.Style == 0 && right.Style == 0 && left.Line == right.Line && right.Column == left.Column+utf8.RuneCountInString(left.Value)+1
		isBare = isBare && isTight && bareInteger.MatchString(left.Value) && bareInteger.MatchString(right.Value) && len(right.Value) != len("500")
		last, _ := utf8.DecodeLastRuneInString(left.Value)
		first, _ := utf8.DecodeRuneInString(right.Value)
		if split == nil && isTight && unicode.IsDigit(last) && unicode.IsDigit(first) {
			split, text = right, left.Value+","+right.Value
		}
	}
	if split == nil || (isBare && isInOrder(items)) {
		return nil
	}
	return fmt.Errorf("line %d: %q would be split at its comma; put the whole text in quotes, or a space after a comma between two", split.Line, text)
}

// isInOrder is true of integers that rise or fall, which [1,500,2,750] and [1,50,2,75] do not.
func isInOrder(integers []*yaml.Node) bool {
	rising := func(a, b *yaml.Node) int {
		x, _ := strconv.ParseFloat(a.Value, 64)
		y, _ := strconv.ParseFloat(b.Value, 64)
		return cmp.Compare(x, y)
	}
	falling := func(a, b *yaml.Node) int { return rising(b, a) }
	return slices.IsSortedFunc(integers, rising) || slices.IsSortedFunc(integers, falling)
}

var leadingZero = regexp.MustCompile(`^[-+]?0[\d_]`)

// keepAsWritten makes text of what YAML would change in silence: it leaves Null out of a list, and reads
// 10.000 as 10 and 010 as 8. Where a number is wanted, such a text is then refused.
func keepAsWritten(parent *yaml.Node) error {
	for i, node := range parent.Content {
		tag := node.ShortTag()
		isDropped := tag == "!!null" && parent.Kind == yaml.SequenceNode
		if isDropped && node.Value == "" {
			return fmt.Errorf("line %d: an item of this list is empty; put one that begins with # in quotes", node.Line)
		}
		isShown := parent.Kind == yaml.MappingNode && i%2 == 1 && slices.Contains(shownKeys, parent.Content[i-1].Value)
		isCapitalised := tag == "!!null" && strings.HasPrefix(node.Value, "N") // programs write null or ~ for no value
		if isDropped || (isShown && isCapitalised) || tag == "!!float" || (tag == "!!int" && leadingZero.MatchString(node.Value)) {
			node.Tag = "!!str"
		}
		if err := keepAsWritten(node); err != nil {
			return err
		}
	}
	return nil
}

// withoutGoTypes rewords the YAML decoder's complaint.
func withoutGoTypes(complaint string) string {
	complaint, _, _ = strings.Cut(complaint, " in type ")
	line, rest, isMismatch := strings.Cut(complaint, "cannot unmarshal ")
	if !isMismatch {
		return complaint
	}
	wanted := "lines such as text: and options:"
	switch goType := rest[strings.LastIndex(rest, " ")+1:]; {
	case strings.HasPrefix(goType, "[]"):
		wanted = "a list, as [a, b] or on lines that begin with a dash"
	case strings.HasPrefix(goType, "uint") && strings.HasPrefix(rest, "!!str"):
		wanted = "a whole number in digits alone, with no quotes, separator or leading zero"
	case strings.HasPrefix(goType, "uint"):
		wanted = "a whole number, not negative and not too large"
	case goType == "bool":
		wanted = "true or false, with no quotes"
	case goType == "string":
		wanted = "a text; put it in quotes"
	case goType == "time.Duration":
		wanted = "a length of time, such as 90s or 2h"
	}
	return line + "this should be " + wanted
}

// spec returns the request for a poll whose first passes go to voters.
func (p *pollFlags) spec(list rollView, registrar []byte) (*api.JobSpec, error) {
	return p.specBy(func() (*api.JobSpec, error) { return p.Spec(list.Roll, list.Form, registrar) })
}

// specBy puts the errors of build in terms of the flags.
func (p *pollFlags) specBy(build func() (*api.JobSpec, error)) (*api.JobSpec, error) {
	if p.GivenSpare.Given {
		p.Spare = &p.GivenSpare.Number
	}
	spec, err := build()
	switch {
	case errors.Is(err, plan.ErrRankedWeights):
		return nil, command.WithHint(command.UsageError{Err: err}, "give --weight-column none, and every voter has one vote")
	case errors.Is(err, plan.ErrRankedGroups):
		return nil, command.WithHint(command.UsageError{Err: err}, "give --group-column none")
	case err != nil:
		return nil, command.UsageError{Err: err}
	case spec.MaxVoters == 0:
		return nil, command.Usagef("the poll has no voters: give --voters or --roll")
	}
	return spec, checkPhrases(p.Translations, organising.Texts(spec, p.Details(spec), nil))
}
