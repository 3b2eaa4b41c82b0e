package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// What the network knows, a restored console learns again. What people decided at the console it cannot, and a backup
// may have that out of date. So each decision is dated, in a table that no restore or deletion empties, and a restore
// takes the later of the two. Each is dated after the one that it undoes, whatever the clock says.

// decisionsSchema names no member. Number is the poll's at the time. Earlier programs pass the table over, so it takes no new format.
const decisionsSchema = `
	CREATE TABLE IF NOT EXISTS decisions (
		subject TEXT, name TEXT, number INTEGER NOT NULL, time_ms INTEGER NOT NULL, value TEXT NOT NULL, PRIMARY KEY (subject, name)) WITHOUT ROWID;`

// A topic is what a decision is about. Its subject is a poll's id, or is from [colleagueSubject], or is empty for a setting.
type topic struct{ subject, name string }

// The names of the topics that are no setting, and no field of a poll.
const (
	// Each of these has a file's digest.
	sendersTopic, returnTopic = "senders", "return"
	// profilesTopic stands for the names and profiles of all of a roll's members. It has no value, until they are lost.
	profilesTopic = "profiles"
	// Each of these has JSON, or nothing for one who has left the team.
	roleTopic, accountTopic = "role", "account"
)

// lost is the value of a decision on profiles or a setting, once the store no longer has what was decided.
const lost = "lost"

// networkSetting has the account that paid for the polls, by which one console is told from another.
const networkSetting = "network"

// A decision's timeMs is 0 if it was never seen to change: version 4.0 kept no dates.
type decision struct {
	topic
	number uint64
	timeMs int64
	value  string
}

type decisions struct{ s source }

// note is for a decision that is made now.
func (t decisions) note(about topic, number uint64, value string) error {
	return exec(t.s, "INSERT INTO decisions VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE SET number = ?3, time_ms = max(?4, time_ms + 1), value = ?5",
		about.subject, about.name, int64(number), time.Now().UnixMilli(), value)
}

// latest returns the value, which is empty if there is none.
func (t decisions) latest(about topic) (string, error) {
	return one[string](t.s, "SELECT value FROM decisions WHERE subject = ? AND name = ?", about.subject, about.name)
}

// decidedFields points to each field of a poll's records that is a decision.
func (p *Poll) decidedFields() map[topic]any {
	fields := map[topic]any{
		{p.ID, "shown"}:                &p.Shown,
		{p.ID, "meeting_quorum"}:       &p.MeetingQuorum,
		{p.ID, "set_aside"}:            &p.MarkedAside,
		{p.ID, "inquorate_at_opening"}: &p.Inquorate.AtOpening,
		{p.ID, "inquorate_at_close"}:   &p.Inquorate.AtClose,
		{p.ID, "meeting_ended"}:        &p.Inquorate.MeetingEnded,
	}
	if p.Standing != nil {
		fields[topic{p.Standing.Front, "most_proxies"}] = &p.Standing.MostProxies
	}
	return fields
}

func (p *Poll) decidedValues() map[topic]string {
	values := map[topic]string{}
	for about, field := range p.decidedFields() {
		values[about] = inJSON(field)
	}
	return values
}

// noteFields notes those that have changed since the poll was read or stored.
func (t decisions) noteFields(p *Poll) (err error) {
	now := p.decidedValues()
	for about, was := range p.asStored {
		if value, ok := now[about]; ok && value != was {
			err = errors.Join(err, t.note(about, p.numberIf(about), value))
		}
	}
	p.asStored = now
	return err
}

// numberIf is 0 unless the topic is the poll's own.
func (p *Poll) numberIf(about topic) uint64 {
	if about.subject != p.ID {
		return 0
	}
	return p.Number
}

// colleagueSubject is the same for names that the table of staff takes for the same.
func colleagueSubject(name string) string {
	folded := []byte("@" + name)
	for i, letter := range folded {
		if 'A' <= letter && letter <= 'Z' {
			folded[i] += 'a' - 'A'
		}
	}
	return string(folded)
}

// decidedValues are by their topics' names. They are empty for the zero Colleague.
func (c Colleague) decidedValues() map[string]string {
	values := map[string]string{roleTopic: "", accountTopic: ""}
	if c.Role != "" {
		values[roleTopic] = inJSON(c.Person)
	}
	if c.Subject != "" {
		values[accountTopic] = inJSON([]string{c.Provider, c.Subject})
	}
	return values
}

// noteColleague comes before the change is made.
func (t decisions) noteColleague(name string, now Colleague) error {
	was, err := Staff(t).Named(name)
	for part, value := range now.decidedValues() {
		if value != was.decidedValues()[part] || now.Role == "" {
			err = cmp.Or(err, t.note(topic{colleagueSubject(name), part}, 0, value))
		}
	}
	return err
}

// inJSON is for what has only strings and numbers.
func inJSON(value any) string {
	text, _ := json.Marshal(value)
	return string(text)
}

func digestOf(file []byte) string { return fmt.Sprintf("%x", sha256.Sum256(file)) }
