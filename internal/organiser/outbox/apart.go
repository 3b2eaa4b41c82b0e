package outbox

import (
	"regexp"
	"strings"
)

// setApart begins each link with a space or a line. Joined to what comes before, it could be the end of another site's
// address, and a tap would hand that site the link with nothing counted in the log.
func setApart(text string) string {
	var apart strings.Builder
	for i := range len(text) {
		isLink := strings.HasPrefix(text[i:], "{link}") || strings.HasPrefix(text[i:], "{second_link}")
		if isLink && i > 0 && text[i-1] != ' ' && text[i-1] != '\n' {
			apart.WriteByte(' ')
		}
		apart.WriteByte(text[i])
	}
	return apart.String()
}

// anAddress is in any text that could be the beginning of another site's.
var anAddress = regexp.MustCompile(`(?i)[/\\?#]|www`)

// unenclose is for a text that has been filled in. Mail programs take all between < and >, or between straight quotes, for one address,
// and drop its spaces and line breaks. So where such a mark is open at a link, and an address may have begun since, a likeness takes its place.
func unenclose(text string, links ...string) string {
	var out strings.Builder
	for {
		at, length := len(text), 0
		for _, link := range links {
			if i := strings.Index(text, link); link != "" && i >= 0 && i < at {
				at, length = i, len(link)
			}
		}
		if length == 0 {
			return out.String() + text
		}
		before := text[:at]
		if found := anAddress.FindAllStringIndex(before, -1); found != nil {
			end := found[len(found)-1][0]
			head, tail := before[:end], before[end:]
			if open := strings.LastIndex(before, ">") + 1; open < end {
				head = head[:open] + strings.ReplaceAll(head[open:], "<", "‹")
			}
			if !strings.Contains(tail, `"`) {
				head = strings.ReplaceAll(head, `"`, "'")
			}
			before = head + tail
		}
		out.WriteString(before + text[at:at+length])
		text = text[at+length:]
	}
}
