package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// An issuer writes passes to a CSV file.
type issuer struct {
	registrarPath, path string
	// key is the organiser's. So is registrar, unless the poll has one of its own, which is derived from that.
	key, registrar ed25519.PrivateKey
	// request is the nonce of the poll's request, if findRegistrar has found one in the log.
	request string
	// sites serve the voting page.
	sites []string
}

func (i *issuer) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&i.registrarPath, "registrar", "", "the key `file` that signs passes (default that of --key)")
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

// findRegistrar comes after readKey.
func (i *issuer) findRegistrar(ctx context.Context, c *client.Client, job *api.Job) error {
	nonce, err := c.RequestNonce(ctx, job.GetId())
	if err != nil {
		return err
	}
	if nonce != (client.Nonce{}) {
		i.request = fmt.Sprintf("%x", nonce[:])
	}
	i.registrar, err = client.RegistrarIn(job.Spec(), nonce[:], i.key)
	if errors.Is(err, client.ErrNotRegistrar) {
		return usagef("poll %d's registrar is %x; name its key file with --registrar", job.GetId(), job.Spec().GetRegistrar())
	}
	return err
}

// newRegister keeps a poll that has a registrar of its own apart from one that had its number before a reset.
func (i *issuer) newRegister(g *client.Genesis, id uint64, dir string) *register {
	r := newRegister(g, id, dir)
	r.Request, r.logged = i.request, i.request
	if !i.registrar.Equal(i.key) {
		r.Registrar = fmt.Sprintf("%x", keyfile.Public(i.registrar))
		r.path = fmt.Sprintf("%s-%.8s.json", strings.TrimSuffix(r.path, ".json"), r.Registrar)
	}
	return r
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

// issue writes passes for a list that the register has from first on. It saves
// the register before, so that there is never a pass which that lacks.
// Each voter must be in one of the poll's groups, if it has any.
func (i *issuer) issue(ctx context.Context, s *session, c *client.Client, spec *api.JobSpec, register *register, first uint32, list rollView) (issuedView, error) {
	id, voters := register.Poll, register.Voters[first:][:list.Voters]
	issued := issuedView{Poll: id, Issued: len(voters), Weight: voters.Weight(), FirstSerial: first, list: list}
	if len(voters) == 0 {
		return issued, nil
	}
	if err := register.save(); err != nil {
		return issued, err
	}
	issued.Register = register.path
	i.findSites(ctx, s, c, id)
	report, clear := s.progress("Issuing")
	defer clear()
	header := []string{"serial", "name", "weight", "credential", "link", "second_link"}
	if slices.ContainsFunc(voters, func(v roll.Voter) bool { return v.Email != "" || v.Group != "" }) {
		header = append(header, "email", "group")
	}
	rows := [][]string{header}
	for n, v := range voters {
		group, _ := v.GroupIn(spec.GetGroups())
		pass := c.DerivePass(i.registrar, id, first+uint32(n), v.Weight, group)
		link, second := client.Links(i.sites, pass)
		rows = append(rows, []string{fmt.Sprint(pass.Serial), cell(v.Name), fmt.Sprint(v.Weight), pass.Text(), link, second, cell(v.Email), cell(v.Group)}[:len(header)])
		report(n+1, len(voters))
	}
	var text bytes.Buffer
	organiser.WriteCSV(&text, rows) // a buffer cannot fail
	issued.File = cmp.Or(i.path, fmt.Sprintf("poll-%d-credentials.csv", id))
	if there, _ := os.ReadFile(issued.File); bytes.Equal(there, text.Bytes()) { // from a run that was cut short
		return issued, nil
	}
	return issued, explainExisting(durable.CreateFile(issued.File, text.Bytes(), 0o600), issued.File)
}

type issuedView struct {
	Poll        uint64 `json:"poll"`
	Issued      int    `json:"issued"`
	Weight      uint64 `json:"total_weight"`
	FirstSerial uint32 `json:"first_serial"`
	File        string `json:"credentials_file,omitempty"`
	Register    string `json:"register_file,omitempty"`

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
