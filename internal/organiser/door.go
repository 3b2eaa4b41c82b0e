package organiser

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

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
	errProxyGiven    = Problem("You have given a proxy, so its holder votes for you. To vote yourself, ask the organiser to withdraw it.")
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
	d, err := newDesk(config, func() {})
	if err != nil {
		return nil, err
	}
	polls, err := d.db.Polls.All()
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
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return nil, err
	}
	if voters, err := d.db.Members.Count(p); err != nil {
		return nil, err
	} else if voters == 0 {
		return nil, Problem("No list of voters is here, so nobody could sign in.")
	}
	if err := d.db.Signins.Index(); err != nil {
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
	err = d.desk.db.Transact(func(tx *store.Tables) error {
		p, err := tx.Polls.Get(d.id)
		if err != nil {
			return err
		}
		if heard := d.sites.Load(); heard != nil && heard.asOf >= p.SitesAsOf {
			p.Sites = heard.urls
		}
		i, err := d.desk.issuerOf(c, p)
		if err != nil {
			return err
		}
		v, err := d.recognise(tx, i, visitor, unvoted)
		if err != nil {
			return err
		}
		if p.LacksLink(v.Member) || (p.Issuing.IsReplacing(v.Serial) && !p.Issuing.Entered) {
			return ErrLinkWithdrawn
		}
		if v.Proxy.Given {
			return errProxyGiven
		}
		admission = Admission{Title: summaryOf(p).Title, Voter: v.Label(), holder: v.Salutation()}
		admission.Link, admission.SecondLink = i.links(v)
		return tx.NewLinks.Given(p, v.ID)
	})
	if err != nil {
		return Admission{}, err
	}
	return admission, nil
}

func (d *Door) recognise(tx *store.Tables, i *issuer, visitor Visitor, unvoted *lastNumber) (Voter, error) {
	account := store.Account{Scope: i.signinDigest(visitor.Provider), ID: i.signinDigest(visitor.Provider, visitor.Subject)}
	known, err := tx.Signins.VoterOf(i.Poll, account)
	if err != nil {
		return Voter{}, err
	}
	if known != nil {
		return *known, nil
	}
	v, err := findMember(tx, i.Poll, visitor)
	if err != nil {
		return Voter{}, err
	}
	if isTaken, err := tx.Signins.IsTaken(i.Poll, account, v.Member); err != nil || isTaken {
		return Voter{}, cmp.Or[error](err, ErrOtherAccount)
	}
	last, err := tx.Signins.LastSerial(i.Poll, account)
	if err != nil {
		return Voter{}, err
	}
	if i.Standing != nil && last != nil && *last != v.Serial {
		if had := (lastNumber{i.Job.RollID(), *last}); unvoted == nil || *unvoted != had {
			return Voter{}, had
		}
	}
	if visitor.Email == "" {
		err = d.logIfRenamed(tx, i.Poll, v)
	}
	return v, cmp.Or(err, tx.Signins.Bind(i.Poll, account, v.Member))
}

// logIfRenamed is for a voter who has been found by name. A name that the organiser has changed then does what a new address would.
func (d *Door) logIfRenamed(tx *store.Tables, p *Poll, v Voter) error {
	if isRenamed, err := tx.Signins.IsRenamed(p, v.ID); !isRenamed {
		return err
	}
	return d.desk.As(staff.Nobody).log(tx, p, "gave a link to an account that signed in under a changed name", actions.Counts{SentElsewhere: 1 + len(v.Holds)}, v.Label())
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

// findMember takes another spelling of an address only if nobody has that very one, and only one member has its mailbox.
func findMember(tx *store.Tables, p *Poll, visitor Visitor) (_ Voter, err error) {
	var found []Voter
	switch email, name := visitor.Email, visitor.Name; {
	case email != "":
		found, err = tx.Signins.AddressedLike(p, email)
		found = slices.DeleteFunc(found, func(v Voter) bool { return !isSameMailbox(v.Email, email) })
		if exact := slices.DeleteFunc(slices.Clone(found), func(v Voter) bool { return !strings.EqualFold(v.Email, email) }); len(exact) > 0 {
			found = exact
		}
	case name != "":
		found, err = tx.Signins.Named(p, name)
		found = slices.DeleteFunc(found, func(v Voter) bool { return v.Name != name && !uuid.MatchString(name) })
	}
	if len(found) != 1 {
		return Voter{}, cmp.Or[error](err, ErrNotAMember)
	}
	return found[0], nil
}

// isSameMailbox lets no other letter pass for an ASCII one before the @, as the Kelvin sign would for a k.
func isSameMailbox(a, b string) bool {
	isPlain := func(address string) bool {
		account, _, _ := strings.Cut(address, "@")
		return utf8.RuneCountInString(account) == len(account)
	}
	return roll.Mailbox(a) == roll.Mailbox(b) && isPlain(a) == isPlain(b)
}

func (i *issuer) signinDigest(of ...string) []byte {
	mac := hmac.New(sha256.New, i.registrar.Seed())
	fmt.Fprintf(mac, "quorumglass/v3/signin\n%q\n", of)
	return mac.Sum(nil)[:16]
}
