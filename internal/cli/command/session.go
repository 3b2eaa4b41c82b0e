// Package command has what all commands share: settings, the session, errors and exit codes.
package command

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
	JsonFlag = "json"
	// QuietFor is as long as a person at a terminal should wait without being told why.
	QuietFor = 5 * time.Second
)

// A Session is one run of a command that a person types. All such commands take
// the same settings, so that one environment or --config file suits them all.
type Session struct {
	GenesisPath, KeyPath string
	Gateways             []string
	Timeout              time.Duration
	JSON                 bool

	// Results go to out. What is only for the person watching goes to notes.
	Out, Notes io.Writer
	In         io.Reader
	// loneWord is set once an answer has rested on one gateway. It is nil until the session connects.
	loneWord *atomic.Bool
}

// User gives cmd the common settings, and makes it call run.
func User(cmd *cobra.Command, run func(ctx context.Context, s *Session, args []string) error) *cobra.Command {
	s := new(Session)
	flags := cmd.Flags()
	flags.StringVar(&s.GenesisPath, "genesis", "genesis.json", "the network's genesis `file`")
	flags.StringSliceVar(&s.Gateways, "gateway", nil, "a gateway's `URL`; give several, and the next is tried when one fails")
	flags.StringVar(&s.KeyPath, "key", "", "your account's key `file`")
	flags.DurationVar(&s.Timeout, "timeout", time.Minute, "how long to keep trying to reach the network")
	// Gives output that a program can read. Off, because people read text. Turn it on in scripts. Not measured,
	// and no journal entry.
	flags.BoolVar(&s.JSON, JsonFlag, false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s.In, s.Out, s.Notes = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
		return run(cmd.Context(), s, args)
	}
	return cmd
}

// Network is userCommand for a short talk with the network: run gets a
// client, and a context that ends with the timeout.
func Network(cmd *cobra.Command, run func(ctx context.Context, s *Session, c *client.Client, args []string) error) *cobra.Command {
	return User(cmd, func(ctx context.Context, s *Session, args []string) error {
		c, err := s.Connect()
		if err != nil {
			return err
		}
		ctx, cancel := s.Limit(ctx)
		defer cancel()
		return run(ctx, s, c, args)
	})
}

// Group returns a command that only holds others.
func Group(name, short string, commands ...*cobra.Command) *cobra.Command {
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

// Limit applies the timeout. A mistyped gateway looks just like one that is
// restarting, so the person is told early what the wait is for.
func (s *Session) Limit(ctx context.Context) (context.Context, context.CancelFunc) {
	return s.withNotice(context.WithTimeout(ctx, s.Timeout))
}

// LimitStall is limit for a download, which has longer while its bytes keep coming.
func (s *Session) LimitStall(ctx context.Context) (context.Context, context.CancelFunc) {
	return s.withNotice(client.WithStallTimeout(ctx, s.Timeout))
}

func (s *Session) withNotice(ctx context.Context, cancel context.CancelFunc) (context.Context, context.CancelFunc) {
	notice := time.AfterFunc(QuietFor, func() {
		s.Warn("still waiting for %s, for up to %v (--timeout)", strings.Join(s.Gateways, ", "), s.Timeout)
	})
	return ctx, func() {
		notice.Stop()
		cancel()
	}
}

func (s *Session) Genesis() (*client.Genesis, error) {
	g, err := client.LoadGenesis(s.GenesisPath)
	return g, WithHint(err, `name the network's genesis file with --genesis, or get it with "quorumglass genesis fetch"`)
}

var ErrNoGateway = UsageError{errors.New("no gateway was named: give --gateway URL, or set QUORUMGLASS_GATEWAY")}

func (s *Session) Connect() (*client.Client, error) {
	g, err := s.Genesis()
	if err != nil {
		return nil, err
	}
	if len(s.Gateways) == 0 {
		return nil, ErrNoGateway
	}
	s.loneWord = cmp.Or(s.loneWord, new(atomic.Bool))
	c, err := client.New(client.Config{Genesis: g, Gateways: s.Gateways, OnLoneWord: s.labelLoneWord})
	if err != nil {
		return nil, UsageError{err}
	}
	return c, nil
}

func (s *Session) Key() (ed25519.PrivateKey, error) {
	if s.KeyPath == "" {
		return nil, Usagef(`no key was named: give --key FILE, or make one with "quorumglass key new FILE"`)
	}
	return keyfile.Read(s.KeyPath)
}

// A View is a command's result. Its fields are what --json prints.
type View interface {
	WriteText(w io.Writer)
}

func (s *Session) Print(v View) error {
	if s.JSON {
		return s.printJSON(v)
	}
	buffered := bufio.NewWriter(s.Out) // which keeps the first error
	v.WriteText(buffered)
	return buffered.Flush()
}

// printJSON marks an object that rests on one gateway's word, as a warning marks the text.
func (s *Session) printJSON(v View) error {
	var line bytes.Buffer
	if err := WriteJSON(&line, v); err != nil {
		return err
	}
	fields, isObject := bytes.CutPrefix(line.Bytes(), []byte(`{"`))
	if isObject && s.loneWord != nil && s.loneWord.Load() {
		fields = append([]byte(`{"lone_word":true,"`), fields...)
	} else {
		fields = line.Bytes()
	}
	_, err := s.Out.Write(fields)
	return err
}

// WriteJSON writes one line, so that a stream of values can be read line by line.
func WriteJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func (s *Session) Note(format string, args ...any) { fmt.Fprintf(s.Notes, format+"\n", args...) }

// Warn is silent under --json, where a program expects only an error on that stream.
func (s *Session) Warn(format string, args ...any) {
	if !s.JSON {
		s.Note("quorumglass: warning: "+format, args...)
	}
}

func (s *Session) labelLoneWord(gateway string) {
	if s.loneWord.Swap(true) {
		return
	}
	s.Warn("no second gateway bears out %s, so some of this is its word alone", gateway)
}

func (s *Session) WarnIfToy(g *client.Genesis) {
	if g.Profile == "toy" {
		s.Warn("this network has the toy profile, which is for tests: anyone can read its ballots")
	}
}

func ParsePoll(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, Usagef(`%q is not a poll's number; "quorumglass poll list" shows them`, text)
	}
	return id, nil
}

// Aside is for an outcome that is not this command's own.
func (s Session) Aside() *Session {
	if s.Out = s.Notes; s.JSON {
		s.Out = io.Discard
	}
	return &s
}
