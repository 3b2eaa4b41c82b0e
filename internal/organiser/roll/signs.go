package roll

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Signs returns what a voter could be known by under another address: their name and mailbox, and as aliases looser forms of those.
// Two may be one person if a sign of one is a sign or an alias of the other. Two aliases say nothing, since
// Ann M. Berg is not Ann K. Berg, and a household tells its members apart by the tags of one mailbox.
func (v Voter) Signs() (signs, aliases []string) {
	address := Voter{Email: v.Email}.looseKey()
	local, _, _ := strings.Cut(address, "@")
	if account, tag, domain := splitInbox(address); tag != "" {
		signs, aliases = append(signs, account+tag+domain), append(aliases, account+domain)
	} else if address != "" {
		signs = append(signs, account+domain)
	}
	name, spelt := v.Likeness(), ""
	if strings.ContainsAny(local, "._") {
		spelt = fullName(Voter{Name: local}.Likeness())
	}
	switch {
	case name != "":
		signs = append(signs, name)
	case spelt != "":
		name = Voter{Name: local}.Likeness()
		signs = append(signs, name)
	}
	for _, alias := range []string{fullName(name), spelt} {
		if alias != "" && alias != name {
			aliases = append(aliases, alias)
		}
	}
	return signs, aliases
}

// fullName drops the initials of a likeness. It is empty unless two words are left, since many share one.
func fullName(likeness string) string {
	words := slices.DeleteFunc(strings.Fields(likeness), func(word string) bool {
		letter, size := utf8.DecodeRuneInString(word)
		return size == len(word) && unicode.IsLower(letter)
	})
	if len(words) < 2 {
		return ""
	}
	return strings.Join(words, " ")
}
