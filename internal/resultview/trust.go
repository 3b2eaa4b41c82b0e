package resultview

import (
	"fmt"
	"io"
	"strings"

	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
)

func WriteTrusted(w io.Writer, trusted []string) {
	if len(trusted) > 0 {
		fmt.Fprintf(w, "Taken on trust:\n  %s\n", strings.Join(trusted, "\n  "))
	}
}

// WriteSigners gives whole keys, since they may have to be held against their owners.
func WriteSigners(w io.Writer, heading string, signers []observing.Signer) {
	if len(signers) == 0 {
		return
	}
	fmt.Fprintln(w, heading)
	display.Table(w, func(w io.Writer) {
		for _, signer := range signers {
			noun := "batches"
			if signer.Batches == 1 {
				noun = "batch"
			}
			fmt.Fprintf(w, "  member %d\t%s\t%d %s\n", signer.Member, display.HexBytes(signer.Operator), signer.Batches, noun)
		}
	})
}

func MemberNumbers(signers []observing.Signer) string {
	numbers := make([]string, len(signers))
	for i, signer := range signers {
		numbers[i] = fmt.Sprint(signer.Member)
	}
	return strings.Join(numbers, ", ")
}
