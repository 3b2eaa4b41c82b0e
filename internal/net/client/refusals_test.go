package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestTheClientAndNotTheLedgerSaysWhatWouldFit(t *testing.T) {
	t.Parallel()
	config := bubble.Config{Replicas: 3, Genesis: func(g *client.Genesis) { g.Edition, g.Signers, g.AllowWidePolls = 3, 2, false }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		heavy, wide := n.Spec(time.Hour), n.Spec(time.Hour)
		heavy.MaxWeight = 1 << 52
		wide.Groups, wide.GroupMinimum = []string{"North", "South"}, 3
		for i := range 97 {
			wide.Questions[0].Options = append(wide.Questions[0].Options, fmt.Sprint(i))
		}
		for want, spec := range map[string]*api.JobSpec{"can hold; it would fit with": heavy, "can fork; it would fit with 85 options": wide} {
			_, err := n.Ledger.GetQuote(n.Context(), &api.GetQuoteRequest{Spec: organising.WithDefaults(n.Genesis, spec)})
			if refusedAs(t, err, api.Reason_REASON_INVALID_JOB); strings.Contains(err.Error(), "would fit") {
				t.Errorf("the ledger has searched: %v", err)
			}
			_, err = organising.New(n.Client).Quote(n.Context(), spec)
			if refusedAs(t, err, api.Reason_REASON_INVALID_JOB); !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	})
}

func TestAnEnlargementThatExpiredUnsentLearnsThatItWasOvertaken(t *testing.T) {
	afterTheUpgrade(t, "stopped", func(t *testing.T, n upgraded) {
		mine := organising.Enlargement{Poll: n.poll("anchored").ID, Before: 100, Size: 101}
		rival, expires := mine, time.Now().Add(3*time.Second)
		for _, e := range []*organising.Enlargement{&mine, &rival} {
			signed, err := records.SignWrite(n.Treasury, n.Genesis.ID(), expires, &api.Write{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: e.Poll, RollSize: e.Size}}})
			noError(t, err)
			e.Write, err = proto.Marshal(signed)
			noError(t, err)
		}
		claim := func(e *organising.Enlargement) error {
			return organising.New(n.Client).Claim(n.Context(), n.Treasury, e, func() error { return nil })
		}
		noError(t, claim(&rival))
		time.Sleep(time.Until(expires) + time.Second)
		noError(t, claim(&rival))
		if err := claim(&mine); !errors.Is(err, organising.ErrOvertaken) {
			t.Errorf("got %v", err)
		}
	})
}
