package blt

import (
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/quorumglass/quorumglass/internal/count"
)

const (
	ballots = "3 1\n-2\n4 1 3 0\n2 3 0\n1 0\n0\n"
	names   = "\"Ann \"\"Red\"\" Lee\"\n\"Bo #2\"\n\"Zoë\"\n\"The board\"\n"
	clean   = ballots + names
)

func parsed(t *testing.T, text string) *File {
	t.Helper()
	f, err := Parse([]byte(text))
	if err != nil {
		t.Fatalf("%q: %v", text, err)
	}
	return f
}

func variants() map[string]string {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	return map[string]string{
		"clean":                clean,
		"Windows":              "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"old Mac":              strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16":               wide,
		"comments":             "# saved today\n" + strings.ReplaceAll(clean, "\n", " # a note\n\n  # another\n"),
		"a spreadsheet's tabs": strings.NewReplacer(" ", "\t", "\n", "\t\t\n").Replace(ballots) + names,
		"unquoted":             ballots + "Ann \"Red\" Lee\nBo #2\nZoë\nThe board",
		"quotes not doubled":   ballots + strings.ReplaceAll(names, `""`, `"`),
		"names on one line":    ballots + strings.ReplaceAll(names, "\n", " "),
		"a name in two parts":  strings.Replace(clean, "Bo #2", `Bo" "#2`, 1),
		"empty, shared ranks":  "3 1\n-2\n4 1 - 3 0\n2 3 1=2 0\n1 1=2 3 0\n0 1 0\n0\n" + names,
	}
}

func TestEveryWayOfSavingReadsTheSame(t *testing.T) {
	want := &File{Names: []string{`Ann "Red" Lee`, "Bo #2", "Zoë"}, Title: "The board", Election: count.Election{
		Options: 3, Seats: 1, Withdrawn: []int{1},
		Ballots: []count.Ballot{{Weight: 4, Ranking: []int{0, 2}}, {Weight: 2, Ranking: []int{2}}, {Weight: 1, Ranking: []int{}}},
	}}
	for name, text := range variants() {
		if got := parsed(t, text); !reflect.DeepEqual(got, want) || string(got.Bytes()) != clean {
			t.Errorf("%s gives\n%s", name, got.Bytes())
		}
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for text, want := range map[string]string{
		"":                                    "line 1: a BLT file begins",
		"\nname,rank\n":                       "line 2: a BLT file begins",
		"2 3\n":                               "line 1: 2 candidates can fill",
		"2000000000 1\n":                      "line 1: an election has 1 to",
		"2 1\n-3\n":                           "line 2: there is no candidate 3",
		"2 1\n-1 2 0\n":                       `line 2: "2" is not a withdrawn`,
		"2 1\r\n1 1 0\r\n1 3 0\r\n":           "line 3: there is no candidate 3",
		"2 1\n1 2 2 0\n":                      "line 2: candidate 2 is listed twice",
		"2 1\n1 1 2\n1 2 0\n":                 "line 2: a ballot must end",
		"2 1\n1 1 0 1 2 0\n":                  `line 2: "0" is not a candidate`,
		"2 1\n1.5 1 0\n":                      "line 2: want a ballot's weight",
		"2 1\n1 1 0\nAnn\n":                   "line 3: want a ballot's weight",
		"2 1\n9223372036854775807 1 0\n1 0\n": "line 3: the ballots add up",
		"2 1\n99999999999999999999 1 0\n":     "line 2: the ballots add up",
		"2 1\n1 1 0\n":                        "line 2: the file ends",
		"2 1\n0\n1 1 0\nAnn\nBo\n":            "line 3: this ballot comes after",
		"2 1\n0\nBo\nThe board\n":             "line 4: want the names of 2",
		"2 1\n0\nAnn\n":                       "line 3: want the names of 2",
		"2 1\n0\nAnn\nZo\xeb\n":               "line 4: this is not UTF-8",
		clean + clean:                         "line 11: there is more",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestOnlyFilesOfOneElectionAreAdded(t *testing.T) {
	f := parsed(t, clean)
	for _, other := range []string{"1 1\n0\nAnn\nChair", strings.Replace(clean, "Zoë", "Zoe", 1), strings.Replace(clean, "3 1", "3 2", 1), strings.Replace(clean, "-2", "-1", 1)} {
		if f.Add(parsed(t, other)) == nil {
			t.Errorf("added %q", other)
		}
	}
	if err := f.Add(parsed(t, strings.Replace(clean, `"The board"`, `""`, 1))); err != nil || len(f.Ballots) != 6 {
		t.Errorf("got %d ballots, and %v", len(f.Ballots), err)
	}
}

func TestANameCannotAddALine(t *testing.T) {
	f := parsed(t, clean)
	f.Names[0] = "a\"\n\"b"
	if got := parsed(t, string(f.Bytes())).Names; got[0] != `a" "b` || got[1] != f.Names[1] {
		t.Errorf("got %q", got)
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range variants() {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := Parse(data)
		if err != nil {
			return
		}
		if again := parsed(t, string(file.Bytes())); !reflect.DeepEqual(file, again) {
			t.Fatalf("%+v was written, and read as %+v", file, again)
		}
		for _, rule := range []count.Rule{count.Scottish, count.Meek} {
			r, err := file.Count(rule, count.Lot{1})
			if err != nil || len(r.Winners) != min(file.Seats, file.Options-len(file.Withdrawn)) {
				t.Fatalf("%s elects %v: %v", rule, r.Winners, err)
			}
		}
	})
}
