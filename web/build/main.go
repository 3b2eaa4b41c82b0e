// Command build bundles web/pages and web/module into web/built, which the gateway
// embeds. Run it with "go generate ./web". It writes the same bytes on every machine.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

// bundles names each file that is made of a source and all that it imports.
// A page's style has the name of its HTML, into which it goes.
var bundles = []esbuild.EntryPoint{
	{OutputPath: "vote", InputPath: "pages/vote/main.js"},
	{OutputPath: "vote", InputPath: "pages/vote/vote.css"},
	{OutputPath: "worker", InputPath: "module/worker.js"},
	{OutputPath: "explorer", InputPath: "pages/explorer/main.js"},
	{OutputPath: "explorer", InputPath: "pages/explorer/explorer.css"},
	{OutputPath: "console", InputPath: "pages/console/main.js"},
	{OutputPath: "console", InputPath: "pages/console/console.css"},
}

// forPrograms labels the body of a method that the voting page never calls. esbuild keeps all of a class's, and that page's first load has a limit.
const forPrograms = "FOR_PROGRAMS"

// oldestBrowsers have modules in workers, and Object.hasOwn. esbuild lowers the syntax to theirs, but
// adds no functions: those are in polyfill.js.
var oldestBrowsers = []esbuild.Engine{
	{Name: esbuild.EngineChrome, Version: "93"},
	{Name: esbuild.EngineSafari, Version: "15.4"},
	{Name: esbuild.EngineFirefox, Version: "114"},
}

func main() {
	if err := build("."); err != nil {
		fmt.Fprintln(os.Stderr, "bundling the pages:", err)
		os.Exit(1)
	}
}

func build(web string) error {
	files, err := bundle(web)
	if err != nil {
		return err
	}
	for name, data := range files {
		path := filepath.Join(web, "built", name)
		old, _ := os.ReadFile(path) // one that is missing differs too
		if !bytes.Equal(old, data) {
			err = errors.Join(err, os.WriteFile(path, data, 0o644))
		}
	}
	return err
}

// bundle returns what belongs in web/built, by name.
func bundle(web string) (map[string][]byte, error) {
	folder, err := filepath.Abs(web)
	if err != nil {
		return nil, err
	}
	files := make(map[string][]byte)
	for _, entry := range bundles {
		if err := bundleOne(folder, entry, files); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func bundleOne(folder string, entry esbuild.EntryPoint, files map[string][]byte) error {
	var plugins []esbuild.Plugin
	var dropped []string
	if entry.OutputPath == "vote" {
		plugins = append(plugins, withoutSharedPagesWords)
		dropped = []string{forPrograms}
	}
	result := esbuild.Build(esbuild.BuildOptions{
		Plugins:             plugins,
		DropLabels:          dropped,
		AbsWorkingDir:       folder,
		EntryPointsAdvanced: []esbuild.EntryPoint{entry},
		Outdir:              "built",
		Bundle:              true,
		Format:              esbuild.FormatESModule,
		Engines:             oldestBrowsers,
		Inject:              []string{"pages/common/polyfill.js"},
		Charset:             esbuild.CharsetUTF8,
		MinifyWhitespace:    true,
		MinifyIdentifiers:   true,
		MinifySyntax:        true,
		Loader:              map[string]esbuild.Loader{".svg": esbuild.LoaderDataURL},
	})
	if problems := append(result.Errors, result.Warnings...); len(problems) > 0 {
		return errors.New(strings.Join(esbuild.FormatMessages(problems, esbuild.FormatMessagesOptions{}), ""))
	}
	for _, file := range result.OutputFiles {
		files[filepath.Base(file.Path)] = file.Contents
	}
	return nil
}
