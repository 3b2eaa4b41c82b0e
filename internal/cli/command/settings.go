package command

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const ConfigFlag = "config"

const SettingsHelp = `Any flag that is not given is taken from the environment (--log-level from
QUORUMGLASS_LOG_LEVEL), and failing that from the file named by --config, which
has one "log-level = debug" to a line.`

// ApplySettings fills in the flags that the command line left unset.
func ApplySettings(cmd *cobra.Command) error {
	flags := cmd.Flags()
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "QUORUMGLASS_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", variable, err))
			}
		}
	})
	if path, _ := flags.GetString(ConfigFlag); path != "" {
		errs = append(errs, applySettingsFile(cmd, path))
	}
	return errors.Join(errs...)
}

func applySettingsFile(cmd *cobra.Command, path string) error {
	flags := cmd.Flags()
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// A list may take several lines, so note what outranks the file beforehand.
	given := make(map[string]bool)
	flags.Visit(func(flag *pflag.Flag) { given[flag.Name] = true })

	for i, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		name, value, ok := strings.Cut(line, "=")
		if !ok {
			return fmt.Errorf(`%s:%d: want "name = value"`, path, i+1)
		}
		// One file may serve several commands, so only a name that none has is a mistake.
		if name = strings.TrimSpace(name); given[name] || flags.Lookup(name) == nil && hasFlag(cmd.Root(), name) {
			continue
		}
		if err := flags.Set(name, strings.TrimSpace(value)); err != nil {
			return fmt.Errorf("%s:%d: %w", path, i+1, err)
		}
	}
	return nil
}

func hasFlag(cmd *cobra.Command, name string) bool {
	return cmd.Flags().Lookup(name) != nil ||
		slices.ContainsFunc(cmd.Commands(), func(child *cobra.Command) bool { return hasFlag(child, name) })
}
