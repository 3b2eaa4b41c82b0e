//go:build !amd64 || purego

package lanes

// Available says whether this processor has the instructions. If not, nothing else here may be called.
const Available = false

func multiply(_, _, _ *element)              { panic("lanes: not available") }
func addAndSubtract(_, _, _, _ *element)     { panic("lanes: not available") }
func pick(*addend, *[9]addend, *[width]int8) { panic("lanes: not available") }
