package command

import (
	"errors"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerType = regexp.MustCompile(`^u?int\d*$`)
	wholeNumber = regexp.MustCompile(`^([-+]?)0*([1-9][\d_]*|0)$`)
)

// A decimalFlag is an integer flag in base ten. The library guesses the base, so that 0100 would be 64.
type decimalFlag struct{ pflag.Value }

func (f decimalFlag) Set(text string) error {
	match := wholeNumber.FindStringSubmatch(text)
	if match == nil {
		return errors.New("want a whole number in digits alone, with no point, comma or space")
	}
	return f.Value.Set(match[1] + match[2])
}

// ReadInBaseTen makes a decimalFlag of each integer flag of a command, and of those under it.
func ReadInBaseTen(cmd *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{cmd.Flags(), cmd.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if integerType.MatchString(flag.Value.Type()) {
				flag.Value = decimalFlag{flag.Value}
			}
		})
	}
	for _, child := range cmd.Commands() {
		ReadInBaseTen(child)
	}
}
