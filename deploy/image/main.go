// Command image wraps a static build of quorumglass in a container image, with no container engine:
//
//	image PROGRAM ARCHITECTURE > image.tar
//
// The image has that program and Mozilla's root certificates, and nothing else. It bears no date, so the
// same program gives the same bytes. The file is an OCI layout, with the list that "docker load" wants too.
package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// name is the one in a party's Compose file.
const name = "localhost/quorumglass:latest"

type object = map[string]any

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: image PROGRAM ARCHITECTURE > image.tar")
	}
	program, err := os.ReadFile(os.Args[1])
	if err == nil {
		_, err = os.Stdout.Write(image(program, os.Args[2]))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func image(program []byte, architecture string) []byte {
	layer := archive(map[string][]byte{"etc/": nil, "etc/ssl/": nil, "etc/ssl/certs/": nil, "etc/ssl/certs/ca-certificates.crt": roots(), "quorumglass": program})
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	packer.Write(layer) // a buffer cannot fail
	packer.Close()

	files := map[string][]byte{"oci-layout": encode(object{"imageLayoutVersion": "1.0.0"})}
	add := func(kind string, data []byte) (descriptor object, path string) {
		hash := fmt.Sprintf("%x", sha256.Sum256(data))
		files["blobs/sha256/"+hash] = data
		return object{"mediaType": "application/vnd.oci.image." + kind, "digest": "sha256:" + hash, "size": len(data)}, "blobs/sha256/" + hash
	}
	contents, contentsPath := add("layer.v1.tar+gzip", packed.Bytes())
	config, configPath := add("config.v1+json", encode(object{
		"architecture": architecture, "os": "linux",
		"config": object{"Entrypoint": []string{"/quorumglass"}},
		"rootfs": object{"type": "layers", "diff_ids": []string{fmt.Sprintf("sha256:%x", sha256.Sum256(layer))}},
	}))
	manifest, _ := add("manifest.v1+json", encode(object{"schemaVersion": 2, "mediaType": "application/vnd.oci.image.manifest.v1+json", "config": config, "layers": []object{contents}}))
	manifest["annotations"] = object{"io.containerd.image.name": name, "org.opencontainers.image.ref.name": "latest"}
	files["index.json"] = encode(object{"schemaVersion": 2, "manifests": []object{manifest}})
	files["manifest.json"] = encode([]object{{"Config": configPath, "RepoTags": []string{name}, "Layers": []string{contentsPath}}})
	return archive(files)
}

// roots leaves out any that Mozilla trusts only in part, which a file cannot say.
func roots() (text []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return text
}

// archive takes a name that ends in a slash for a folder.
func archive(files map[string][]byte) []byte {
	var buffer bytes.Buffer
	w := tar.NewWriter(&buffer)
	for _, path := range slices.Sorted(maps.Keys(files)) {
		header := &tar.Header{Name: path, Size: int64(len(files[path])), Mode: 0o644}
		if strings.HasSuffix(path, "/") || path == "quorumglass" {
			header.Mode = 0o755
		}
		w.WriteHeader(header) // the names are short, and a buffer cannot fail
		w.Write(files[path])
	}
	w.Close()
	return buffer.Bytes()
}

func encode(value any) []byte {
	data, _ := json.Marshal(value) // it has only text and numbers, and sorts a map's keys
	return data
}
