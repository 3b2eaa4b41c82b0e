package pollcmd

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// reword changes one of a poll's texts, as far as the flags say. The desk keeps the change.
func (o *outreach) reword(s *command.Session, desk *organiser.Desk, id, kind string) error {
	which := func(w *organiser.Wording) *organiser.Text {
		if kind == store.KindReminder {
			return &w.Reminder
		}
		return &w.Invitation
	}
	status, err := desk.Status(id)
	if err != nil {
		return err
	}
	text, own := which(&status.Wording), status.Wording.In[o.language]
	if o.language != "" {
		sent, err := desk.Messages(id)
		now, isSpoken := sent.In[o.language]
		if err == nil && !isSpoken {
			err = command.Usagef("no voter's language is %q; the roll has: %s", o.language, cmp.Or(strings.Join(slices.Sorted(maps.Keys(sent.In)), ", "), "none"))
		}
		if err != nil {
			return err
		}
		text = which(&own)
		*text = *which(&now)
	}
	if o.text.Subject != "" {
		text.Subject = o.text.Subject
	}
	if o.bodyPath != "" {
		body, err := os.ReadFile(o.bodyPath)
		if err != nil {
			return err
		}
		body, _, err = transform.Bytes(unicode.BOMOverride(encoding.UTF8Validator), body)
		if err != nil {
			return command.UsageError{Err: fmt.Errorf("%s is not in UTF-8, so its accents would be garbled; save it as UTF-8", o.bodyPath)}
		}
		text.Body = strings.ReplaceAll(string(body), "\r\n", "\n")
	}
	if o.language != "" {
		in := map[string]organiser.Wording{}
		maps.Copy(in, status.Wording.In)
		in[o.language], status.Wording.In = own, in
	}
	if err := desk.Outbox.SetWording(id, status.Wording); err != nil {
		return err
	}
	sent, err := desk.Messages(id)
	if languages := sent.Untranslated[kind]; len(languages) > 0 {
		s.Warn("your own %s also goes to the voters whose language is %s; give them theirs with --language", kind, strings.Join(languages, " or "))
	}
	return err
}
