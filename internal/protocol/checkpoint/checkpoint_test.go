package checkpoint_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

var head = checkpoint.Head{N: 7, Hash: tlog.RecordHash(nil)}

func network(t testing.TB, name string, signers, replicas int) (*genesis.Genesis, *checkpoint.Format, []ed25519.PrivateKey) {
	g := genesis.New(name, "toy")
	keys := checkpointtest.Enrol(g, signers, replicas)
	format, err := checkpoint.NewFormat(g.ID(), g.Roster())
	if err != nil {
		t.Fatal(err)
	}
	return g, format, keys
}

func lastLine(text string) string {
	lines := slices.Collect(strings.Lines(text))
	return lines[len(lines)-1]
}

func TestItTakesQDifferentSigners(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {2, 3}, {3, 5}, {4, 5}, {5, 7}} {
		q := size[0]
		g, format, keys := network(t, "test", q, size[1])
		opened, err := format.Open(checkpointtest.Sign(g, head, keys[len(keys)-q:]...))
		if err != nil || opened.Head != head || len(opened.Signers()) != q || opened.Signers()[q-1] != size[1] {
			t.Errorf("%v: got %v, %v", size, opened, err)
		}
		if q == 1 {
			continue
		}
		short := checkpointtest.Sign(g, head, keys[:q-1]...)
		for name, signed := range map[string]string{
			"one too few":                  short,
			"one signer twice":             short + lastLine(short),
			"one signer at two times":      short + byHand(g, keys[0], 1, 12345),
			"one signer under two names":   short + strings.Replace(lastLine(short), fmt.Sprint("replica-", q-1), fmt.Sprint("replica-", q), 1),
			"one key in another's place":   short + byHand(g, keys[0], q, 0),
			"an outsider to make up the Q": short + byHand(g, ed25519.NewKeyFromSeed(make([]byte, 32)), q, 0),
		} {
			if _, err := format.Open(signed); !errors.Is(err, checkpoint.ErrUnderSigned) {
				t.Errorf("%v, %s: got %v", size, name, err)
			}
		}
	}
}

// byHand signs head as docs/formats.md says, with no library.
func byHand(g *genesis.Genesis, key ed25519.PrivateKey, number int, time uint64) string {
	name := fmt.Sprint("replica-", number)
	keyID := sha256.Sum256(append([]byte(name+"\n\x04"), key.Public().(ed25519.PublicKey)...))
	signature := ed25519.Sign(key, fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", time, textByHand(g)))
	return "— " + name + " " + base64.StdEncoding.EncodeToString(slices.Concat(keyID[:4], binary.BigEndian.AppendUint64(nil, time), signature)) + "\n"
}

func textByHand(g *genesis.Genesis) string {
	return fmt.Sprintf("quorumglass/%x\n7\n%s\nroster %x\n", g.ID(), base64.StdEncoding.EncodeToString(head.Hash[:]), g.Roster().Hash())
}

func TestTheFormatIsAsDocumented(t *testing.T) {
	g, format, keys := network(t, "test", 2, 3)
	signed := textByHand(g) + "\n" + byHand(g, keys[0], 1, 1_800_000_000) + byHand(g, keys[2], 3, 0)
	opened, err := format.Open(signed)
	if err != nil || format.Encode(opened) != signed {
		t.Errorf("got %v, %v", opened, err)
	}
	if _, err := format.Open(signed + "— witness.example AAAAAAAAAAAA\n"); err != nil {
		t.Errorf("with a witness's signature: %v", err)
	}
}

func TestRefusalsAreNamed(t *testing.T) {
	g, format, keys := network(t, "test", 2, 3)
	other, _, _ := network(t, "other", 2, 3)
	good := checkpointtest.Sign(g, head, keys...)
	for name, c := range map[string]struct {
		signed string
		want   error
	}{
		"nothing":            {"", checkpoint.ErrMalformed},
		"no signature":       {textByHand(g) + "\n", checkpoint.ErrMalformed},
		"a negative size":    {strings.Replace(good, "\n7\n", "\n-7\n", 1), checkpoint.ErrMalformed},
		"too long":           {good + strings.Repeat("— witness "+strings.Repeat("A", 400)+"\n", 30), checkpoint.ErrMalformed},
		"another size":       {strings.Replace(good, "\n7\n", "\n8\n", 1), checkpoint.ErrForged},
		"a line more":        {strings.Replace(good, "\n\n", "\nmore\n\n", 1), checkpoint.ErrForged},
		"another network":    {checkpointtest.Sign(other, head, keys...), checkpoint.ErrForeign},
		"another roster":     {strings.Replace(good, "roster ", "roster 00", 1), checkpoint.ErrForeign},
		"a borrowed signing": {textByHand(g) + "\n" + byHand(g, keys[0], 1, 0) + byHand(other, keys[1], 2, 0), checkpoint.ErrForged},
	} {
		if _, err := format.Open(c.signed); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// FuzzOpen looks for a checkpoint of any head but the one that was signed.
func FuzzOpen(f *testing.F) {
	g, format, keys := network(f, "test", 2, 3)
	f.Add(textByHand(g) + "\n" + byHand(g, keys[0], 1, 0) + byHand(g, keys[1], 2, 0))
	f.Fuzz(func(t *testing.T, signed string) {
		opened, err := format.Open(signed)
		if err == nil && (opened.Head != head || !slices.Equal(opened.Signers(), []int{1, 2})) {
			t.Errorf("%q passes", signed)
		}
	})
}

func BenchmarkOpenFiveOfSeven(b *testing.B) {
	g, format, keys := network(b, "test", 5, 7)
	signed := checkpointtest.Sign(g, head, keys[:5]...)
	for b.Loop() {
		if _, err := format.Open(signed); err != nil {
			b.Fatal(err)
		}
	}
}
