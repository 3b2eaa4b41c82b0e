package seal

// The signs in words. Most warnings are of one gateway's fault, which loses nobody, and they must not read like the rare one that counts voters.

import (
	"fmt"
	"strings"
)

// Doubt is the headline for signs that show neither how many voters were lost, nor that most likely none was.
const Doubt = "Voters who came in time may have been shut out."

// Headline is the one sentence that every reader of the result is told first. It is empty unless voters may have been shut out.
func (s ShutOut) Headline() string {
	switch uncounted := s.Uncounted(); {
	case !s.Possible():
		return ""
	case s.OneOut:
		return "One gateway was out near the close while the others served: no voter is known to have been lost, but one who used only that gateway may have been shut out."
	case uncounted == 1:
		return "1 voter who came in time was not counted, by a gateway's own count, and others may have been shut out."
	case uncounted > 1:
		return fmt.Sprintf("Up to %d voters who came in time were not counted, by the gateways' own counts, which can overlap, and others may have been shut out.", uncounted)
	}
	return Doubt
}

// Clause is the headline as the end of another sentence, from its semicolon on, or empty.
func (s ShutOut) Clause() string {
	headline := strings.TrimSuffix(s.Headline(), ".")
	if headline == "" {
		return ""
	}
	return "; " + strings.ToLower(headline[:1]) + headline[1:]
}

// Sentences tells the signs to a reader of the result. Where the headline says what they come to, it names no gateway.
func (s ShutOut) Sentences() []string {
	if s.OneOut || s.Uncounted() > 0 {
		return append([]string{s.Headline()}, s.ofTheCap()...)
	}
	return s.Record()
}

// Record tells all the signs, with the gateways' names, if voters may have been shut out.
func (s ShutOut) Record() []string {
	if !s.Possible() {
		return nil
	}
	sentences := []string{s.Headline()}
	say := func(when bool, format string, args ...any) {
		if when {
			sentences = append(sentences, fmt.Sprintf(format, args...))
		}
	}
	say(len(s.Held) > 0, "Time ran out before the log had a release from these gateways, which need not be their fault: %s.", strings.Join(s.Held, ", "))
	say(len(s.Lapsed) > 0, "These gateways were silent at the close: %s.", strings.Join(s.Lapsed, ", "))
	say(len(s.Restarted) > 0, "These gateways began again while the poll was open, or stood still at its close, and cannot say whom they missed: %s.", strings.Join(s.Restarted, ", "))
	say(s.LeftInLine > 0, "Ballots left in line, by the gateways' own counts: %d. A ballot may be in two lines.", s.LeftInLine)
	say(len(s.Unknown) > 0, "It is not known how many were left in line at %s.", strings.Join(s.Unknown, ", "))
	say(s.TurnedAway > 0, "Ballots turned away by a full line, which their voters may have sent again: %d.", s.TurnedAway)
	say(s.Unserved, "No gateway says that it was running throughout the last minute.")
	return append(sentences, s.Troubles.sentences()...)
}
