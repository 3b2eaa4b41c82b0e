package pollcmd

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/resultview"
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

const registrarHelp = "the key `file` that signs passes (default a key for this poll or roll alone, which is derived from --key)"

func (i *issuer) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&i.registrarPath, "registrar", "", registrarHelp)
	flags.StringVar(&i.path, "credentials", "", "the new CSV `file` for the passes (default one named for the poll)")
	addLinkTo(flags, &i.sites)
}

func addLinkTo(flags *pflag.FlagSet, sites *[]string) {
	flags.Var(siteList{sites}, "link-to", "the `URL` of a gateway, or of a site with the files of \"pages export\", whose page the links open (default all of the poll's gateways)")
}

// A siteList is the value of --link-to. It refuses what no link can begin with, since mail cannot be called back.
type siteList struct{ urls *[]string }

func (l siteList) String() string { return strings.Join(*l.urls, ",") }
func (siteList) Type() string     { return "strings" }

func (l siteList) Set(text string) error {
	for site := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		site = strings.TrimSpace(site)
		u, err := url.Parse(site)
		if err != nil || (u.Scheme != "https" && u.Scheme != "http") || u.Hostname() == "" || strings.ContainsAny(site, "?# ") {
			return errors.New("want a URL such as https://vote.example.org")
		}
		*l.urls = append(*l.urls, site)
	}
	return nil
}

// checkFile finds what would stop the passes from being written, while that still costs nothing.
func (i *issuer) checkFile() error {
	if err := command.CheckAbsent(i.path); err != nil {
		return err
	}
	probe, err := os.CreateTemp(filepath.Dir(i.path), ".tmp-*")
	if err != nil {
		return command.WithHint(fmt.Errorf("the passes could not be written: %w", err), "name a file in a folder that you can write to with --credentials")
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

func (i *issuer) readKey(s *command.Session) (err error) {
	if i.registrarPath == "" {
		i.key, err = s.Key()
	} else {
		i.key, err = keyfile.Read(i.registrarPath)
	}
	return err
}

// newRegistrar returns the key that is to sign the passes of a request with this nonce.
func (i *issuer) newRegistrar(nonce client.Nonce) ed25519.PrivateKey {
	if i.registrarPath == "" {
		return organising.DeriveRegistrar(i.key, nonce[:])
	}
	return i.key
}

// findSites settles which gateways the links name. The poll is paid for by now,
// so if its record cannot be had, the gateways that were named will do.
func (i *issuer) findSites(ctx context.Context, s *command.Session, c *client.Client, id uint64) {
	if len(i.sites) > 0 {
		return
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	var err error
	i.sites, err = c.Gateways(ctx, id)
	if err != nil {
		s.Warn("the links name only the gateways that you gave: %v", err)
		i.sites = s.Gateways
	}
}

// issue writes the passes of an issuing that the register has entered.
func (i *issuer) issue(ctx context.Context, s *command.Session, c *client.Client, id uint64, register *organiser.Register, u *rollchange.Issuing, list rollView) (issuedView, error) {
	voters, err := register.Passes(u)
	issued := issuedView{Poll: id, Issued: len(voters), FirstSerial: u.First, list: list}
	if err != nil || len(voters) == 0 {
		return issued, err
	}
	issued.Register = register.File
	i.findSites(ctx, s, c, id)
	var weight uint64
	for _, v := range voters {
		weight += v.Weight
	}
	issued.Weight, issued.File = resultview.Weighed(weight, register.Decimals()), cmp.Or(i.path, fmt.Sprintf("poll-%d-credentials.csv", id))
	return issued, i.writePasses(context.WithoutCancel(ctx), s, issued.File, register, oneBatch(voters)) // the timeout is for the network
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

func (v issuedView) WriteText(w io.Writer) {
	if v.list.File != "" {
		v.list.writeSummary(w)
	}
	if v.Issued > 0 {
		fmt.Fprintf(w, "Wrote %s for poll %d to %s. Whoever holds one can vote with it.\n",
			display.Count(v.Issued, "pass"), v.Poll, v.File)
		fmt.Fprintf(w, "Keep %s, which has none of them: it takes that to replace a lost one.\n", v.Register)
	}
}
