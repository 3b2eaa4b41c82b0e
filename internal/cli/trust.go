package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client"
)

func writeTrusted(w io.Writer, trusted []string) {
	if len(trusted) > 0 {
		fmt.Fprintf(w, "Taken on trust:\n  %s\n", strings.Join(trusted, "\n  "))
	}
}

// writeSigners gives whole keys, since they may have to be held against their owners.
func writeSigners(w io.Writer, heading string, signers []client.Signer) {
	if len(signers) == 0 {
		return
	}
	fmt.Fprintln(w, heading)
	table(w, func(w io.Writer) {
		for _, signer := range signers {
			noun := "batches"
			if signer.Batches == 1 {
				noun = "batch"
			}
			fmt.Fprintf(w, "  member %d\t%s\t%d %s\n", signer.Member, hexBytes(signer.Operator), signer.Batches, noun)
		}
	})
}

func memberNumbers(signers []client.Signer) string {
	numbers := make([]string, len(signers))
	for i, signer := range signers {
		numbers[i] = fmt.Sprint(signer.Member)
	}
	return strings.Join(numbers, ", ")
}
