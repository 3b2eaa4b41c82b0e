package nodecmd

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const wideFlag = "allow-wide-polls"

// addSettingsFlags has a flag for each of a network's settings but its gateways and shards.
func addSettingsFlags(flags *pflag.FlagSet, s *genesis.Settings) {
	number := func(value *uint64, name, usage string) { flags.Uint64Var(value, name, *value, usage) }
	number(&s.MinCommittee, "min-committee", "the fewest members that a poll may have")
	flags.Var((*millis)(&s.MinWindowMs), "min-window", "the least key or decryption window of a poll; with less, sound members get blamed")
	number(&s.MinStake, "min-stake", "the least that an operator may stake")
	flags.Var((*millis)(&s.StakeDelayMs), "stake-delay", "how long a leaving operator waits for its stake")
	// The capacities refuse a poll that the network could not serve, before it is paid for. With none, the ledger
	// collapsed at some 3,000 batches a second; the gain itself was not measured. The right figures depend on
	// the machines (journal/founding-defaults.md, journal/bugs/batches-sold-without-bound.md).
	number(&s.Capacity, "capacity", "the ballots a second that the network can take at a close; 0 is unlimited")
	number(&s.BatchCapacity, "batch-capacity", "the batches a second that the ledger can take; 0 is unlimited")
	number(&s.SeatFee, "seat-fee", "the least fee for each member and day")
	number(&s.VoterFee, "voter-fee", "the least fee for each member and thousand voters")
	number(&s.DrawCharge, "draw-charge", "the charge for each request")
	number(&s.LedgerCharge, "ledger-charge", "the charge for a MiB on the ledger, for thirty days")
	number(&s.MemberCharge, "member-charge", "the charge for a GiB on the members, for thirty days")
	number(&s.WriteCharge, "write-charge", "the charge for a transfer, a registration and the like")
	number(&s.DoublingPolls, "doubling-polls", "a poll's charge doubles with so many open polls; 0 is never")
	number(&s.DoublingLedgerGiB, "doubling-ledger-gib", "or with so many GiB booked on the ledger")
	number(&s.DoublingMemberGiB, "doubling-member-gib", "or with so many GiB for each operator booked on the members")
	// Lets a network that one replica could fork have wide ballots, cross-tabs and ranked counts. Off, because a fork
	// can then expose every ballot. Turn it on if all the replicas have one keeper (journal/edition-3.md).
	flags.BoolVar(&s.AllowWidePolls, wideFlag, s.AllowWidePolls, "let polls decrypt over 256 values even if one replica could fork the ledger")
	flags.BoolVar(&s.DropHistory, "drop-history", s.DropHistory, "forget who voted in a poll, and give no more receipts, once it has outlived the retention")
}

// millis is a flag that takes a duration.
type millis int64

func (m *millis) Set(text string) error {
	d, err := time.ParseDuration(text)
	*m = millis(d.Milliseconds())
	return err
}

func (m *millis) String() string { return (time.Duration(*m) * time.Millisecond).String() }

func (m *millis) Type() string { return "duration" }

func flagsOf(s *genesis.Settings) *pflag.FlagSet {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SortFlags = false
	addSettingsFlags(flags, s)
	return flags
}

// writeSettings lists every setting under its flag's name.
func writeSettings(w io.Writer, s genesis.Settings) {
	display.Table(w, func(w io.Writer) {
		flagsOf(&s).VisitAll(func(flag *pflag.Flag) { fmt.Fprintf(w, "%s\t%s\n", flag.Name, flag.Value) })
		for _, gateway := range s.Gateways {
			fmt.Fprintf(w, "gateway\t%x,%s\n", []byte(gateway.Key), strings.TrimSuffix(gateway.URL+","+gateway.Address, ","))
		}
		writeShards(w, s.Shards)
		writeParties(w, s)
	})
}
