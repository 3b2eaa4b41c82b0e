package organiser

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A register file is one roll as JSON. Versions 2.0 and 2.1 worked on it directly. Now it is only exported after
// each change, and imported if it is one that the store has never had: an old version's, or another machine's.

// registerVersion is 0 in the files of versions 2.0 and 2.1, which lack only a voter's place and generation.
const registerVersion = 1

// A registerHeader says whose roll a file is.
type registerHeader struct {
	Version int    `json:"version"`
	Network string `json:"network"`
	Poll    uint64 `json:"poll"`
	// Registrar is set only for a poll that has one of its own.
	Registrar string `json:"registrar,omitempty"`
	// Request is [store.Roll.Nonce].
	Request string `json:"request,omitempty"`
}

type registerFile struct {
	registerHeader
	// Voters is indexed by voter number. One of weight 0 is not known.
	Voters []registerEntry `json:"voters"`
	// Revoked has the numbers whose voters have been given new ones, and Renewed those new ones, in a file of version 2.1.
	Revoked []uint32 `json:"revoked,omitempty"`
	Renewed []uint32 `json:"renewed,omitempty"`
	// These are as in a [store.Roll].
	Revoking   []uint32              `json:"revoking,omitempty"`
	Recalled   roll.Roll             `json:"recalled,omitempty"`
	Reached    []string              `json:"reached,omitempty"`
	Ledger     rollchange.Ledger     `json:"ledger,omitzero"`
	Columns    *roll.Columns         `json:"columns,omitempty"`
	Corrected  rollchange.FormerKeys `json:"corrected,omitempty"`
	Unfinished *rollchange.Issuing   `json:"unfinished,omitempty"`
}

type registerEntry struct {
	roll.Voter
	// Place is [rollchange.Member.ID], unless that is the voter number.
	Place      *uint32 `json:"place,omitempty"`
	Generation uint32  `json:"generation,omitempty"`
}

func newRegisterHeader(config RegisterConfig, registrar ed25519.PrivateKey) registerHeader {
	h := registerHeader{Version: registerVersion, Network: fmt.Sprintf("%x", config.Client.Genesis().ID()), Poll: config.Job.RollID()}
	if config.Nonce != (client.Nonce{}) {
		h.Request = fmt.Sprintf("%x", config.Nonce[:])
	}
	if !registrar.Equal(config.Key) {
		h.Registrar = fmt.Sprintf("%x", keyfile.Public(registrar))
	}
	return h
}

// fileName has the network, since each numbers its polls from 1, and the registrar, since a reset gives numbers out again.
func (h registerHeader) fileName() string {
	return strings.TrimSuffix(fmt.Sprintf("poll-%d-register-%.8s-%.8s", h.Poll, h.Network, h.Registrar), "-") + ".json"
}

// parseRegisterFile also returns the file's members, by voter number.
func parseRegisterFile(path string, data []byte, want registerHeader) (*registerFile, []Member, error) {
	f := new(registerFile)
	err := json.Unmarshal(data, f)
	if f.Version > registerVersion { // which is read even if other fields have changed their types
		return nil, nil, store.NewerError{Path: path}
	}
	notOurs := fmt.Errorf("%s %w", path, ErrOtherRegister)
	if err != nil || f.Network != want.Network || f.Poll != want.Poll || f.Registrar != want.Registrar {
		return nil, nil, notOurs
	}
	if u := f.Unfinished; u != nil && (len(u.Voters) == 0 || u.File == "") {
		return nil, nil, notOurs
	}
	f.Revoked, f.Renewed = rollchange.Union(f.Revoked, nil), rollchange.Union(f.Renewed, nil)
	var members []Member
	places := map[uint32]bool{}
	for serial, entry := range f.Voters {
		v := Member{ID: uint32(serial), Serial: uint32(serial), Generation: entry.Generation, Voter: entry.Voter}
		if _, isRevoked := slices.BinarySearch(f.Revoked, v.Serial); isRevoked || v.Weight == 0 {
			continue
		}
		if _, isRenewed := slices.BinarySearch(f.Renewed, v.Serial); isRenewed {
			v.Generation = max(v.Generation, 1)
		}
		if entry.Place != nil {
			v.ID = *entry.Place
		}
		if places[v.ID] || int(v.ID) >= len(f.Voters) || v.Weight > roll.MaxWeight {
			return nil, nil, notOurs
		}
		members, places[v.ID] = append(members, v), true
	}
	return f, members, nil
}

// importFile makes the roll that of the register file. A file that the store has had
// before can only be behind it, as after a crash or if an old copy was put back.
func (r *Register) importFile(tx *store.Tables, p *Poll) error {
	data, err := os.ReadFile(r.File)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	isKnown, err := tx.Files.KnowsRegister(p, data)
	if err != nil || isKnown {
		return err
	}
	f, members, err := parseRegisterFile(r.File, data, r.header)
	if err != nil {
		return err
	}
	if err := r.checkRequest(f.Request); err != nil {
		return err
	}
	had, err := tx.Members.List(p, store.Everyone)
	if err != nil {
		return err
	}
	if own := r.describe(p, had); !f.covers(own) {
		if err := r.setAside(own); err != nil {
			return err
		}
	}
	p.Nonce, p.Columns, p.State = f.Request, f.Columns, f.state()
	if err := replaceMembers(tx, p, had, members); err != nil {
		return err
	}
	p.Batches = 0 // format 1 noted the votes only of those whom it listed
	if err := tx.Files.ForgetRegisters(p); err != nil {
		return err
	}
	return errors.Join(tx.Files.NoteRegister(p, data), tx.Polls.Put(p))
}

func (f *registerFile) state() rollchange.State {
	r := rollchange.State{
		Issuing: f.Unfinished, Recalled: f.Recalled, Reached: f.Reached, Ledger: f.Ledger,
		Replaced: f.Revoked, Revocations: f.Revoked, Revoking: f.Revoking, Former: map[uint32]roll.Voter{}, Corrected: f.Corrected,
	}
	for _, serial := range f.Revoked {
		if int(serial) < len(f.Voters) && f.Voters[serial].Weight > 0 {
			r.Former[serial] = f.Voters[serial].Voter
		}
	}
	return r
}

// covers reports whether nothing would be lost if f took the place of the other.
func (f *registerFile) covers(other *registerFile) bool {
	if other.Unfinished != nil || len(other.Voters) > len(f.Voters) || len(rollchange.Union(f.Revoked, other.Revoked)) > len(f.Revoked) {
		return false
	}
	isLost := func(v roll.Voter) bool { return !slices.Contains(f.Recalled, v) }
	agree := func(had, v registerEntry) bool { return had.Weight == 0 || isSame(had.Voter, v.Voter) }
	return !slices.ContainsFunc(other.Recalled, isLost) && slices.EqualFunc(other.Voters, f.Voters[:len(other.Voters)], agree)
}

func isSame(a, b roll.Voter) bool {
	return a.Identity() == b.Identity() && a.Weight == b.Weight && a.Group == b.Group
}

// replaceMembers keeps the messages of those who stay as they were.
func replaceMembers(tx *store.Tables, p *Poll, had, members []Member) error {
	for _, old := range had {
		place, found := slices.BinarySearchFunc(members, old.Serial, func(v Member, serial uint32) int { return cmp.Compare(v.Serial, serial) })
		if found && isSame(members[place].Voter, old.Voter) && (!p.KeepsNumbers() || members[place].Generation <= old.Generation) {
			continue
		}
		if err := tx.Messages.Forget(p.ID, old.ID); err != nil {
			return err
		}
	}
	return tx.Members.ReplaceAll(p, members)
}

func (r *Register) describe(p *Poll, holders []Member) *registerFile {
	f := &registerFile{registerHeader: r.header, Revoked: p.Retired(), Revoking: p.Revoking, Recalled: slices.Clone(p.Recalled), Reached: p.Reached, Ledger: p.Ledger}
	f.Request, f.Voters = p.Nonce, make([]registerEntry, 0, len(holders)+len(p.Former))
	f.Columns, f.Corrected = p.Columns, p.Corrected
	put := func(serial uint32, entry registerEntry) {
		f.Voters = append(f.Voters, make([]registerEntry, max(0, int(serial)+1-len(f.Voters)))...)
		f.Voters[serial] = entry
	}
	for serial, v := range p.Former {
		put(serial, registerEntry{Voter: v})
	}
	for i, v := range holders {
		entry := registerEntry{Voter: v.Voter, Generation: v.Generation}
		if v.ID != v.Serial {
			entry.Place = &holders[i].ID
		}
		if put(v.Serial, entry); slices.Contains(p.Told, v.Serial) {
			f.Recalled = append(f.Recalled, v.Voter)
		}
	}
	if p.Issuing != nil && !p.Issuing.Entered {
		f.Unfinished = p.Issuing
	}
	return f
}

func (f *registerFile) marshal() []byte {
	data, _ := json.MarshalIndent(f, "", " ") // it cannot fail
	return append(data, '\n')
}

// export notes the file before it writes it, so that no crash leaves one that would pass for another machine's.
func (r *Register) export() error {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil {
		return err
	}
	holders, err := r.db.Members.List(p, store.Everyone)
	if err != nil {
		return err
	}
	data := r.describe(p, holders).marshal()
	if err := r.db.Files.NoteRegister(p, data); err != nil {
		return err
	}
	return durable.WriteFile(r.File, data, 0o600)
}

func (r *Register) setAside(f *registerFile) error {
	data := f.marshal()
	r.SetAside = fmt.Sprintf("%s.replaced-%.4x", r.File, sha256.Sum256(data))
	return durable.WriteFile(r.SetAside, data, 0o600)
}
