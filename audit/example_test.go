package audit_test

import (
	"archive/zip"
	"context"
	"fmt"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/client"
)

// Errors are left unchecked in these examples, for brevity.
func ExampleLive() {
	network, _ := client.Connect("genesis.json", "https://a.example.org", "https://b.example.org")
	report, _ := audit.Live(context.Background(), network, 7, audit.Options{})
	fmt.Println(report.Verdict, report.Established)
}

func ExampleArchive() {
	genesis, _ := audit.LoadGenesis("genesis.json")
	archive, _ := zip.OpenReader("poll-7.zip")
	defer archive.Close()
	report, _ := audit.Archive(context.Background(), genesis, archive, audit.Options{})
	fmt.Println(report.Verdict, report.Established)
}
