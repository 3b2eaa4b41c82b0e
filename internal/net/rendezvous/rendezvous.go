// Package rendezvous lets a few programs exchange messages in rounds, through one of them.
//
// The invitation's secret keeps strangers out, and that is all. The host, and anybody who has the
// invitation, can show each guest other messages. So what is exchanged must be checked by other means.
package rendezvous

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	maxMessage = 64 << 10
	maxAnswer  = 2 << 20
	maxRounds  = 8
	retry      = time.Second
	// farewell bounds the waits of one who is leaving.
	farewell = 5 * time.Second
)

// An Exchange is one participant's side.
type Exchange interface {
	// Round returns everybody's message once all have given theirs. They are in the order of first arrival, so the host's is first.
	Round(ctx context.Context, message []byte) ([][]byte, error)
	// End is called once. With a fault, it ends the others' rounds too.
	End(fault error)
}

// An Invitation says where the host is, and lets its holders in.
type Invitation struct{ address, secret string }

// Invite makes one for the host at an address.
func Invite(address string) Invitation { return Invitation{address, rand.Text()} }

// ParseInvitation reads what [Invitation.String] gives.
func ParseInvitation(text string) (Invitation, error) {
	address, secret, _ := strings.Cut(strings.TrimSpace(text), "/")
	if _, _, err := net.SplitHostPort(address); err != nil || len(secret) < 26 {
		return Invitation{}, errors.New("an invitation is HOST:PORT, a slash, and 26 letters and digits")
	}
	return Invitation{address, strings.ToUpper(secret)}, nil
}

func (i Invitation) String() string { return i.address + "/" + i.secret }

func (i Invitation) key(role string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte("quorumglass/v4/rendezvous " + role + " " + i.secret))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (i Invitation) public(role string) ed25519.PublicKey {
	return i.key(role).Public().(ed25519.PublicKey)
}

// A post may be repeated.
type post struct {
	From    string `json:"from"`
	Round   int    `json:"round"`
	Message []byte `json:"message"`
	// Fault says why its sender gives up.
	Fault string `json:"fault,omitempty"`
}

type answer struct {
	Messages [][]byte `json:"messages"`
	Refusal  string   `json:"refusal,omitempty"`
}

type guest struct {
	url     string
	client  *http.Client
	next    post
	waiting func(why error)
}

// Join returns a guest's side. While the host is out of reach, it keeps trying, and tells waiting why.
func Join(invitation Invitation, waiting func(why error)) Exchange {
	client := transport.Dialer{Identity: invitation.key("guest")}.Client(invitation.public("host"))
	return &guest{"https://" + invitation.address, client, post{From: rand.Text()}, waiting}
}

func (g *guest) Round(ctx context.Context, message []byte) ([][]byte, error) {
	g.next.Message = message
	for {
		a, err := g.send(ctx, g.next)
		switch {
		case errors.Is(err, transport.ErrWrongIdentity):
			return nil, errors.New("the invitation is mistyped, or its host has stopped and made another")
		case err == nil && a.Refusal != "":
			return nil, fmt.Errorf("the host says: %.500q", a.Refusal)
		case err == nil:
			g.next.Round++
			return a.Messages, nil
		case ctx.Err() == nil:
			g.waiting(err)
		}
		if err := sleep.For(ctx, retry); err != nil {
			return nil, err
		}
	}
}

func (g *guest) send(ctx context.Context, p post) (a answer, err error) {
	body, _ := json.Marshal(p) // every field can be encoded
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, g.url, bytes.NewReader(body))
	if err != nil {
		return a, err
	}
	response, err := g.client.Do(request)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	return a, json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(&a)
}

func (g *guest) End(fault error) {
	defer g.client.CloseIdleConnections()
	if fault != nil {
		ctx, cancel := context.WithTimeout(context.Background(), farewell)
		defer cancel()
		_, _ = g.send(ctx, post{From: g.next.From, Fault: fault.Error()}) // or else the others' time runs out
	}
}
