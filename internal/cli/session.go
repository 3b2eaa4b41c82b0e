package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	jsonFlag = "json"
	// quietFor is as long as a person at a terminal should wait without being told why.
	quietFor = 5 * time.Second
)

// A session is one run of a command that a person types. All such commands take
// the same settings, so that one environment or --config file suits them all.
type session struct {
	genesisPath, keyPath string
	gateways             []string
	timeout              time.Duration
	json                 bool

	// Results go to out. What is only for the person watching goes to notes.
	out, notes io.Writer
	in         io.Reader
	// loneWord is set once an answer has rested on one gateway. It is nil until the session connects.
	loneWord *atomic.Bool
}

// userCommand gives cmd the common settings, and makes it call run.
func userCommand(cmd *cobra.Command, run func(ctx context.Context, s *session, args []string) error) *cobra.Command {
	s := new(session)
	flags := cmd.Flags()
	flags.StringVar(&s.genesisPath, "genesis", "genesis.json", "the network's genesis `file`")
	flags.StringSliceVar(&s.gateways, "gateway", nil, "a gateway's `URL`; give several, and the next is tried when one fails")
	flags.StringVar(&s.keyPath, "key", "", "your account's key `file`")
	flags.DurationVar(&s.timeout, "timeout", time.Minute, "how long to keep trying to reach the network")
	// Gives output that a program can read. Off, because people read text. Turn it on in scripts. Not measured,
	// and no journal entry.
	flags.BoolVar(&s.json, jsonFlag, false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s.in, s.out, s.notes = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
		return run(cmd.Context(), s, args)
	}
	return cmd
}

// networkCommand is userCommand for a short talk with the network: run gets a
// client, and a context that ends with the timeout.
func networkCommand(cmd *cobra.Command, run func(ctx context.Context, s *session, c *client.Client, args []string) error) *cobra.Command {
	return userCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		c, err := s.connect()
		if err != nil {
			return err
		}
		ctx, cancel := s.limit(ctx)
		defer cancel()
		return run(ctx, s, c, args)
	})
}

// group returns a command that only holds others.
func group(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use:   name,
		Short: short,
		Args:  cobra.NoArgs,
		// Without a RunE, cobra would answer a misspelt command with help and success.
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(commands...)
	return cmd
}

// limit applies the timeout. A mistyped gateway looks just like one that is
// restarting, so the person is told early what the wait is for.
func (s *session) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	return s.withNotice(context.WithTimeout(ctx, s.timeout))
}

// limitStall is limit for a download, which has longer while its bytes keep coming.
func (s *session) limitStall(ctx context.Context) (context.Context, context.CancelFunc) {
	return s.withNotice(client.WithStallTimeout(ctx, s.timeout))
}

func (s *session) withNotice(ctx context.Context, cancel context.CancelFunc) (context.Context, context.CancelFunc) {
	notice := time.AfterFunc(quietFor, func() {
		s.warn("still waiting for %s, for up to %v (--timeout)", strings.Join(s.gateways, ", "), s.timeout)
	})
	return ctx, func() {
		notice.Stop()
		cancel()
	}
}

func (s *session) genesis() (*client.Genesis, error) {
	g, err := client.LoadGenesis(s.genesisPath)
	return g, withHint(err, `name the network's genesis file with --genesis, or get it with "quorumglass genesis fetch"`)
}

var errNoGateway = usageError{errors.New("no gateway was named: give --gateway URL, or set QUORUMGLASS_GATEWAY")}

func (s *session) connect() (*client.Client, error) {
	g, err := s.genesis()
	if err != nil {
		return nil, err
	}
	if len(s.gateways) == 0 {
		return nil, errNoGateway
	}
	s.loneWord = cmp.Or(s.loneWord, new(atomic.Bool))
	c, err := client.New(client.Config{Genesis: g, Gateways: s.gateways, OnLoneWord: s.labelLoneWord})
	if err != nil {
		return nil, usageError{err}
	}
	return c, nil
}

func (s *session) key() (ed25519.PrivateKey, error) {
	if s.keyPath == "" {
		return nil, usagef(`no key was named: give --key FILE, or make one with "quorumglass key new FILE"`)
	}
	return keyfile.Read(s.keyPath)
}

// A view is a command's result. Its fields are what --json prints.
type view interface {
	writeText(w io.Writer)
}

func (s *session) print(v view) error {
	if s.json {
		return s.printJSON(v)
	}
	buffered := bufio.NewWriter(s.out) // which keeps the first error
	v.writeText(buffered)
	return buffered.Flush()
}

// printJSON marks an object that rests on one gateway's word, as a warning marks the text.
func (s *session) printJSON(v view) error {
	var line bytes.Buffer
	if err := writeJSON(&line, v); err != nil {
		return err
	}
	fields, isObject := bytes.CutPrefix(line.Bytes(), []byte(`{"`))
	if isObject && s.loneWord != nil && s.loneWord.Load() {
		fields = append([]byte(`{"lone_word":true,"`), fields...)
	} else {
		fields = line.Bytes()
	}
	_, err := s.out.Write(fields)
	return err
}

// writeJSON writes one line, so that a stream of values can be read line by line.
func writeJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func (s *session) note(format string, args ...any) { fmt.Fprintf(s.notes, format+"\n", args...) }

// warn is silent under --json, where a program expects only an error on that stream.
func (s *session) warn(format string, args ...any) {
	if !s.json {
		s.note("quorumglass: warning: "+format, args...)
	}
}

func (s *session) labelLoneWord(gateway string) {
	s.loneWord.Store(true)
	s.warn("no second gateway bears out %s, so some of this is its word alone", gateway)
}

func (s *session) warnIfToy(g *client.Genesis) {
	if g.Profile == "toy" {
		s.warn("this network has the toy profile, which is for tests: anyone can read its ballots")
	}
}

func parsePoll(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, usagef(`%q is not a poll's number; "quorumglass poll list" shows them`, text)
	}
	return id, nil
}

// aside is for an outcome that is not this command's own.
func (s session) aside() *session {
	if s.out = s.notes; s.json {
		s.out = io.Discard
	}
	return &s
}
