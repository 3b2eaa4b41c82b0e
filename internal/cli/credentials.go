package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/csv"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// votePath leads to a gateway's voting page. The credential follows in the
// fragment, which browsers do not send to the server.
const votePath = "/vote#"

func votingLink(gateway string, pass client.Pass) string {
	return strings.TrimRight(gateway, "/") + votePath + pass.Text()
}

// A voter's name stays in the requester's files. The network never sees it.
type voter struct {
	name   string
	weight uint32
}

// listVoters returns n nameless voters of weight 1, or those in a roll.
func listVoters(n uint32, rollPath string) ([]voter, error) {
	switch {
	case n > 0 && rollPath != "":
		return nil, usagef("give either a number of voters or a roll, not both")
	case n > records.MaxVoters:
		return nil, usagef("a poll has at most %d voters", records.MaxVoters)
	case rollPath != "":
		return readRoll(rollPath)
	}
	voters := make([]voter, n)
	for i := range voters {
		voters[i].weight = 1
	}
	return voters, nil
}

func readRoll(path string) ([]voter, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	// Spreadsheets begin their files with a byte order mark.
	reader := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	reader.FieldsPerRecord, reader.TrimLeadingSpace = -1, true
	rows, err := reader.ReadAll()
	if err != nil {
		return nil, usagef("%s: %v", path, err)
	}
	var voters []voter
	for i, row := range rows {
		if i == 0 && strings.EqualFold(row[0], "name") {
			continue
		}
		weight := uint64(1)
		if len(row) > 1 {
			weight, err = strconv.ParseUint(cmp.Or(row[1], "1"), 10, 32)
		}
		if err != nil || weight == 0 || len(row) > 2 {
			return nil, usagef("%s, row %d: want a name, and optionally a whole weight of 1 or more", path, i+1)
		}
		voters = append(voters, voter{row[0], uint32(weight)})
	}
	return voters, nil
}

// An issuer writes credentials to a CSV file.
type issuer struct {
	registrarPath, path string
	registrar           ed25519.PrivateKey
}

func (i *issuer) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&i.registrarPath, "registrar", "", "the key `file` that signs credentials (default that of --key)")
	flags.StringVar(&i.path, "credentials", "", "the new CSV `file` for the credentials (default one named for the poll)")
}

// prepare finds what would stop the issue, while that still costs nothing.
func (i *issuer) prepare(s *session) (err error) {
	if _, err := os.Lstat(i.path); err == nil {
		return explainExisting(fs.ErrExist, i.path)
	}
	if i.registrarPath == "" {
		i.registrar, err = s.key()
	} else {
		i.registrar, err = keyfile.Read(i.registrarPath)
	}
	return err
}

func (i *issuer) issue(s *session, c *client.Client, id uint64, first uint32, voters []voter) (issuedView, error) {
	issued := issuedView{Poll: id, Issued: len(voters), FirstSerial: first}
	if len(voters) == 0 {
		return issued, nil
	}
	report, clear := s.progress("Issuing")
	defer clear()
	var text bytes.Buffer
	rows := csv.NewWriter(&text)
	rows.Write([]string{"serial", "name", "weight", "credential", "link"})
	for n, v := range voters {
		pass := c.Issue(i.registrar, id, first+uint32(n), v.weight)
		rows.Write([]string{fmt.Sprint(pass.Serial), v.name, fmt.Sprint(v.weight), pass.Text(), votingLink(s.gateways[0], pass)})
		report(n+1, len(voters))
	}
	rows.Flush()
	issued.File = cmp.Or(i.path, fmt.Sprintf("poll-%d-credentials.csv", id))
	return issued, explainExisting(durable.CreateFile(issued.File, text.Bytes(), 0o600), issued.File)
}

type issuedView struct {
	Poll        uint64 `json:"poll"`
	Issued      int    `json:"issued"`
	FirstSerial uint32 `json:"first_serial"`
	File        string `json:"credentials_file,omitempty"`
}

func (v issuedView) writeText(w io.Writer) {
	if v.Issued > 0 {
		fmt.Fprintf(w, "Wrote %s for poll %d to %s. Whoever holds one can vote with it.\n",
			count(v.Issued, "credential"), v.Poll, v.File)
	}
}

func issueCommand() *cobra.Command {
	var issuer issuer
	var first, n uint32
	var roll string
	cmd := &cobra.Command{
		Use:   "issue POLL --first SERIAL",
		Short: "Issue more credentials, or replace lost ones",
		Long: `Issue credentials with serials from --first on. The network does not know which
serials you have issued, and counts one ballot for each. So use new serials for
new voters, and the old serial to replace a lost credential, which stays valid
until either has voted.`,
	}
	issuer.addFlags(cmd.Flags())
	cmd.Flags().Uint32Var(&first, "first", 0, "the first credential's `serial`")
	cmd.Flags().Uint32Var(&n, "voters", 0, "how many credentials to issue, each of weight 1 (default 1)")
	cmd.Flags().StringVar(&roll, "roll", "", "issue one for each line of this CSV `file` instead")
	cmd.MarkFlagRequired("first")
	return pollCommandWith(cmd, func(ctx context.Context, s *session, c *client.Client, id uint64) error {
		if roll == "" {
			n = max(n, 1)
		}
		voters, err := listVoters(n, roll)
		if err != nil {
			return err
		}
		issuer.path = cmp.Or(issuer.path, fmt.Sprintf("poll-%d-credentials-from-%d.csv", id, first))
		if err := issuer.prepare(s); err != nil {
			return err
		}
		job, err := c.Job(ctx, id)
		if err != nil {
			return err
		}
		switch spec := job.Spec(); {
		case !bytes.Equal(spec.GetRegistrar(), keyfile.Public(issuer.registrar)):
			return usagef("poll %d's registrar is %x; name its key file with --registrar", id, spec.GetRegistrar())
		case uint64(first)+uint64(len(voters)) > uint64(spec.GetMaxVoters()):
			return usagef("poll %d has only serials 0 to %d; a poll gets room for more with --spare", id, spec.GetMaxVoters()-1)
		}
		issued, err := issuer.issue(s, c, id, first, voters)
		if err != nil {
			return err
		}
		return s.print(issued)
	})
}
