package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
)

// NoteUndated enters the decisions that a store shows and has no date for. A backup needs that before [Store.ReplaceWith].
func (s *Store) NoteUndated() error {
	return s.Transact(func(tx *Tables) error { return decisions(tx.Polls).noteUndated() })
}

func (t decisions) noteUndated() error {
	polls, err := Polls(t).All()
	settings, unlisted := column[string](t.s, "SELECT name FROM settings")
	err = cmp.Or(err, unlisted)
	add := func(d decision) {
		err = cmp.Or(err, exec(t.s, "INSERT OR IGNORE INTO decisions VALUES (?, ?, ?, ?, ?)", d.subject, d.name, int64(d.number), d.timeMs, d.value))
	}
	// Version 4.0 may have used the store since a decision was noted, and what it changed is the later.
	correct := func(d decision) {
		err = cmp.Or(err, exec(t.s, "UPDATE decisions SET time_ms = max(?4, time_ms + 1), value = ?5 WHERE (subject, name, number) = (?1, ?2, ?3) AND value != ?5",
			d.subject, d.name, int64(d.number), d.timeMs, d.value))
	}
	for _, name := range settings {
		add(decision{topic: topic{"", name}})
	}
	for _, p := range polls {
		for about, field := range p.decidedFields() {
			d := decision{about, p.numberIf(about), 0, inJSON(field)}
			if correct(d); !reflect.ValueOf(field).Elem().IsZero() {
				add(d)
			}
		}
		if p.IsRoll && p.Number != 0 {
			add(decision{topic: topic{p.ID, profilesTopic}, number: p.Number})
		}
		if p.Election.Paper != "" {
			add(decision{topic{p.ID, returnTopic}, p.Number, 0, p.Election.Paper})
		}
		senders, unread := Files(t).Get(p.ID, SendersFile)
		if err = cmp.Or(err, unread); senders != nil {
			add(decision{topic{p.ID, sendersTopic}, p.Number, 0, digestOf(senders)})
		}
	}
	team, unread := t.ofTeam()
	for _, d := range team {
		correct(d)
		add(d)
	}
	return cmp.Or(err, unread, t.noteLostProfiles())
}

// ofTeam takes its dates from the log, which is all that version 4.0 kept of a leaver.
func (t decisions) ofTeam() (map[topic]decision, error) {
	all, givenMs := map[topic]decision{}, map[topic]int64{}
	entries, err := Actions(t).where(`WHERE json_valid(record)
		AND (record ->> 'what' GLOB 'took * off the team' OR record ->> 'what' GLOB 'gave * the role of *') ORDER BY record ->> 'time_ms'`)
	for _, e := range entries {
		words := strings.Split(e.What, " ")
		role, account := topic{colleagueSubject(words[1]), roleTopic}, topic{colleagueSubject(words[1]), accountTopic}
		if givenMs[role] = e.TimeMs; words[0] == "took" {
			all[role], all[account] = decision{topic: role, timeMs: e.TimeMs}, decision{topic: account, timeMs: e.TimeMs}
		}
	}
	team, unread := Staff(t).All()
	for _, c := range team {
		for part, value := range c.decidedValues() {
			if about := (topic{colleagueSubject(c.Name), part}); value != "" {
				all[about] = decision{about, 0, max(givenMs[about], all[about].timeMs+1), value}
			}
		}
	}
	for role, timeMs := range givenMs {
		if all[role].value == "" { // also if that version left them behind in a move, which the log does not say
			all[role] = decision{topic: role, timeMs: timeMs}
		}
	}
	return all, cmp.Or(err, unread)
}

func (t decisions) noteLostProfiles() error {
	return exec(t.s, `UPDATE main.decisions SET value = ? WHERE name = ?
		AND NOT EXISTS (SELECT 1 FROM main.polls WHERE id = subject AND record ->> 'number' = number)`, lost, profilesTopic)
}

// in takes the name of a database.
func (t decisions) in(database string) (map[topic]decision, error) {
	rows, err := list(t.s, func(d *decision) []any { return []any{&d.subject, &d.name, &d.number, &d.timeMs, &d.value} },
		fmt.Sprintf("SELECT * FROM %s.decisions", database))
	all := map[topic]decision{}
	for _, d := range rows {
		all[d.topic] = d
	}
	return all, err
}

// yieldsTo reports whether the console's decision gives way to the backup's. The logs order those that have no date.
func (d decision) yieldsTo(other decision, backupHasNews bool) bool {
	switch {
	case d.timeMs != other.timeMs:
		return d.timeMs < other.timeMs
	case d.value == lost:
		return true
	case d.name == sendersTopic, d.name == returnTopic, d.name == roleTopic, d.name == accountTopic:
		return false // since a wrong guess would certify an old count, or let a leaver in
	}
	return backupHasNews
}

// changeAccount is for a backup of another console, whose settings are not to be mixed with this one's. It shelves the
// dates of these, in case the next backup is this console's again. A console that has polls of its own keeps its team.
func (t decisions) changeAccount() (keepsTeam bool, _ error) {
	const seed = "SELECT CAST(unseal(value) AS TEXT) ->> 'seed' FROM %s.settings WHERE name = '" + networkSetting + "'"
	own, err := one[[]byte](t.s, fmt.Sprintf(seed, "main"))
	other, unread := one[[]byte](t.s, fmt.Sprintf(seed, "backup"))
	if err := cmp.Or(err, unread); err != nil || bytes.Equal(own, other) {
		return false, err
	}
	const move = "UPDATE OR REPLACE main.decisions SET subject = ?, value = ? WHERE subject = ?"
	keepsTeam, err = one[bool](t.s, "SELECT EXISTS (SELECT 1 FROM main.polls)")
	return keepsTeam, cmp.Or(err, exec(t.s, move, digestOf(own), lost, ""), exec(t.s, move, "", lost, digestOf(other)), exec(t.s, "DELETE FROM main.settings"))
}

// join leaves the later decision on each topic, and returns the topics on which that is the backup's.
func (t decisions) join() (taken map[topic]bool, _ error) {
	if err := t.noteUndated(); err != nil {
		return nil, err
	}
	keepsTeam, err := t.changeAccount()
	own, unread := t.in("main")
	others, unlisted := t.in("backup")
	hasNews, unknown := one[bool](t.s, "SELECT EXISTS (SELECT 1 FROM backup.actions WHERE digest NOT IN (SELECT digest FROM main.actions))")
	err, taken = cmp.Or(err, unread, unlisted, unknown), map[topic]bool{}
	for about, other := range others {
		if keepsTeam && strings.HasPrefix(about.subject, "@") {
			// The console now has that account, so only its dates can keep this backup's team out of the next restore.
			err = cmp.Or(err, exec(t.s, "INSERT INTO main.decisions VALUES (?1, ?2, 0, ?3, '') ON CONFLICT DO UPDATE SET time_ms = max(time_ms, ?3)", about.subject, about.name, other.timeMs))
			continue
		}
		if d, isKnown := own[about]; !isKnown || d.yieldsTo(other, hasNews) {
			taken[about] = true
			err = cmp.Or(err, exec(t.s, "REPLACE INTO main.decisions SELECT * FROM backup.decisions WHERE subject = ? AND name = ?", about.subject, about.name))
		}
	}
	return taken, err
}

// holdThrough has the later of each decision hold, once replace has put an attached backup's polls in the place of the store's.
func (t decisions) holdThrough(replace func() error) error {
	taken, err := t.join()
	if err != nil {
		return err
	}
	profiles, err := t.laterProfiles(taken)
	if err := cmp.Or(err, t.takeSettings(taken), t.takeTeam(taken), replace(), t.noteLostProfiles()); err != nil {
		return err
	}
	latest, err := t.in("main")
	polls, unread := Polls(t).All() // in which a standing roll's own row comes last, and so has the last word on it
	err = cmp.Or(err, unread)
	for _, p := range polls {
		if d := latest[topic{p.ID, profilesTopic}]; d.value == lost && d.timeMs != 0 {
			p.Notice = "Some members' names or addresses were changed after this backup was made. Update the roll from your latest file before you send anything."
		}
		err = cmp.Or(err, p.takeFields(latest), Members(t).writeProfiles(p, profiles[p.ID]), t.dropOutdatedPaper(p, latest), Polls(t).Put(p))
	}
	return err
}

func (t decisions) takeSettings(taken map[topic]bool) error {
	names, err := column[string](t.s, "SELECT name FROM backup.settings")
	for _, name := range names {
		if taken[topic{"", name}] {
			err = cmp.Or(err, exec(t.s, "REPLACE INTO main.settings SELECT * FROM backup.settings WHERE name = ?", name))
		}
	}
	// Polls need their account, even if a later list of its gateways is lost.
	return cmp.Or(err, exec(t.s, "INSERT OR IGNORE INTO main.settings SELECT * FROM backup.settings WHERE name = ?", networkSetting))
}

func (t decisions) takeTeam(taken map[topic]bool) (err error) {
	for about := range taken {
		if name, isColleague := strings.CutPrefix(about.subject, "@"); isColleague {
			err = cmp.Or(err, t.takeColleague(name))
		}
	}
	return err
}

// takeColleague ends the sessions of one who has left, or whose name another account now has.
func (t decisions) takeColleague(name string) error {
	role, err := t.latest(topic{colleagueSubject(name), roleTopic})
	account, unread := t.latest(topic{colleagueSubject(name), accountTopic})
	was, unlisted := Staff(t).Named(name)
	var now Colleague
	if err := cmp.Or(err, unread, unlisted,
		json.Unmarshal([]byte(cmp.Or(role, "null")), &now.Person),
		json.Unmarshal([]byte(cmp.Or(account, "null")), &[]*string{&now.Provider, &now.Subject})); err != nil {
		return err
	}
	if now.Role == "" || now.Provider != was.Provider || now.Subject != was.Subject {
		err = Staff(t).erase(name)
	}
	if now.Role != "" {
		err = cmp.Or(err, Staff(t).write(now))
	}
	return err
}

// laterProfiles returns, by a standing roll's id, the members whom the backup has with an earlier name or profile.
func (t decisions) laterProfiles(taken map[topic]bool) (map[string][]Member, error) {
	type row struct {
		front string
		Member
	}
	rows, err := list(t.s, func(r *row) []any { return append(fieldsOf(&r.Member), &r.front) }, `
		SELECT `+memberColumns+`, d.subject FROM main.decisions d CROSS JOIN main.polls own ON own.id = d.subject
		CROSS JOIN backup.polls other ON other.id = d.subject AND other.record ->> 'number' = d.number
		CROSS JOIN main.members v ON v.roll = own.roll CROSS JOIN backup.members b ON b.roll = other.roll AND b.id = v.id AND b.generation = v.generation
		WHERE d.name = ? AND d.value != ? AND (v.name, v.language, v.postal, v.other) != (b.name, b.language, b.postal, b.other)`, profilesTopic, lost)
	later := map[string][]Member{}
	for _, r := range rows {
		if !taken[topic{r.front, profilesTopic}] {
			later[r.front] = append(later[r.front], r.Member)
		}
	}
	return later, err
}

// takeFields passes over what was decided of another launch of the same draft. A draft takes all, since it will find that launch.
func (p *Poll) takeFields(latest map[topic]decision) (err error) {
	for about, field := range p.decidedFields() {
		if d, ok := latest[about]; ok && (d.number == 0 || p.numberIf(about) == 0 || d.number == p.Number) {
			reflect.ValueOf(field).Elem().SetZero()
			err = errors.Join(err, json.Unmarshal([]byte(d.value), field))
		}
	}
	p.asStored = p.decidedValues()
	return err
}

// dropOutdatedPaper keeps an election from going by a list of senders, or a return, that is not the latest.
func (t decisions) dropOutdatedPaper(p *Poll, latest map[topic]decision) error {
	senders, err := Files(t).Get(p.ID, SendersFile)
	hasOldList := senders != nil && digestOf(senders) != latest[topic{p.ID, sendersTopic}].value
	hasOldReturn := p.Election.Paper != "" && p.Election.Paper != latest[topic{p.ID, returnTopic}].value
	if err != nil || (!hasOldList && !hasOldReturn) {
		return err
	}
	p.Notice = "This console has had a later paper count, or list of senders, than the backup has. Under “Paper”, give the latest list, and sign the latest count again."
	if p.Election.Paper != "" {
		p.Election.PaperOutdated = new(true)
	}
	if !hasOldList {
		return nil
	}
	return exec(t.s, "DELETE FROM files WHERE name IN (?, ?) AND poll IN (SELECT id FROM polls WHERE ? IN (id, record ->> 'part_of'))", SendersFile, struckFile, p.ID)
}
