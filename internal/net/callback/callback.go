// Package callback tells an organiser's own server that a poll has ended. The call is signed as
// Standard Webhooks says. Only an organiser's programs make it: no node calls an address that a user gave.
package callback

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/outside"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// SecretPrefix comes before a secret's base64.
	SecretPrefix = "whsec_"

	// LongestWait bounds what a receiver can ask for with Retry-After.
	LongestWait = 24 * time.Hour

	leastSecretBytes, mostSecretBytes = 24, 64
)

// A Receiver is a server that wants the calls.
type Receiver struct {
	URL    string `json:"url"`
	Secret string `json:"secret"`
}

// Check says what is wrong with it, without calling it.
func (r Receiver) Check() error {
	_, err := r.signer()
	return err
}

func (r Receiver) signer() (*webhooks.Webhook, error) {
	if err := outside.CheckURL(r.URL); err != nil {
		return nil, err
	}
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(r.Secret, SecretPrefix))
	if err != nil || len(key) < leastSecretBytes || len(key) > mostSecretBytes {
		return nil, fmt.Errorf("a callback's secret must be %d to %d random bytes, in base64", leastSecretBytes, mostSecretBytes)
	}
	return webhooks.NewWebhookRaw(key)
}

// An Ending is what a call says. web/module/callback.js makes the same.
type Ending struct {
	Network string `json:"network"`
	Poll    uint64 `json:"poll"`
	// Outcome is "Complete", or why the poll failed.
	Outcome string `json:"outcome"`
	// ShutOut says that voters who came in time may not have been counted, as the result warns.
	ShutOut bool `json:"shut_out,omitempty"`
}

// EndingOf takes the proved record of a poll that has ended.
func EndingOf(c *client.Client, job *api.Job) Ending {
	e := Ending{fmt.Sprintf("%x", c.NetworkID()), job.GetId(), "Complete", seal.Examine(job, nil).Possible()}
	if job.GetStage() == api.Stage_STAGE_FAILED {
		e.Outcome = job.GetFinal().GetFailure().Name()
	}
	return e
}

// ID is the same at every try and from every program, so a receiver can tell a repeat, and a sender need remember nothing.
// It has the outcome, since a reset of the ledger can fail a poll that had ended otherwise.
func (e Ending) ID() string { return fmt.Sprintf("%.16s-%d-%s", e.Network, e.Poll, e.Outcome) }

// Try makes one call, and returns nil if the receiver took it.
func (r Receiver) Try(ctx context.Context, e Ending) error {
	signer, err := r.signer()
	if err != nil {
		return err
	}
	body, _ := json.Marshal(map[string]any{"type": "poll.ended", "data": e}) // strings and a number cannot fail
	now := time.Now()
	signature, err := signer.Sign(e.ID(), now, body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(webhooks.HeaderWebhookID, e.ID())
	request.Header.Set(webhooks.HeaderWebhookTimestamp, fmt.Sprint(now.Unix()))
	request.Header.Set(webhooks.HeaderWebhookSignature, signature)
	response, err := outside.Client.Do(request)
	if failed, ok := errors.AsType[*url.Error](err); ok { // as all its errors are; the URL in it may hold a secret
		return fmt.Errorf("%s did not answer the callback: %w", request.URL.Host, failed.Err)
	}
	response.Body.Close()
	if response.StatusCode/100 != 2 {
		return &refusal{request.URL.Host, response.StatusCode, parseRetryAfter(response.Header.Get("Retry-After"))}
	}
	return nil
}

// A refusal is a receiver's answer other than 2xx.
type refusal struct {
	host       string
	status     int
	retryAfter time.Duration
}

func (r *refusal) Error() string {
	text := fmt.Sprintf("%s answered the callback with status %d", r.host, r.status)
	if IsGone(r) {
		text += ", which asks for no more calls"
	}
	return text
}

// IsGone reports whether [Receiver.Try] was told to make no more calls to that URL.
func IsGone(err error) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.status == http.StatusGone
}

// RetryAfter is how long [Receiver.Try] was asked to wait, if at all, and at most [LongestWait].
func RetryAfter(err error) time.Duration {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r.retryAfter
	}
	return 0
}

// parseRetryAfter takes seconds or a date.
func parseRetryAfter(header string) time.Duration {
	if date, err := http.ParseTime(header); err == nil {
		return min(max(time.Until(date), 0), LongestWait)
	}
	seconds, _ := strconv.ParseUint(header, 10, 32) // zero if it is no number, and the greatest if it is too large
	return min(time.Duration(seconds)*time.Second, LongestWait)
}

// Wait is how long to wait after so many tries have failed: from two seconds to some four minutes.
func Wait(tries int) time.Duration { return time.Second << min(tries, 8) }

// Notify waits for a poll to end, and then calls until the receiver takes it, or asks for no more calls. It tells failed of each try that does not do.
func (r Receiver) Notify(ctx context.Context, c *client.Client, poll uint64, failed func(error)) (Ending, error) {
	if err := r.Check(); err != nil {
		return Ending{}, err
	}
	job, err := awaitEnd(ctx, c, poll)
	if err != nil {
		return Ending{}, err
	}
	ending := EndingOf(c, job)
	return ending, r.tell(ctx, ending, failed)
}

func (r Receiver) tell(ctx context.Context, ending Ending, failed func(error)) error {
	for tries := 1; ; tries++ {
		err := r.Try(ctx, ending)
		if err == nil || IsGone(err) {
			return err
		}
		failed(err)
		if stopped := sleep.For(ctx, max(Wait(tries), RetryAfter(err))); stopped != nil {
			return fmt.Errorf("%v: %w", err, stopped)
		}
	}
}

func awaitEnd(ctx context.Context, c *client.Client, poll uint64) (*api.Job, error) {
	observer := observing.New(c).NewObserver(poll)
	defer observer.Close()
	result, err := observer.Await(ctx, poll)
	if failed, ok := errors.AsType[*client.FailedError](err); ok {
		return failed.Job, nil
	}
	if locked, ok := errors.AsType[*observing.LockedError](err); ok {
		return locked.Job, nil
	}
	if err != nil {
		return nil, err
	}
	return result.Job, nil
}
