package resultview

import (
	"crypto/sha256"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

//go:embed certificate.html
var certificateHTML string

// A Certificate is one page for officers to sign, of an election or of one poll, with a schedule of all totals behind it.
type Certificate struct {
	Title     string             `json:"title"`
	Organiser string             `json:"organiser,omitempty"`
	Network   *organiser.Network `json:"network"`
	Roll      organiser.RollSeal `json:"roll"`
	Closed    time.Time          `json:"closed"`
	Contests  []Certified        `json:"contests"`
	// Verdict is the audit's, of all the archives together, and Finding the first thing that was wrong.
	Verdict audit.Verdict `json:"verdict"`
	Finding string        `json:"finding,omitempty"`
	// Paper is nil unless the results have paper ballots.
	Paper *CertifiedPaper `json:"paper,omitempty"`
	// Notes are further lines about the whole, such as the digest of a console's log.
	Notes []plan.Term `json:"notes,omitempty"`
}

// A CertifiedPaper names a return, since a registrar could sign several.
type CertifiedPaper struct {
	StruckOff int `json:"struck_off"`
	// Digest is the SHA-256 of its file, in hex.
	Digest string `json:"digest"`
}

// CertifyPaper is given a return, and its file.
func CertifyPaper(file []byte, paper *api.Paper) *CertifiedPaper {
	return &CertifiedPaper{len(paper.StruckOff), fmt.Sprintf("%x", sha256.Sum256(file))}
}

// A Certified is one contest's line.
type Certified struct {
	Poll    uint64 `json:"poll"`
	Title   string `json:"title"`
	For     string `json:"for,omitempty"`
	Voters  uint32 `json:"voters"`
	Ballots uint32 `json:"ballots"`
	// Split says how many of those were online and how many on paper, if the poll takes paper.
	Split string `json:"split,omitempty"`
	// Outcome has a line for each question, or says why there is no result.
	Outcome []string `json:"outcome"`
	// Brief is the same with no totals, for a page that has no room for them.
	Brief []string `json:"brief,omitempty"`
	// Warning says that its meeting lacked a quorum, or that voters may have been shut out.
	Warning string `json:"warning,omitempty"`
	// Archive is the SHA-256 of its file, in hex.
	Archive string `json:"archive,omitempty"`
	// Schedule is nil if it has no result.
	Schedule *Schedule `json:"schedule,omitempty"`
}

// OnlineOnly is the Split of a contest that takes paper, and has had none added.
const OnlineOnly = "online only"

// CertifiedForm is the extension under which a console saves a result's [Certified], as JSON.
const CertifiedForm = "line"

// Certify returns all of a result's line but its Archive and its Schedule.
func Certify(result *observing.Result) Certified {
	v := New(result)
	line := Certified{Poll: v.Poll, Title: v.Title, Voters: v.Voters, Ballots: v.Ballots}
	if spec := result.Job.Spec(); spec.GetElectorate() != nil {
		line.For = plan.DescribeElectorate(spec)
	}
	for i, q := range v.Questions {
		text := strings.ReplaceAll(q.headline(), "\n", "; ")
		if q.Text != v.Title {
			text = q.Text + " — " + text
		}
		line.Outcome, line.Brief = append(line.Outcome, text+q.certifiedTotals()+v.certifiedParts(i)), append(line.Brief, text)
	}
	if v.OnlineOnly {
		line.Split = OnlineOnly
	} else if v.Paper != nil {
		line.Split = fmt.Sprintf("%d online, %d on paper", v.Online.Ballots, v.Paper.Ballots)
	}
	if note := v.QuorumNote(); note != "" {
		line.Outcome = append(line.Outcome, strings.TrimSpace(note)) // a headline says so itself if that was not met
	}
	if line.Warning = v.Inquorate; v.ShutOut != nil || v.Full {
		line.Warning = strings.TrimSpace(line.Warning + " Some voters may have been shut out: see the report.")
	}
	return line
}

const mostCertifiedOptions = 6

// certifiedTotals follow a verdict on a pick, if they are few enough for one page.
func (q QuestionResult) certifiedTotals() string {
	if q.Verdict() == nil || q.rule.Ranks() || q.Stages != nil || len(q.Options) > mostCertifiedOptions {
		return ""
	}
	return q.listedTotals()
}

func (q QuestionResult) listedTotals() string {
	return " (" + strings.ReplaceAll(optionLines(q.named(), func(o optionResult) string { return string(o.Total) }), "\n", ", ") + ")"
}

// WriteText writes it as HTML, for printing. Its type gets smaller as its lines get more, so that some 60 contests fit one page.
func (c Certificate) WriteText(w io.Writer) {
	const lettersInALine = 45
	var lines int
	for _, contest := range c.Contests {
		outcome := 0
		for _, text := range contest.Outcome {
			outcome += 1 + utf8.RuneCountInString(text+contest.Warning)/lettersInALine
		}
		lines += 1 + max(outcome, 1+min(len(contest.Split), 1), 1+utf8.RuneCountInString(contest.Title+contest.For)/lettersInALine)
	}
	page := template.Must(template.New("").Funcs(template.FuncMap{
		"percent": func(c Certified) string {
			return fmt.Sprintf("%.1f%%", 100*float64(c.Ballots)/float64(max(c.Voters, 1)))
		},
	}).Parse(certificateHTML))
	size := "roomy"
	if lines > 42 {
		size = "dense"
	} else if lines > 22 {
		size = "close"
	}
	page.Execute(w, map[string]any{"C": c, "Size": size, "Closed": display.LocalTime(c.Closed)}) // it fails only if the writer does
}
