package roll

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/idna"
)

// Mailbox is the same for spellings of an address that are sure to be one account's. They may differ in capitals, and in
// whether the domain is in Punycode; and at Gmail, in dots, in a +tag, and by googlemail.com. Elsewhere a tag is kept,
// since some servers give ann+work to another person than ann.
func Mailbox(address string) string {
	account, tag, domain := splitAddress(address)
	if domain == gmail {
		return account + domain
	}
	return account + tag + domain
}

const gmail = "@gmail.com"

// splitAddress returns the parts in their usual spelling, such as "ann", "+work" and "@example.org".
func splitAddress(address string) (account, tag, domain string) {
	address = fold(address)
	at := strings.LastIndexByte(address, '@')
	if at < 0 {
		return address, "", ""
	}
	account, domain = address[:at], address[at:]
	if plus := strings.IndexByte(account, '+'); plus > 0 {
		account, tag = account[:plus], account[plus:]
	}
	if utf8.RuneCountInString(domain) < len(domain) { // it is not all ASCII
		if ascii, err := idna.Lookup.ToASCII(domain[1:]); err == nil {
			domain = "@" + ascii
		}
	}
	if domain == gmail || domain == "@googlemail.com" {
		return strings.ReplaceAll(account, ".", ""), tag, gmail
	}
	return account, tag, domain
}

// sisterDomains are those at which a provider gives an account the same name as at its main one.
var sisterDomains = map[string]string{
	"@me.com": "@icloud.com", "@mac.com": "@icloud.com",
	"@protonmail.com": "@proton.me", "@protonmail.ch": "@proton.me", "@pm.me": "@proton.me",
	"@ya.ru": "@yandex.ru", "@yandex.com": "@yandex.ru",
}

// splitInbox is [splitAddress] for raising a doubt, where a mistake costs only a question.
func splitInbox(address string) (account, tag, domain string) {
	account, tag, domain = splitAddress(address)
	return account, tag, cmp.Or(sisterDomains[domain], domain)
}

// Inbox is the same for voters whose mail probably arrives in one place. For one with a member number or no address, it is their key.
func (v Voter) Inbox() string {
	if v.Email == "" || v.MemberNo != "" {
		return v.looseKey()
	}
	account, _, domain := splitInbox(v.looseKey())
	return account + domain
}

// A household tells its members apart by the tags of one inbox, and by their names. So two voters of an inbox may be
// one person if they have the same tag or a like name, or if one has no tag and either has no name.
type household struct {
	byTag, byName map[string]Voter
	last          Voter
}

// add returns an earlier member who may be the same person.
func (h *household) add(v Voter) (earlier Voter, found bool) {
	_, tag, _ := splitAddress(v.looseKey())
	name := cmp.Or(fullName(v.Likeness()), v.Likeness())
	earlier = h.byTag[tag]
	if name != "" {
		earlier = cmp.Or(earlier, h.byName[name])
	}
	if tag == "" {
		earlier = cmp.Or(earlier, h.byName[""])
	}
	if untagged := h.byTag[""]; name == "" || untagged.Name == "" {
		earlier = cmp.Or(earlier, untagged)
	}
	if tag == "" && name == "" {
		earlier = cmp.Or(earlier, h.last)
	}
	h.byTag[tag], h.byName[name], h.last = v, v, v
	return earlier, earlier.Email != ""
}

// households has them by inbox.
type households map[string]*household

// check adds a doubt if the voter may have been seen under another spelling of their address.
func (all households) check(v Voter, doubts *Problems) {
	inbox := v.Inbox()
	if all[inbox] == nil {
		all[inbox] = &household{byTag: map[string]Voter{}, byName: map[string]Voter{}}
	}
	if earlier, found := all[inbox].add(v); found {
		doubts.add(v.Row, "", "%s is the same mailbox as %s in row %d, so one person may vote twice", v.Email, earlier.Email, earlier.Row)
		(*doubts)[len(*doubts)-1].Doubt = SameMailbox
	}
}

// Respelt returns a voter who may be in an earlier row too, under another spelling of their address. Rows need not be set.
func (r Roll) Respelt() (_ Voter, found bool) {
	numbered := slices.Clone(r)
	for i := range numbered {
		numbered[i].Row = i
	}
	if doubts := numbered.sameMailboxes(); doubts != nil {
		return r[doubts[0].Row], true
	}
	return Voter{}, false
}

// sameMailboxes returns a doubt for each of the first few voters who may be in an earlier row too.
func (r Roll) sameMailboxes() (doubts Problems) {
	const most = 50
	inboxes, voters := make([]string, len(r)), map[string]int{}
	for i, v := range r {
		inboxes[i] = v.Inbox()
		voters[inboxes[i]]++
	}
	seen := households{}
	for i, v := range r {
		if voters[inboxes[i]] > 1 && len(doubts) < most {
			seen.check(v, &doubts)
		}
	}
	return doubts
}
