package rules_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A disk keeps changes as bytes, so that nothing reaches a restored state but what they list.
type disk struct {
	t     failer
	rows  map[row]string
	blobs map[[32]byte]int
}

type row struct{ table, key string }

func newDisk(t failer) *disk {
	return &disk{t: t, rows: make(map[row]string), blobs: make(map[[32]byte]int)}
}

func marshal(m proto.Message) string {
	data, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return string(data)
}

func unmarshal[M proto.Message](data string, m M) M {
	if err := proto.Unmarshal([]byte(data), m); err != nil {
		panic(err)
	}
	return m
}

func (d *disk) store(c rules.Changes) {
	if c.Counters != nil {
		d.rows[row{table: "counters"}] = marshal(c.Counters)
	}
	if c.Past != nil {
		d.rows[row{table: "past"}] = marshal(c.Past)
	}
	if c.Amended != nil {
		d.rows[row{table: "amended"}] = marshal(c.Amended)
	}
	for _, account := range c.Accounts {
		d.rows[row{"account", string(account.Key[:])}] = fmt.Sprint(account.Balance)
	}
	for _, op := range c.Operators {
		d.rows[row{"operator", string(op.Identity)}] = marshal(op)
	}
	for _, record := range c.Jobs {
		d.storeJob(record)
	}
	for _, answer := range c.Answers {
		d.rows[row{"answer", string(answer.Id)}] = marshal(answer)
	}
	for _, answer := range c.Forgotten {
		delete(d.rows, row{"answer", string(answer.Id)})
	}
	for _, u := range c.Unreleased {
		d.rows[row{"unreleased", fmt.Sprint(u.Job)}] = marshal(u)
		if u.Keys == nil {
			delete(d.rows, row{"unreleased", fmt.Sprint(u.Job)})
		}
	}
	for _, contest := range c.SealedContests {
		d.rows[row{"contest", fmt.Sprint(contest.Job)}] = marshal(contest)
		if contest.Voters == nil {
			delete(d.rows, row{"contest", fmt.Sprint(contest.Job)})
		}
	}
	for _, payment := range c.Payments {
		d.rows[row{"payment", string(payment.Name)}] = fmt.Sprint(payment.Leaf)
	}
	for _, roll := range c.Rolls {
		d.rows[row{"roll", fmt.Sprint(roll.Id)}] = marshal(roll)
	}
	for _, runs := range c.Runs {
		d.rows[row{"runs", string(runs.Gateway)}] = marshal(runs)
		if len(runs.Runs) == 0 {
			delete(d.rows, row{"runs", string(runs.Gateway)})
		}
	}
	for _, registry := range c.Registries {
		d.rows[row{"registry", string(registry.Hash[:])}] = string(registry.Data)
	}
	for _, hash := range c.Keep {
		d.blobs[hash]++
	}
	for _, hash := range c.Release {
		if d.blobs[hash]--; d.blobs[hash] == 0 {
			delete(d.blobs, hash)
		}
	}
}

func (d *disk) payment(name []byte) *rules.Payment {
	leaf, err := strconv.ParseUint(d.rows[row{"payment", string(name)}], 10, 64)
	if err != nil {
		return nil
	}
	return &rules.Payment{Name: name, Leaf: leaf}
}

// index keeps what a ledger takes from an entry's leaves. Joined encodings decode as one message.
func (d *disk) index(result rules.Result) rules.Result {
	for _, taken := range result.Rows {
		d.rows[row{"rows", fmt.Sprint(taken.Job)}] += marshal(&api.Bundle{Rows: []*api.Row{taken}})
	}
	for _, event := range result.Events {
		if changed := event.GetRollChanged(); changed != nil {
			d.rows[row{"generations", fmt.Sprint(changed.Roll)}] += marshal(changed)
			for _, g := range changed.Generations {
				d.rows[row{"raised at", fmt.Sprint(changed.Roll, g.Serial)}] = marshal(&api.RollChanged{Revision: changed.Revision, Generations: []*api.Generation{g}})
			}
		}
	}
	return result
}

func (d *disk) taken(id uint64) []*api.Row {
	return unmarshal(string(d.part("rows", id)), new(api.Bundle)).Rows
}

func (d *disk) storeJob(record rules.Record) {
	id := fmt.Sprint(record.Job.Id)
	if record.TurnoutOnly {
		stored := d.job(record.Job.Id)
		stored.Turnout, stored.Revision = record.Job.Turnout, record.Job.Revision
		if record.RollWithTurnout {
			stored.Roll = record.Job.Roll
		}
		record.Job = stored
	}
	d.rows[row{"job", id}] = marshal(record.Job)
	for table, part := range map[string][]byte{"key": record.Key, "sum": record.Sum, "serials": record.Serials, "revoked": record.Revoked} {
		if part != nil {
			d.rows[row{table, id}] = string(part)
		}
	}
}

func (d *disk) job(id uint64) *api.Job {
	return unmarshal(d.rows[row{"job", fmt.Sprint(id)}], new(api.Job))
}

func (d *disk) operator(identity []byte) *api.Operator {
	if data, ok := d.rows[row{"operator", string(identity)}]; ok {
		return unmarshal(data, new(api.Operator))
	}
	return nil
}

func (d *disk) part(table string, id uint64) []byte {
	return []byte(d.rows[row{table, fmt.Sprint(id)}])
}

func (d *disk) saved() rules.Saved {
	var saved rules.Saved
	for at, data := range d.rows {
		switch at.table {
		case "counters":
			saved.Counters = unmarshal(data, new(rulespb.Counters))
		case "past":
			saved.Past = unmarshal(data, new(rulespb.Past))
		case "amended":
			saved.Amended = unmarshal(data, new(rulespb.Amended))
		case "account":
			balance, _ := strconv.ParseUint(data, 10, 64)
			saved.Accounts = append(saved.Accounts, rules.Account{Key: [32]byte([]byte(at.key)), Balance: balance})
		case "operator":
			saved.Operators = append(saved.Operators, unmarshal(data, new(api.Operator)))
		case "answer":
			saved.Answers = append(saved.Answers, unmarshal(data, new(rulespb.Answer)))
		case "unreleased":
			saved.Unreleased = append(saved.Unreleased, unmarshal(data, new(rulespb.Unreleased)))
		case "contest":
			saved.SealedContests = append(saved.SealedContests, unmarshal(data, new(rulespb.SealedContest)))
		case "runs":
			saved.Runs = append(saved.Runs, unmarshal(data, new(rulespb.Runs)))
		case "roll":
			if roll := unmarshal(data, new(api.VoterRoll)); roll.Standing || !d.job(roll.Id).Stage.Final() {
				raised := unmarshal(string(d.part("generations", roll.Id)), new(api.RollChanged))
				raisedAt := map[uint32]uint64{}
				for _, g := range raised.Generations {
					raisedAt[g.Serial] = unmarshal(d.rows[row{"raised at", fmt.Sprint(roll.Id, g.Serial)}], new(api.RollChanged)).Revision
				}
				saved.Rolls = append(saved.Rolls, rules.Roll{Record: roll, Generations: raised.Generations, RaisedAt: raisedAt})
			}
		case "registry":
			saved.Registries = append(saved.Registries, rules.Registry{Hash: [32]byte([]byte(at.key)), Data: []byte(data)})
		case "job":
			if j := unmarshal(data, new(api.Job)); !j.Stage.Final() {
				record := rules.Record{Job: j, Key: d.part("key", j.Id), Sum: d.part("sum", j.Id), Serials: d.part("serials", j.Id), Revoked: d.part("revoked", j.Id)}
				record.Rows = slices.Values(d.taken(j.Id))
				saved.Jobs = append(saved.Jobs, record)
			}
		}
	}
	return saved
}

func (d *disk) restore(g *genesis.Genesis) *rules.State {
	d.t.Helper()
	state, err := rules.Restore(g, d.saved())
	if err != nil {
		d.t.Fatalf("Restore: %v", err)
	}
	return state
}

func (d *disk) mustEqual(other *disk, who string) {
	d.t.Helper()
	if maps.Equal(d.rows, other.rows) && maps.Equal(d.blobs, other.blobs) {
		return
	}
	var differing []string
	for at, data := range d.rows {
		if other.rows[at] != data {
			differing = append(differing, fmt.Sprintf("%s %q", at.table, at.key))
		}
	}
	d.t.Fatalf("the disk of %s has %d rows for %d, and differs in %s", who, len(other.rows), len(d.rows), strings.Join(differing, ", "))
}
