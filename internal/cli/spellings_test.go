package cli

import "testing"

func TestIssuingKeepsApartTheGroupsThatThePollDoes(t *testing.T) {
	s := newShell(t)
	s.write("roll.csv", "email,group\na@example.org,North.\nb@example.org,North\nc@example.org,North\n")
	s.run("poll create --option For --option Against --roll roll.csv --groups-as-written --closes 3h") // as version 2 read it
	s.loseRegister(1)
	s.run("poll issue 1 --first 0 --roll roll.csv --credentials again.csv")
	if s.read("again.csv") != s.read("poll-1-credentials.csv") {
		t.Error("the passes that were made again are others")
	}
}
