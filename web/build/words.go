package main

import (
	"os"
	"regexp"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

// sharedPagesWord matches a sentence, with the comma before it. The others keep their order, in which they compress best.
var sharedPagesWord = regexp.MustCompile(`,\s*"share\.[^"]*": "(?:[^"\\]|\\.)*"`)

// withoutSharedPagesWords keeps the sentences of a result's page out of the voting page, whose first load has a limit.
var withoutSharedPagesWords = esbuild.Plugin{Name: "words", Setup: func(build esbuild.PluginBuild) {
	build.OnLoad(esbuild.OnLoadOptions{Filter: `words[/\\]en\.json$`}, func(args esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
		data, err := os.ReadFile(args.Path)
		return esbuild.OnLoadResult{Contents: new(sharedPagesWord.ReplaceAllString(string(data), "")), Loader: esbuild.LoaderJSON}, err
	})
}}
