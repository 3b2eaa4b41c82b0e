package plan

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestParseTime(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	now := time.Date(2027, 3, 25, 18, 0, 0, 0, berlin) // the clocks go forward on the 28th
	for text, want := range map[string]string{
		"90m":                       "2027-03-25T18:30:00Z",
		"7d":                        "2027-04-01T16:00:00Z",
		"1d12h":                     "2027-03-27T05:00:00Z",
		"2027-01-11 18:00":          "2027-01-11T17:00:00Z",
		"2027-07-11 18:00":          "2027-07-11T16:00:00Z",
		"2030-05-01T18:00:00-04:00": "2030-05-01T22:00:00Z",
		"":                          "",
		"7":                         "",
		"2027-03-28 02:30":          "",
		"2027-10-31 02:30":          "",
		"2027-10-31 02:30+01:00":    "2027-10-31T01:30:00Z",
		"2027-03-28T03:00:00":       "2027-03-28T01:00:00Z",
		"7days":                     "",
		"2027-01-11":                "",
	} {
		then, err := ParseTime(text, now)
		got := then.UTC().Format(time.RFC3339)
		if (err != nil) != (want == "") || (err == nil && got != want) {
			t.Errorf("%q gives %s, %v; want %q", text, got, err, want)
		}
	}
}

// As many picks as seats is another electoral system, under which a bare majority takes every seat.
func TestSeatsGiveAVoterNoMorePicks(t *testing.T) {
	for want, most := range map[uint32]*uint32{1: nil, 3: new(uint32(3))} {
		q, err := Question{Text: "The board", Options: Options("Ada", "Bo", "Cy", "Dee"), Seats: 3, Max: most}.question()
		if err != nil || q.Min != 1 || q.Max != want {
			t.Errorf("want 1 to %d picks, got %v, %v", want, q, err)
		}
	}
}
