package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// An issuer writes passes to a CSV file.
type issuer struct {
	registrarPath, path string
	// key is the organiser's. It is the poll's registrar, or else that is derived from it.
	key ed25519.PrivateKey
	// sites serve the voting page.
	sites []string
}

const registrarHelp = "the key `file` that signs passes (default a key for this poll alone, which is derived from --key)"

func (i *issuer) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&i.registrarPath, "registrar", "", registrarHelp)
	flags.StringVar(&i.path, "credentials", "", "the new CSV `file` for the passes (default one named for the poll)")
	flags.StringSliceVar(&i.sites, "link-to", nil, "the `URL` of a gateway whose page the links may open (default all of the poll's gateways)")
}

// checkFile finds what would stop the passes from being written, while that still costs nothing.
func (i *issuer) checkFile() error {
	if err := checkAbsent(i.path); err != nil {
		return err
	}
	probe, err := os.CreateTemp(filepath.Dir(i.path), ".tmp-*")
	if err != nil {
		return withHint(fmt.Errorf("the passes could not be written: %w", err), "name a file in a folder that you can write to with --credentials")
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

func (i *issuer) readKey(s *session) (err error) {
	if i.registrarPath == "" {
		i.key, err = s.key()
	} else {
		i.key, err = keyfile.Read(i.registrarPath)
	}
	return err
}

// newRegistrar returns the key that is to sign the passes of a request with this nonce.
func (i *issuer) newRegistrar(nonce client.Nonce) ed25519.PrivateKey {
	if i.registrarPath == "" {
		return client.DeriveRegistrar(i.key, nonce[:])
	}
	return i.key
}

// findSites settles which gateways the links name. The poll is paid for by now,
// so if its record cannot be had, the gateways that were named will do.
func (i *issuer) findSites(ctx context.Context, s *session, c *client.Client, id uint64) {
	if len(i.sites) > 0 {
		return
	}
	ctx, cancel := s.limit(ctx)
	defer cancel()
	var err error
	i.sites, err = c.Gateways(ctx, id)
	if err != nil {
		s.warn("the links name only the gateways that you gave: %v", err)
		i.sites = s.gateways
	}
}

// issue writes the passes of an issuing that the register has entered.
func (i *issuer) issue(ctx context.Context, s *session, c *client.Client, id uint64, register *organiser.Register, u *organiser.Issuing, list rollView) (issuedView, error) {
	voters, err := register.Passes(u)
	issued := issuedView{Poll: id, Issued: len(voters), FirstSerial: u.First, list: list}
	if err != nil || len(voters) == 0 {
		return issued, err
	}
	issued.Register = register.File
	i.findSites(ctx, s, c, id)
	report, clear := s.progress("Issuing")
	defer clear()
	header := []string{"serial", "name", "weight", "credential", "link", "second_link"}
	if slices.ContainsFunc(voters, func(v organiser.Voter) bool { return v.Email != "" || v.Group != "" }) {
		header = append(header, "email", "group")
	}
	rows := make([][]string, 1+len(voters))
	rows[0] = header
	var signing errgroup.Group // which is most of the time that a large roll takes
	signing.SetLimit(runtime.GOMAXPROCS(0))
	var weight uint64
	for n, v := range voters {
		weight += v.Weight
		signing.Go(func() error {
			pass := register.Pass(v)
			link, second := client.Links(i.sites, pass)
			rows[1+n] = []string{fmt.Sprint(pass.Serial), cell(v.Name), string(weighed(v.Weight, register.Decimals())), pass.Text(), link, second, cell(v.Email), cell(v.Group)}[:len(header)]
			return nil
		})
		report(n+1, len(voters))
	}
	signing.Wait()
	issued.Weight = weighed(weight, register.Decimals())
	var text bytes.Buffer
	organiser.WriteCSV(&text, rows) // a buffer cannot fail
	issued.File = cmp.Or(i.path, fmt.Sprintf("poll-%d-credentials.csv", id))
	if there, _ := os.ReadFile(issued.File); bytes.Equal(there, text.Bytes()) { // from a run that was cut short
		return issued, nil
	}
	return issued, explainExisting(durable.CreateFile(issued.File, text.Bytes(), 0o600), issued.File)
}

type issuedView struct {
	Poll        uint64      `json:"poll"`
	Issued      int         `json:"issued"`
	Weight      json.Number `json:"total_weight"`
	FirstSerial uint32      `json:"first_serial"`
	File        string      `json:"credentials_file,omitempty"`
	Register    string      `json:"register_file,omitempty"`

	list rollView
}

func (v issuedView) writeText(w io.Writer) {
	if v.list.File != "" {
		v.list.writeSummary(w)
	}
	if v.Issued > 0 {
		fmt.Fprintf(w, "Wrote %s for poll %d to %s. Whoever holds one can vote with it.\n",
			count(v.Issued, "pass"), v.Poll, v.File)
		fmt.Fprintf(w, "Keep %s, which has none of them: it takes that to replace a lost one.\n", v.Register)
	}
}
