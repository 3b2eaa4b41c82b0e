// Package party runs a small network, in which each of a few organisations keeps a replica, a gateway and an operator in one folder.
//
// Its ceremonies are those of package ceremony, with the files carried by a [rendezvous]. Whoever
// carries them is trusted for nothing: the parties compare one id by voice, which covers every key.
package party

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/rendezvous"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// A member is all that a party tells the others of itself.
type member struct {
	genesis.Party
	Address string      `json:"address"`
	URL     string      `json:"url"`
	Keeper  genesis.Hex `json:"keeper"`
	Account genesis.Hex `json:"account"`
}

func (m member) check(allowPrivate bool) error {
	host, port, _ := net.SplitHostPort(m.Address)
	number, _ := strconv.ParseUint(port, 10, 16)
	switch err := genesis.CheckName(m.Name); {
	case err != nil:
		return err
	case host == "" || number == 0 || net.ParseIP(host).IsUnspecified() || !genesis.IsBaseURL("https://"+m.Address):
		return fmt.Errorf("the replica's address is %q; want a host and port that others can reach, such as a.example.org:7400", m.Address)
	case !genesis.IsBaseURL(m.URL) || (!allowPrivate && !strings.HasPrefix(m.URL, "https://")):
		return fmt.Errorf("the gateway's URL is %q; want one like https://a.example.org", m.URL)
	case slices.ContainsFunc([]genesis.Hex{m.Replica, m.Operator, m.Gateway, m.Keeper, m.Account}, func(key genesis.Hex) bool { return len(key) != 32 }):
		return fmt.Errorf("%q lacks a key", m.Name)
	}
	return nil
}

// checkApart keeps one party from passing for another.
func (m member) checkApart(others []member) error {
	for _, other := range others {
		if strings.EqualFold(m.Name, other.Name) || m.Address == other.Address || m.URL == other.URL {
			return fmt.Errorf("%q has the name, the address or the URL of %q", m.Name, other.Name)
		}
	}
	return nil
}

// checkSeat fails unless a ceremony has given a seat the keys that its member announced.
func (m member) checkSeat(seat genesis.Replica) error {
	if !bytes.Equal(seat.Key, m.Replica) || !bytes.Equal(seat.Keeper, m.Keeper) {
		return fmt.Errorf("the card of %q has other keys than it announced", m.Name)
	}
	return nil
}

func encode(message any) []byte {
	data, err := json.Marshal(message)
	if err != nil {
		panic(err) // every message can be encoded
	}
	return data
}

func decode[T any](data []byte) (message T, _ error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&message); err != nil {
		return message, fmt.Errorf("a party's message cannot be read; all must run the same version: %w", err)
	}
	return message, nil
}

// round returns everybody's messages, and the place of this party's own.
func round[T any](ctx context.Context, exchange rendezvous.Exchange, own T) (all []T, at int, _ error) {
	sent := encode(own)
	texts, err := exchange.Round(ctx, sent)
	if err != nil {
		return nil, 0, err
	}
	for _, text := range texts {
		message, err := decode[T](text)
		if err != nil {
			return nil, 0, err
		}
		all = append(all, message)
	}
	if at = slices.IndexFunc(texts, func(text []byte) bool { return bytes.Equal(text, sent) }); at < 0 {
		return nil, 0, errors.New("this party's message was changed or left out on its way")
	}
	return all, at, nil
}

// carry plays a ceremony whose files are in a folder to its end.
func carry(ctx context.Context, exchange rendezvous.Exchange, folder string, join func() (ceremony.Progress, error)) (*genesis.Genesis, error) {
	type file struct {
		Name string `json:"name"`
		Text []byte `json:"text"`
	}
	for {
		progress, err := join()
		if err != nil || progress.Genesis != nil {
			return progress.Genesis, err
		}
		if len(progress.Wrote) != 1 {
			return nil, fmt.Errorf("%s never came", strings.Join(progress.Awaits, ", "))
		}
		own := file{Name: progress.Wrote[0]}
		if own.Text, err = os.ReadFile(filepath.Join(folder, own.Name)); err != nil {
			return nil, err
		}
		files, _, err := round(ctx, exchange, own)
		if err != nil {
			return nil, err
		}
		for _, f := range files {
			if !slices.Contains(progress.Awaits, f.Name) {
				continue
			}
			if err := durable.CreateFile(filepath.Join(folder, f.Name), f.Text, 0o644); err != nil {
				return nil, err
			}
		}
	}
}

// writeID prints an id whole, and then in groups for reading aloud.
func writeID(w io.Writer, label string, id [32]byte) {
	var groups []string
	for group := range slices.Chunk(id[:], 2) {
		groups = append(groups, fmt.Sprintf("%x", group))
	}
	fmt.Fprintf(w, "%s %x\n\n    %s\n    %s\n\n", label, id, strings.Join(groups[:8], " "), strings.Join(groups[8:], " "))
}

// writeParties lists a network's parties under some settings, and says what it takes to harm it.
func writeParties(w io.Writer, g *genesis.Genesis, s genesis.Settings) {
	for i, replica := range g.Replicas {
		party := s.PartyOf(replica.Key)
		fmt.Fprintf(w, "  %d  %q  %q", i+1, party.Name, replica.Address)
		if at := slices.IndexFunc(s.Gateways, func(g genesis.Gateway) bool { return bytes.Equal(g.Key, party.Gateway) }); at >= 0 {
			fmt.Fprintf(w, "  %s", s.Gateways[at].URL)
		}
		fmt.Fprintln(w)
	}
	threshold := int(s.MinCommittee)/2 + 1
	fmt.Fprintf(w, "%d of the %d must sign, and a committee is %d of %d. It takes %d of the parties together to read ballots.\n",
		g.Signers, len(g.Replicas), threshold, s.MinCommittee, g.KeepersUnder(s).Readers(threshold))
}
