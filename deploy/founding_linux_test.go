package deploy

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// shell runs one of the runbook's commands in a folder, after some replacements, and
// returns what it prints.
func (s *site) shell(dir, begins, more string, replacements ...string) string {
	s.t.Helper()
	command := find(`(?m)^(?:sudo -u quorumglass-\w+ )?(`+begins+`(?:.*\\\n)*.*)`, read("../docs/runbook.md"))
	cmd := exec.Command("sh", "-ec", strings.NewReplacer(replacements...).Replace(command)+" "+more)
	cmd.Dir, cmd.Env = dir, []string{"PATH=" + filepath.Dir(s.binary) + ":" + os.Getenv("PATH"), "SSL_CERT_FILE=" + filepath.Join(s.dir, "fullchain.pem")}
	output, err := cmd.CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s: %v\n%s", cmd.Args[2], err, output)
	}
	return string(output)
}

// found has each keeper work in a folder of their own machine's. Nothing passes
// between those but the files that the command says to send.
func (s *site) found() {
	s.plan()
	s.holdCeremony(`Founded network (\w+)`, (*machine).join)
	s.checkSecretsStayedHome()

	write(filepath.Join(s.dir, "founding/genesis.json"), read(s.ledgers[0].path("founding/genesis.json")))
	for i, m := range s.ledgers {
		must(0, os.CopyFS(s.offlinePath(i), os.DirFS(m.path("keys"))))
		m.start()
	}
	for _, m := range s.ledgers {
		m.awaitReady()
	}
}

// holdCeremony wants each keeper to print the same id in the third round.
func (s *site) holdCeremony(id string, join func(m *machine, number int) string) {
	ids := map[string]int{}
	for round := range 3 {
		var sent []string
		for i, m := range s.ledgers {
			said := join(m, i+1)
			for _, match := range regexp.MustCompile(`Send (\S+) to every other keeper`).FindAllStringSubmatch(said, -1) {
				sent = append(sent, m.path(match[1]))
			}
			if round == 2 {
				ids[find(id, said)]++
			}
		}
		s.send(sent...)
	}
	if len(ids) != 1 {
		s.t.Fatalf("the keepers have come to %v", ids)
	}
}

func (s *site) plan() {
	var replacements []string
	for i, m := range s.ledgers {
		replacements = append(replacements, fmt.Sprintf("l%d.example.org", i+1), m.host)
	}
	for i, m := range s.gateways {
		must(0, os.Mkdir(m.path("keys"), 0o700))
		name := []string{"vote.example.org", "vote.example.net"}[i]
		key := s.run("key", "new", m.path("keys/identity.key"))
		replacements = append(replacements, fmt.Sprint("GATEWAY_KEY_", i+1), key, "https://"+name, m.url(), name, m.host)
	}
	s.run("key", "new", "treasury.key")
	s.shell(s.dir, "quorumglass found plan", "--profile toy --allow-private", replacements...)
	s.send(filepath.Join(s.dir, "founding/plan.json"))
}

func (m *machine) join(number int) string {
	keeper := filepath.Join(m.dir, fmt.Sprintf("keeper-%d.key", number))
	if _, err := os.Stat(keeper); err != nil {
		m.run("key", "new", keeper)
	}
	return m.shell(m.root, "quorumglass found join", "",
		"--number 3", fmt.Sprint("--number ", number), "KEEPER_KEY", m.run("key", "show", keeper), "/var/lib/quorumglass-ledger", m.root)
}

// send puts files in every keeper's folder.
func (s *site) send(paths ...string) {
	for _, m := range s.ledgers {
		for _, path := range paths {
			folder := m.path(filepath.Base(filepath.Dir(path)))
			must(0, os.MkdirAll(folder, 0o700))
			write(filepath.Join(folder, filepath.Base(path)), read(path))
		}
	}
}

// secrets returns the digits of each secret in a machine's keys folder.
func (m *machine) secrets() (secrets []string) {
	for _, path := range must(filepath.Glob(m.path("keys/*"))) {
		for _, match := range regexp.MustCompile(`QUORUMGLASS-[A-Z-]+-1-([0-9a-f]{64})`).FindAllStringSubmatch(read(path), -1) {
			secrets = append(secrets, match[1])
		}
	}
	return secrets
}

func (s *site) checkSecretsStayedHome() {
	for _, owner := range s.ledgers {
		secrets := owner.secrets()
		if len(secrets) != 2 {
			s.t.Fatalf("the %s has %d secrets, and should be left with its identity and its share", owner, len(secrets))
		}
		for _, m := range s.ledgers {
			must(0, filepath.WalkDir(m.root, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() || filepath.Dir(path) == owner.path("keys") {
					return err
				}
				if text := read(path); strings.Contains(text, secrets[0]) || strings.Contains(text, secrets[1]) {
					s.t.Errorf("%s holds a secret of the %s", path, owner)
				}
				return nil
			}))
		}
	}
}

func (s *site) offlinePath(replica int) string {
	return filepath.Join(s.dir, fmt.Sprint("offline-", replica+1))
}

func (s *site) offlineKeys(replica int) fs.FS { return os.DirFS(s.offlinePath(replica)) }

// changeSettings allows the committees of five that the tests have. Each keeper signs a copy of their own.
func (s *site) changeSettings() {
	replacements := []string{"genesis.json", filepath.Join(s.dir, "founding/genesis.json"), "https://vote.example.org", s.gateways[0].url()}
	s.shell(s.dir, "quorumglass settings propose", "", replacements...)
	for i, m := range s.ledgers[:5] {
		write(m.path("change.json"), read(filepath.Join(s.dir, "change.json")))
		s.shell(m.root, "quorumglass settings sign", "", append(replacements, "keeper.key", filepath.Join(m.dir, fmt.Sprintf("keeper-%d.key", i+1)))...)
		write(filepath.Join(s.dir, fmt.Sprintf("signed-%d.json", i+1)), read(m.path("change.json")))
	}
	s.shell(s.dir, "quorumglass settings submit", "", replacements...)
	find(`(min-committee +5)\n`, s.shell(s.dir, "quorumglass settings show", "", replacements...))
}
