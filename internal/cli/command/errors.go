package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

const (
	ExitError       = 1
	ExitUsage       = 2
	ExitRefused     = 3
	ExitUnavailable = 4
	ExitPollFailed  = 5
	ExitCheckFailed = 6
	ExitInterrupted = 130
)

const ExitHelp = `Exit codes: 0 success; 1 an error on this machine; 2 a mistake in the command;
3 refused; 4 unavailable or not known yet, so run the same command again;
5 the poll failed; 6 a check found something false; 130 interrupted.`

// A UsageError is a mistake in the command line.
type UsageError struct{ Err error }

func (e UsageError) Error() string { return e.Err.Error() }

func (e UsageError) Unwrap() error { return e.Err }

func Usagef(format string, args ...any) error { return UsageError{fmt.Errorf(format, args...)} }

// A CheckError says that a receipt, ballot or poll did not pass its check.
type CheckError struct{ Err error }

func (e CheckError) Error() string { return e.Err.Error() }

// A hintedError also says what to do next.
type hintedError struct {
	error
	hint string
}

func (e hintedError) Unwrap() error { return e.error }

// WithHint leaves nil as it is.
func WithHint(err error, format string, args ...any) error {
	if err == nil {
		return nil
	}
	return hintedError{err, fmt.Sprintf(format, args...)}
}

// HintIfUnanswered is withHint for a request whose fate is unknown.
func HintIfUnanswered(err error, format string, args ...any) error {
	if !api.ReasonOf(err).Retryable() {
		return err
	}
	return WithHint(err, format, args...)
}

var RefusalHints = map[api.Reason]string{
	api.Reason_REASON_UNAVAILABLE:        "check --gateway and your connection, and try again",
	api.Reason_REASON_OVERLOADED:         "try again in a moment",
	api.Reason_REASON_GONE:               "ask whether someone kept an archive of the poll",
	api.Reason_REASON_WRONG_NETWORK:      "--genesis names the file of another network",
	api.Reason_REASON_EXPIRED:            "check this machine's clock",
	api.Reason_REASON_INSUFFICIENT_FUNDS: `"quorumglass balance" shows what the account holds; have someone transfer more to it`,
	api.Reason_REASON_UNDERPAID:          `"quorumglass poll create --quote" gives the present price`,
	api.Reason_REASON_NOT_ALLOWED:        "check that --key names the right key",
	api.Reason_REASON_TOO_EARLY:          `"quorumglass poll watch" follows a poll to its end`,
	api.Reason_REASON_INELIGIBLE:         "check that the pass is whole and is for this network, or ask for a new one",
	api.Reason_REASON_NOT_COUNTED:        "a gateway said that the ballot came in time, but the network could not count it before the seal; tell whoever runs the poll",
	api.Reason_REASON_ALREADY_VOTED:      "only a pass's first ballot counts, unless its change code replaces it; if that was not yours, tell whoever runs the poll",
}

var FailureHints = map[api.Failure]string{
	api.Failure_FAILURE_RANDOMNESS_TIMEOUT:    "the randomness for the draw did not come in time",
	api.Failure_FAILURE_NOT_ENOUGH_OPERATORS:  "the network has too few operators for a committee of this size",
	api.Failure_FAILURE_KEYGEN_TIMEOUT:        "too few members helped to make the key in time",
	api.Failure_FAILURE_TOO_FEW_BALLOTS:       "it had fewer ballots than its minimum, so they were never decrypted",
	api.Failure_FAILURE_DECRYPTION_TIMEOUT:    "too few members gave their shares in time; treat the sum as disclosed, and do not repeat the poll with nearly the same voters",
	api.Failure_FAILURE_COMMITTEE_UNREACHABLE: `its gateways could not reach enough of its committee to take ballots; "quorumglass poll show" names the members`,
	api.Failure_FAILURE_CANCELLED:             "its organiser cancelled it",
	api.Failure_FAILURE_LEDGER_RESET:          "the ledger lost some of its records and was reset, so no vote in this poll counts; treat its sum as disclosed",
	api.Failure_FAILURE_LEDGER_UNAVAILABLE:    "the ledger was down for one of its windows",
}

// A verdict is how a command's error is reported.
type verdict struct {
	Error  string `json:"error"`
	Reason string `json:"reason,omitempty"`
	Hint   string `json:"hint,omitempty"`
	Code   int    `json:"exit_code"`
	// ShutOut is nil unless a poll has failed, and its voters may have been shut out.
	ShutOut *seal.ShutOut `json:"shut_out,omitempty"`
}

// socketWords are what Go adds to the cause of a failed call.
var socketWords = regexp.MustCompile(`Unavailable: dial tcp(?: \S+)?: (?:connect: )?|: context deadline exceeded$`)

func Judge(err error) verdict {
	if errors.Is(err, store.ErrClosed) {
		err = api.Refuse(api.Reason_REASON_TOO_LATE, "the poll has closed")
	}
	v := verdict{Error: oneLine(err.Error()), Code: ExitError}
	reason := api.ReasonOf(err)
	if refusal, ok := errors.AsType[*api.Refusal](err); ok {
		v.Error = oneLine(strings.Replace(err.Error(), refusal.GetMessage(), organiser.InOurWords(refusal.GetMessage()), 1))
		// The other reasons' names mean something to a person.
		v.Error = strings.Replace(v.Error, api.Reason_REASON_INVALID_JOB.Name(), "the poll cannot be run as asked", 1)
	}
	if reason == api.Reason_REASON_UNAVAILABLE {
		v.Error = socketWords.ReplaceAllString(v.Error, "")
	}
	failed, pollFailed := errors.AsType[*client.FailedError](err)
	switch {
	case errors.Is(err, context.Canceled):
		v.Error, v.Code = "interrupted", ExitInterrupted
	case Is[UsageError](err):
		v.Code = ExitUsage
	case Is[*client.UnsettledError](err) && !errors.Is(err, client.ErrFork):
		v.Code, v.Reason, v.Hint = ExitUnavailable, reason.Name(), "run this command again"
	case errors.Is(err, client.ErrFork):
		v.Code, v.Hint = ExitCheckFailed, "keep both checkpoints, publish them, and tell the other replicas' keepers"
	case errors.Is(err, client.ErrLost):
		v.Code, v.Hint = ExitCheckFailed, "the keepers signed that reset, so this is no fork; it failed every poll that was open"
	case Is[CheckError](err):
		v.Code = ExitCheckFailed
	case errors.Is(err, client.ErrFalseAnswer):
		v.Code, v.Hint = ExitCheckFailed, "check that --genesis is this network's file; if it is, use another gateway"
	case pollFailed:
		failure := failed.Job.GetFinal().GetFailure()
		v.Code, v.Reason, v.Hint = ExitPollFailed, failure.Name(), FailureHints[failure]
		v.Hint += fmt.Sprintf("; the fee was refunded (%s), but not the charge", display.Count(failed.Job.Spec().GetFee(), "coin"))
		if signs := failed.ShutOut(); signs.Possible() {
			v.ShutOut = &signs
		}
	case Is[observing.ProofsAwayError](err):
		v.Code, v.Reason = ExitUnavailable, reason.Name()
		v.Hint = `try again later, or audit an archive of the poll; "quorumglass results --without-proofs" gives the signed log's word for the figures`
	case errors.Is(err, client.ErrNoWitness):
		v.Code, v.Reason = ExitUnavailable, reason.Name()
		v.Hint = "try again when a second gateway is up; or give --gateway only one, if you trust it"
	case reason.Retryable(), reason == api.Reason_REASON_GONE:
		v.Code, v.Reason, v.Hint = ExitUnavailable, reason.Name(), RefusalHints[reason]
	case reason != api.Reason_REASON_UNSPECIFIED:
		v.Code, v.Reason, v.Hint = ExitRefused, reason.Name(), RefusalHints[reason]
	case errors.Is(err, context.DeadlineExceeded):
		v.Code, v.Hint = ExitUnavailable, "try again, with a longer --timeout"
	}
	if hinted, ok := errors.AsType[hintedError](err); ok {
		v.Hint = hinted.hint
	}
	v.Error, v.Hint = secrets.ReplaceAllString(v.Error, "$1..."), secrets.ReplaceAllString(v.Hint, "$1...")
	return v
}

func Is[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}

func (v verdict) WriteText(w io.Writer) {
	fmt.Fprintln(w, "quorumglass: error:", v.Error)
	if v.Hint != "" {
		fmt.Fprintln(w, "quorumglass: hint:", v.Hint)
	}
}

// secrets finds a pass or a secret key that was given in the wrong place. Errors end up in logs and in reports of bugs.
var secrets = regexp.MustCompile(`(qg[23]|QUORUMGLASS-SECRET-KEY-1-)[\w-]{60,}`)

// oneLine makes an error safe to show. Errors that were joined come on lines of their own.
func oneLine(text string) string { return display.Plain(strings.ReplaceAll(text, "\n", "; ")) }
