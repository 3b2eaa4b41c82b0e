package roll

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// groupKey is the same for names that differ only in capitals, in their Unicode form, or by a stop at the end.
func groupKey(name string) string {
	key := norm.NFKC.String(cases.Fold().String(norm.NFKC.String(name)))
	return cmp.Or(withoutStop(key), key)
}

func withoutStop(name string) string { return strings.TrimRight(name, ".,;:。 ") }

// JoinGroups returns the roll with one spelling for each group: the commonest, or among those the neatest.
func (r Roll) JoinGroups() Roll {
	groups := r.Groups()
	slices.SortStableFunc(groups, func(a, b Group) int { return cmp.Or(b.Voters-a.Voters, blemishes(a.Name)-blemishes(b.Name)) })
	best, spelling := map[string]string{}, map[string]string{}
	for _, group := range groups {
		key := groupKey(group.Name)
		best[key] = cmp.Or(best[key], group.Name)
		spelling[group.Name] = best[key]
	}
	joined := slices.Clone(r)
	for i, v := range joined {
		joined[i].Group = spelling[v.Group]
	}
	return joined
}

// WouldJoin reports whether [Roll.JoinGroups] would make one of any two of these groups.
func WouldJoin(names []string) bool {
	keys := map[string]bool{}
	for _, name := range names {
		keys[groupKey(name)] = true
	}
	return len(keys) < len(names)
}

func blemishes(name string) (n int) {
	for _, has := range []bool{name != withoutStop(name), !norm.NFKC.IsNormalString(name), name == strings.ToUpper(name), name == strings.ToLower(name)} {
		if has {
			n++
		}
	}
	return n
}

var (
	accents = regexp.MustCompile(`[\x{300}-\x{36f}]`)
	// A joint follows a letter, since wards 1-2 and 12 are not alike, and is not at the end, as in the grade A-.
	joint = regexp.MustCompile(`(\pL)[\p{Pd} _.'’]+([\pL\d])`)
)

// similarGroups finds two voters whose groups differ only in accents, hyphens or spaces. That is
// mostly a slip, but Hòa An and Hóa An are two places.
func (r Roll) similarGroups() (first, second Voter, found bool) {
	seen, firstOf := map[string]bool{}, map[string]Voter{}
	for _, v := range r {
		if seen[v.Group] {
			continue
		}
		seen[v.Group] = true
		outline := joint.ReplaceAllString(accents.ReplaceAllString(norm.NFD.String(groupKey(v.Group)), ""), "$1$2")
		if earlier, ok := firstOf[outline]; ok {
			return earlier, v, true
		}
		firstOf[outline] = v
	}
	return Voter{}, Voter{}, false
}
