package console

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// Two people may edit one draft. Its version has a digest of each field, and of each item of a list, such as a question.
// So the version that a page began from says which of those it has changed, and the console need remember nothing.

// parts are the fields of a JSON object. A list that has items is those items, and any other field is one.
type parts map[string][]json.RawMessage

// listMark ends the name of a list.
const listMark = "*"

func partsOf(value any) parts {
	var fields map[string]json.RawMessage
	text, _ := json.Marshal(value) // it is stored as a JSON object, so neither can fail
	json.Unmarshal(text, &fields)
	all := parts{}
	for name, field := range fields {
		var items []json.RawMessage
		if json.Unmarshal(field, &items) != nil {
			all[name] = []json.RawMessage{field}
		} else if len(items) > 0 {
			all[name+listMark] = items
		}
	}
	return all
}

// into undoes [partsOf].
func (p parts) into(value any) error {
	fields := map[string]any{}
	for name, items := range p {
		if list, isList := strings.CutSuffix(name, listMark); isList {
			fields[list] = items
		} else if len(items) > 0 {
			fields[name] = items[0]
		}
	}
	text, err := json.Marshal(fields)
	return cmp.Or(err, json.Unmarshal(text, value))
}

func digestsOf(items []json.RawMessage) (digests []string) {
	for _, item := range items {
		digest := sha256.Sum256(item)
		digests = append(digests, base64.RawURLEncoding.EncodeToString(digest[:6]))
	}
	return digests
}

// version is "title.DIGEST!questions*.DIGEST.DIGEST", which needs no escaping in a query.
func (p parts) version() string {
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(p)) {
		fields = append(fields, strings.Join(append([]string{name}, digestsOf(p[name])...), "."))
	}
	return strings.Join(fields, "!")
}

// merge makes in stored the changes from a version to mine. It fails if stored has another change to one of the same parts.
func merge(version string, mine, stored parts) (parts, bool) {
	began := map[string][]string{}
	for field := range strings.SplitSeq(version, "!") {
		words := strings.Split(field, ".")
		began[words[0]] = words[1:]
	}
	merged := maps.Clone(stored)
	for _, name := range slices.Concat(slices.Collect(maps.Keys(began)), slices.Collect(maps.Keys(mine))) {
		before, ours, theirs := began[name], digestsOf(mine[name]), digestsOf(stored[name])
		switch {
		case slices.Equal(ours, before), slices.Equal(ours, theirs):
		case slices.Equal(theirs, before):
			merged[name] = mine[name]
		case strings.HasSuffix(name, listMark):
			list, ok := mergeList(before, mine[name], stored[name])
			if !ok {
				return nil, false
			}
			merged[name] = list
		default:
			return nil, false
		}
	}
	return merged, true
}

// mergeList looks in the stored list for the run of items that mine has replaced, wherever that now is.
func mergeList(before []string, mine, stored []json.RawMessage) ([]json.RawMessage, bool) {
	ours, theirs := digestsOf(mine), digestsOf(stored)
	var same, sameAtEnd int
	for same < min(len(before), len(ours)) && before[same] == ours[same] {
		same++
	}
	for same+sameAtEnd < min(len(before), len(ours)) && before[len(before)-1-sameAtEnd] == ours[len(ours)-1-sameAtEnd] {
		sameAtEnd++
	}
	old, items := before[same:len(before)-sameAtEnd], mine[same:len(mine)-sameAtEnd]
	if len(old) == 0 && sameAtEnd == 0 {
		return slices.Concat(stored, items), true
	}
	if len(old) == 0 { // an insertion, which goes with the item after it
		old, items = before[same:same+1], mine[same:len(mine)-sameAtEnd+1]
	}
	var places []int
	for at := 0; at+len(old) <= len(theirs); at++ {
		if slices.Equal(theirs[at:at+len(old)], old) {
			places = append(places, at)
		}
	}
	if slices.Contains(places, same) {
		places = []int{same}
	}
	if len(places) != 1 {
		return nil, false
	}
	return slices.Concat(stored[:places[0]], items, stored[places[0]+len(old):]), true
}
