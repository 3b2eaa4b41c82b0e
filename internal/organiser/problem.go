package organiser

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// A Problem says in whole sentences what is wrong, and what to do.
type Problem = problem.Problem

var problemf, sentence = problem.Newf, problem.Sentence

const unreachable = "The network cannot be reached. Check your connection; nothing has been lost."

const forked = "The network has shown two records that contradict each other. If that lasts, tell whoever runs it."

var refusals = map[api.Reason]string{
	api.Reason_REASON_UNAVAILABLE:        unreachable,
	api.Reason_REASON_OVERLOADED:         "The network is busy. Try again in a moment; nothing has been lost.",
	api.Reason_REASON_INSUFFICIENT_FUNDS: "Your account holds too little for this. Settings shows how to fund it.",
	api.Reason_REASON_EXPIRED:            "The request did not reach the network in time. Check this computer's clock, and try again.",
	api.Reason_REASON_ALREADY_VOTED:      "This link has been used to vote, so it cannot be replaced.",
	api.Reason_REASON_UNDERPAID:          "The price rose at the last moment, and nothing was paid. Reload this page to see the new one.",
	api.Reason_REASON_TOO_LATE:           "It is too late for that.",
	api.Reason_REASON_GONE:               "The network no longer keeps this poll's ballots and proofs.",
}

// Explain puts any error of this package into words for an organiser. It gives nothing for nil.
func Explain(err error) string {
	if err == nil {
		return ""
	}
	words, isProblem := errors.AsType[Problem](err)
	mail, isMail := errors.AsType[*post.Error](err)
	rows, isRoll := errors.AsType[roll.Problems](err)
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	clock, isClock := errors.AsType[*client.ClockError](err)
	away, isAway := errors.AsType[observing.ProofsAwayError](err)
	_, isUnsettled := errors.AsType[*client.UnsettledError](err)
	switch {
	case isProblem:
		return string(words)
	case isMail:
		return mail.Text
	case isRoll:
		return sentence(rows[0].String()) + " " + sentence(rows[0].Fix)
	case isClock:
		return sentence(clock.Error())
	case isAway:
		return sentence(away.Sentence()) + " The console keeps trying. If this lasts, tell whoever runs the network."
	case isUnsettled && errors.Is(err, client.ErrFork):
		return forked + " So this may or may not have been done; nothing is paid twice."
	case errors.Is(err, client.ErrFork):
		return forked
	case isUnsettled:
		return "The network has not answered, so this may or may not have been done. Check your connection; nothing is paid twice."
	case errors.Is(err, client.ErrFalseAnswer):
		return "The network gave an answer that it cannot prove, so it was not believed. If this lasts, tell whoever runs the network."
	case errors.Is(err, client.ErrNoWitness):
		return "Only one of the network's gateways answers, and this takes the word of two. Try again later; nothing has been lost. If this lasts, tell whoever runs the network."
	case refusals[api.ReasonOf(err)] != "":
		return refusals[api.ReasonOf(err)]
	case isRefusal:
		return inPlainWords(refusal.GetMessage())
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return unreachable
	}
	return "Something failed on this computer. Check that its disk has room. The error was: " + err.Error()
}

var (
	// apiWords also matches quoted text and the names of files and hosts, which stay as they are.
	apiWords = regexp.MustCompile(`"[^"]*"|[^\s"]*[-./\\]\w[^\s"]*|\b(?:job|serial)s?\b|\b(?:bfv: invalid job|invalid question|bfv|ballot|question): `)
	ourWords = strings.NewReplacer("bfv: invalid job: ", "", "invalid question: ", "", "job", "poll", "serial", "voter number", "bfv: ", "", "ballot: ", "", "question: ", "")
)

// InOurWords puts a refusal into the words that organisers and voters are given elsewhere.
func InOurWords(refusal string) string {
	return apiWords.ReplaceAllStringFunc(refusal, func(word string) string {
		if strings.ContainsAny(word, `"-./\`) {
			return word
		}
		return ourWords.Replace(word)
	})
}

var tooManyBytes = regexp.MustCompile(`has (\d+) bytes; the limit is (\d+)`)

// inPlainWords is [InOurWords] as a sentence for the console, whose users count no bytes.
func inPlainWords(refusal string) string {
	return sentence(tooManyBytes.ReplaceAllStringFunc(InOurWords(refusal), func(words string) string {
		var size, limit int
		fmt.Sscanf(words, "has %d bytes; the limit is %d", &size, &limit) // which it has just matched
		return tooLong(size, limit)
	}))
}

func tooLong(size, limit int) string {
	return fmt.Sprintf("is too long: shorten it by at least %d%%", 100-100*limit/max(size, 1))
}

// notBegun is for the error of a change that was never stored. Once one is, the console finishes it unasked, so the organiser must be told which it was.
func notBegun(err error) error {
	if _, isProblem := errors.AsType[Problem](err); isProblem || isFinal(err) {
		return err
	}
	return errors.Join(problemf("That was not done, and the console will not try it again by itself. %s", Explain(err)), err)
}

// isFinal reports whether the network has refused something for good. After any other error it may yet happen.
func isFinal(err error) bool {
	reason := api.ReasonOf(err)
	return reason != api.Reason_REASON_UNSPECIFIED && !reason.Retryable() && !errors.Is(err, client.ErrFalseAnswer)
}

// whyFailed is empty unless a poll has.
func whyFailed(job *api.Job) string {
	why := failures[job.GetFinal().GetFailure()]
	if job.GetFinal().GetFailure() == api.Failure_FAILURE_TOO_FEW_BALLOTS && job.Spec().GetPaper() {
		why = "Too few people voted online to keep each vote secret, so those votes were never opened. Paper ballots cannot decide it alone."
	}
	if signs := seal.Examine(job, nil); why != "" && signs.Possible() {
		why += " " + signs.Headline()
	}
	return why
}

var failures = map[api.Failure]string{
	api.Failure_FAILURE_NOT_ENOUGH_OPERATORS:  "The network has too few computers to guard this poll's key. Duplicate the poll, and choose fewer under More settings.",
	api.Failure_FAILURE_TOO_FEW_BALLOTS:       "Too few people voted to keep each vote secret, so the votes were never opened.",
	api.Failure_FAILURE_DECRYPTION_TIMEOUT:    "The network did not count the votes in time. Treat the totals as known to some, and do not repeat the poll with nearly the same voters.",
	api.Failure_FAILURE_COMMITTEE_UNREACHABLE: "Too many of the network's computers were out of reach for it to take votes. Duplicate the poll, and launch the copy.",
	api.Failure_FAILURE_CANCELLED:             "You cancelled it before anybody had voted.",
	api.Failure_FAILURE_LEDGER_RESET:          "The network lost some of its records and was reset, which ended this poll. No vote in it counts. Tell your voters, treat the totals as known to some, and launch a copy.",
	api.Failure_FAILURE_LEDGER_UNAVAILABLE:    "The network was down for too long.",
	api.Failure_FAILURE_KEYGEN_TIMEOUT:        "The network could not open it in time. Duplicate the poll, and launch the copy.",
	api.Failure_FAILURE_RANDOMNESS_TIMEOUT:    "The network could not open it in time. Duplicate the poll, and launch the copy.",
}
