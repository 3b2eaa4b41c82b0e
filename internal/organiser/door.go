package organiser

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// signinsSchema ties each link to the account that first signed in for it. Its rows are keyed digests that refer to no
// other table, so they outlast a restore or the import of a register, and tell nothing once the roll's key is gone.
// Earlier programs pass the table over, so it takes no new format.
const signinsSchema = `
	CREATE TABLE IF NOT EXISTS signins (
		roll_number INTEGER, serial INTEGER, scope BLOB, generation INTEGER NOT NULL, account BLOB NOT NULL UNIQUE,
		PRIMARY KEY (roll_number, serial, scope)) WITHOUT ROWID`

// doorIndexes are made only in a store that has a door, since they slow every launch.
const doorIndexes = `
	CREATE INDEX IF NOT EXISTS members_by_email ON members (roll, email COLLATE NOCASE, id);
	CREATE INDEX IF NOT EXISTS members_by_folded_name ON members (roll, name COLLATE NOCASE, id);
	DROP INDEX IF EXISTS members_by_name`

// A Visitor is somebody for whom an identity provider vouches.
type Visitor struct {
	// Subject names their account for good, among those of Provider.
	Provider, Subject string
	// Email is an address that is verified to be theirs. If it is empty, Name is what the roll has as their name.
	Email, Name string
}

// The reasons why a visitor gets no link.
const (
	ErrNotAMember    = Problem("This account is not on the list of voters. Sign in with the one that the organiser knows, or ask them to add you.")
	ErrOtherAccount  = Problem("Another account has signed in as this voter before. If that was not you, or it is no longer yours, ask the organiser to replace your link.")
	ErrHasVoted      = Problem("This account has had another link, which has voted in a poll that is still open. Sign in again once that has closed.")
	errMayHaveVoted  = Problem("This account has had another link, and the network cannot say just now whether that has voted. Try again in a moment.")
	ErrLinkWithdrawn = Problem("Your link has been withdrawn. Ask the organiser.")
)

// A Door gives members who have signed in their links. It only looks up what the roll has and never changes that, so no crash
// or race can make a second link. It needs the network only for an account that moves to another number.
// It holds no turn at the store, which a console or a command may go on using.
type Door struct {
	desk *Desk
	id   string
	// sites is nil until the network has told them. The store's are only as new as the last command that ran.
	sites atomic.Pointer[heardSites]
}

// OpenDoor opens that of a poll in a console's store.
func OpenDoor(config Config, number uint64) (*Door, error) {
	if !exists(config.Path) {
		return nil, problemf("%s is not there.", config.Path)
	}
	d := &Desk{config: config, leave: func() {}}
	var err error
	if d.store, err = openStore(config.Path, config.Keys); err != nil {
		return nil, d.explainShut(err)
	}
	polls, err := d.polls()
	found := slices.IndexFunc(polls, func(p *Poll) bool { return p.Number == number && number != 0 })
	if found < 0 {
		return nil, errors.Join(problemf("The console has no poll or roll %d.", number), err, d.Close())
	}
	door, err := d.door(polls[found].ID)
	if err != nil {
		d.Close()
	}
	return door, err
}

// Door gives up the register's turn. Unless it fails, the register must not be used again.
func (r *Register) Door() (*Door, error) {
	door, err := r.door(r.ID)
	if err == nil {
		r.leave()
	}
	return door, err
}

func (d *Desk) door(id string) (*Door, error) {
	var hasVoters bool
	if err := d.db.QueryRow("SELECT EXISTS (SELECT 1 FROM voters WHERE poll = ?)", id).Scan(&hasVoters); err != nil {
		return nil, err
	}
	if !hasVoters {
		return nil, Problem("No list of voters is here, so nobody could sign in.")
	}
	if _, err := d.db.Exec(doorIndexes); err != nil {
		return nil, err
	}
	return &Door{desk: d, id: id}, nil
}

// Close closes the store.
func (d *Door) Close() error { return d.desk.Close() }

// An Admission is what a member is shown.
type Admission struct {
	Title, Voter     string
	Link, SecondLink string
	holder           string
}

// Named returns one of its links as a button should have it.
func (a Admission) Named(link string) string { return organising.NamedLink(link, a.holder) }

// Admit returns a member's present links. The first account that asks for a link keeps it, whatever becomes of its address.
// It gets no other, and no other account gets this one, until the organiser replaces the link.
func (d *Door) Admit(visitor Visitor) (Admission, error) {
	c, err := d.desk.connect()
	if err != nil {
		return Admission{}, err
	}
	admission, err := d.admit(c, visitor, nil)
	if last, isMoving := errors.AsType[lastNumber](err); isMoving {
		if err := last.checkUnvoted(c); err != nil {
			return Admission{}, err
		}
		return d.admit(c, visitor, &last)
	}
	return admission, err
}

// admit moves an account only from a number that is known not to have voted.
func (d *Door) admit(c *client.Client, visitor Visitor, unvoted *lastNumber) (admission Admission, err error) {
	err = d.desk.transact(func(tx *sql.Tx) error {
		p, err := getPoll(tx, d.id)
		if err != nil {
			return err
		}
		if heard := d.sites.Load(); heard != nil && slices.Equal(heard.stored, p.sites()) {
			p.Sites = heard.present
		}
		i, err := d.desk.issuerOf(c, p)
		if err != nil {
			return err
		}
		v, err := i.recognise(tx, visitor, unvoted)
		if err != nil {
			return err
		}
		if p.LacksLink(v.Member) || (p.Issuing.IsReplacing(v.Serial) && !p.Issuing.Entered) {
			return ErrLinkWithdrawn
		}
		admission = Admission{Title: p.summary().Title, Voter: v.Label(), holder: cmp.Or(v.Name, v.Email)}
		admission.Link, admission.SecondLink = i.links(v)
		return nil
	})
	if err != nil {
		return Admission{}, err
	}
	return admission, nil
}

func (i *issuer) recognise(tx *sql.Tx, visitor Visitor, unvoted *lastNumber) (Voter, error) {
	scope, account := i.signinDigest(visitor.Provider), i.signinDigest(visitor.Provider, visitor.Subject)
	found, err := queryVoters(tx, i.ID, `AND v.serial = (SELECT serial FROM signins WHERE account = ?2)
		AND v.generation <= (SELECT generation FROM signins WHERE account = ?2)`, account)
	if err != nil {
		return Voter{}, err
	}
	if len(found) == 1 {
		return found[0], nil
	}
	v, err := i.findMember(tx, visitor)
	if err != nil {
		return Voter{}, err
	}
	var isTaken bool
	err = tx.QueryRow("SELECT EXISTS (SELECT 1 FROM signins WHERE roll_number = ? AND serial = ? AND scope = ? AND generation >= ?)",
		i.job.RollID(), v.Serial, scope, v.Generation).Scan(&isTaken)
	if err != nil {
		return Voter{}, err
	}
	if isTaken {
		return Voter{}, ErrOtherAccount
	}
	had, err := list(tx, func(n *lastNumber) []any { return []any{&n.roll, &n.serial} },
		"SELECT roll_number, serial FROM signins WHERE account = ? AND roll_number = ? AND serial != ?", account, i.job.RollID(), v.Serial)
	if err != nil {
		return Voter{}, err
	}
	if i.Standing != nil && len(had) > 0 && (unvoted == nil || *unvoted != had[0]) {
		return Voter{}, had[0]
	}
	// The account that had this number before keeps its row, under a scope of its own, since it may have voted.
	_, err = tx.Exec("UPDATE signins SET scope = account WHERE roll_number = ? AND serial = ? AND scope = ?", i.job.RollID(), v.Serial, scope)
	if err != nil {
		return Voter{}, err
	}
	_, err = tx.Exec("REPLACE INTO signins VALUES (?, ?, ?, ?, ?)", i.job.RollID(), v.Serial, scope, v.Generation, account)
	return v, err
}

// A lastNumber is the one that an account had on a standing roll, until that link was ended.
type lastNumber struct {
	roll   uint64
	serial uint32
}

func (lastNumber) Error() string { return "this account has had another voter number" }

// checkUnvoted asks the network about the roll's open polls, since the store knows only the votes that somebody has read.
func (n lastNumber) checkUnvoted(c *client.Client) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	open, err := voting.New(c).UnsealedOf(ctx, n.roll)
	if err != nil {
		return errMayHaveVoted
	}
	asking, ctx := errgroup.WithContext(ctx)
	for _, job := range open {
		asking.Go(func() error {
			switch _, err := voting.New(c).Receipt(ctx, job.GetId(), n.serial); {
			case err == nil:
				return ErrHasVoted
			case api.ReasonOf(err) != api.Reason_REASON_NOT_FOUND:
				return errMayHaveVoted
			}
			return nil
		})
	}
	return asking.Wait()
}

// A uuid, such as Microsoft's oid, is the same in capitals. Any other claim may not be.
var uuid = regexp.MustCompile(`^[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)

// findMember ignores the case of ASCII letters only. Unicode's rules would let the Kelvin sign pass for somebody's k.
func (i *issuer) findMember(tx *sql.Tx, visitor Visitor) (Voter, error) {
	condition, value := "email = ? COLLATE NOCASE", visitor.Email
	if value == "" {
		condition, value = "name = ? COLLATE NOCASE", visitor.Name
	}
	found, err := queryVoters(tx, i.ID, "AND v.id IN (SELECT id FROM members WHERE roll = ? AND "+condition+")", i.rollID, value)
	if err != nil {
		return Voter{}, err
	}
	if visitor.Email == "" && !uuid.MatchString(value) {
		found = slices.DeleteFunc(found, func(v Voter) bool { return v.Name != value })
	}
	if value == "" || len(found) != 1 {
		return Voter{}, ErrNotAMember
	}
	return found[0], nil
}

// keepSignin comes before a standing roll's member is given a new link. If that is only for a new weight or group, their account keeps it.
func (r *Roll) keepSignin(tx *sql.Tx, v Member) error {
	_, err := tx.Exec(`UPDATE signins SET generation = ?1 WHERE roll_number = ?2 AND serial = ?3 AND generation < ?1 AND generation = (
			SELECT generation FROM members WHERE roll = ?4 AND serial = ?3 AND (name, email) = (?5, ?6) AND ?7 > 0 AND (weight, grouping) != (?7, ?8))`,
		v.Generation, r.Standing.Number, v.Serial, r.rollID, v.Name, v.Email, int64(v.Weight), v.Group)
	return err
}

func (i *issuer) signinDigest(of ...string) []byte {
	mac := hmac.New(sha256.New, i.registrar.Seed())
	fmt.Fprintf(mac, "quorumglass/v3/signin\n%q\n", of)
	return mac.Sum(nil)[:16]
}
