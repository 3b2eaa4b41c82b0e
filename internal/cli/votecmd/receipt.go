package votecmd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// A receipt's file holds an api.Receipt as JSON.
const receiptExtension = ".receipt.json"

// saveReceipt returns the file's path. It spares the receipt of another ballot, which may be
// of another network, or all that is left of a poll that had this number before a reset.
func saveReceipt(dir string, receipt *api.Receipt) (string, error) {
	text, err := api.ToJSON(receipt, "  ")
	if err != nil {
		return "", err
	}
	name := receiptName(dir, receipt.GetJob(), receipt.GetSerial(), receipt.GetRow().GetRow().GetTurn())
	if there, err := command.LoadReceipt(name + receiptExtension); err == nil && !bytes.Equal(there.GetBallotDigest(), receipt.GetBallotDigest()) {
		name += fmt.Sprintf("-%.4x", receipt.GetBallotDigest())
	}
	return name + receiptExtension, durable.WriteFile(name+receiptExtension, append(text, '\n'), 0o644)
}

func receiptName(dir string, id uint64, serial, turn uint32) string {
	name := filepath.Join(dir, ballotName(id, serial))
	if turn > 0 {
		name += fmt.Sprint("-change-", turn)
	}
	return name
}

type receiptView struct {
	Poll         uint64           `json:"poll"`
	Serial       uint32           `json:"serial"`
	BallotDigest display.HexBytes `json:"ballot_digest"`
	Batch        uint32           `json:"batch"`
	Counted      time.Time        `json:"counted"`
	Answers      []answerView     `json:"answers,omitempty"`
	File         string           `json:"receipt_file,omitempty"`
	// Turn counts the voter's earlier ballots.
	Turn       uint32          `json:"turn,omitempty"`
	Standing   voting.Standing `json:"standing,omitempty"`
	ChangeCode string          `json:"change_code,omitempty"`
	PastEra    bool            `json:"past_era,omitempty"`
}

// newReceiptView checks the receipt, offline.
func newReceiptView(g *client.Genesis, receipt *api.Receipt) (receiptView, error) {
	shown, err := voting.CheckReceipt(g, receipt)
	if errors.Is(err, client.ErrLost) {
		return receiptView{}, err
	} else if err != nil {
		return receiptView{}, command.WithHint(command.CheckError{Err: err}, "either the receipt was changed, or --genesis is the file of another network")
	}
	return receiptView{
		Poll:         receipt.GetJob(),
		Serial:       receipt.GetSerial(),
		BallotDigest: receipt.GetBallotDigest(),
		Batch:        shown.Batch.GetNumber(),
		Counted:      display.LedgerTime(shown.TimeMs),
		Turn:         receipt.GetRow().GetRow().GetTurn(),
		PastEra:      shown.PastEra,
	}, nil
}

func (v receiptView) WriteText(w io.Writer) {
	if v.Standing == voting.Replaced {
		fmt.Fprintf(w, "This ballot of voter %d was replaced by a later one, and does not count. Poll %d took it at %s.\n", v.Serial, v.Poll, display.LocalTime(v.Counted))
	} else {
		fmt.Fprintf(w, "The ballot of voter %d was counted in poll %d at %s.\n", v.Serial, v.Poll, display.LocalTime(v.Counted))
	}
	writeAnswers(w, v.Answers)
	fmt.Fprintf(w, "Its digest, %s, is in the signed log.\n", v.BallotDigest)
	if v.PastEra {
		fmt.Fprintf(w, "That is the word of keepers from before the last change. To hold it to today's log, run \"quorumglass audit %d --receipt FILE\".\n", v.Poll)
	}
	if v.File != "" {
		fmt.Fprintf(w, "The receipt is in %s.\n", v.File)
	}
	if v.Turn > 0 {
		fmt.Fprintf(w, "It is change %d of this vote.\n", v.Turn)
	}
	switch v.Standing {
	case voting.Unchecked:
		fmt.Fprintln(w, "If the poll lets votes be changed, a later ballot may count instead. Only a gateway can tell, and none has.")
	case voting.Latest:
		fmt.Fprintln(w, "It counts unless the vote is changed before the close. Check the receipt again after that.")
	case voting.Last:
		fmt.Fprintln(w, "It is this voter's last ballot, and no other can follow.")
	}
	if v.ChangeCode != "" {
		fmt.Fprintf(w, "Your change code is %s. Keep it secret: with --change and your link, it changes your vote.\n", v.ChangeCode)
	}
}

func ReceiptCommand() *cobra.Command {
	check := command.User(&cobra.Command{
		Use:   "check RECEIPT [BALLOT]",
		Short: "Check offline that a receipt's ballot was counted",
		Long: `Check, with nothing but the genesis file, that a receipt's ballot was counted. With
a BALLOT file, also check that the receipt is for that very ballot.

It knows of a reset of the ledger only if a gateway is named, or the genesis file was fetched after that.

No receipt shows whether its ballot was replaced later. If a gateway is named, it is asked that.`,
		Args: cobra.RangeArgs(1, 2),
	}, checkReceipt)
	get := command.Network(&cobra.Command{
		Use:               "get POLL VOTER",
		Short:             "Look up, check and save the receipt for a voter number",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: command.CompletePolls,
	}, getReceipt)
	return command.Group("receipt", "Check that a ballot was counted", check, get)
}

func checkReceipt(ctx context.Context, s *command.Session, args []string) error {
	g, err := s.Genesis()
	if err != nil {
		return err
	}
	receipt, err := command.LoadReceipt(args[0])
	if err != nil {
		return err
	}
	v, err := newReceiptView(g, receipt)
	if err != nil {
		return err
	}
	if len(args) == 2 {
		data, err := os.ReadFile(args[1])
		if err != nil {
			return err
		}
		if digest := voting.BallotDigest(data); !bytes.Equal(digest[:], v.BallotDigest) {
			return command.CheckError{Err: fmt.Errorf("the receipt is sound, but it is not for the ballot in %s", args[1])}
		}
	}
	if v.Standing, err = standingOf(ctx, s, receipt, v); err != nil {
		return err
	}
	return s.Print(v)
}

// standingOf asks only gateways that were named, and not for long: a receipt holds without them.
// It fails if they prove that today's log has lost the ballot, and gives a standing only if they prove that it has not.
func standingOf(ctx context.Context, s *command.Session, receipt *api.Receipt, v receiptView) (voting.Standing, error) {
	if len(s.Gateways) == 0 {
		return voting.Unchecked, nil
	}
	c, err := s.Connect()
	if err != nil {
		return voting.Unchecked, nil
	}
	ctx, cancel := context.WithTimeout(ctx, endWait)
	defer cancel()
	_, untied := c.Checkpoint(ctx, receipt.GetProof().GetCheckpoint())
	if errors.Is(untied, client.ErrFork) {
		return voting.Unchecked, untied
	}
	// A loss may have taken the end of the receipt's log, and spared its ballot. The eras that were just learned tell.
	if _, err := newReceiptView(c.Genesis(), receipt); err != nil || (untied != nil && !errors.Is(untied, client.ErrLost)) {
		return voting.Unchecked, err
	}
	standing, _ := voting.New(c).StandingOf(ctx, v.Poll, v.Serial, v.Turn)
	return standing, nil
}

func getReceipt(ctx context.Context, s *command.Session, c *client.Client, args []string) error {
	id, err := command.ParsePoll(args[0])
	if err != nil {
		return err
	}
	serial, err := strconv.ParseUint(args[1], 10, 32)
	if err != nil {
		return command.Usagef("%q is not a voter number: want a whole number", args[1])
	}
	receipt, err := voting.New(c).Receipt(ctx, id, uint32(serial))
	if err != nil {
		return err
	}
	v, err := newReceiptView(c.Genesis(), receipt)
	if err != nil {
		return err
	}
	v.File, err = saveReceipt(".", receipt)
	if err != nil {
		return err
	}
	return s.Print(v)
}
