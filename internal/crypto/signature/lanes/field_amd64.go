//go:build !purego

package lanes

import "golang.org/x/sys/cpu"

// Available says whether this processor has the instructions. If not, nothing else here may be called.
var Available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// The results of these two may take the places of their operands.

//go:noescape
func multiply(product, a, b *element)

//go:noescape
func addAndSubtract(sum, difference, a, b *element)

// pick gives each lane the multiple that its digit names, from -8 to 8. Their limbs must be as those two leave them.
//
//go:noescape
func pick(picked *addend, multiples *[9]addend, digits *[width]int8)
