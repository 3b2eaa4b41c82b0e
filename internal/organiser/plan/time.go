package plan

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var daysAndRest = regexp.MustCompile(`^(\d{1,4})d(\d.*)?$`)

// ParseTime reads a time from now, such as 90m, 7d or 1d12h; or a date and a time, in now's zone unless it has
// an offset. Days are the calendar's, so 7d keeps the hour when the clocks change.
func ParseTime(text string, now time.Time) (time.Time, error) {
	days, rest := 0, text
	if match := daysAndRest.FindStringSubmatch(text); match != nil {
		days, _ = strconv.Atoi(match[1]) // it is four digits at most
		rest = cmp.Or(match[2], "0s")
	}
	if wait, err := time.ParseDuration(rest); err == nil {
		return now.AddDate(0, 0, days).Add(wait), nil
	}
	spaced := strings.Replace(text, "T", " ", 1)
	for _, layout := range []string{"2006-01-02 15:04", time.DateTime} {
		if then, err := time.ParseInLocation(layout+"Z07:00", spaced, now.Location()); err == nil {
			return then, nil
		}
		if clock, err := time.Parse(layout, spaced); err == nil {
			return whenClocksShow(clock, layout, now.Location())
		}
	}
	return time.Time{}, fmt.Errorf(`%q is not a time: want the likes of 90m, 7d or "2030-05-01 18:00"`, text)
}

// whenClocksShow refuses a time that a zone's clocks skip, or show twice. It is given as if in UTC.
func whenClocksShow(clock time.Time, layout string, zone *time.Location) (time.Time, error) {
	var moments []time.Time
	for _, days := range []int{-1, 1} {
		_, offset := clock.AddDate(0, 0, days).In(zone).Zone()
		moment := clock.Add(-time.Duration(offset) * time.Second).In(zone)
		if _, then := moment.Zone(); then == offset {
			moments = append(moments, moment)
		}
	}
	switch {
	case len(moments) == 0:
		return time.Time{}, fmt.Errorf("there is no %s here, since the clocks go forward then: give an earlier or a later time", clock.Format(layout))
	case len(moments) == 2 && !moments[0].Equal(moments[1]):
		return time.Time{}, fmt.Errorf("%s comes twice here, since the clocks go back then: write %q for the first, or %q for the second",
			clock.Format(layout), moments[0].Format(layout+"Z07:00"), moments[1].Format(layout+"Z07:00"))
	}
	return moments[0], nil
}
