package genesis

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// ID returns the network's id: the SHA-256 of [Genesis.Brief]. It hashes every
// opening account; keep the result.
func (g *Genesis) ID() [32]byte { return sha256.Sum256(g.Brief()) }

// Brief returns the genesis file with only the hash of its opening accounts, in
// the canonical JSON of RFC 8785. A web page that knows a network's id needs
// nothing else: it hashes these bytes, and parses them. So does [Parse], and only
// a replica cannot do with the result.
func (g *Genesis) Brief() []byte {
	// Maps are encoded with their keys in order, and checkPortable rules out the
	// values on which Go and the RFC differ.
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(g.briefFields()); err != nil {
		panic(err) // they have just been decoded
	}
	return bytes.TrimSuffix(text.Bytes(), []byte("\n"))
}

func (g *Genesis) briefFields() map[string]any {
	brief := *g.Origin()
	brief.Accounts, brief.AccountsHash, brief.Eras = nil, g.accountsHash(), nil
	decoder := json.NewDecoder(bytes.NewReader(brief.Marshal()))
	decoder.UseNumber()
	var fields map[string]any
	if err := decoder.Decode(&fields); err != nil {
		panic(err) // they have just been encoded
	}
	return fields
}

// HasAccounts reports whether g lists its opening accounts, and not only their hash.
func (g *Genesis) HasAccounts() bool { return bytes.Equal(g.accountsHash(), hashAccounts(g.Accounts)) }

func (g *Genesis) accountsHash() Hex {
	if len(g.Accounts) == 0 && g.AccountsHash != nil {
		return g.AccountsHash
	}
	return hashAccounts(g.Accounts)
}

func hashAccounts(accounts []Account) Hex {
	hash := sha256.New()
	for _, account := range accounts {
		hash.Write(account.Key)
		hash.Write(binary.BigEndian.AppendUint64(nil, account.Balance))
	}
	return hash.Sum(nil)
}

// checkID makes sure that every reader of the file computes the same id.
func (g *Genesis) checkID() error {
	hash := g.accountsHash()
	if len(hash) != sha256.Size || (g.AccountsHash != nil && !bytes.Equal(g.AccountsHash, hash)) {
		return errors.New("the accounts do not have the hash that it gives for them")
	}
	// No genesis has these, and earlier editions must judge a charter as if they could not read them.
	known := *g
	known.Parties, known.DormantAfterMs = nil, 0
	return checkPortable(known.briefFields())
}

// checkPortable refuses a number that JavaScript would round, and a character
// that JSON encoders write in different ways.
func checkPortable(value any) error {
	var parts []any
	switch value := value.(type) {
	case json.Number:
		if _, err := strconv.ParseInt(value.String(), 10, 54); err != nil {
			return fmt.Errorf("%s is not a whole number below 2^53", value)
		}
	case string:
		if strings.ContainsFunc(value, unportable) {
			return fmt.Errorf("%q has a character that cannot be printed", value)
		}
	case []any:
		parts = value
	case map[string]any:
		for _, field := range value {
			parts = append(parts, field)
		}
	}
	for _, part := range parts {
		if err := checkPortable(part); err != nil {
			return err
		}
	}
	return nil
}

func unportable(r rune) bool {
	return r < ' ' || r == '\u2028' || r == '\u2029' || r == utf8.RuneError
}
