package pollcmd

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"hash/maphash"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/paying"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

type rollCreation struct {
	source  rollSource
	written plan.Poll
	issuer  issuer
	paying  paying.Flags
	restore uint64

	// run sets these.
	client  *client.Client
	members *roll.List
	sample  rollView
}

func createRollCommand() *cobra.Command {
	var rc rollCreation
	cmd := &cobra.Command{
		Use:   "create FILE",
		Short: "Make a standing roll, whose members have one link for all its polls",
		Long: `Make a standing roll, paid from the account of --key, and write its members' passes and
links to a CSV file. "poll create --roll-id" then makes polls that take those links.
Its groups, and the decimals of its weights, are fixed for good.

If it exits with 4, or is cut short before it prints its result, run the same command
again: it finishes the work, and does not pay twice. In a script, give --reference.`,
		Example: `  quorumglass roll create members.csv --title "Our Club"`,
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&rc.written.Title, "title", "", "what messages and letters call the roll")
	flags.StringVar(&rc.written.Organiser, "organiser", "", "the `name` of whoever sends those")
	flags.StringVar(&rc.written.Contact, "contact", "", "how members can reach the organiser")
	rc.source.addColumnFlags(flags)
	addVotesMayShowFlag(flags, &rc.written.VotesMayShow)
	flags.Uint64Var(&rc.restore, "restore", 0, "pay nothing, but make this `roll`'s lost register again from the file that it began with")
	rc.issuer.addFlags(flags)
	rc.paying.Add(flags)
	return command.User(cmd, rc.run)
}

func (rc *rollCreation) run(ctx context.Context, s *command.Session, args []string) (err error) {
	if err := rc.issuer.readKey(s); err != nil {
		return err
	}
	if rc.client, err = s.Connect(); err != nil {
		return err
	}
	rc.source.Roll = args[0]
	if rc.members, rc.sample, err = rc.source.readList(readAtOnce); err != nil {
		return err
	}
	if rc.restore != 0 {
		return rc.deliver(ctx, s, rc.restore)
	}
	key, err := s.Key()
	if err != nil {
		return err
	}
	payment, err := paying.Begin(ctx, s, rc.client, key, rc.paying, "roll", rc.members.Checksum, rc.issuer.key.Public())
	if err != nil {
		return err
	}
	defer payment.Unlock()
	id, err := payment.Pay(ctx, s, rc.client, func() ([]byte, error) {
		if err := payment.CheckNoOtherRoll(ctx, s, rc.client); err != nil {
			return nil, err
		}
		isOther := func(ctx context.Context, id uint64) bool { return rc.isUnlike(ctx, s, id) }
		if err := payment.CheckNoUnclaimedRoll(ctx, s, rc.client, isOther); err != nil {
			return nil, err
		}
		return rc.sign(ctx, s, key, payment.Nonce())
	})
	if err != nil {
		return err
	}
	if err := rc.checkOpen(ctx, s, id); err != nil {
		return err
	}
	if err := rc.deliver(ctx, s, id); err != nil {
		return command.WithHint(err, "roll %d is paid for; mend that, and run the command again: it writes the passes, and does not pay twice", id)
	}
	return payment.Conclude(ctx)
}

var errRollClosed = api.Refuse(api.Reason_REASON_TOO_LATE, "it was closed when the ledger was reset, so its links can vote in nothing")

// checkOpen refuses a roll that an earlier run paid for, if a reset has closed it since. Later rolls are numbered on from the reset's time.
func (rc *rollCreation) checkOpen(ctx context.Context, s *command.Session, id uint64) error {
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	if _, err := rc.client.Era(ctx); err != nil {
		return err
	}
	if reset := rc.client.LastReset(); !reset.IsZero() && id <= uint64(reset.UnixMilli()) {
		return command.WithHint(fmt.Errorf("roll %d: %w", id, errRollClosed), "make a new roll, with another --reference, and send out new links")
	}
	return nil
}

// isUnlike reports whether a roll's register shows that it shares under half of its members with these, and these with it.
// It is false if there is none to read, as after a command that was cut short.
func (rc *rollCreation) isUnlike(ctx context.Context, s *command.Session, id uint64) bool {
	other := rc.issuer
	register, err := other.openStanding(ctx, s, id, organiser.RegisterConfig{Client: rc.client, Dir: filepath.Dir(other.path)})
	if err != nil {
		return false
	}
	defer register.Close()
	seed, shared := maphash.MakeSeed(), 0
	var keys []uint64
	err = register.Members(func(members []rollchange.Member) error {
		for _, v := range members {
			keys = append(keys, maphash.String(seed, v.Key()))
		}
		return nil
	})
	slices.Sort(keys)
	err = cmp.Or(err, rc.members.Each(func(_ uint32, v roll.Voter) error {
		if _, isShared := slices.BinarySearch(keys, maphash.String(seed, v.Key())); isShared {
			shared++
		}
		return nil
	}))
	return err == nil && 2*shared < min(len(keys), rc.members.Size)
}

func (rc *rollCreation) sign(ctx context.Context, s *command.Session, payer ed25519.PrivateKey, nonce client.Nonce) ([]byte, error) {
	if err := rc.issuer.checkFile(); err != nil {
		return nil, err
	}
	write, crowds, err := organiser.RollToMake(rc.issuer.newRegistrar(nonce), rc.members)
	if err != nil {
		return nil, err
	}
	if err := rc.written.CheckWeightsOn(plan.Electorate{Crowds: crowds}); err != nil {
		return nil, explainExposed(err)
	}
	s.WarnIfToy(rc.client.Genesis())
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	return organising.New(rc.client).SignRoll(ctx, payer, write, nonce)
}

// enrol writes a paid roll's register, and leaves it open unless it fails.
func (rc *rollCreation) enrol(ctx context.Context, s *command.Session, id uint64) (standingRegister, error) {
	register, err := rc.issuer.openStanding(ctx, s, id, organiser.RegisterConfig{Client: rc.client, Dir: filepath.Dir(rc.issuer.path), MayBeNew: true})
	if err != nil {
		return register, err
	}
	rc.written.Title = cmp.Or(rc.written.Title, rc.written.Organiser, fmt.Sprint("Roll ", id))
	err = register.StartStanding(register.made, rc.members, rc.written)
	if rc.restore != 0 && isOtherFirstRoll(err) {
		rc.source.asVersion40 = true
		if rc.members, rc.sample, err = rc.source.readList(readAtOnce); err == nil {
			err = register.StartStanding(register.made, rc.members, rc.written)
		}
	}
	if err = register.explain(err); err == nil {
		err = register.KeepFirstColumns(rc.sample.read)
	}
	if err != nil {
		register.Close()
	}
	return register, err
}

// deliver writes a paid roll's register, and its passes unless they may have been replaced since.
func (rc *rollCreation) deliver(ctx context.Context, s *command.Session, id uint64) error {
	register, err := rc.enrol(ctx, s, id)
	if err != nil {
		return err
	}
	defer register.Close()
	v := createdRollView{Roll: id, Members: rc.members.Size, Register: register.File, sample: rc.sample}
	if rc.restore == 0 {
		v.File = cmp.Or(rc.issuer.path, fmt.Sprintf("roll-%d-credentials.csv", id))
		if err := rc.issuer.writePasses(ctx, s, v.File, register.Register, register.Members); err != nil {
			return err
		}
	}
	return s.Print(v)
}

type createdRollView struct {
	Roll     uint64 `json:"roll"`
	Members  int    `json:"members"`
	File     string `json:"credentials_file,omitempty"`
	Register string `json:"register_file"`

	sample rollView
}

func (v createdRollView) WriteText(w io.Writer) {
	if v.File == "" {
		fmt.Fprintf(w, "Roll %d's register is %s. If the roll has changed since it was made, give its present members to \"roll update\".\n", v.Roll, v.Register)
		return
	}
	fmt.Fprintf(w, "Roll %[1]d has %[2]s. Make its polls with \"poll create --roll-id %[1]d\".\n", v.Roll, display.Count(v.Members, "member"))
	if v.sample.Voters == v.Members {
		v.sample.writeSummary(w)
	}
	fmt.Fprintf(w, "Wrote their passes to %s. Whoever holds one can vote with it in every poll of the roll.\n", v.File)
	fmt.Fprintf(w, "Keep %s, which has none of them: it takes its latest copy to make a poll or change the roll.\n", v.Register)
}
