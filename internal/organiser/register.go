package organiser

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/lockfile"
)

// RegisterConfig is for [OpenRegister].
type RegisterConfig struct {
	Client *client.Client
	// Job needs only the poll's number and spec, and Nonce is that of its request.
	Job   *api.Job
	Nonce client.Nonce
	// Key is the poll's registrar, or the key from which that was derived.
	Key ed25519.PrivateKey
	// Payer pays for any changes to a roll that the poll's charge has not. If it is nil, Key does.
	Payer ed25519.PrivateKey
	// File names the register file. If it is empty, that is looked for in Dir and then in the working folder, or else made in Dir.
	File, Dir string
	// Mail is set for a register that is to follow the poll and send its mail, and nil for one that is to change its roll.
	// One process at a time may do each.
	Mail *outbox.Mail
	// MayBeNew lets a standing roll's register be made. Job is then its [RollRecord]. For any poll of such a roll, Nonce is the roll's.
	MayBeNew bool
}

// A Register is the command line's desk. It has one poll or one standing roll, and stores no key, pass or password.
// Its store lies beside the register file, which is a copy of the roll to keep or to take elsewhere.
type Register struct {
	*Desk
	// ID is the poll's at the desk, and File is the register file.
	ID, File string
	// SetAside, unless it is empty, has what the store held before a register file from elsewhere took its place.
	SetAside string

	job      *api.Job
	header   registerHeader
	isNew    bool
	decimals count.Decimals
}

// ErrLostPasses says that an earlier poll has had this one's number and registrar.
var ErrLostPasses = errors.New("the passes of a poll that a reset has lost could count in this one")

// Errors that follow a file's name.
var (
	ErrNoRegister    = errors.New("is not here")
	ErrOtherRegister = errors.New("is not the register of this poll on this network")
)

// OpenRegister waits until ctx ends for its turn to change the roll. It fails with [organising.ErrNotRegistrar] for another's poll.
func OpenRegister(ctx context.Context, config RegisterConfig) (*Register, error) {
	registrar, err := organising.RegistrarIn(config.Job.Spec(), config.Nonce[:], config.Key)
	if err != nil {
		return nil, err
	}
	r := &Register{ID: fmt.Sprint(config.Job.GetId()), job: config.Job, header: newRegisterHeader(config, registrar)}
	r.decimals = count.Decimals(config.Job.Spec().GetWeightDecimals())
	if err := r.locate(config); err != nil {
		return nil, err
	}
	if config.Payer == nil {
		config.Payer = config.Key
	}
	r.Desk, err = r.openDesk(ctx, Config{Path: storeBeside(r.File), Client: config.Client, Registrar: registrar, Payer: config.Payer, Mail: config.Mail})
	if err != nil {
		return nil, err
	}
	r.origin = rollchange.Origin{Key: config.Key, Registrar: registrar, Nonce: config.Nonce, ListDigest: config.Job.Spec().GetListDigest()}
	r.mirror = r.export // so that after a crash the file alone is enough to finish the work elsewhere
	if err = r.db.Transact(r.takeIn); err == nil {
		err = r.noteRecord(r.ID, config.Job)
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func storeBeside(file string) string {
	return strings.TrimSuffix(strings.TrimSuffix(file, ".sqlite"), ".json") + ".sqlite"
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// locate is content with either the register file or its store.
func (r *Register) locate(config RegisterConfig) error {
	name := r.header.fileName()
	if r.isStanding() {
		name = storeBeside("roll" + strings.TrimPrefix(name, "poll"))
	}
	places := []string{filepath.Join(config.Dir, name), name}
	if stem, isStore := strings.CutSuffix(config.File, ".sqlite"); isStore && !r.isStanding() {
		places = []string{stem + ".json"}
	} else if config.File != "" {
		places = []string{config.File}
	}
	found := slices.IndexFunc(places, func(file string) bool { return exists(file) || exists(storeBeside(file)) })
	r.File = places[max(found, 0)]
	if found < 0 && (config.File != "" || config.Mail != nil || (r.isStanding() && !config.MayBeNew)) {
		return fmt.Errorf("%s %w", r.File, ErrNoRegister)
	}
	return nil
}

// changingLock follows the name of a standing roll's register, in that of the lock by which commands take turns at it.
const changingLock = ".changing"

func (r *Register) openDesk(ctx context.Context, config Config) (*Desk, error) {
	if config.Mail != nil {
		return Open(config)
	}
	turn := r.File
	if r.isStanding() { // whose file is the store, and the lock of that is the mail's
		turn += changingLock
	}
	leave, err := lockfile.Lock(ctx, turn)
	if err != nil {
		return nil, fmt.Errorf("waiting for a turn at %s: %w", r.File, err)
	}
	r.isNew = !exists(config.Path)
	return openInTurn(config, leave)
}

// Close leaves no empty store behind, which would hide a register in the next place that is looked in.
func (r *Register) Close() error {
	defer r.leave()
	var isEmpty bool
	if r.isNew {
		isEmpty, _ = r.db.IsEmpty() // if this fails, the file stays
	}
	if err := r.db.Close(); err != nil || !isEmpty {
		return err
	}
	return os.Remove(r.config.Path)
}

// takeIn makes the poll's row if need be, and imports the register file unless the store has had it before.
func (r *Register) takeIn(tx *store.Tables) error {
	if r.isStanding() {
		return r.takeInStanding(tx)
	}
	polls, err := tx.Polls.All()
	if err != nil {
		return err
	}
	p := newPoll(plan.Poll{})
	p.ID, p.Number, p.Nonce = r.ID, r.header.Poll, r.header.Request
	if len(polls) > 0 {
		p = polls[0]
	}
	known := p.Job.Spec().GetRegistrar()
	if p.ID != r.ID || (known != nil && !bytes.Equal(known, keyfile.Public(r.config.Registrar))) {
		return fmt.Errorf("%s %w", r.File, ErrOtherRegister)
	}
	if err := r.checkRequest(p.Nonce); err != nil {
		return err
	}
	if err := tx.Polls.Put(p); err != nil {
		return err
	}
	return r.importFile(tx, p)
}

func (r *Register) checkRequest(nonce string) error {
	if nonce != "" && r.header.Request != "" && nonce != r.header.Request {
		return r.ofALostPoll()
	}
	return nil
}

func (r *Register) ofALostPoll() error {
	return fmt.Errorf("%s is of an earlier poll %d, so %w", r.File, r.header.Poll, ErrLostPasses)
}

// Start numbers the voters that a poll has just been requested for, and returns their issuing, which is entered.
// If an earlier run had signed the request, it is resumed, and a roll that is here already is kept, since it may have grown.
func (r *Register) Start(ctx context.Context, voters roll.Roll, resumed bool) (*rollchange.Issuing, error) {
	u := &rollchange.Issuing{Voters: voters, Serials: r.origin.Serials(len(voters)), Entered: true}
	if err := r.checkOwnNumber(u, resumed); err != nil || len(voters) == 0 {
		return u, err
	}
	err := r.db.Change(r.ID, func(tx *store.Tables, p *Poll) error {
		p.Nonce = r.header.Request
		return tx.Members.Enrol(p, u.Members())
	})
	if err != nil {
		return nil, err
	}
	return u, r.export()
}

// checkOwnNumber looks for signs that an earlier poll had the same number and registrar.
func (r *Register) checkOwnNumber(first *rollchange.Issuing, resumed bool) error {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil {
		return err
	}
	there, err := r.db.Members.List(p, store.Everyone)
	isAnother := func(v Member) bool { return v.Serial < first.End() && !isSame(v.Voter, first.Voters[v.Serial]) }
	switch {
	case err != nil, len(there) > 0 && p.Nonce != "":
		return err
	case len(there) > 0 && (!resumed || first.Serials != nil || slices.ContainsFunc(there, isAnother)):
		return r.ofALostPoll()
	}
	return nil
}
