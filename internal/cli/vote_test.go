package cli

import (
	"slices"
	"testing"
)

// Only two are sent, so one that came back as several would crowd the honest one out.
func TestALiarsTicketIsSavedAsOne(t *testing.T) {
	b, tickets := &booth{dir: t.TempDir()}, []string{"0:junk 1:more\u00a0junk", "1:honest"}
	b.keepTickets(tickets)
	if kept := b.keptTickets(); !slices.Equal(kept, tickets) {
		t.Errorf("got %q", kept)
	}
}
