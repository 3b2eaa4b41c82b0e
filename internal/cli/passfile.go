package cli

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// voterBatches hands over voters some at a time, from the first at each call.
type voterBatches func(take func([]organiser.Voter) error) error

func oneBatch(voters []organiser.Voter) voterBatches {
	return func(take func([]organiser.Voter) error) error { return take(voters) }
}

// A passFile is CSV that need not fit in memory.
type passFile struct {
	register *organiser.Register
	sites    []string
	voters   voterBatches
	// These are found before anything is written.
	size               int
	hasDetails, isWide bool
}

// writePasses makes a new file. One that has these very passes, from a run that was cut short, will do.
func (i *issuer) writePasses(ctx context.Context, s *session, path string, register *organiser.Register, voters voterBatches) error {
	f := passFile{register: register, sites: i.sites, voters: voters}
	if err := voters(f.measure); err != nil {
		return err
	}
	report, clear := s.progress("Issuing")
	defer clear()
	write := func(w io.Writer) error { return f.write(ctx, w, report) }
	if hasContents(path, write) {
		return nil
	}
	return explainExisting(durable.CreateFileWith(path, write, 0o600), path)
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

func (f *passFile) measure(voters []organiser.Voter) error {
	f.size += len(voters)
	for _, v := range voters {
		f.hasDetails = f.hasDetails || v.Email != "" || v.Group != ""
		f.isWide = f.isWide || organiser.NeedsByteOrderMark([]string{v.Name, v.Email, v.Group})
	}
	return nil
}

func (f *passFile) write(ctx context.Context, to io.Writer, report func(done, total int)) error {
	w := bufio.NewWriter(to) // which keeps the first error
	if f.isWide || organiser.NeedsByteOrderMark(f.sites) {
		w.WriteString(organiser.ByteOrderMark)
	}
	csv.NewWriter(w).WriteAll([][]string{f.row("serial", "name", "weight", "credential", "link", "second_link", "email", "group")})
	done := 0
	return f.voters(func(voters []organiser.Voter) error {
		for _, text := range f.sign(voters) {
			text.WriteTo(w)
		}
		done += len(voters)
		report(done, f.size)
		if err := w.Flush(); err != nil {
			return err
		}
		return ctx.Err()
	})
}

// sign uses every core, since it is most of the time that a large roll takes.
func (f *passFile) sign(voters []organiser.Voter) (texts []*bytes.Buffer) {
	var signing sync.WaitGroup
	defer signing.Wait()
	for share := range slices.Chunk(voters, 1+len(voters)/runtime.GOMAXPROCS(0)) {
		text := new(bytes.Buffer)
		texts = append(texts, text)
		signing.Go(func() {
			rows := csv.NewWriter(text) // a buffer cannot fail
			defer rows.Flush()
			for _, v := range share {
				pass := f.register.Pass(v)
				link, second := client.Links(f.sites, pass)
				rows.Write(f.row(fmt.Sprint(pass.Serial), cell(v.Name), string(weighed(v.Weight, f.register.Decimals())), pass.Text(), link, second, cell(v.Email), cell(v.Group)))
			}
		})
	}
	return texts
}

// row leaves out the address and the group if nobody has either.
func (f *passFile) row(cells ...string) []string {
	if f.hasDetails {
		return cells
	}
	return cells[:len(cells)-2]
}
