// Package deploy holds the systemd units, the Compose file and what Prometheus and Grafana need, and tests that follow the guides with them.
package deploy

import (
	"embed"
	"regexp"
	"strings"
	"text/template"
)

//go:embed quorumglass-ledger.service quorumglass-gateway.service quorumglass-operator.service alerts.yml prometheus.yml dashboard.json party
var files embed.FS

// A Party keeps a replica, a gateway and an operator in one folder.
type Party struct {
	// Folder is an absolute path that needs no quoting.
	Folder string
	// User is its owner, as UID:GID.
	User string
	// Admins has the admin address of each kind of node.
	Admins map[string]string
	// HasAuthority says that the folder has a ca.pem, which the nodes must trust.
	HasAuthority bool
}

// Files returns what runs and watches its nodes, by their paths in the folder.
func (p Party) Files() (map[string]string, error) {
	scraped := strings.NewReplacer("127.0.0.1:9400", p.Admins["ledger"], "127.0.0.1:9401", p.Admins["operator"], "127.0.0.1:9402", p.Admins["gateway"])
	made := map[string]string{
		"monitoring/alerts.yml":     embedded("alerts.yml"),
		"monitoring/dashboard.json": embedded("dashboard.json"),
		"monitoring/prometheus.yml": scraped.Replace(embedded("prometheus.yml")),
	}
	for kind := range p.Admins {
		name := "quorumglass-" + kind + ".service"
		made["systemd/"+name] = p.unit(kind, embedded(name))
	}
	for _, name := range []string{"compose.yaml", "install.sh"} {
		var text strings.Builder
		if err := template.Must(template.New(name).Parse(embedded("party/"+name))).Execute(&text, p); err != nil {
			return nil, err
		}
		made[name] = text.String()
	}
	return made, nil
}

// unit moves a node's unit to the folder.
func (p Party) unit(kind, text string) string {
	place := "WorkingDirectory=" + p.Folder + "\nReadWritePaths=" + p.Folder + "/" + kind + "\n"
	if p.HasAuthority {
		place += "Environment=SSL_CERT_FILE=ca.pem\n"
	}
	text = regexp.MustCompile(`(?m)^StateDirectory=.*\nStateDirectoryMode=.*\n`).ReplaceAllLiteralString(text, place)
	_, text, _ = strings.Cut(text, "\n")
	return "# install.sh installs this.\n" + strings.NewReplacer("/etc/quorumglass/", "", "/var/lib/quorumglass-", p.Folder+"/").Replace(text)
}

func embedded(name string) string {
	text, err := files.ReadFile(name)
	if err != nil {
		panic(err) // a test reads every one
	}
	return string(text)
}
