package organiser

import (
	"archive/zip"
	"bytes"
	"database/sql"
	"encoding/base64"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// oldVersions each have a file in testdata, which record.py made with that very release.
var oldVersions = []string{"2.0", "2.1"}

// unpack returns a new folder with the files of an old version.
func unpack(t testing.TB, version string) string {
	archive, err := zip.OpenReader(filepath.Join("testdata", version+".zip"))
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	dir := t.TempDir()
	if err := os.CopyFS(dir, archive); err != nil {
		t.Fatal(err)
	}
	return dir
}

// An oldOffice is in such a folder. Its network is long gone.
type oldOffice struct {
	*office
	dir string
}

func forOldVersions(t *testing.T, test func(oldOffice)) {
	t.Parallel()
	for _, version := range oldVersions {
		t.Run(version, func(t *testing.T) { test(oldOffice{&office{T: t}, unpack(t, version)}) })
	}
}

func (o oldOffice) read(name string) []byte {
	data, err := os.ReadFile(filepath.Join(o.dir, name))
	o.must(err)
	return data
}

func (o oldOffice) openConsole(name string) {
	desk, err := Open(Config{Path: filepath.Join(o.dir, name, "console.sqlite"), Keys: testKeys})
	o.must(err)
	o.Desk = desk
	o.Cleanup(func() { desk.Close() })
}

// An account is what the old version said that it had stored.
type account struct {
	Account, ID, Draft string
	Listed             []Voter
	Links              []string
}

func (o oldOffice) account(name string) (want account) {
	o.must(json.Unmarshal(o.read(name+".want.json"), &want))
	return want
}

func (o oldOffice) wantVoters(id string, want []Voter) []Voter {
	o.Helper()
	voters, err := o.Voters(id, "all", "")
	o.must(err)
	if diff := cmp.Diff(want, voters, cmpopts.IgnoreFields(Member{}, "Generation")); diff != "" || len(want) != 5 {
		o.Fatalf("the voters, their votes or their messages have changed:\n%s", diff)
	}
	return voters
}

func (o oldOffice) wantConsole() {
	o.Helper()
	want := o.account("console")
	network, err := o.Network()
	o.must(err)
	settings := o.storedMail()
	draft, err := o.ReadRoll(want.Draft)
	o.must(err)
	if network.Account != want.Account || settings.Password != "the-mail-password" || draft.Voters != 4 {
		o.Errorf("the account is %s, the mail settings are %+v, and the draft has %d voters", network.Account, settings, draft.Voters)
	}
	p, err := o.db.Polls.Get(want.ID)
	o.must(err)
	c, err := o.connect()
	o.must(err)
	for i, v := range o.wantVoters(want.ID, want.Listed) {
		if pass := derivePass(c, o.registrar(p), p.Job, v.Member); !strings.HasSuffix(want.Links[i], pass.Text()) {
			o.Errorf("%s has another link", v.Name)
		}
		if (v.Generation == 1) != (v.Name == "Bob") {
			o.Errorf("%s is of generation %d", v.Name, v.Generation)
		}
	}
}

// secrets returns the desk's, in each form in which they could be stored.
func (o *office) secrets() [][]byte {
	m, err := o.membership()
	o.must(err)
	polls, err := o.db.Polls.All()
	o.must(err)
	all := [][]byte{[]byte("the-mail-password"), m.Seed}
	for _, p := range polls {
		if p.Registrar != nil {
			all = append(all, p.Registrar)
		}
	}
	for _, secret := range all {
		all = append(all, base64.StdEncoding.AppendEncode(nil, secret))
	}
	return all
}

// filesWith returns those of a folder that hold any of some texts.
func (o *office) filesWith(dir string, texts ...[]byte) (names []string) {
	entries, err := os.ReadDir(dir)
	o.must(err)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		o.must(err)
		if slices.ContainsFunc(texts, func(text []byte) bool { return bytes.Contains(content, text) }) {
			names = append(names, entry.Name())
		}
	}
	return names
}

func TestAnOldConsoleOpensWholeAndLosesItsPlainSecrets(t *testing.T) {
	forOldVersions(t, func(o oldOffice) {
		dir := filepath.Join(o.dir, "console")
		o.must(os.WriteFile(filepath.Join(dir, "backup-123.tmp"), o.read("backup.sqlite"), 0o600)) // as a backup that was killed leaves
		if had := o.filesWith(dir, []byte("the-mail-password")); len(had) < 3 {
			o.Fatalf("only %v have the password to begin with", had)
		}
		o.openConsole("console")
		o.wantConsole()
		if left := o.filesWith(dir, o.secrets()...); len(left) > 0 {
			o.Errorf("%v still have secrets", left)
		}

		saved, _ := filepath.Glob(filepath.Join(dir, "before-restore-*"))
		_, err := o.Restore(bytes.NewReader(o.read("console/"+filepath.Base(saved[0]))), nil)
		o.must(err)
		o.wantConsole()
	})
}

func TestAnOldBackupIsRestoredWhole(t *testing.T) {
	forOldVersions(t, func(o oldOffice) {
		o.openConsole("new")
		_, err := o.Restore(bytes.NewReader(o.read("backup.sqlite")), nil)
		o.must(err)
		o.wantConsole()
		if left := o.filesWith(filepath.Join(o.dir, "new"), o.secrets()...); len(left) > 0 {
			o.Errorf("%v have secrets", left)
		}
	})
}

// The records are those that version 2.1 wrote while it waited for the network.
func TestAnOldConsolesUnfinishedWorkIsKept(t *testing.T) {
	t.Parallel()
	for field, test := range map[string]struct {
		record string
		want   rollchange.Issuing
	}{
		"adding": {`{"voter": {"name": "Fay", "weight": 1}, "serial": 6, "claim": {"poll": 3, "before": 5, "size": 6, "write": "AQI=", "next": 9}}`,
			rollchange.Issuing{First: 6, Voters: roll.Roll{{Name: "Fay", Weight: 1}}, Grows: &organising.Enlargement{Poll: 3, Before: 5, Size: 6, Write: []byte{1, 2}, Next: 9}}},
		"replacing": {`{"voter": 4, "From": 4, "To": 6, "email": "eva@example.org"}`,
			rollchange.Issuing{First: 6, Voters: roll.Roll{{Name: "Eve", Email: "eva@example.org", Weight: 2, Group: "South"}}, Replaces: new(uint32(4))}},
	} {
		o := oldOffice{&office{T: t}, unpack(t, "2.1")}
		o.id = o.account("console").ID
		db, err := sql.Open("sqlite3", filepath.Join(o.dir, "console", "console.sqlite"))
		o.must(err)
		_, err = db.Exec("UPDATE polls SET record = json_set(record, ?, json(?)) WHERE id = ?", "$."+field, test.record, o.id)
		o.must(errors.Join(err, db.Close()))
		o.openConsole("console")
		if diff := cmp.Diff(&test.want, o.poll().Issuing); diff != "" {
			t.Error(diff)
		}
	}
}

// openRegister stands in for the network with what the register file says of its request.
func (o oldOffice) openRegister(poll uint64) (*Register, error) {
	g, err := client.ParseGenesis(o.read("genesis.json"))
	o.must(err)
	c, err := client.New(client.Config{Genesis: g, Gateways: []string{"http://127.0.0.1:1"}})
	o.must(err)
	o.must(os.Chmod(filepath.Join(o.dir, "organiser.key"), 0o600))
	key, err := keyfile.Read(filepath.Join(o.dir, "organiser.key"))
	o.must(err)
	spec := &api.JobSpec{Registrar: keyfile.Public(key), RollSize: 4, MaxVoters: 9, Groups: []string{"North", "South"}}
	config := RegisterConfig{Client: c, Job: &api.Job{Id: poll, Requested: &api.Requested{Spec: spec}}, Key: key, Dir: o.dir}
	var header registerHeader
	o.must(json.Unmarshal(o.read(newRegisterHeader(config, key).fileName()), &header))
	hex.Decode(config.Nonce[:], []byte(header.Request))
	var shown struct{ Closes time.Time }
	o.must(json.Unmarshal(o.read("created.want.json"), &shown))
	spec.ClosesMs = shown.Closes.UnixMilli()
	r, err := OpenRegister(o.Context(), config)
	if err == nil {
		o.Desk = r.Desk
		o.Cleanup(func() { r.Close() })
	}
	return r, err
}

func (o oldOffice) wantRegister() *Register {
	o.Helper()
	r, err := o.openRegister(1)
	o.must(err)
	passes := map[string]string{}
	for _, name := range []string{"", "-from-4", "-from-5"} {
		rows, err := csv.NewReader(bytes.NewReader(o.read("poll-1-credentials" + name + ".csv"))).ReadAll()
		o.must(err)
		for _, row := range rows {
			passes[row[0]] = row[3]
		}
	}
	for _, v := range o.wantVoters(r.ID, o.account("register").Listed) {
		if r.Pass(v.Member).Text() != passes[fmt.Sprint(v.Serial)] {
			o.Errorf("%s has another pass", v.Name)
		}
	}
	o.id = r.ID
	if p := o.poll(); p.Wording.Invitation.Subject != "Ours" || p.Former[1].Email != "bob@example.org" || !slices.Equal(p.Replaced, []uint32{1}) {
		o.Errorf("the subject is %q, and the roll is %+v", p.Wording.Invitation.Subject, p.Roll)
	}
	return r
}

func (f *registerFile) asRoll() store.Roll {
	return store.Roll{Nonce: f.Request, Columns: f.Columns, State: f.state()}
}

func TestAnOldRegisterIsImportedWhole(t *testing.T) {
	forOldVersions(t, func(o oldOffice) {
		o.wantRegister().Close()
		for poll := range uint64(2) { // the second has a replacement that was cut short
			r, err := o.openRegister(poll + 1)
			o.must(err)
			before, members, err := parseRegisterFile("", o.read(filepath.Base(r.File)), r.header)
			o.must(errors.Join(err, r.export()))
			after, exported, err := parseRegisterFile("", o.read(filepath.Base(r.File)), r.header)
			o.must(err)
			if diff := cmp.Diff(members, exported) + cmp.Diff(before.asRoll(), after.asRoll(), cmp.AllowUnexported(store.Roll{})); diff != "" {
				o.Errorf("the store does not give back what it took:\n%s", diff)
			}
			if poll == 1 && after.Unfinished == nil && after.Revoking == nil {
				o.Error("the unfinished replacement is lost")
			}
		}
	})
}

// The register file has been made anew elsewhere, with Ann's number as another's.
func TestANumberThatIsNowAnothersIsNotMailedToItsOldVoter(t *testing.T) {
	t.Parallel()
	o := oldOffice{&office{T: t}, unpack(t, "2.0")}
	r := o.wantRegister()
	o.must(errors.Join(r.Close(), os.WriteFile(r.File, bytes.Replace(o.read(filepath.Base(r.File)), []byte("ann@"), []byte("fay@"), 1), 0o600)))
	r, err := o.openRegister(1)
	o.must(err)
	voters, err := r.Voters(r.ID, "all", "")
	o.must(err)
	if voters[0].Email != "fay@example.org" || voters[0].Message.State != "" || voters[1].Message.State != "sent" {
		t.Errorf("got %+v", voters)
	}
}

func TestALaterVersionsFilesAreRefusedUntouched(t *testing.T) {
	t.Parallel()
	o := oldOffice{&office{T: t}, unpack(t, "2.1")}
	db, err := sql.Open("sqlite3", filepath.Join(o.dir, "backup.sqlite"))
	o.must(err)
	_, err = db.Exec(fmt.Sprint("PRAGMA user_version = ", 1000))
	o.must(errors.Join(err, db.Close()))
	later := o.read("backup.sqlite")
	_, err = Open(Config{Path: filepath.Join(o.dir, "backup.sqlite"), Keys: testKeys})
	o.refused(err, "a newer Quorumglass")
	if !bytes.Equal(later, o.read("backup.sqlite")) {
		t.Error("the store was changed")
	}

	o.openConsole("console")
	_, err = o.Restore(bytes.NewReader(later), nil)
	o.refused(err, "This backup was written by a newer Quorumglass")
	o.wantConsole()

	files, _ := filepath.Glob(filepath.Join(o.dir, "poll-2-register-*.json"))
	o.must(os.WriteFile(files[0], fmt.Appendf(nil, `{"voters": "elsewhere", "version": %d}`, registerVersion+1), 0o600))
	_, err = o.openRegister(2)
	o.refused(err, "a newer Quorumglass")
}

func FuzzRegisterFile(f *testing.F) {
	for _, version := range oldVersions {
		files, _ := filepath.Glob(filepath.Join(unpack(f, version), "poll-*-register-*.json"))
		for _, file := range files {
			data, _ := os.ReadFile(file)
			f.Add(data)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := new(Register)
		json.Unmarshal(data, &r.header)
		file, members, err := parseRegisterFile("", data, r.header)
		if err != nil {
			return
		}
		_, again, err := parseRegisterFile("", r.describe(&Poll{Roll: file.asRoll()}, members).marshal(), r.header)
		if err != nil || !slices.Equal(members, again) {
			t.Errorf("%v was written, and %v is read: %v", members, again, err)
		}
	})
}

func TestAnOldPollThatWasNeverReadHasNoReplacedLinks(t *testing.T) {
	t.Parallel()
	o := oldOffice{&office{T: t}, unpack(t, "2.1")}
	old, err := sql.Open("sqlite3", filepath.Join(o.dir, "console", "console.sqlite"))
	o.must(err)
	_, err = old.Exec("UPDATE polls SET record = json_remove(CAST(record AS TEXT), '$.record')")
	o.must(errors.Join(err, old.Close()))
	o.openConsole("console")
	want := o.account("console")
	for _, v := range o.wantVoters(want.ID, want.Listed) {
		if v.Generation != 0 && v.Name != "Bob" {
			o.Errorf("%s would be told of a new link", v.Name)
		}
	}
}
