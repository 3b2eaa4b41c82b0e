package store

import (
	"context"
	"database/sql"
	"fmt"

	"github.com/ncruces/go-sqlite3"
)

// runLength is how many neighbours in the list are counted together, and so are counted again when one of them changes.
const runLength = 128

// A VoterCount is of some who have the same groups, and the same state of their latest message.
type VoterCount struct {
	Group, State string
	// Unsent counts those whose latest message was still waiting when the poll closed.
	Size, Unsent int
	// ToVote have yet to vote, or to finish.
	ToVote     int
	IsWeighted bool
	Progress   Progress
}

// voterCounts spares a status from reading a large roll whole. It is only in memory: temporary triggers drop the
// counts of each run that a write touches. It is used only by whoever holds the store's one connection.
type voterCounts struct {
	runs map[int64]map[pollOnRoll][]VoterCount
	// queries has the one that each poll was counted by, which changes when one of its contests closes.
	queries map[pollOnRoll]string
	// dataVersion is SQLite's, which moves when another process writes.
	dataVersion int64
	// isWatching says that the connection has the triggers.
	isWatching bool
}

type pollOnRoll struct {
	poll string
	roll int64
}

// attach is for each new connection.
func (c *voterCounts) attach(conn *sqlite3.Conn) error {
	c.isWatching = false
	return conn.CreateFunction("forget_count", 1, sqlite3.DIRECTONLY, func(_ sqlite3.Context, id ...sqlite3.Value) {
		if id[0].Type() != sqlite3.NULL {
			delete(c.runs, id[0].Int64()/runLength)
		}
	})
}

// watch returns a table's triggers. Each runs a query that has %s for the old row or the new.
func watch(table, query string) string {
	return fmt.Sprintf(`
		CREATE TEMP TRIGGER IF NOT EXISTS %[1]s_inserted AFTER INSERT ON main.%[1]s BEGIN %[3]s; END;
		CREATE TEMP TRIGGER IF NOT EXISTS %[1]s_updated AFTER UPDATE ON main.%[1]s BEGIN %[2]s; %[3]s; END;
		CREATE TEMP TRIGGER IF NOT EXISTS %[1]s_deleted AFTER DELETE ON main.%[1]s BEGIN %[2]s; END;`,
		table, fmt.Sprintf(query, "old"), fmt.Sprintf(query, "new"))
}

// A REPLACE fires no trigger for the row that it deletes, so these tables must take none.
var countTriggers = watch("members", "SELECT forget_count(%[1]s.id), forget_count(%[1]s.holder)") +
	watch("messages", "SELECT forget_count(%s.voter)") +
	watch("turnout", "SELECT forget_count(id), forget_count(holder) FROM members WHERE roll IN (SELECT id FROM rolls) AND serial = %s.serial")

// dropUnwatched forgets everything if there may have been a write that no trigger saw.
func (c *voterCounts) dropUnwatched(ctx context.Context, conn *sql.Conn) error {
	seen := c.dataVersion
	if err := conn.QueryRowContext(ctx, "PRAGMA data_version").Scan(&c.dataVersion); err != nil {
		return err
	}
	if !c.isWatching || seen != c.dataVersion {
		c.runs, c.queries = map[int64]map[pollOnRoll][]VoterCount{}, map[pollOnRoll]string{}
	}
	if !c.isWatching {
		_, err := conn.ExecContext(ctx, countTriggers)
		c.isWatching = err == nil // a store that takes no writes must still give its status
	}
	return nil
}

// countRun takes two of the [conditions].
const countRun = `
	SELECT grouping, iif(mailed, ifnull(state, 'none'), 'no-address'), count(*), count(*) FILTER (WHERE detail = ?4), max(weight != 1), sum(unfinished OR NOT voted),
		sum(mailed AND sent), sum(mailed AND invited), sum(mailed AND NOT invitations AND needs_link),
		sum(mailed AND inviting AND NOT invited AND needs_link), sum(mailed AND NOT invited AND NOT needs_link), sum(mailed AND reminding AND unfinished)
	FROM (SELECT grouping, weight, email != '' AS mailed, voted, %s AS unfinished, %s AS needs_link, max(m.id) AS latest,
			count(*) FILTER (WHERE state = 'sent') AS sent,
			count(*) FILTER (WHERE kind = ?5) AS invitations,
			count(*) FILTER (WHERE kind = ?5 AND state = 'sent') AS invited,
			count(*) FILTER (WHERE kind = ?5 AND state = 'waiting') AS inviting,
			count(*) FILTER (WHERE kind = ?6 AND state = 'waiting') AS reminding
		FROM voters v LEFT JOIN messages m INDEXED BY messages_by_voter ON m.poll = v.poll AND m.voter = v.id AND m.serial = v.serial
		WHERE v.poll = ?1 AND v.id >= ?2 AND v.id < ?3 GROUP BY v.id)
	LEFT JOIN messages ON id = latest GROUP BY 1, 2`

func (c *VoterCount) fields() []any {
	p := &c.Progress
	return []any{&c.Group, &c.State, &c.Size, &c.Unsent, &c.IsWeighted, &c.ToVote, &p.Reached, &p.Invited, &p.ToInvite, &p.Inviting, &p.NotNeeded, &p.Reminding}
}

// CountVoters counts a poll's present members. Those who are alike may be in several counts.
func (s *Store) CountVoters(p *Poll) (all []VoterCount, err error) {
	c, ctx := &s.counts, context.Background()
	conn, err := s.db.Conn(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if err := c.dropUnwatched(ctx, conn); err != nil {
		return nil, err
	}
	var last int64
	if err := conn.QueryRowContext(ctx, "SELECT ifnull(max(id), -1) FROM members WHERE roll = ?", p.rollID).Scan(&last); err != nil {
		return nil, err
	}
	is, key := conditionsOf(p), pollOnRoll{p.ID, p.rollID}
	if text := fmt.Sprintf(countRun, is.unfinished, is.needsLink); text != c.queries[key] {
		c.queries[key] = text
		for _, run := range c.runs {
			delete(run, key)
		}
	}
	query, err := conn.PrepareContext(ctx, c.queries[key])
	if err != nil {
		return nil, err
	}
	defer query.Close()
	for run := int64(0); run*runLength <= last; run++ {
		if c.runs[run] == nil {
			c.runs[run] = map[pollOnRoll][]VoterCount{}
		}
		if c.runs[run][key] == nil {
			rows, err := query.Query(p.ID, run*runLength, (run+1)*runLength, closedFirst, KindInvitation, KindReminder)
			if err != nil {
				return nil, err
			}
			if c.runs[run][key], err = collect(rows, (*VoterCount).fields); err != nil {
				return nil, err
			}
		}
		all = append(all, c.runs[run][key]...)
	}
	return all, nil
}

// Progress says how far a poll's mail has come. It counts voters who have an address, and only messages with their present link.
type Progress struct {
	// Reached have been sent a message of any kind.
	Reached int `json:"reached"`
	// Invited have been sent an invitation. Of the rest who need their link, ToInvite have none queued, and Inviting have one waiting.
	Invited  int `json:"invited"`
	ToInvite int `json:"to_invite"`
	Inviting int `json:"inviting"`
	// NotNeeded finished before any invitation went.
	NotNeeded int `json:"not_needed"`
	// Reminding have not finished, and have a reminder waiting.
	Reminding int `json:"reminding"`
}

// Add sums two.
func (p *Progress) Add(more Progress) {
	p.Reached += more.Reached
	p.Invited += more.Invited
	p.ToInvite += more.ToInvite
	p.Inviting += more.Inviting
	p.NotNeeded += more.NotNeeded
	p.Reminding += more.Reminding
}
