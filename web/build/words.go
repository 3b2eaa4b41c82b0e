package main

import (
	"encoding/json"
	"maps"
	"os"
	"strings"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

// withoutSharedPagesWords keeps the sentences of a result's page out of the voting page, whose first load has a limit.
var withoutSharedPagesWords = esbuild.Plugin{Name: "words", Setup: func(build esbuild.PluginBuild) {
	build.OnLoad(esbuild.OnLoadOptions{Filter: `words[/\\]en\.json$`}, func(args esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
		data, err := os.ReadFile(args.Path)
		var words map[string]string
		if err == nil {
			err = json.Unmarshal(data, &words)
		}
		if err != nil {
			return esbuild.OnLoadResult{}, err
		}
		maps.DeleteFunc(words, func(key, _ string) bool { return strings.HasPrefix(key, "share.") })
		data, err = json.Marshal(words)
		return esbuild.OnLoadResult{Contents: new(string(data)), Loader: esbuild.LoaderJSON}, err
	})
}}
