package store

import (
	"maps"
	"math/rand/v2"
	"path/filepath"
	"testing"
)

const countedRuns = 4

func succeeds[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newCountedStore has the polls a and b on one roll, whose voters' numbers are not their ids.
func newCountedStore(t *testing.T) *Store {
	s := succeeds(Open(filepath.Join(t.TempDir(), "store"), nil))
	t.Cleanup(func() { s.db.Close() })
	succeeds(s.db.Exec(`PRAGMA synchronous = OFF; INSERT INTO rolls VALUES (1, '{}', NULL); INSERT INTO polls VALUES ('a', 1, '{}'), ('b', 1, '{}')`))
	succeeds(s.db.Exec(`WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < ?1)
		INSERT INTO members (roll, id, serial, generation, name, email, weight, grouping, source_row) SELECT 1, i, ?1 - i, 0, '', iif(i % 7, 'a@example.org', ''), 1, i % 3, 0 FROM n`, countedRuns*runLength-1))
	return s
}

func countsIn(s *Store, poll string) []VoterCount {
	return succeeds(s.CountVoters(&Poll{Public: Public{ID: poll}, Roll: Roll{rollID: 1}}))
}

// countOneByOne shares no query with voterCounts.
func countOneByOne(s *Store, poll string) (all []VoterCount) {
	type message struct {
		voter, serial       int
		kind, state, detail string
	}
	type voter struct {
		id, serial, weight int
		email, group       string
		voted              bool
	}
	messages := succeeds(list(s.db, func(m *message) []any { return []any{&m.voter, &m.serial, &m.kind, &m.state, &m.detail} },
		"SELECT voter, serial, kind, state, detail FROM messages WHERE poll = ? ORDER BY id", poll))
	one := map[bool]int{true: 1}
	for _, v := range succeeds(list(s.db, func(v *voter) []any { return []any{&v.id, &v.serial, &v.weight, &v.email, &v.group, &v.voted} },
		"SELECT id, serial, weight, email, grouping, voted FROM voters WHERE poll = ?", poll)) {
		c, has := VoterCount{Group: v.group, State: "none", Size: 1, IsWeighted: v.weight != 1}, map[string]bool{}
		for _, m := range messages {
			if m.voter == v.id && m.serial == v.serial {
				c.State, c.Unsent = m.state, one[m.detail == closedFirst]
				has[m.kind], has[m.state], has[m.kind+m.state] = true, true, true
			}
		}
		invited := has[KindInvitation+"sent"]
		c.Progress = Progress{
			Reached: one[has["sent"]], Invited: one[invited], ToInvite: one[!v.voted && !has[KindInvitation]], NotNeeded: one[v.voted && !invited],
			Inviting: one[!v.voted && !invited && has[KindInvitation+"waiting"]], Reminding: one[!v.voted && has[KindReminder+"waiting"]],
		}
		if v.email == "" {
			c.State, c.Progress = "no-address", Progress{}
		}
		all = append(all, c)
	}
	return all
}

func mergeCounts(counts []VoterCount) map[[2]string]VoterCount {
	sums := map[[2]string]VoterCount{}
	for _, c := range counts {
		sum := sums[[2]string{c.Group, c.State}]
		sum.Size, sum.Unsent, sum.IsWeighted = sum.Size+c.Size, sum.Unsent+c.Unsent, sum.IsWeighted || c.IsWeighted
		sum.Progress.Add(c.Progress)
		sums[[2]string{c.Group, c.State}] = sum
	}
	return sums
}

func TestKeptCountsFollowEveryWrite(t *testing.T) {
	s := newCountedStore(t)
	another := succeeds(Open(s.path, nil))
	defer another.db.Close()
	const some = "serial % 199 = ?1"
	queue := func(kind string) string {
		return "INSERT INTO messages (poll, voter, serial, kind) SELECT poll, id, serial, '" + kind + "' FROM voters WHERE poll = 'a' AND " + some
	}
	writes := []string{
		queue(KindInvitation), queue(KindReminder),
		"UPDATE messages SET state = 'sent' WHERE id % 2 AND " + some,
		"UPDATE messages SET state = 'failed', detail = '" + closedFirst + "' WHERE " + some,
		"DELETE FROM messages WHERE " + some,
		"INSERT OR IGNORE INTO turnout SELECT 'a', serial FROM members WHERE " + some,
		"DELETE FROM turnout WHERE " + some,
		"UPDATE members SET weight = (weight + 1) % 3, grouping = 'moved' WHERE " + some,
		"UPDATE OR IGNORE members SET serial = serial + 199 WHERE " + some,
		"INSERT OR IGNORE INTO members (roll, id, serial, generation, name, email, weight, grouping, source_row) VALUES (1, 1000 + ?1, 597 + ?1, 0, '', 'b@example.org', 1, '', 0)",
		"DELETE FROM members WHERE id >= 1000 AND " + some,
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 100 {
		write, writer := writes[random.IntN(len(writes))], s
		if step%10 == 9 {
			writer = another
		}
		if step == 50 { // which replaces the connection
			s.db.SetMaxIdleConns(0)
			s.db.SetMaxIdleConns(1)
		}
		succeeds(writer.db.Exec(write, random.IntN(3)))
		for _, poll := range []string{"a", "b"} {
			if got, want := mergeCounts(countsIn(s, poll)), mergeCounts(countOneByOne(s, poll)); !maps.Equal(got, want) {
				t.Fatalf("after step %d, %s, poll %s has\n%v, not\n%v", step, write, poll, got, want)
			}
		}
	}
}

func TestAStatusCountsAgainOnlyTheVotersNearAChange(t *testing.T) {
	s, key := newCountedStore(t), pollOnRoll{"a", 1}
	countsIn(s, "a")
	for _, run := range s.counts.runs {
		run[key][0].State = "kept"
	}
	succeeds(s.db.Exec("INSERT INTO turnout VALUES ('a', 1); UPDATE polls SET record = '{ }'"))
	kept := 0
	for _, c := range countsIn(s, "a") {
		if c.State == "kept" {
			kept++
		}
	}
	if kept != countedRuns-1 {
		t.Errorf("one vote left %d runs of %d as they were", kept, countedRuns)
	}
}
