package cli

import (
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// Only two are sent, so one that came back as several would crowd the honest one out.
func TestALiarsTicketIsSavedAsOne(t *testing.T) {
	b, tickets := &booth{dir: t.TempDir()}, []string{"0:junk 1:more\u00a0junk", "1:honest"}
	b.keepTickets(tickets)
	if kept := b.keptTickets(); !slices.Equal(kept, tickets) {
		t.Errorf("got %q", kept)
	}
}

// NotCounted is also the answer if a gateway's line was full, with every node up.
func TestAVoterWhoIsNotCountedIsToldOfNoOutage(t *testing.T) {
	if hint := refusalHints[api.Reason_REASON_NOT_COUNTED]; strings.Contains(hint, "down") {
		t.Errorf("the hint is %q", hint)
	}
	for language, down := range map[string]string{"en": "down", "fr": "panne", "pt": "em baixo", "de": "ausgefallen", "es": "caída", "ar": "معطل"} {
		var words map[string]any
		text, err := os.ReadFile("../../web/pages/words/" + language + ".json")
		if err := cmp.Or(err, json.Unmarshal(text, &words)); err != nil {
			t.Fatal(err)
		}
		if said := words["refused.NotCounted.text"].(string); strings.Contains(said, down) {
			t.Errorf("the page says %q", said)
		}
	}
}

func TestAVoterIsToldWhyAKeptBallotIsRefused(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll)
	c, err := client.New(client.Config{Genesis: s.network.Genesis, Gateways: s.network.GatewayURLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	text := s.pass("poll-1-credentials.csv")
	pass, _ := client.ParsePass(text)
	poll, err := c.Open(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	ballot, err := poll.Make(pass, []client.Answer{{0}})
	if err != nil {
		t.Fatal(err)
	}
	spoilt := slices.Clone(ballot.Data)
	spoilt[len(spoilt)/2] ^= 1
	s.write("poll-1-serial-0.ballot", string(spoilt))
	s.refused(exitRefused, "move it away", "vote "+text+" For")

	s.write("poll-1-serial-0.ballot", string(ballot.Data))
	s.run("poll cancel 1")
	s.refused(exitRefused, "cancelled the poll", "vote "+text+" For")
}
