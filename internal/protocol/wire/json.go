package wire

// JSONStructure returns the length of some JSON without its white space and the contents of its strings.
// Decoding may take many times that much memory, but only a few copies of the rest.
func JSONStructure(text []byte) (length int) {
	inString := false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			inString = !inString
			length++
		case inString && c == '\\':
			i++
		case !inString && c > ' ':
			length++
		}
	}
	return length
}
