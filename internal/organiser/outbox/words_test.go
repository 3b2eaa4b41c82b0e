package outbox

import (
	"reflect"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func TestEveryLanguageHasEverySentence(t *testing.T) {
	blanks := func(text string) []string { return slices.Sorted(slices.Values(placeholder.FindAllString(text, -1))) }
	for tag, words := range allWords {
		for field, value := range reflect.ValueOf(*words).Fields() {
			if original := reflect.ValueOf(*english).FieldByName(field.Name).String(); value.String() == "" || !slices.Equal(blanks(value.String()), blanks(original)) {
				t.Errorf("%s has %q for %q", tag, value, original)
			}
		}
	}
}

// A poll has its wording stored, and is sent in other languages only while that is still the default.
func TestTheDefaultsAreThoseThatVersion3Stored(t *testing.T) {
	const ending = "\n\n{link}\n\nVoting opens on {opens}.\n\nThis link is yours alone. Whoever has it can vote in your place, so do not forward this message. Voting closes on {closes}.\n\n" +
		"If that link does not open, try this one:\n{second_link}\n\nQuestions? {contact}\n"
	want := store.Text{Subject: "Your vote: {title}", Body: "Dear {name},\n\n{organiser} invites you to vote in “{title}”. Your answers are encrypted on your own device, and only the totals are opened. Vote here:" + ending}
	if DefaultWording.Invitation != want || DefaultWording.Reminder.Body != "Dear {name},\n\nYou have not yet voted in “{title}”. There is still time:"+ending {
		t.Errorf("got %q", DefaultWording.Invitation)
	}
}

func TestAnOrganisersOwnWordsAreNotPassedOver(t *testing.T) {
	p := &store.Poll{Public: store.Public{Wording: DefaultWording}}
	p.Wording.Invitation.Body = "The hall has moved. {link}"
	if text, _ := TextFor(p, store.KindInvitation, "fr"); text != p.Wording.Invitation {
		t.Errorf("the invitation is %q", text)
	}
	if text, _ := TextFor(p, store.KindReminder, "fr-CA"); text.Subject != "Rappel : {title}" {
		t.Errorf("the reminder is %q", text)
	}
}
