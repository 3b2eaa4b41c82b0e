package pollcmd

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// voterBatches hands over voters some at a time, from the first at each call.
type voterBatches func(take func([]rollchange.Member) error) error

func oneBatch(voters []rollchange.Member) voterBatches {
	return func(take func([]rollchange.Member) error) error { return take(voters) }
}

// A passFile is CSV that need not fit in memory.
type passFile struct {
	register *organiser.Register
	sites    []string
	voters   voterBatches
	// These are found before anything is written.
	size               int
	hasDetails, isWide bool
	profiles           roll.ProfileColumns
	// holders has the holder of each proxy among them, by its giver's id.
	holders map[uint32]holder
}

// writePasses makes a new file. One that has these very passes, from a run that was cut short, will do.
func (i *issuer) writePasses(ctx context.Context, s *command.Session, path string, register *organiser.Register, voters voterBatches) error {
	f := passFile{register: register, sites: i.sites, voters: voters}
	if err := voters(f.measure); err != nil {
		return err
	}
	report, clear := s.Progress("Issuing")
	defer clear()
	write := func(w io.Writer) error { return f.write(ctx, w, report) }
	durable.SweepFor(path) // a killed run leaves live passes under a hidden name; if the folder is at fault, writing says so
	if hasContents(path, write) {
		return nil
	}
	return command.ExplainExisting(durable.CreateFileWith(path, write, 0o600), path)
}

func hasContents(path string, write func(io.Writer) error) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	there, wanted := sha256.New(), sha256.New()
	_, err = io.Copy(there, file)
	return err == nil && write(wanted) == nil && bytes.Equal(there.Sum(nil), wanted.Sum(nil))
}

func (f *passFile) measure(voters []rollchange.Member) error {
	f.size += len(voters)
	for _, v := range voters {
		f.hasDetails = f.hasDetails || v.Email != "" || v.Group != ""
		f.isWide = f.isWide || organiser.NeedsByteOrderMark([]string{v.Name, v.Email, v.Group, v.MemberNo, v.Postal, string(v.Other)})
		f.profiles.Include(v.Voter)
		if v.Proxy.Given && f.holders == nil {
			var err error
			if f.holders, err = holdersIn(f.register, f.sites); err != nil {
				return err
			}
			f.hasDetails, f.isWide = true, f.isWide || haveWideNames(f.holders)
		}
	}
	return nil
}

func (f *passFile) write(ctx context.Context, to io.Writer, report func(done, total int)) error {
	w := bufio.NewWriter(to) // which keeps the first error
	if f.isWide || organiser.NeedsByteOrderMark(f.sites) {
		w.WriteString(organiser.ByteOrderMark)
	}
	headings := f.row("serial", "name", "weight", "credential", "link", "second_link", "email", "group")
	if headings = append(headings, f.profiles.Headings(headings)...); f.holders != nil {
		headings = append(headings, "holders_link")
	}
	csv.NewWriter(w).WriteAll([][]string{headings})
	var done int
	var readErr error
	shares := func(yield func(func() (signedRows, error)) bool) {
		readErr = f.voters(func(voters []rollchange.Member) error {
			for share := range slices.Chunk(voters, passesAtOnce) {
				if !yield(func() (signedRows, error) { return f.sign(share), ctx.Err() }) {
					return context.Canceled
				}
			}
			return nil
		})
	}
	// Signing is most of the time that a large roll takes. So many shares keep every core busy while the next batch is read.
	err := inOrder(4*runtime.GOMAXPROCS(0), shares, func(rows signedRows) error {
		done += rows.count
		report(done, f.size)
		_, err := w.Write(rows.text)
		return err
	})
	return cmp.Or(err, readErr, w.Flush())
}

const passesAtOnce = 1024

type signedRows struct {
	text  []byte
	count int
}

func (f *passFile) sign(voters []rollchange.Member) signedRows {
	var text bytes.Buffer
	rows := csv.NewWriter(&text) // a buffer cannot fail
	for _, v := range voters {
		pass := f.register.Pass(v)
		link, second := organising.Links(f.sites, pass)
		h, isHeld := f.holders[v.ID]
		if isHeld { // so that no mail merge sends it to the giver
			v.Name, v.Email, v.Profile = h.Salutation()+" for "+v.AsGiver(), h.Email, h.Profile
			link, second = organising.NamedLink(link, v.Name), organising.NamedLink(second, v.Name)
		}
		row := f.row(fmt.Sprint(pass.Serial), roll.EscapeFormula(v.Name), roll.FormatWeight(v.Weight, f.register.Decimals()), pass.Text(), link, second, roll.EscapeFormula(v.Email), roll.EscapeFormula(v.Group))
		for _, cell := range f.profiles.Cells(v.Voter) {
			row = append(row, roll.EscapeFormula(cell))
		}
		if f.holders != nil {
			row = append(row, h.link)
		}
		rows.Write(row)
	}
	rows.Flush()
	return signedRows{text.Bytes(), len(voters)}
}

// row leaves out the address and the group if nobody has either.
func (f *passFile) row(cells ...string) []string {
	if f.hasDetails {
		return cells
	}
	return cells[:len(cells)-2]
}
