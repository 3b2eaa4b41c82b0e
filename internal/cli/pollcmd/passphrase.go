package pollcmd

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

// passphraseVariable is no flag, since other users can see a command's arguments.
const passphraseVariable = "QUORUMGLASS_PASSPHRASE"

// A passphrase comes from the environment, or else from the person at the terminal, who is asked only once.
type passphrase struct {
	cmd *cobra.Command
	// text is empty until it is known.
	text string
}

func newPassphrase(cmd *cobra.Command) *passphrase {
	return &passphrase{cmd, os.Getenv(passphraseVariable)}
}

// keys are those of a console that is to last.
func (p *passphrase) keys() store.Keys {
	ask := func(isNew bool) (string, error) { return p.get("the console", isNew) }
	return vault.Keeper{Store: vault.System{}, Passphrase: ask, PreferPassphrase: p.text != ""}.Key
}

func (p *passphrase) get(of string, isNew bool) (string, error) {
	if p.text != "" {
		return p.text, nil
	}
	in, isFile := p.cmd.InOrStdin().(*os.File)
	if !isFile || !term.IsTerminal(int(in.Fd())) {
		return "", command.WithHint(command.Usagef("%s needs a passphrase, and there is no terminal at which to ask for it", of), "set %s", passphraseVariable)
	}
	prompts := []string{"The passphrase of " + of}
	if isNew {
		prompts = []string{"Choose a passphrase for " + of + ". It cannot be recovered", "The same again"}
	}
	var typed []string
	for _, prompt := range prompts {
		text, err := p.read(int(in.Fd()), prompt)
		if err != nil {
			return "", err
		}
		if typed = append(typed, text); text == "" || text != typed[0] {
			return "", command.Usagef("the passphrase is empty, or was not the same twice")
		}
	}
	p.text = typed[0]
	return p.text, nil
}

// read gives up at Ctrl-C, which this program catches, and which term.ReadPassword would therefore not notice.
func (p *passphrase) read(terminal int, prompt string) (string, error) {
	before, err := term.GetState(terminal)
	if err != nil {
		return "", err
	}
	defer term.Restore(terminal, before)
	fmt.Fprint(p.cmd.ErrOrStderr(), prompt, ": ")
	defer fmt.Fprintln(p.cmd.ErrOrStderr())
	var text []byte
	done := make(chan error, 1)
	go func() {
		var err error
		text, err = term.ReadPassword(terminal)
		done <- err
	}()
	select {
	case err := <-done:
		return string(text), err
	case <-p.cmd.Context().Done():
		return "", p.cmd.Context().Err()
	}
}
