package roll_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestSpellingsOfOneMailbox(t *testing.T) {
	for pair, isSame := range map[[2]string]bool{
		{"a.b@gmail.com", "AB@googlemail.com"}:                    true,
		{"ab+club@gmail.com", "a.b@gmail.com"}:                    true,
		{"ab@bücher.example", "ab@xn--bcher-kva.example"}:         true,
		{"a.b@example.org", "ab@example.org"}:                     false,
		{"ab+club@example.org", "ab@example.org"}:                 false,
		{"a.b@gmail.com.example.org", "ab@gmail.com.example.org"}: false,
		{"ab@me.com", "ab@icloud.com"}:                            false,
		{"+a@gmail.com", "+b@gmail.com"}:                          false,
	} {
		if a, b := roll.Mailbox(pair[0]), roll.Mailbox(pair[1]); (a == b) != isSame {
			t.Errorf("%q are the mailboxes %s and %s", pair, a, b)
		}
	}
}

func TestOnePersonUnderTwoSpellingsOfAMailboxIsADoubt(t *testing.T) {
	for pair, isDoubt := range map[[2]string]bool{
		{"Voter One,v.one@gmail.com", "Voter One,vone@gmail.com"}:           true,
		{"Voter One,vone@gmail.com", "V. One,vone@googlemail.com"}:          true,
		{"Voter One,v@example.org", "one VOTER,v+club@example.org"}:         true,
		{"Voter One,v+home@example.org", "Voter M. One,v+club@example.org"}: true,
		{"Voter One,v@bücher.example", "Voter One,v@xn--bcher-kva.example"}: true,
		{"Voter One,v@me.com", "Voter One,v@icloud.com"}:                    true,
		{",v@protonmail.com", ",v@pm.me"}:                                   true,
		{"Voter One,v@ya.ru", "Voter One,v+club@yandex.ru"}:                 true,
		{"Voter One,v@me.com", "Voter One,v@proton.me"}:                     false,
		{",v@example.org", ",v+club@example.org"}:                           true,
		{",v@example.org", "Voter One,v+club@example.org"}:                  true,
		{"Voter One,v@example.org", ",v+club@example.org"}:                  true,
		{"Voter One,v.one@example.org", "Voter One,vone@example.org"}:       false,
		{"Voter One,home@gmail.com", "Voter Two,home+two@gmail.com"}:        false,
		{",home+one@example.org", ",home+two@example.org"}:                  false,
	} {
		for _, rows := range [][2]string{pair, {pair[1], pair[0]}} {
			sheet := roll.NewSheet([][]string{strings.Split(rows[0], ","), {"Voter Three", "three@example.org"}, strings.Split(rows[1], ",")})
			layout := roll.Layout{Name: 1, Email: 2}
			voters, err := sheet.Read(layout)
			if err != nil {
				t.Fatal(err)
			}
			inParts := func(take func(roll.Roll, roll.Form) error) error {
				return errors.Join(take(voters[:1], roll.Form{}), take(voters[1:], roll.Form{}))
			}
			for _, decided := range []roll.Decisions{{}, {DifferentPeople: true}} {
				_, err := roll.NewList(inParts, decided)
				ofList, _ := errors.AsType[roll.Problems](err)
				for _, doubts := range []roll.Problems{sheet.Doubts(layout, voters, decided), ofList} {
					isAsked := len(doubts) == 1 && doubts[0].Doubt == roll.SameMailbox && doubts[0].Row == 3
					if isAsked != (isDoubt && !decided.DifferentPeople) || len(doubts) > 0 != isAsked {
						t.Errorf("%q with %+v gives %v", rows, decided, doubts)
					}
				}
			}
		}
	}
}

func TestANewcomerIsKnownAtAnotherDomainOfTheirProvider(t *testing.T) {
	member, _ := roll.Voter{Email: "v@me.com"}.Signs()
	newcomer, _ := roll.Voter{Email: "v@icloud.com"}.Signs()
	if !slices.Equal(member, newcomer) {
		t.Errorf("the signs are %q and %q", member, newcomer)
	}
}
